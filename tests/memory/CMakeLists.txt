foreach(program hog puppet sweeper remote_exec)
  add_executable(memory_${program} ${program}.cpp)
  target_include_directories(memory_${program} PRIVATE ${KEYSPAN_HEADERS})
  target_compile_options(memory_${program} PRIVATE -fno-sanitize=all)
  target_link_options(memory_${program} PRIVATE -fno-sanitize=all)
endforeach()

keyspan_pytests(memory)
