#pragma once

#include <cstdint>
#include <optional>

#include "os/fd.h"

namespace keyspan::pager {

// A hook on one of the kernel's tracepoints, which clears an address space's mark when its silence ends.
//
// Each hook slows every program on the machine, so the agents of a local cluster share one. It is detached
// when the last of them lets it go.
class CallHook {
 public:
  // Joins a hook with the same program that was attached from this network namespace, or else attaches one.
  static std::optional<CallHook> attach(const char* tracepoint, int program, int marks);

  bool set_mark(uint64_t memory, uint64_t mark) const;
  uint64_t mark_of(uint64_t memory) const;  // 0 if it has none
  void erase_mark(uint64_t memory) const;

  // The kernel skips the hook on a processor where another thread was preempted inside it.
  uint64_t count_skips() const;

 private:
  static std::optional<CallHook> open(uint32_t link_id, int program);

  os::Fd link_;
  os::Fd program_;
  os::Fd marks_;
};

}  // namespace keyspan::pager
