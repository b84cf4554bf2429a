#pragma once

// A whole critical section, from its first access to shared memory up to its call of the unlock, in a form
// that runs where that memory is. See journal/sections-at-their-pages.md.

#include <absl/functional/function_ref.h>

#include "x86/program.h"

namespace keyspan::x86 {

inline constexpr size_t kMaxSectionInstructions = kNone - 1;
inline constexpr size_t kMaxSectionConstants = 32;
inline constexpr size_t kMaxSectionBytes = 2048;  // of those together

// Whole pages of shared memory, by their addresses in the thread's process.
struct Window {
  uint64_t address = 0;
  uint64_t size = 0;
  bool writable = false;

  bool has(uint64_t start, size_t length) const {
    return start - address < size && length <= size - (start - address);
  }
  KS_FIELDS(address, size, writable)
};

struct Section {
  Program program;
  Registers registers;  // its constants are all of the thread's own memory that it may use
  Window window;

  KS_FIELDS(program, registers, window)
};

bool well_formed(const Section& section);

// Gives the bytes of one of the window's pages, by its number there.
using PageSource = absl::FunctionRef<char*(size_t page)>;

// The registers at the program's Finish. Empty if it goes anywhere else, and then its stores must be
// discarded.
std::optional<Registers> run(const Section& section, PageSource pages);

}  // namespace keyspan::x86
