find_program(BPF_COMPILER NAMES clang-19 clang REQUIRED)
set(counter ${CMAKE_CURRENT_BINARY_DIR}/page_refs.bpf.o)
add_custom_command(OUTPUT ${counter} DEPENDS page_refs.bpf.c page_refs_call.h
  COMMAND ${BPF_COMPILER} -target bpf -O2 -g -Wall -Werror -I${PROJECT_SOURCE_DIR}/src/host
    -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE} -c ${CMAKE_CURRENT_SOURCE_DIR}/page_refs.bpf.c -o ${counter})
keyspan_library(pager ks_os ks_pages ks_programs ks_sysv bpf Threads::Threads)
set_source_files_properties(page_refs.cpp PROPERTIES OBJECT_DEPENDS ${counter}
  COMPILE_DEFINITIONS KEYSPAN_REF_COUNTER="${counter}")
