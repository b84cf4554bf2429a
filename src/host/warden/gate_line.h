#pragma once

#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <cstdint>

#include "warden/gate_line_call.h"

namespace keyspan::warden {

// The threads that have come to an exit gate. The kernel lets them write their records one at a time.
class GateLine {
 public:
  // `file` is the gate's. Throws, with a remedy, if the kernel refuses BPF.
  explicit GateLine(int file);

  static void load();

  GateLineCall look(uint64_t page = 0) const;

  // A thread keeps the others waiting until it gets a core, both as its turn comes and as it ends. So if any
  // waits, all in line get real-time priority, until the first call after they have passed.
  void hurry();

 private:
  const int file_;
  absl::flat_hash_set<pid_t> raised_;
};

}  // namespace keyspan::warden
