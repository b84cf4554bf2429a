file(GLOB sources CONFIGURE_DEPENDS *.cpp)
# Apart from the program, so that compiling them does not wait for the programs that it starts.
add_library(keyspan_objects OBJECT ${sources})
set_target_properties(keyspan_objects PROPERTIES POSITION_INDEPENDENT_CODE OFF COMPILE_FLAGS -fPIE)
target_link_libraries(keyspan_objects PUBLIC ks_admin ks_spread ks_sysv ks_warden)
target_compile_definitions(keyspan_objects PRIVATE KEYSPAN_VERSION="${PROJECT_VERSION}")
add_executable(keyspan)
target_link_libraries(keyspan PRIVATE keyspan_objects)

file(GLOB sources CONFIGURE_DEPENDS enter/*.cpp)
add_executable(keyspan-enter ${sources})
target_link_libraries(keyspan-enter PRIVATE ks_tracer ks_warden)
target_compile_options(keyspan-enter PRIVATE -fstack-protector-strong)
target_link_options(keyspan-enter PRIVATE LINKER:-z,relro,-z,now)

# Apart from `keyspan`, so that starting a program does not load TLS and TOML libraries.
file(GLOB sources CONFIGURE_DEPENDS doctor/*.cpp)
add_executable(keyspan-doctor ${sources} admin_client.cpp files.cpp keeper.cpp local_cluster.cpp
               local_network.cpp weather.cpp)
target_link_libraries(keyspan-doctor PRIVATE ks_agent)

file(GLOB sources CONFIGURE_DEPENDS profile/*.cpp)
add_executable(keyspan-profile ${sources} admin_client.cpp files.cpp keeper.cpp local_cluster.cpp local_network.cpp
  target.cpp weather.cpp)
target_link_libraries(keyspan-profile PRIVATE ks_admin ks_warden dw elf xxhash)

add_library(keyspan_login MODULE login/hook.c login/restart.c)
target_link_options(keyspan_login PRIVATE LINKER:-z,initfirst)
add_library(keyspan_sshd MODULE login/sshd.c login/restart.c)
foreach(name login sshd)
  target_compile_definitions(keyspan_${name} PRIVATE _GNU_SOURCE)
  # With builtins, loops would be compiled into calls to libc.
  target_compile_options(keyspan_${name} PRIVATE -fno-sanitize=all -fno-builtin)
  target_link_options(keyspan_${name} PRIVATE -fno-sanitize=all)
  set_target_properties(keyspan_${name} PROPERTIES OUTPUT_NAME keyspan-${name})
endforeach()

add_dependencies(keyspan keyspan-enter keyspan-spread keyspan-doctor keyspan-profile keyspan_login keyspan_sshd)
