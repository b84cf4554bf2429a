enable_testing()
set(PYTEST /usr/bin/python3 -B -m pytest -q)

# keyspan_test(NAME CORES N COMMAND ...) adds a test that ctest starts only when N cores are free.
function(keyspan_test name)
  cmake_parse_arguments(test "" CORES COMMAND ${ARGN})
  add_test(NAME ${name} COMMAND ${test_COMMAND})
  set_tests_properties(${name} PROPERTIES
    PROCESSORS ${test_CORES} ENVIRONMENT KEYSPAN_BUILD=${PROJECT_BINARY_DIR} TIMEOUT 900)
endfunction()

# keyspan_unit_test(NAME LIBRARY SOURCE...) makes the GoogleTest program NAME_test, and the test unit.NAME.
function(keyspan_unit_test name library)
  add_executable(${name}_test ${ARGN})
  target_link_libraries(${name}_test PRIVATE ${library} GTest::gmock_main)
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
  keyspan_test(unit.${name} CORES 1 COMMAND ${name}_test)
endfunction()

# keyspan_pytests(GROUP CORES N [LONG NAME...]) makes the test GROUP.NAME from each test_NAME.py of the current
# folder. The long ones start first, so that the run does not end by waiting for them.
function(keyspan_pytests group)
  cmake_parse_arguments(group "" CORES LONG ${ARGN})
  file(GLOB suites CONFIGURE_DEPENDS test_*.py)
  foreach(suite ${suites})
    string(REGEX REPLACE ".*/test_(.*)\\.py" "${group}.\\1" name ${suite})
    keyspan_test(${name} CORES ${group_CORES} COMMAND ${PYTEST} ${suite})
  endforeach()
  foreach(name ${group_LONG})
    set_tests_properties(${group}.${name} PROPERTIES COST 100)
  endforeach()
endfunction()
