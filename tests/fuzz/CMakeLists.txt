# Every build compiles these, so that they keep up with the code. Only the address build has libFuzzer.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
foreach(source ${sources})
  cmake_path(GET source STEM name)
  if(KEYSPAN_SANITIZE STREQUAL "address")
    add_executable(fuzz-${name} ${source})
    target_link_options(fuzz-${name} PRIVATE -fsanitize=fuzzer)
    keyspan_test(fuzz.${name} CORES 1
      COMMAND fuzz-${name} -seed=1 -max_total_time=15 -max_len=2048 -len_control=0 -malloc_limit_mb=64)
  else()
    add_library(fuzz-${name} OBJECT ${source})
  endif()
  target_link_libraries(fuzz-${name} PRIVATE ks_admin ks_disk ks_node ks_programs ks_transport)
endforeach()
