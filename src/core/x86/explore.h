#pragma once

#include "x86/lower.h"
#include "x86/section.h"

namespace keyspan::x86 {

// The memory of a thread that stands still.
class ThreadMemory {
 public:
  // A page that nothing but the thread can change. Its bytes last as long as the ThreadMemory.
  struct Page {
    std::string_view bytes;  // empty for any other
    bool writable = false;
    bool executable = false;
  };

  virtual ~ThreadMemory() = default;
  virtual Page own_page(uint64_t address) = 0;

  // The shared memory around the address that one section may use.
  virtual std::optional<Window> window_at(uint64_t address) = 0;
};

// A thread that is about to return from a call that takes a lock, and the call that would give it back.
struct Surroundings {
  struct Field {
    uint16_t value = 0;
    uint16_t free_bits = 0;  // that may differ
  };

  Registers registers;  // its return address is on top of the stack
  uint64_t thread_pointer = 0;
  uint64_t forbidden_start = 0;  // own memory that is in use meanwhile
  uint64_t forbidden_end = 0;

  // The unlock is `function(handle, pointer, count)`, with those `fields` at `pointer`.
  uint64_t function = 0;
  uint32_t handle = 0;
  uint32_t count = 0;
  std::vector<Field> fields;
};

// What one search leaves to speed up the next.
struct SearchNotes {
  Lowering lowering;

  // Ways out of a branch that did not lead to the unlock, such as a failed check's, and how many more
  // searches pass them by. The key is the branch's address, its context, and whether the way is the jump.
  absl::flat_hash_map<std::tuple<uint64_t, uint64_t, bool>, unsigned> dead_ends;
};

// Follows the thread's code both ways at each branch on shared data, and keeps the paths that reach the
// unlock. Empty if none does, or the thread uses no shared memory. The registers and constants are those at
// its first shared access, so the constants include what it has written by then.
//
// Only the stretch before that access must be followed rightly. After it, a wrong guess leaves out something
// that the section needs, and run() then fails.
std::optional<Section> explore(const Surroundings& surroundings, ThreadMemory& memory, SearchNotes& notes);

}  // namespace keyspan::x86
