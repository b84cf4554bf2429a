# A program that gets past the shim, linked both ways.
foreach(name escapee escapee-static)
  add_executable(${name} escapee.c)
  target_compile_definitions(${name} PRIVATE _GNU_SOURCE)
  target_compile_options(${name} PRIVATE -fno-sanitize=all)
  target_link_options(${name} PRIVATE -fno-sanitize=all)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
endforeach()
target_link_options(escapee-static PRIVATE -static)

foreach(call semget ftok getpid)
  add_executable(raw-${call} raw_caller.c)
  target_compile_definitions(raw-${call} PRIVATE CALLS_${call})
  target_compile_options(raw-${call} PRIVATE -fno-sanitize=all)
  target_link_options(raw-${call} PRIVATE -fno-sanitize=all -static)
  set_target_properties(raw-${call} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
endforeach()

keyspan_pytests(clients)
