#pragma once

#include <sys/uio.h>

#include <climits>
#include <vector>

#include "base/bytes.h"

namespace keyspan::os {

// One writev, whose bytes it takes off the front. False, with errno set, if that fails.
inline bool write_some(int file, Bytes& bytes) {
  std::vector<iovec> parts;
  for (const absl::string_view chunk : bytes.Chunks()) {
    parts.push_back({const_cast<char*>(chunk.data()), chunk.size()});
    if (parts.size() == IOV_MAX) break;
  }
  const ssize_t written = writev(file, parts.data(), static_cast<int>(parts.size()));
  if (written > 0) bytes.RemovePrefix(written);
  return written >= 0;
}

}  // namespace keyspan::os
