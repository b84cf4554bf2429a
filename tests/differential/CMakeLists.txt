find_package(CLI11 REQUIRED)

add_executable(differential actor.cpp compare.cpp generate.cpp main.cpp process.cpp step.cpp world.cpp)
target_include_directories(differential PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(differential PRIVATE CLI11::CLI11 fmt::fmt)

add_library(planted_bugs MODULE planted_bugs.c)
target_compile_definitions(planted_bugs PRIVATE _GNU_SOURCE)
add_dependencies(differential planted_bugs)

keyspan_test(differential.kernel CORES 2 COMMAND differential --calls 30000)
keyspan_test(differential.planted_bugs CORES 2
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/planted_bugs.sh $<TARGET_FILE:differential> $<TARGET_FILE:planted_bugs>)
keyspan_test(differential.quick CORES 4
  COMMAND ${PROJECT_SOURCE_DIR}/tests/conformance/on_cluster.sh $<TARGET_FILE:differential> --calls 30000)
