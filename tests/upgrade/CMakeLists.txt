# 0.3.0.tar.xz holds a council log and a key that release 0.3.0 wrote. Never make them again.
file(ARCHIVE_EXTRACT INPUT ${CMAKE_CURRENT_SOURCE_DIR}/0.3.0.tar.xz DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/0.3.0)
keyspan_unit_test(stored_files "ks_disk;ks_council;ks_transport" stored_files_test.cpp)
target_compile_definitions(stored_files_test PRIVATE STORED_FILES="${CMAKE_CURRENT_BINARY_DIR}/0.3.0")

keyspan_pytests(upgrade)
