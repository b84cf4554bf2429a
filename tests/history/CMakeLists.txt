# Nothing here includes or links Keyspan's own code.
find_package(CLI11 REQUIRED)
include_directories(${PROJECT_SOURCE_DIR}/tests)

set(recorder recorder/calls.cpp recorder/journal.cpp recorder/main.cpp recorder/memory.cpp recorder/roles.cpp)
add_executable(history-record ${recorder})
target_link_libraries(history-record PRIVATE CLI11::CLI11 fmt::fmt)

# The same program, for the tracer to serve.
add_library(plain_recorder OBJECT ${recorder})
target_compile_options(plain_recorder PRIVATE -fno-sanitize=all)
target_link_libraries(plain_recorder PRIVATE CLI11::CLI11 fmt::fmt-header-only)
foreach(kind static static-pie)
  add_executable(history-record-${kind} $<TARGET_OBJECTS:plain_recorder>)
  target_link_options(history-record-${kind} PRIVATE -fno-sanitize=all -${kind})
endforeach()
add_executable(history-record-suspect $<TARGET_OBJECTS:plain_recorder>)
target_link_libraries(history-record-suspect PRIVATE inline_calls)
target_link_options(history-record-suspect PRIVATE -fno-sanitize=all LINKER:--no-as-needed)

add_library(history_checker STATIC
  checker/faults.cpp checker/history.cpp checker/keys.cpp checker/locks.cpp checker/memory.cpp checker/order.cpp
  checker/processes.cpp checker/queues.cpp checker/summary.cpp)
target_link_libraries(history_checker PUBLIC absl::flat_hash_map absl::strings fmt::fmt nlohmann_json::nlohmann_json)

add_executable(history-check checker/main.cpp)
target_link_libraries(history-check PRIVATE history_checker CLI11::CLI11)

keyspan_unit_test(history history_checker checker/checks_test.cpp)

set(recording /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/recording.py)
keyspan_test(history.bare_kernel CORES 2 COMMAND ${recording} --bare-kernel --seconds 2 -- --sets 20 --sleepers 4)
keyspan_test(history.sampled CORES 4
  COMMAND ${recording} --seconds 3 --crash 3 -- --load 0.05 --page-load 0.2 --sets 100 --sample 4 --sleepers 4)
