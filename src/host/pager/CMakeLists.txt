find_program(BPF_COMPILER NAMES clang-19 clang REQUIRED)
keyspan_library(pager ks_os ks_pages ks_programs ks_sysv bpf Threads::Threads)
foreach(name address_space page_refs)
  set(compiled ${CMAKE_CURRENT_BINARY_DIR}/${name}.bpf.o)
  add_custom_command(OUTPUT ${compiled} DEPENDS ${name}.bpf.c ${name}_call.h
    COMMAND ${BPF_COMPILER} -target bpf -O2 -g -Wall -Werror -I${PROJECT_SOURCE_DIR}/src/host
      -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE} -c ${CMAKE_CURRENT_SOURCE_DIR}/${name}.bpf.c -o ${compiled})
  set_source_files_properties(${name}.cpp PROPERTIES OBJECT_DEPENDS ${compiled}
    COMPILE_DEFINITIONS KEYSPAN_BPF_FOLDER="${CMAKE_CURRENT_BINARY_DIR}")
endforeach()
