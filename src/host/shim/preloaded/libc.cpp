// What the shim calls and glibc 2.12's libc.so.6 lacks. A program may bring a libc that old, with no libdl or
// libpthread beside it, and the loader refuses a library that names a newer symbol. These hidden definitions
// take the place of such names.

#include <gnu/libc-version.h>
#include <pthread.h>

#include "shim/runtime/kernel.h"
#include "shim/runtime/next.h"

#define KS_HIDDEN(result, name, ...)                                                          \
  extern "C" __attribute__((visibility("hidden"))) result own_##name(__VA_ARGS__) asm(#name); \
  result own_##name(__VA_ARGS__)

namespace keyspan::shim {
namespace {

int ask_kernel_the_time(clockid_t clock, timespec* time) {
  return to_libc(raw(SYS_clock_gettime, clock, time));
}
void do_nothing() {}

// libc's own, since ThreadSanitizer's would run a handler that it has put off, inside a call.
constinit decltype(&ask_kernel_the_time) read_clock = ask_kernel_the_time;

__attribute__((constructor(101))) void find_clock() {
  if (void* found = LoadedObject::around(&gnu_get_libc_version).default_version_of("clock_gettime"))
    read_clock = reinterpret_cast<decltype(read_clock)>(found);
}

KS_NEXT_OR(pthread_testcancel, do_nothing, void())

// A program that gets as far as these has their library.
KS_NEXT(dlclose, int(void*))
KS_NEXT(dlsym, void*(void*, const char*))
KS_NEXT(pthread_attr_getstack, int(const pthread_attr_t*, void**, size_t*))
KS_NEXT(pthread_mutexattr_getprotocol, int(const pthread_mutexattr_t*, int*))
KS_NEXT(pthread_mutexattr_getrobust, int(const pthread_mutexattr_t*, int*))

}  // namespace

KS_HIDDEN(int, memfd_create, const char* name, unsigned flags) {
  return to_libc(raw(SYS_memfd_create, name, flags));
}

KS_HIDDEN(int, clock_gettime, clockid_t clock, timespec* time) { return read_clock(clock, time); }

KS_HIDDEN(void, pthread_testcancel) { next_pthread_testcancel.get()(); }

KS_HIDDEN(int, dlclose, void* library) { return next_dlclose.get()(library); }

KS_HIDDEN(void*, dlsym, void* library, const char* name) { return next_dlsym.get()(library, name); }

KS_HIDDEN(int, pthread_attr_getstack, const pthread_attr_t* attributes, void** stack, size_t* size) {
  return next_pthread_attr_getstack.get()(attributes, stack, size);
}

KS_HIDDEN(int, pthread_mutexattr_getprotocol, const pthread_mutexattr_t* attributes, int* protocol) {
  return next_pthread_mutexattr_getprotocol.get()(attributes, protocol);
}

KS_HIDDEN(int, pthread_mutexattr_getrobust, const pthread_mutexattr_t* attributes, int* robust) {
  return next_pthread_mutexattr_getrobust.get()(attributes, robust);
}

}  // namespace keyspan::shim
