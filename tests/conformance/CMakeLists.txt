file(GLOB sources CONFIGURE_DEPENDS harness/*.c cases/*.c)
add_library(conformance_objects OBJECT ${sources})
target_compile_definitions(conformance_objects PRIVATE _GNU_SOURCE)
target_compile_options(conformance_objects PRIVATE -Wno-nonnull)
target_include_directories(conformance_objects PRIVATE .)

# The same suite twice. Cases of the first also start the second, as an example of a static program.
add_executable(conformance $<TARGET_OBJECTS:conformance_objects>)
add_executable(conformance-static $<TARGET_OBJECTS:conformance_objects>)
target_link_options(conformance-static PRIVATE -static)
add_dependencies(conformance conformance-static)

foreach(program conformance conformance-static)
  string(REPLACE - . name ${program})
  keyspan_test(${name}.kernel CORES 2 COMMAND unshare --ipc $<TARGET_FILE:${program}>)
  keyspan_test(${name}.cluster CORES 4 COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/on_cluster.sh $<TARGET_FILE:${program}>)
  set_tests_properties(${name}.cluster PROPERTIES TIMEOUT 1800 COST 50)  # long, so they must not start last
endforeach()
# The kernel adds up a user's locked segments over all IPC namespaces.
set_tests_properties(conformance.kernel conformance.static.kernel PROPERTIES RESOURCE_LOCK locked_segments)

foreach(linking static static-pie)
  add_executable(bystander-${linking} bystander.c)
  target_compile_options(bystander-${linking} PRIVATE -fno-sanitize=all -fPIE)
  target_link_options(bystander-${linking} PRIVATE -fno-sanitize=all -${linking})
  add_dependencies(conformance-static bystander-${linking})
endforeach()
