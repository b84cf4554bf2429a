find_package(CLI11 REQUIRED)
keyspan_library(sim ks_node)
add_executable(keyspan-sim main.cpp)
target_link_libraries(keyspan-sim PRIVATE ks_sim CLI11::CLI11)

add_test(NAME sim.seeds COMMAND keyspan-sim --seeds 1..200 --jobs 2)
add_test(NAME sim.scenarios COMMAND keyspan-sim --scenario all --seeds 1..10 --jobs 2)
add_test(NAME sim.replay COMMAND keyspan-sim --seeds 1..20 --jobs 2 --twice)
add_test(NAME sim.scale COMMAND keyspan-sim --nodes 20)
