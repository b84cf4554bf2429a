#pragma once

#include <algorithm>
#include <atomic>
#include <span>

namespace keyspan::shim {

// Keeps the last Size values that were added.
template <class Value, size_t Size>
struct Latest {
  Value& next() { return all[added++ % Size]; }
  std::span<Value> values() { return {all, std::min<size_t>(added, Size)}; }
  bool is_full() const { return added >= Size; }

  bool has(auto value) {
    return std::ranges::any_of(values(), [&](const Value& known) { return known == value; });
  }

  // False if it is among them already.
  bool add(auto value) {
    if (has(value)) return false;
    next() = value;
    return true;
  }

  Value all[Size];
  std::atomic<size_t> added;
};

}  // namespace keyspan::shim
