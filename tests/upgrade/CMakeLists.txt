# Each archive holds a council log and a key that its release wrote, or a build with 0.7.0's format. Never make them again.
foreach(release 0.1.0 0.2.0 0.3.0 0.4.0 0.5.0 0.6.0 format-2)
  file(ARCHIVE_EXTRACT INPUT ${CMAKE_CURRENT_SOURCE_DIR}/${release}.tar.xz DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/${release})
endforeach()
# 0.1.0 and 0.2.0 knew the same settings as 0.3.0.
foreach(release 0.3.0 0.4.0 0.5.0)
  configure_file(${release}.toml ${release}/keyspan.toml COPYONLY)
endforeach()
keyspan_unit_test(stored_files "ks_agent;ks_disk;ks_council;ks_transport" stored_files_test.cpp)
target_compile_definitions(stored_files_test PRIVATE STORED_FILES="${CMAKE_CURRENT_BINARY_DIR}")

keyspan_pytests(upgrade CORES 2)
