#pragma once

#include <cstdint>
#include <optional>

namespace keyspan::os {

// Memory that this process has mapped and never touches. It costs nothing unless the kernel refuses
// allocations, under strict overcommit or an rlimit. Then operator new and draw_on_reserve() unmap it piece
// by piece, which gives the process time to stop growing. A process has at most one.
class MemoryReserve {
 public:
  MemoryReserve();
  ~MemoryReserve();
  MemoryReserve(const MemoryReserve&) = delete;
  MemoryReserve& operator=(const MemoryReserve&) = delete;

  // Shrinks or grows to `bytes`, but leaves some room to allocations that cannot draw on it, such as
  // malloc's. Returns its size if that falls short.
  std::optional<int64_t> replenish(int64_t bytes);

 private:
  void (*const previous_handler_)();
};

}  // namespace keyspan::os
