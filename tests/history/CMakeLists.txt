# Nothing here includes or links Keyspan's own code.
find_package(CLI11 REQUIRED)
include_directories(${PROJECT_SOURCE_DIR}/tests)

add_executable(history-record
  recorder/calls.cpp recorder/journal.cpp recorder/main.cpp recorder/memory.cpp recorder/roles.cpp)
target_link_libraries(history-record PRIVATE CLI11::CLI11 fmt::fmt)

add_library(history_checker STATIC
  checker/faults.cpp checker/history.cpp checker/keys.cpp checker/locks.cpp checker/memory.cpp checker/order.cpp
  checker/processes.cpp checker/queues.cpp checker/summary.cpp)
target_link_libraries(history_checker PUBLIC absl::flat_hash_map absl::strings fmt::fmt nlohmann_json::nlohmann_json)

add_executable(history-check checker/main.cpp)
target_link_libraries(history-check PRIVATE history_checker CLI11::CLI11)
