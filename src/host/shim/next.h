#pragma once

#include <dlfcn.h>

#include <atomic>

namespace keyspan::shim {

// The libc function that one of the shim's replaces. Define it at namespace scope: it is then looked up when
// the shim is loaded, since dlsym is not async-signal-safe, or at first use if another constructor comes
// first.
template <class Function>
class Next {
 public:
  constexpr explicit Next(const char* name) : name_(name) {}

  Function* get() {
    Function* function = function_.load(std::memory_order_relaxed);
    if (function == nullptr) {
      function = reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name_));
      function_.store(function, std::memory_order_relaxed);
    }
    return function;
  }

 private:
  const char* name_;
  std::atomic<Function*> function_ = nullptr;
};

}  // namespace keyspan::shim

// Defines next_NAME, of the given function type: call it as next_NAME.get()(...). Its constructor must come
// before that of libc_symbols.cpp, after which the search would find the shim itself.
#define KS_NEXT(name, ...)                                         \
  constinit ::keyspan::shim::Next<__VA_ARGS__> next_##name(#name); \
  __attribute__((constructor(101))) void find_next_##name() { next_##name.get(); }

// Defines a function under libc's name, whatever libc's headers declare for it.
#define KS_REPLACE(result, name, ...)                      \
  KS_EXPORT result replace_##name(__VA_ARGS__) asm(#name); \
  result replace_##name(__VA_ARGS__)

// The same, and under the name of its twin, such as the 64-bit one, which is the same function on x86-64.
#define KS_TWINS(result, name, twin, ...)                                                \
  KS_EXPORT result replace_##twin(__VA_ARGS__) asm(#twin) __attribute__((alias(#name))); \
  KS_REPLACE(result, name, __VA_ARGS__)
