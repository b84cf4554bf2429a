find_package(tomlplusplus REQUIRED)
find_package(prometheus-cpp REQUIRED)
keyspan_library(agent ks_admin ks_devices ks_disk ks_listings ks_node ks_pager ks_profile ks_programs ks_spread ks_transport ks_warden prometheus-cpp::pull
  tomlplusplus::tomlplusplus)
file(GLOB spreading CONFIGURE_DEPENDS ../spread/agent/*.cpp)
target_sources(ks_agent PRIVATE ${spreading})
add_executable(keyspand main.cpp)
target_link_libraries(keyspand PRIVATE ks_agent systemd)
target_compile_definitions(keyspand PRIVATE KEYSPAN_VERSION="${PROJECT_VERSION}")
