#pragma once

#include <absl/strings/cord.h>

#include <cstddef>

namespace keyspan {

// A string of bytes whose copies, slices and joins share storage, so that a page passes through the
// layers without being copied. A slice keeps its whole chunk alive.
using Bytes = absl::Cord;

inline Bytes copy_bytes(const void* data, size_t size) {
  return Bytes(absl::string_view(static_cast<const char*>(data), size));
}

// Copies all of `bytes` to `out`.
inline void copy_out(const Bytes& bytes, void* out) {
  char* next = static_cast<char*>(out);
  for (absl::string_view chunk : bytes.Chunks()) next += chunk.copy(next, chunk.size());
}

}  // namespace keyspan
