# -DKEYSPAN_AGENT=optimised, which `make` gives, has Clang compile keyspand as one program, guided by a stored profile.
# Its own code then takes a third less time: see journal/decisions/an-optimised-agent.md. `training` is the build that
# records that profile, for tools/train-agent. A function that has changed since is compiled without its part of it.
#
# The libraries that keyspand links each get a twin, and the unit tests and the simulator keep the plain ones.
set(KEYSPAN_AGENT plain CACHE STRING "plain, optimised or training")
if(KEYSPAN_AGENT STREQUAL "optimised")
  file(ARCHIVE_EXTRACT INPUT ${CMAKE_CURRENT_LIST_DIR}/agent-profile.tar.xz DESTINATION ${PROJECT_BINARY_DIR})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${CMAKE_CURRENT_LIST_DIR}/agent-profile.tar.xz)
  # A new profile gets a new name, so that everything is compiled again.
  file(SHA256 ${PROJECT_BINARY_DIR}/agent.profdata sum)
  file(RENAME ${PROJECT_BINARY_DIR}/agent.profdata ${PROJECT_BINARY_DIR}/agent-${sum}.profdata)
  set(guidance -flto=thin -fprofile-use=${PROJECT_BINARY_DIR}/agent-${sum}.profdata)
  set(linking -flto=thin)
elseif(KEYSPAN_AGENT STREQUAL "training")
  set(guidance -fprofile-generate)
  set(linking -fprofile-generate)
elseif(NOT KEYSPAN_AGENT STREQUAL "plain")
  message(FATAL_ERROR "KEYSPAN_AGENT must be plain, optimised or training")
endif()
# A sanitized or unoptimised build stays plain.
if(NOT guidance OR KEYSPAN_SANITIZE OR NOT CMAKE_BUILD_TYPE MATCHES "Rel")
  return()
endif()

find_program(AGENT_COMPILER clang++-19 REQUIRED)
file(GLOB abseil /usr/lib/${CMAKE_LIBRARY_ARCHITECTURE}/libabsl_*.a)

# The twins hold Clang's bitcode, which `ar` reads through a plugin. Left to itself it tries each one that is installed,
# in the folder's order, and an older LLVM's gives an archive with no index.
execute_process(COMMAND ${AGENT_COMPILER} -print-file-name=LLVMgold.so OUTPUT_VARIABLE plugin
  OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
foreach(step CREATE APPEND FINISH)
  string(REGEX REPLACE "<CMAKE_(AR|RANLIB)>" "\\0 --plugin ${plugin}" CMAKE_CXX_ARCHIVE_${step} "${CMAKE_CXX_ARCHIVE_${step}}")
endforeach()

# CMake has one C++ compiler, so a launcher puts Clang in its place. NDEBUG drops only Abseil's checks, and no KS_CHECK.
function(keyspan_use_clang target)
  set(swap sh ${PROJECT_SOURCE_DIR}/cmake/swap-compiler ${AGENT_COMPILER})
  set_property(TARGET ${target} PROPERTY CXX_COMPILER_LAUNCHER ${swap} ${CMAKE_CXX_COMPILER_LAUNCHER} --)
  set_property(TARGET ${target} PROPERTY CXX_LINKER_LAUNCHER ${swap} --)
  target_compile_options(${target} PRIVATE -DNDEBUG -fPIE -fclang-abi-compat=17 -Wno-error -Wno-unknown-warning-option
    -Wno-deprecated-declarations)
endfunction()

# Sets `twinned` to what TARGET links, with a twin in the place of each of Keyspan's libraries.
function(keyspan_twins_for target)
  get_property(libraries TARGET ${target} PROPERTY LINK_LIBRARIES)
  list(FILTER libraries EXCLUDE REGEX "^absl::")
  foreach(library ${libraries})
    if(library MATCHES "^(ks|keyspan)_" AND NOT TARGET ${library}_twin)
      keyspan_make_twin(${library})
    endif()
  endforeach()
  list(TRANSFORM libraries APPEND _twin REGEX "^(ks|keyspan)_")
  set(twinned ${libraries} PARENT_SCOPE)
endfunction()

function(keyspan_make_twin library)
  get_property(sources TARGET ${library} PROPERTY SOURCES)
  foreach(source ${sources})
    foreach(property COMPILE_OPTIONS COMPILE_DEFINITIONS OBJECT_DEPENDS SKIP_UNITY_BUILD_INCLUSION)
      get_property(value SOURCE ${source} TARGET_DIRECTORY ${library} PROPERTY ${property})
      if(value)
        set_property(SOURCE ${source} PROPERTY ${property} ${value})
      endif()
    endforeach()
  endforeach()
  add_library(${library}_twin STATIC EXCLUDE_FROM_ALL ${sources})
  get_property(joined TARGET ${library} PROPERTY UNITY_BUILD)
  set_target_properties(${library}_twin PROPERTIES UNITY_BUILD "${joined}" EXPORT_COMPILE_COMMANDS OFF
    POSITION_INDEPENDENT_CODE OFF)
  target_include_directories(${library}_twin PUBLIC $<TARGET_PROPERTY:${library},INCLUDE_DIRECTORIES>)
  target_compile_definitions(${library}_twin
    PRIVATE $<TARGET_PROPERTY:${library},COMPILE_DEFINITIONS>
    INTERFACE $<TARGET_PROPERTY:${library},INTERFACE_COMPILE_DEFINITIONS>)
  keyspan_use_clang(${library}_twin)
  # The profile must not name this folder.
  target_compile_options(${library}_twin PRIVATE ${guidance} "SHELL:-mllvm -static-func-full-module-prefix=false" -w)
  keyspan_twins_for(${library})
  target_link_libraries(${library}_twin PUBLIC ${twinned})
  get_property(folder TARGET ${library} PROPERTY SOURCE_DIR)
  get_property(embedded DIRECTORY ${folder} PROPERTY BUILDSYSTEM_TARGETS)
  list(FILTER embedded INCLUDE REGEX "^embed_")
  if(embedded)
    add_dependencies(${library}_twin ${embedded})
  endif()
endfunction()

# The other two link much of the agent, which `make` would otherwise compile twice.
foreach(program keyspand keyspan-doctor keyspan)
  keyspan_twins_for(${program})
  set_property(TARGET ${program} PROPERTY LINK_LIBRARIES ${twinned})
  keyspan_use_clang(${program})
  target_link_options(${program} PRIVATE ${linking} LINKER:--as-needed)
endforeach()
# CMake wants a source for a program whose main() is in a library.
file(CONFIGURE OUTPUT empty.cpp CONTENT "")
target_sources(keyspan PRIVATE ${PROJECT_BINARY_DIR}/empty.cpp)
target_link_libraries(ks_base_twin PUBLIC -Wl,--start-group ${abseil} -Wl,--end-group)
