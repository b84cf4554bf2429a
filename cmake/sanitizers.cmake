# -DKEYSPAN_SANITIZE=address (ASan, UBSan and the fuzzers) or thread (TSan). Needs Clang.
#
# The options travel with ks_base, so they reach the agent, the tools and the unit tests, but neither the
# shim nor the plain programs that tests run under it.
set(KEYSPAN_SANITIZE "" CACHE STRING "address or thread")
if(KEYSPAN_SANITIZE STREQUAL "address")
  set(sanitizers -fsanitize=address,undefined,fuzzer-no-link -fno-sanitize-coverage=stack-depth)
elseif(KEYSPAN_SANITIZE STREQUAL "thread")
  set(sanitizers -fsanitize=thread)
elseif(KEYSPAN_SANITIZE)
  message(FATAL_ERROR "KEYSPAN_SANITIZE must be address or thread")
endif()
target_compile_definitions(ks_warden PRIVATE KEYSPAN_SANITIZED=$<IF:$<BOOL:${KEYSPAN_SANITIZE}>,true,false>)
if(sanitizers)
  target_compile_options(ks_base PUBLIC ${sanitizers} -fno-sanitize-recover=all -fno-omit-frame-pointer -O1)
  # Debian's Abseil was built by GCC 12, whose library also warns of its own std::stable_sort under Clang.
  target_compile_options(ks_base PUBLIC -fclang-abi-compat=17 -Wno-deprecated-declarations)
  target_link_options(ks_base PUBLIC ${sanitizers})
endif()
