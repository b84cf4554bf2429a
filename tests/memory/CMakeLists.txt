foreach(program audience hog ledger mover puppet sweeper taker teller remote_exec)
  add_executable(memory_${program} ${program}.cpp)
  target_include_directories(memory_${program} PRIVATE ${KEYSPAN_HEADERS})
  target_compile_options(memory_${program} PRIVATE -fno-sanitize=all)
  target_link_options(memory_${program} PRIVATE -fno-sanitize=all)
endforeach()

add_executable(memory_teller-static teller.cpp)
target_include_directories(memory_teller-static PRIVATE ${KEYSPAN_HEADERS})
target_compile_options(memory_teller-static PRIVATE -fno-sanitize=all)
target_link_options(memory_teller-static PRIVATE -fno-sanitize=all -static)

add_executable(memory_poster poster.c)
target_compile_options(memory_poster PRIVATE -O2 -fno-builtin -fno-sanitize=all)
target_link_options(memory_poster PRIVATE -fno-sanitize=all)

foreach(library hidden_limit other_kernel)
  add_library(memory_${library} MODULE ${library}.c)
  target_compile_options(memory_${library} PRIVATE -fno-sanitize=all)
  target_link_options(memory_${library} PRIVATE -fno-sanitize=all)
  set_target_properties(memory_${library} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
endforeach()

keyspan_pytests(memory CORES 3 LONG mappings sleepers pinned budget releases lost_pages postgres turns private_copies)
# A spinner that waits for a core misses its turn, so these run alone.
set_tests_properties(memory.turns PROPERTIES RUN_SERIAL ON)
