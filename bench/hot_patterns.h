// Ways in which programs share a few pages. Every read checks what it can, and the end checks the totals.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "bench/scenario.h"

namespace keyspan::bench {

inline constexpr size_t kHotPages = 4;

struct alignas(4096) Page {
  static constexpr size_t kWords = 512;
  uint64_t words[kWords];
};

// The hot pages, `stride` pages apart.
struct Pages {
  Page* first = nullptr;
  size_t stride = 1;

  Page& operator[](size_t page) const { return first[page * stride]; }
};

// One process's part in a pattern. A read or a write is one useful access, however many instructions it has.
class Pattern {
 public:
  virtual ~Pattern() = default;

  // One access in this many is a write.
  virtual unsigned write_odds() const { return 2; }
  virtual void write(size_t page) = 0;
  virtual void read(size_t page) = 0;

  // Taken around each access, by a pattern that uses semaphores.
  virtual void lock(size_t /*page*/) {}
  virtual void unlock(size_t /*page*/) {}

  // How many writes the page shows, once nobody uses it.
  virtual uint64_t writes_in(size_t page) = 0;

  // Sums to zero over all processes, given each page's total of writes.
  virtual uint64_t imbalance(const std::vector<uint64_t>& /*writes*/) const { return 0; }
};

// `semaphores` is a set with one semaphore of value 1 for each page.
std::unique_ptr<Pattern> make_pattern(const std::string& name, Run& run, Pages pages, int semaphores);

}  // namespace keyspan::bench
