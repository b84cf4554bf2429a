#pragma once

#include <vector>

#include "base/bytes.h"
#include "os/bounded_call.h"

namespace keyspan::programs {

// Writes to a held thread's buffer what its ioctl cannot carry. A program can stall that for ever.
class OutputCopier {
 public:
  // Calls `done`, at once or from poll(), with whether all of `data` was written.
  void copy(uint32_t user, pid_t host_tid, uintptr_t address, Bytes data, std::function<void(bool)> done);

  bool idle() const { return late_.empty(); }
  void poll();

 private:
  struct Copy {
    uint32_t user = 0;
    std::function<void(bool)> done;
    std::shared_ptr<bool> is_whole = std::make_shared<bool>(false);
    os::BoundedCaller caller;
  };

  std::vector<Copy> late_;
};

}  // namespace keyspan::programs
