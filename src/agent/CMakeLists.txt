find_package(tomlplusplus REQUIRED)
keyspan_library(agent ks_disk ks_node ks_pager ks_programs ks_transport ks_warden nlohmann_json::nlohmann_json
  tomlplusplus::tomlplusplus)
add_executable(keyspand main.cpp)
target_link_libraries(keyspand PRIVATE ks_agent)
target_compile_definitions(keyspand PRIVATE KEYSPAN_VERSION="${PROJECT_VERSION}")
