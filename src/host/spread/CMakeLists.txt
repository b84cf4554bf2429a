# The protocol. ends/ is the stand-in and the runner, and agent/ is compiled into the agent.
keyspan_library(spread ks_os APART agent ends)

file(GLOB sources CONFIGURE_DEPENDS ends/*.cpp)
set(entering admission filter helper mounts variables)
list(TRANSFORM entering REPLACE ".+" "../cli/enter/\\0.cpp")
add_executable(keyspan-spread ${sources} ${entering})
# It starts twice for each worker, and Abseil alone is 24 shared libraries. So its archives go before those.
file(GLOB abseil /usr/lib/${CMAKE_LIBRARY_ARCHITECTURE}/libabsl_*.a)
set(own tracer fuse spread warden os base)
list(TRANSFORM own REPLACE ".+" "$<TARGET_FILE:ks_\\0>")
target_link_libraries(keyspan-spread PRIVATE -Wl,--as-needed,--start-group ${own} ${abseil} -Wl,--end-group ks_tracer ks_fuse)
