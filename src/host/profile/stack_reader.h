#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "os/bounded_call.h"
#include "profile/window.h"

namespace keyspan::profile {

// Where a process has its code.
struct CodeMap {
  std::vector<Module> modules;
  std::vector<std::pair<uint64_t, uint64_t>> executable;  // ranges of addresses
};

// Reads the stacks of waiting threads. It takes a small share of the loop's time at most, and never waits
// long for a program.
class StackReader {
 public:
  explicit StackReader(const Clock& clock) : clock_(clock) {}

  // Fills `code` if that is empty. Gives nothing unless `asker` is root or could open the thread's memory.
  std::optional<Stack> read(const programs::Wait& wait, pid_t host_tid, uint32_t asker, CodeMap& code);

  // Forgets the processes that keep no call waiting.
  void tidy();

 private:
  const Clock& clock_;
  absl::flat_hash_map<pid_t, os::BoundedCaller> callers_;
  Time paid_until_;  // each reading moves this on by many times what it took
};

}  // namespace keyspan::profile
