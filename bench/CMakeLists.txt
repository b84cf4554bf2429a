find_package(cereal REQUIRED)
find_package(CLI11 REQUIRED)
keyspan_library(bench absl::random_random cereal::cereal fmt::fmt nlohmann_json::nlohmann_json hiredis
  Threads::Threads)
target_include_directories(ks_bench PUBLIC ${PROJECT_SOURCE_DIR})
add_executable(sysv-bench main.cpp)
target_link_libraries(sysv-bench PRIVATE ks_bench CLI11::CLI11)
add_executable(held-floor held_floor/main.cpp)
target_link_libraries(held-floor PRIVATE ks_bench ks_fuse ks_transport CLI11::CLI11)
add_executable(save-floor save_floor/main.cpp)
target_link_libraries(save-floor PRIVATE ks_transport)

add_library(static_calls OBJECT static_calls.c)
target_compile_definitions(static_calls PRIVATE _GNU_SOURCE)
target_compile_options(static_calls PRIVATE -fno-sanitize=all)
foreach(linking dynamic static)
  add_executable(calls-${linking} $<TARGET_OBJECTS:static_calls>)
  add_dependencies(sysv-bench calls-${linking})
endforeach()
target_link_options(calls-static PRIVATE -static -fno-sanitize=all)

# Every scenario's own checks must pass where the answers are known to be right.
keyspan_test(bench.self_check CORES 4 COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run all --quick --brief --on kernel peer)
keyspan_test(bench.workers CORES 2 COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run workers --quick --brief --on keyspan)

add_subdirectory(programs)

add_custom_target(benchmarks)
add_dependencies(benchmarks sysv-bench held-floor imaging faults-weather programs keyspan keyspand keyspan_shim)
keyspan_test(bench.headline CORES 4 COMMAND ${PYTEST} ${CMAKE_CURRENT_SOURCE_DIR}/headline_test.py)
keyspan_test(bench.machines CORES 2 COMMAND ${PYTEST} ${CMAKE_CURRENT_SOURCE_DIR}/machines_test.py)
