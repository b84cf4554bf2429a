# The shim is loaded into every program, so it needs nothing but libc, as of glibc 2.12: it is linked as C.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "_test\\.cpp$|/shim/(preloaded|resident|move)/")
file(GLOB moving CONFIGURE_DEPENDS move/*.cpp)
add_library(keyspan_shim SHARED ${sources} ${moving} preloaded/libc.cpp)
target_include_directories(keyspan_shim PRIVATE ${KEYSPAN_HEADERS})
# Unoptimised, the standard headers leave calls into libstdc++.
set(shim_options -O2 -fno-exceptions -fno-rtti -fno-threadsafe-statics -fno-sanitize=all
  -ftls-model=initial-exec -U_FORTIFY_SOURCE)
target_compile_options(keyspan_shim PRIVATE ${shim_options})
target_link_options(keyspan_shim PRIVATE -fno-sanitize=all -nodefaultlibs LINKER:-z,now LINKER:--no-undefined
  LINKER:-z,start-stop-visibility=hidden LINKER:--entry=keyspan_visit LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/versions.map)
target_link_libraries(keyspan_shim PRIVATE c gcc)
set_target_properties(keyspan_shim PROPERTIES OUTPUT_NAME keyspan LINKER_LANGUAGE C CXX_VISIBILITY_PRESET hidden)

# The resident shim: the same code without libc, as a flat image that the tracer copies into a program.
add_library(resident_libc OBJECT resident/libc.cpp resident/shortcut.cpp)
target_include_directories(resident_libc PRIVATE ${KEYSPAN_HEADERS})
target_compile_options(resident_libc PRIVATE ${shim_options} -fno-builtin -fno-stack-protector -fvisibility=hidden)
add_executable(resident_shim ${sources} $<TARGET_OBJECTS:resident_libc>)
target_include_directories(resident_shim PRIVATE ${KEYSPAN_HEADERS})
target_compile_options(resident_shim PRIVATE ${shim_options} -ffunction-sections -fdata-sections
  -fno-stack-protector -fno-asynchronous-unwind-tables)
target_compile_definitions(resident_shim PRIVATE KEYSPAN_RESIDENT)
set(layout ${CMAKE_CURRENT_SOURCE_DIR}/resident/layout.ld)
target_link_options(resident_shim PRIVATE -fno-sanitize=all -fuse-ld=bfd -nostdlib -static-pie -T${layout}
  LINKER:--gc-sections LINKER:--build-id=none)
set_target_properties(resident_shim PROPERTIES LINKER_LANGUAGE C CXX_VISIBILITY_PRESET hidden
  LINK_DEPENDS ${layout} RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR} EXPORT_COMPILE_COMMANDS OFF)
# With builtins, these functions would be compiled into calls to themselves.
set_source_files_properties(runtime/strings.cpp PROPERTIES COMPILE_OPTIONS -fno-builtin)
set_source_files_properties(locks/semaphore_segment.cpp PROPERTIES COMPILE_OPTIONS -mcx16)
