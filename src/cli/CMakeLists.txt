file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(keyspan ${sources})
target_link_libraries(keyspan PRIVATE ks_admin ks_warden)
target_compile_definitions(keyspan PRIVATE KEYSPAN_VERSION="${PROJECT_VERSION}")

file(GLOB sources CONFIGURE_DEPENDS enter/*.cpp)
add_executable(keyspan-enter ${sources})
target_link_libraries(keyspan-enter PRIVATE ks_tracer ks_warden)
target_compile_options(keyspan-enter PRIVATE -fstack-protector-strong)
target_link_options(keyspan-enter PRIVATE LINKER:-z,relro,-z,now)

# Apart from `keyspan`, so that starting a program does not load TLS and TOML libraries.
file(GLOB sources CONFIGURE_DEPENDS doctor/*.cpp)
add_executable(keyspan-doctor ${sources} admin_client.cpp files.cpp)
target_link_libraries(keyspan-doctor PRIVATE ks_agent)

add_library(keyspan_login MODULE login/hook.c)
target_compile_options(keyspan_login PRIVATE -fno-sanitize=all)
target_link_options(keyspan_login PRIVATE -fno-sanitize=all)
set_target_properties(keyspan_login PROPERTIES OUTPUT_NAME keyspan-login)

add_dependencies(keyspan keyspan-enter keyspan-doctor keyspan_login)
