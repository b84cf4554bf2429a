# The shim is loaded into every program, so it needs nothing but libc: it is linked as C.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "_test\\.cpp$")
add_library(keyspan_shim SHARED ${sources})
target_include_directories(keyspan_shim PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(keyspan_shim PRIVATE -fno-exceptions -fno-rtti -fno-threadsafe-statics -fno-sanitize=all
  -ftls-model=initial-exec -U_FORTIFY_SOURCE)
target_link_options(keyspan_shim PRIVATE -fno-sanitize=all -nodefaultlibs LINKER:-z,now LINKER:--no-undefined)
target_link_libraries(keyspan_shim PRIVATE c gcc)
set_target_properties(keyspan_shim PROPERTIES OUTPUT_NAME keyspan LINKER_LANGUAGE C CXX_VISIBILITY_PRESET hidden)
