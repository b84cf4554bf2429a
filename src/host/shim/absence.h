#pragma once

// A node's kernel knows only its own processes, so it reports a live one of another node as missing. These
// tell the user, once a process. They are async-signal-safe and leave errno alone.

#include <cerrno>

namespace keyspan::shim {

// Call after the kernel has given ENOENT for this path.
[[gnu::cold]] void review_missing_path(const char* path);

// Passes on what a function of libc has just returned for this path.
template <class Number>
Number reviewed(Number result, const char* path) {
  if (result < 0 && errno == ENOENT) review_missing_path(path);
  return result;
}

template <class Stream>
Stream* reviewed(Stream* result, const char* path) {
  if (result == nullptr && errno == ENOENT) review_missing_path(path);
  return result;
}

}  // namespace keyspan::shim
