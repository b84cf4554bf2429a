find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(GTest REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)

# For targets that take headers from both layers and link neither.
set(KEYSPAN_HEADERS ${PROJECT_SOURCE_DIR}/src/core ${PROJECT_SOURCE_DIR}/src/host)

# keyspan_library(NAME [DEPENDENCY...] [APART FOLDER...]) makes the library ks_NAME from the .cpp files below the
# current folder, except those folders, and the test program NAME_test from the *_test.cpp files beside them. Only its
# own layer and those of its dependencies are on its include path, so src/core cannot include src/host.
function(keyspan_library name)
  cmake_parse_arguments(library "" "" APART ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  file(GLOB_RECURSE tests CONFIGURE_DEPENDS *_test.cpp)
  list(FILTER sources EXCLUDE REGEX "(_test|main)\\.cpp$")
  foreach(folder ${library_APART})
    list(FILTER sources EXCLUDE REGEX "/${name}/${folder}/[^/]*$")
  endforeach()
  add_library(ks_${name} STATIC ${sources})
  target_include_directories(ks_${name} PUBLIC ${CMAKE_CURRENT_SOURCE_DIR}/..)
  target_link_libraries(ks_${name} PUBLIC ${library_UNPARSED_ARGUMENTS})
  if(tests)
    keyspan_unit_test(${name} ks_${name} ${tests})
  endif()
endfunction()

find_program(BPF_COMPILER NAMES clang-19 clang REQUIRED)

# keyspan_embed(SOURCE FILE DEFINITION) is for a source that has FILE in an .incbin. A compiler cache cannot see that
# file, so the source also gets a header with its checksum. The linters need that header before any build.
function(keyspan_embed source file definition)
  file(APPEND ${file}.sum.h "")
  add_custom_command(OUTPUT ${file}.sum.h DEPENDS ${file} VERBATIM
    COMMAND sh -c "sha256sum <\"$0\" | sed s,^,//, >\"$0.sum.h\"" ${file})
  # A command that only a library asks for would wait until that library's dependencies are built.
  cmake_path(GET file STEM stem)
  add_custom_target(embed_${stem} DEPENDS ${file}.sum.h)
  set_source_files_properties(${source} PROPERTIES OBJECT_DEPENDS ${file}.sum.h
    COMPILE_OPTIONS "-include;${file}.sum.h" COMPILE_DEFINITIONS ${definition})
endfunction()

# keyspan_bpf(PATH [HEADER...]) compiles PATH.bpf.c, for PATH.cpp to embed.
function(keyspan_bpf name)
  cmake_path(GET name FILENAME stem)
  set(compiled ${CMAKE_CURRENT_BINARY_DIR}/${stem}.bpf.o)
  add_custom_command(OUTPUT ${compiled} DEPENDS ${name}.bpf.c ${ARGN}
    COMMAND ${BPF_COMPILER} -target bpf -O2 -g -Wall -Werror -I${PROJECT_SOURCE_DIR}/src/host
      -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE} -c ${CMAKE_CURRENT_SOURCE_DIR}/${name}.bpf.c -o ${compiled})
  keyspan_embed(${name}.cpp ${compiled} KEYSPAN_BPF_FOLDER="${CMAKE_CURRENT_BINARY_DIR}")
endfunction()
