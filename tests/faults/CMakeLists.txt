# One ctest test for each test function, so that they run in parallel. They start first, since tests that need
# fewer cores would keep passing them.
file(GLOB files CONFIGURE_DEPENDS *_test.py)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${files})
foreach(file ${files})
  file(STRINGS ${file} functions REGEX "^def test_")
  foreach(function ${functions})
    string(REGEX REPLACE "^def test_([a-z0-9_]+).*" "\\1" name "${function}")
    keyspan_test(faults.${name} CORES 4 COMMAND ${PYTEST} ${file}::test_${name})
    set_tests_properties(faults.${name} PROPERTIES COST 200)
  endforeach()
endforeach()
# A machine that cannot make a crowd shows the test as skipped, never as passed.
set_tests_properties(faults.aggregators_and_their_crowded_node_fail PROPERTIES
  PROCESSORS 16 SKIP_REGULAR_EXPRESSION "1 skipped in")

add_executable(faults-weather weather.cpp ${PROJECT_SOURCE_DIR}/src/host/cli/weather.cpp)
target_link_libraries(faults-weather PRIVATE ks_admin)

# Neither includes or links Keyspan's own code.
add_executable(faults-sweeper sweeper.cpp)
add_executable(faults-patterns patterns.cpp)
