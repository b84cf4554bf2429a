add_library(judge MODULE judge.cpp)
target_link_libraries(judge PRIVATE ks_x86)
set_target_properties(judge PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

# The tests build the kernels in several ways. This is for the linter.
file(GLOB kernels CONFIGURE_DEPENDS kernels/*.c handlers/*.c)
add_library(proof_kernels OBJECT EXCLUDE_FROM_ALL ${kernels})
target_compile_options(proof_kernels PRIVATE -Wno-unused-parameter -Wno-unused-variable -Wno-unknown-pragmas -Wno-attributes)

keyspan_pytests(proofs CORES 2 LONG handlers)
