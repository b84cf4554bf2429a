file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(keyspan ${sources})
target_link_libraries(keyspan PRIVATE ks_admin ks_warden)
target_compile_definitions(keyspan PRIVATE KEYSPAN_VERSION="${PROJECT_VERSION}")

file(GLOB sources CONFIGURE_DEPENDS enter/*.cpp)
add_executable(keyspan-enter ${sources})
target_link_libraries(keyspan-enter PRIVATE ks_os seccomp)
add_dependencies(keyspan keyspan-enter)
