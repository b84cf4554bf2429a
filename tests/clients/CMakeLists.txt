# client(NAME SOURCE... [SHARED | STATIC] [DEFINE MACRO...]) builds a program, or with SHARED a library, in this
# folder. None is sanitized, since the tests depend on what code and calls it has.
function(client name)
  cmake_parse_arguments(arg "SHARED;STATIC" "" DEFINE ${ARGN})
  if(arg_SHARED)
    add_library(${name} SHARED ${arg_UNPARSED_ARGUMENTS})
  else()
    add_executable(${name} ${arg_UNPARSED_ARGUMENTS})
  endif()
  target_compile_definitions(${name} PRIVATE _GNU_SOURCE ${arg_DEFINE})
  target_compile_options(${name} PRIVATE -fno-sanitize=all)
  target_link_options(${name} PRIVATE -fno-sanitize=all $<$<BOOL:${arg_STATIC}>:-static>)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}
    LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
endfunction()

client(crosser crosser.c)
client(crosser-static crosser.c STATIC)
client(old_kernel old_kernel.c)
client(watcher watcher.c)
client(watcher-static watcher.c STATIC)
client(timed-waiter timed_waiter.c)
client(timed-waiter-static timed_waiter.c STATIC)
client(timed-waiter-older timed_waiter.c DEFINE WITH_OLDER_VERSIONS)
target_link_options(timed-waiter-older PRIVATE -fuse-ld=bfd)  # as for own_key
client(idler idler.c)
client(idler-static idler.c STATIC)
client(late-waker late_waker.c)
client(late-waker-static late_waker.c STATIC)
client(wide-reader wide_reader.c)
client(word-waiter word_waiter.c)
client(word-waiter-static word_waiter.c STATIC)
client(patcher patcher.c)
client(patcher_library patcher.c SHARED)
file(CONFIGURE OUTPUT empty.c CONTENT "int unused;")
client(patcher-in-library ${CMAKE_CURRENT_BINARY_DIR}/empty.c)  # its main is the library's
target_link_libraries(patcher-in-library PRIVATE patcher_library)
client(pinner pinner.c)
client(heir-static heir.c STATIC)
client(quitter quitter.c)
client(latecomer latecomer.c)
client(latecomer-static latecomer.c STATIC)
client(threader threader.c)
client(delegator delegator.c)
client(orphaner-static orphaner.c STATIC)
client(restarter restarter.c)
client(restarter-static restarter.c STATIC)
client(timer-static timer.c STATIC)
client(spawner-static spawner.c STATIC)
client(pinner-static pinner.c STATIC)

foreach(name dependant detached escapee grouper held misaddresser onlooker parked pestered remover renumberer sandboxed seeker sleeper)
  client(${name} ${name}.c)
  client(${name}-static ${name}.c STATIC)
endforeach()

client(old-program old_program.c)  # the tests build it again, with each old glibc
client(posix-user posix_user.c)
client(posix-user-static posix_user.c STATIC)
client(posix-user-per-machine posix_user.c DEFINE WITHOUT_SEGMENTS)
client(posix-user-no-memory posix_user.c DEFINE WITHOUT_SEGMENTS WITHOUT_SHM_OPEN)

client(own_key own_key.c)
target_link_options(own_key PRIVATE -fuse-ld=bfd)  # the others mistake a reference to an old version of a symbol
client(own_key-static own_key.c STATIC DEFINE LINKED_STATICALLY)
client(own_key_library own_key_library.c SHARED)

foreach(call semget ftok getpid)
  client(raw-${call} raw_caller.c STATIC DEFINE CALLS_${call})
endforeach()

# One program, whose inline calls come from each place that code can be in.
client(inliner inliner.c)
client(inliner-linked inliner.c)
target_link_libraries(inliner-linked PRIVATE inline_calls)
target_link_options(inliner-linked PRIVATE LINKER:--no-as-needed)
client(inliner-whole inliner.c inline_calls.c)
target_link_options(inliner-whole PRIVATE LINKER:-z,execstack)
client(inliner-static inliner.c inline_calls.c STATIC DEFINE WITHOUT_LOADER)
foreach(name hider inline_calls inline_lives)
  client(${name} ${name}.c SHARED)
endforeach()

client(plugin plugin_host.c SHARED DEFINE PLUGIN)
client(plugin-host plugin_host.c STATIC)

client(meddler meddler.c)
client(sharer sharer.c)
client(relay relay.c)

client(other-libc other_libc.c STATIC)
foreach(level O0 O2 Os)
  client(other-libc-${level} other_libc.c STATIC DEFINE OWN_SETROBUST)
  target_compile_options(other-libc-${level} PRIVATE -${level})
endforeach()

keyspan_pytests(clients CORES 2 LONG signals old_libc keys)
get_property(suites DIRECTORY PROPERTY TESTS)
set_tests_properties(${suites} PROPERTIES TIMEOUT 1800)  # traced programs crawl on a slow host
