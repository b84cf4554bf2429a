#pragma once

// Runs a stopped thread ahead, on copies of its private memory and on a guess at one page's contents. What it
// does to that page becomes a Script. Once a shard has played that, the thread can go on from where the
// rehearsal had got to. Until then nothing has changed, so a rehearsal can always be dropped.
//
// Its stores to private memory are made after the whole script, and another process could see that order with
// process_vm_readv. So a part ends only where all of them are in stack frames that have returned.

#include <climits>

#include "x86/rehearsal/machine.h"
#include "x86/script.h"

namespace keyspan::x86::rehearsal {

using PageBytes = std::array<uint8_t, kPageSize>;

// Memory that only the thread changes. A rehearsal ends before any other access, so the thread makes that
// itself, and takes its own faults.
class OwnMemory {
 public:
  struct Page {
    PageBytes bytes;  // a copy, which the rehearsal changes
    bool may_store = false;
    bool may_run = false;
  };

  virtual ~OwnMemory() = default;

  // Null if the thread does not own the page that starts there.
  virtual Page* page(uint64_t address) = 0;
};

struct Setting {
  uint64_t page_address = 0;
  unsigned expected = UINT_MAX;  // steps to its last access to the page

  // Bytes of a page that the thread owns, but which the kernel also uses.
  uint64_t foreign_start = 0;
  uint64_t foreign_end = 0;
};

struct Rehearsal {
  // The thread after a part of the script.
  struct Stage {
    ThreadState state;
    size_t own_stores = 0;
    unsigned steps = 0;
  };

  struct OwnStore {
    uint64_t address = 0;
    size_t size = 0;
  };

  Script script;
  std::vector<Stage> stages;  // one for each part
  std::vector<OwnStore> own_stores;
  std::vector<uint8_t> own_bytes;  // theirs, in order

  bool is_endless = false;  // it grew too long while it still used the page
  bool waits = false;       // it kept loading the same bytes
  bool ends_soon = false;   // after its last access, at a step that the thread must take itself

  // What the thread has stored to its own memory by the end of so many parts. The runs are apart.
  std::vector<Constant> stored_by(size_t parts) const;
};

Rehearsal rehearse(ThreadState state, const PageBytes& guess, const Setting& setting, OwnMemory& memory,
                   Steps& steps);

}  // namespace keyspan::x86::rehearsal
