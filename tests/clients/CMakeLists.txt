# A program that gets past the shim, linked both ways.
foreach(name escapee escapee-static)
  add_executable(${name} escapee.c)
  target_compile_definitions(${name} PRIVATE _GNU_SOURCE)
  target_compile_options(${name} PRIVATE -fno-sanitize=all)
  target_link_options(${name} PRIVATE -fno-sanitize=all)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
endforeach()
target_link_options(escapee-static PRIVATE -static)

keyspan_pytests(clients)
