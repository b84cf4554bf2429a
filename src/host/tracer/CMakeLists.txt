set(image ${CMAKE_CURRENT_BINARY_DIR}/resident_shim.bin)
add_custom_command(OUTPUT ${image} DEPENDS resident_shim
  COMMAND ${CMAKE_OBJCOPY} -O binary $<TARGET_FILE:resident_shim> ${image})
keyspan_library(tracer ks_os ks_spread ks_warden fmt::fmt Zydis)
keyspan_embed(space.cpp ${image} KEYSPAN_RESIDENT_SHIM="${image}")
