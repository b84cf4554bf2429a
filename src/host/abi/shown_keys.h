#pragma once

// The keys that a node has borrowed, as its agent shows them to a thread that opens many. The thread then
// answers its own gets. Needs no C++ runtime. See journal/decisions/gets-without-the-agent.md.

#include <sys/ipc.h>

#include <optional>

#include "abi/slot.h"

namespace keyspan::programs {

// It ends a thread's slot, and has no memory until it is shown. The agent fills it only while it holds the
// thread, and may hide it at any time.
struct ShownKeys {
  static constexpr uint32_t kMostPlaces = 4096;
  static constexpr uint32_t kMostKeys = kMostPlaces / 4 * 3;

  struct Entry {
    int32_t key = IPC_PRIVATE;  // which marks a free place
    int32_t id = 0;
    uint32_t largest_size = 0;  // that a get may ask for
    uint8_t op = 0;
    uint8_t granted = 0;  // the three bits that `uid` has, whatever its groups and capabilities
  };

  static ShownKeys& of(Slot& slot, const CallLimits& limits) {
    return *reinterpret_cast<ShownKeys*>(reinterpret_cast<std::byte*>(&slot) + offset(limits));
  }
  static constexpr size_t offset(const CallLimits& limits) {
    constexpr size_t kPage = 4096;
    return (sizeof(Slot) + limits.capacity + kPage - 1) / kPage * kPage;
  }
  static constexpr uint32_t first_place(Op op, int32_t key) {
    return (static_cast<uint32_t>(key) * 3 + static_cast<uint32_t>(op)) * 0x9E3779B1U >> 20;
  }

  // Empty unless the get certainly succeeds. The caller must then check `uid`, `until` and Slot::keys_shown.
  std::optional<int32_t> find(Op op, int32_t key, uint64_t size, uint32_t flags) const {
    if ((flags & IPC_CREAT) != 0 && (flags & IPC_EXCL) != 0) return std::nullopt;
    const uint32_t wanted = (flags >> 6 | flags >> 3 | flags) & 07;
    for (uint32_t step = 0; step < kMostPlaces; ++step) {
      const Entry entry = entries[(first_place(op, key) + step) & mask % kMostPlaces];
      if (entry.key == IPC_PRIVATE) break;
      if (entry.key != key || entry.op != static_cast<uint8_t>(op)) continue;
      if (size <= entry.largest_size && (wanted & ~entry.granted) == 0) return entry.id;
      break;
    }
    return std::nullopt;
  }

  int64_t until;  // nanoseconds of CLOCK_BOOTTIME
  uint32_t uid;   // the thread's effective one
  uint32_t mask;  // one less than the places in use, which are a power of two
  Entry entries[kMostPlaces];
};

constexpr size_t slot_size(const CallLimits& limits) { return ShownKeys::offset(limits) + sizeof(ShownKeys); }

}  // namespace keyspan::programs
