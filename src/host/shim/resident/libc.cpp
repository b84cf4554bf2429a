// The little of libc that the shim needs on the way from keyspan_visit, for the copy that runs without it.

#include <gnu/libc-version.h>
#include <link.h>

#include <cstring>
#include <ctime>
#include <iterator>
#include <string_view>

#include "shim/runtime/kernel.h"
#include "shim/runtime/questions.h"
#include "shim/signals/guards.h"
#include "shim/signals/handlers.h"

// The tracer leads all handlers to their latches.
keyspan::shim::Handler keyspan::shim::first_guard() { return 0; }
void keyspan::shim::guard_other_handlers() {}

extern "C" {

// There is no loader, and no shared libc.
r_debug no_loader asm("_r_debug");
const char* gnu_get_libc_version() { return ""; }
void pthread_testcancel() {}
int dl_iterate_phdr(int (*)(dl_phdr_info*, size_t, void*), void*) { return 0; }
int strcmp(const char* one, const char* other) { return memcmp(one, other, strlen(one) + 1); }

// From the environment that the program started with, and only for Keyspan's own variables.
char* getenv(const char* name) {
  using keyspan::shim::kAskedVariables;
  static long values[std::size(kAskedVariables)];
  for (size_t i = 0; i < std::size(values); ++i) {
    if (std::string_view(name) != kAskedVariables[i]) continue;
    values[i] = ask_tracer(keyspan::shim::Question::Variable, i);
    if (values[i] > 0) return reinterpret_cast<char*>(&values[i]);
  }
  return nullptr;
}

int __getpagesize() { return keyspan::shim::kPageSize; }

int clock_gettime(clockid_t clock, timespec* time) {
  return keyspan::shim::raw(SYS_clock_gettime, clock, time);
}
}
