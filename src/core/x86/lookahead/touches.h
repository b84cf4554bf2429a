#pragma once

// The memory that loads and stores reach, first as shapes that move with the laps, and then as pages.

#include <absl/container/flat_hash_map.h>

#include <bit>

#include "x86/lookahead/process.h"
#include "x86/lookahead/value.h"

namespace keyspan::x86::ahead {

inline constexpr uint64_t kMostPages = 1 << 17;  // in one proof

// Every page that it overlaps is touched, in each lap and each row.
struct Touch {
  struct Rows {
    uint64_t stride = 0, count = 1;
    bool operator==(const Rows&) const = default;
  };
  uint64_t start, end;
  Steps step{};
  std::array<Rows, 2> rows{};

  bool is_like(const Touch& other) const { return step == other.step && rows == other.rows; }
  // Less than a page between two stores cannot hide a page that neither writes.
  bool absorb(const Touch& other, uint64_t gap = kPageSize) {
    if (other.start >= end + gap || start >= other.end + gap || !is_like(other)) return false;
    start = std::min(start, other.start);
    end = std::max(end, other.end);
    return true;
  }
};

class Touches {
 public:
  size_t add(const Touch& touch, size_t window, uint64_t gap = kPageSize) {
    for (size_t i = all.size(); i > floor && window-- > 0; --i) {
      if (all[i - 1].absorb(touch, gap)) return i - 1;
    }
    all.push_back(touch);
    return all.size() - 1;
  }
  std::vector<Touch> take() {
    std::vector<Touch> taken(all.begin() + floor, all.end());
    all.resize(floor);
    return taken;
  }

  std::vector<Touch> all;
  size_t floor = 0;  // those below belong to an outer trial or arm
};

class Pages {
 public:
  void add(uint64_t start, uint64_t end) {
    for (uint64_t page = start / kPageSize, last = (end - 1) / kPageSize; page <= last && count < kMostPages;
         page = (page | 63) + 1) {
      const uint64_t bits =
          (UINT64_MAX << page % 64) & (last / 64 == page / 64 ? UINT64_MAX >> (63 - last % 64) : UINT64_MAX);
      uint64_t& word = words_[page / 64];
      count += std::popcount(bits & ~word);
      word |= bits;
    }
  }
  std::vector<Span> spans() const {
    std::vector<std::pair<uint64_t, uint64_t>> words(words_.begin(), words_.end());
    std::ranges::sort(words);
    std::vector<Span> spans;
    for (auto [number, bits] : words) {
      for (; bits != 0; bits &= bits - 1) {
        const uint64_t start = (number * 64 + std::countr_zero(bits)) * kPageSize;
        if (spans.empty() || spans.back().end != start) spans.push_back({start, start});
        spans.back().end += kPageSize;
      }
    }
    return spans;
  }

  uint64_t count = 0;

 private:
  absl::flat_hash_map<uint64_t, uint64_t> words_;
};

}  // namespace keyspan::x86::ahead
