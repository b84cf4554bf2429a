#pragma once

#include <atomic>
#include <cerrno>
#include <type_traits>

#include "shim/loader/loaded_object.h"

namespace keyspan::shim {

// The libc function that one of the shim's replaces, or one that an old libc may lack. Define it at namespace
// scope: it is then looked up when the shim is loaded, since the search is not async-signal-safe, or at first
// use if another constructor comes first.
template <class Function>
class Next {
 public:
  // The shim's wrappers of `aliases` call this function too. A library that imports one of them may define it
  // as a stub that calls them back, so the substitute is used in place of such a library's.
  constexpr explicit Next(const char* name, Function* substitute = nullptr,
                          std::span<const char* const> aliases = {})
      : name_(name), substitute_(substitute), aliases_(aliases) {}

  // Without a substitute, a missing function fails with ENOSYS until a library brings it.
  Function* get() {
    Function* function = function_.load(std::memory_order_relaxed);
    return function != nullptr ? function : find();
  }

 private:
  template <class Result, class... Arguments>
  static Result result_of(Result (*)(Arguments...));
  template <class Result, class... Arguments>
  static Result result_of(Result (*)(Arguments..., ...));

  static long missing() {
    errno = ENOSYS;
    return std::is_pointer_v<decltype(result_of(std::declval<Function*>()))> ? 0 : -1;
  }

  [[gnu::noinline]] Function* find() {
    auto* function =
        reinterpret_cast<Function*>(LoadedObject::find(name_, LoadedObject::Among::ThoseAfterTheShim));
    if (function == nullptr || (!aliases_.empty() && LoadedObject::around(function).imports_any(aliases_)))
      function = substitute_;
    function_.store(function, std::memory_order_relaxed);
    return function != nullptr ? function
                               : reinterpret_cast<Function*>(reinterpret_cast<uintptr_t>(&missing));
  }

  const char* name_;
  Function* substitute_;
  std::span<const char* const> aliases_;
  std::atomic<Function*> function_ = nullptr;
};

}  // namespace keyspan::shim

// Defines next_NAME, of the given function type: call it as next_NAME.get()(...). Its constructor must come
// before that of libc_symbols.cpp, after which the search would find the shim itself.
#define KS_NEXT(name, ...) KS_NEXT_OR(name, nullptr, __VA_ARGS__)
#define KS_NEXT_OR(name, substitute, ...) KS_NEXT_OF_ALIASES(name, substitute, {}, __VA_ARGS__)
#define KS_NEXT_OF_ALIASES(name, substitute, aliases, ...)                              \
  constinit ::keyspan::shim::Next<__VA_ARGS__> next_##name(#name, substitute, aliases); \
  __attribute__((constructor(101))) void find_next_##name() { next_##name.get(); }

// Defines a function under libc's name, whatever libc's headers declare for it.
#define KS_REPLACE(result, name, ...)                      \
  KS_EXPORT result replace_##name(__VA_ARGS__) asm(#name); \
  result replace_##name(__VA_ARGS__)

// The same, and under the name of its twin, such as the 64-bit one, which is the same function on x86-64.
#define KS_TWINS(result, name, twin, ...)                                                \
  KS_EXPORT result replace_##twin(__VA_ARGS__) asm(#twin) __attribute__((alias(#name))); \
  KS_REPLACE(result, name, __VA_ARGS__)

// The same, but only for code that was linked to libc's function. So a library keeps a variable of that name.
#define KS_REPLACE_FOR_LIBC(result, name, version, ...)       \
  asm(".symver keyspan_" #name ", " #name "@GLIBC_" version); \
  KS_EXPORT result keyspan_##name(__VA_ARGS__)
