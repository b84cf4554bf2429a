#pragma once

// Needs no C++ runtime, so that the shim can include it.

#include <algorithm>

#include "abi/path_hash.h"

namespace keyspan::programs {

// A program's name, or a part of one, in the 64 bits that a call can carry. An empty part matches every name.
class NamePattern {
 public:
  NamePattern(std::string_view text, bool is_whole)
      : size_(static_cast<uint16_t>(std::min(text.size(), kLongestName))),
        is_whole_(is_whole),
        hash_(hash_at(text)) {}

  bool matches(std::string_view name) const {
    if (is_whole_ && name.size() != size_) return false;
    for (; name.size() >= size_; name.remove_prefix(1)) {
      if (hash_at(name) == hash_) return true;
    }
    return false;
  }

 private:
  static constexpr size_t kLongestName = 15;  // the kernel keeps no more

  uint32_t hash_at(std::string_view text) const {
    text.remove_suffix(text.size() - size_);
    return static_cast<uint32_t>(devices::PathHash().add(text).whole());
  }

  uint16_t size_;
  uint16_t is_whole_;
  uint32_t hash_;
};

}  // namespace keyspan::programs
