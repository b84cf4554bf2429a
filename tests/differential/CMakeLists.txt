find_package(CLI11 REQUIRED)

add_executable(differential actor.cpp compare.cpp generate.cpp main.cpp process.cpp step.cpp world.cpp)
target_include_directories(differential PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(differential PRIVATE CLI11::CLI11 fmt::fmt)

add_library(planted_bugs MODULE planted_bugs.c)
target_compile_definitions(planted_bugs PRIVATE _GNU_SOURCE)
add_dependencies(differential planted_bugs)

add_test(NAME differential.kernel COMMAND differential --calls 30000)
add_test(NAME differential.planted_bugs
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/planted_bugs.sh $<TARGET_FILE:differential> $<TARGET_FILE:planted_bugs>)
if(EXISTS ${PROJECT_SOURCE_DIR}/src/cli)
  add_test(NAME differential.quick
    COMMAND ${PROJECT_SOURCE_DIR}/tests/conformance/on_cluster.sh $<TARGET_FILE:differential> --calls 30000)
endif()
