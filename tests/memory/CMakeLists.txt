foreach(program hog puppet sweeper remote_exec)
  add_executable(memory_${program} ${program}.cpp)
  target_include_directories(memory_${program} PRIVATE ${KEYSPAN_HEADERS})
  target_compile_options(memory_${program} PRIVATE -fno-sanitize=all)
  target_link_options(memory_${program} PRIVATE -fno-sanitize=all)
endforeach()

add_library(memory_other_kernel MODULE other_kernel.c)
target_compile_options(memory_other_kernel PRIVATE -fno-sanitize=all)
target_link_options(memory_other_kernel PRIVATE -fno-sanitize=all)
set_target_properties(memory_other_kernel PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

keyspan_pytests(memory)
