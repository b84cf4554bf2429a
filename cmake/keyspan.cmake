find_package(absl REQUIRED)
find_package(cereal REQUIRED)
find_package(fmt REQUIRED)
find_package(GTest REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)

# For targets that take headers from both layers and link neither.
set(KEYSPAN_HEADERS ${PROJECT_SOURCE_DIR}/src/core ${PROJECT_SOURCE_DIR}/src/host)

# keyspan_library(NAME [DEPENDENCY...]) makes the library ks_NAME from the .cpp files of the current
# folder, and the test program NAME_test from the *_test.cpp files beside them. Only its own
# layer and those of its dependencies are on its include path, so src/core cannot include src/host.
function(keyspan_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  file(GLOB_RECURSE tests CONFIGURE_DEPENDS *_test.cpp)
  list(FILTER sources EXCLUDE REGEX "(_test|main)\\.cpp$")
  add_library(ks_${name} STATIC ${sources})
  target_include_directories(ks_${name} PUBLIC ${CMAKE_CURRENT_SOURCE_DIR}/..)
  target_link_libraries(ks_${name} PUBLIC ${ARGN})
  if(tests)
    keyspan_unit_test(${name} ks_${name} ${tests})
  endif()
endfunction()

find_program(BPF_COMPILER NAMES clang-19 clang REQUIRED)

# keyspan_bpf(PATH [HEADER...]) compiles PATH.bpf.c, for PATH.cpp to embed.
function(keyspan_bpf name)
  cmake_path(GET name FILENAME stem)
  set(compiled ${CMAKE_CURRENT_BINARY_DIR}/${stem}.bpf.o)
  add_custom_command(OUTPUT ${compiled} DEPENDS ${name}.bpf.c ${ARGN}
    COMMAND ${BPF_COMPILER} -target bpf -O2 -g -Wall -Werror -I${PROJECT_SOURCE_DIR}/src/host
      -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE} -c ${CMAKE_CURRENT_SOURCE_DIR}/${name}.bpf.c -o ${compiled})
  # A command that only a library asks for would wait until that library's dependencies are built.
  add_custom_target(${stem}_bpf DEPENDS ${compiled})
  set_source_files_properties(${name}.cpp PROPERTIES OBJECT_DEPENDS ${compiled}
    COMPILE_DEFINITIONS KEYSPAN_BPF_FOLDER="${CMAKE_CURRENT_BINARY_DIR}")
endfunction()
