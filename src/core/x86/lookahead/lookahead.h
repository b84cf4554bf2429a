#pragma once

// Runs a sleeping thread's code ahead, on what can be known, to find the pages of segments that it is bound
// to write before its next system call, and those that it will probably read.

#include <memory>
#include <string_view>

#include "x86/lookahead/process.h"

namespace keyspan::x86::ahead {

// For one thread. It keeps decoded code and proofs, and checks them against memory before each use.
class LookAhead {
 public:
  LookAhead();
  ~LookAhead();

  // The thread waits for the page at `address`.
  Proof prove(Process& process, const ThreadStart& start, uint64_t address, const Effort& effort);

 private:
  Proof prove_once(Process& process, const ThreadStart& start, uint64_t address, const Effort& effort);

  struct Parts;
  std::unique_ptr<Parts> parts_;
};

// Whether the next few instructions of `code`, which is at the thread's rip, are bound to store to the page
// at `address`, as those of `a[i] += x` are. It knows only the registers, and takes microseconds.
bool stores_soon(std::string_view code, const ThreadStart& start, uint64_t address);

}  // namespace keyspan::x86::ahead
