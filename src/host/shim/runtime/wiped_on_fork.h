#pragma once

#include <sys/mman.h>

#include <atomic>

#include "shim/runtime/kernel.h"
#include "shim/runtime/own_area.h"

namespace keyspan::shim {

// State that starts as zeros, and that the kernel empties again in a child, however it was forked.
template <class T>
class WipedOnFork {
 public:
  // Null if memory is short.
  T* get() {
    T* known = if_made();
    if (known != nullptr) return known;
    const long made = map_own(sizeof(T), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
    if (failed(made)) return nullptr;
    raw(SYS_madvise, made, sizeof(T), MADV_WIPEONFORK);
    if (!state_.compare_exchange_strong(known, reinterpret_cast<T*>(made))) raw(SYS_munmap, made, sizeof(T));
    return if_made();
  }

  T* if_made() const { return state_.load(std::memory_order_acquire); }

 private:
  std::atomic<T*> state_ = nullptr;
};

}  // namespace keyspan::shim
