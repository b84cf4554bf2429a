#pragma once

#include <sys/mman.h>

#include <cstring>

#include "shim/runtime/kernel.h"

namespace keyspan::shim {

// The program's memory as a system call sees it: a bad address is an error and not a crash. Before a copy,
// the cheapest system call that touches memory tries each page.
class OwnMemory {
 public:
  bool is_readable(uintptr_t address, size_t size) const { return each_page(address, size, can_read); }

  bool read(uintptr_t address, void* to, size_t size) const {
    if (!is_readable(address, size)) return false;
    if (size != 0) std::memcpy(to, reinterpret_cast<const void*>(address), size);
    return true;
  }

  bool write(uintptr_t address, const void* from, size_t size) const {
    if (!each_page(address, size, can_write)) return false;
    if (size != 0) std::memcpy(reinterpret_cast<void*>(address), from, size);
    return true;
  }

 private:
  // It reads the set before it refuses the unknown action.
  static bool can_read(uintptr_t address) {
    return address >= kPageSize &&
           raw(SYS_rt_sigprocmask, -1, address & ~uintptr_t{7}, nullptr, sizeof(SignalSet)) != -EFAULT;
  }

  // The second way spoils a byte until the copy replaces it, which others who share the memory could see. It
  // is for what the first refuses: a device's memory, or a stack that must grow.
  static bool can_write(uintptr_t address) {
    return marked(SYS_madvise, address / kPageSize * kPageSize, kPageSize, MADV_POPULATE_WRITE) == 0 ||
           raw(SYS_rt_sigpending, address, 1) != -EFAULT;
  }

  bool each_page(uintptr_t address, size_t size, bool (*usable)(uintptr_t)) const {
    if (address + size < address) return false;
    const uintptr_t stack_page = reinterpret_cast<uintptr_t>(this) / kPageSize;  // usable, and often the one
    for (uintptr_t at = address; at < address + size; at = (at / kPageSize + 1) * kPageSize) {
      if (at / kPageSize != stack_page && !usable(at)) return false;
    }
    return true;
  }
};

}  // namespace keyspan::shim
