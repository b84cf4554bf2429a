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

add_test(NAME conformance.kernel COMMAND unshare --ipc $<TARGET_FILE:conformance>)
add_test(NAME conformance.static.kernel COMMAND unshare --ipc $<TARGET_FILE:conformance-static>)
if(EXISTS ${PROJECT_SOURCE_DIR}/src/cli)
  add_test(NAME conformance.cluster
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/on_cluster.sh $<TARGET_FILE:conformance>)
  add_test(NAME conformance.static.cluster
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/on_cluster.sh $<TARGET_FILE:conformance-static>)
endif()
