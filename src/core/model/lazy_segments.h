#pragma once

// A segment's saves are strict or lazy, for life. A crash loses no released page of a strict segment. No
// semop, semctl or msgsnd waits for a lazy one, whose pages stay with their writer until another node wants
// them or the writer leaves. Nodes guess write rights to it. See journal/decisions/lazy-segments.md. Needs no
// C++ runtime.

#include <cstdint>

namespace keyspan {

// Flags of shmget, which the shim sets from this variable. With neither, PagePolicy decides.
inline constexpr char kSavesVariable[] = "KEYSPAN_SAVES";
inline constexpr int kAskStrictSaves = 1 << 22;
inline constexpr int kAskLazySaves = 1 << 23;

// The choice is a bit of SegmentInfo::id, so whoever can name a page knows it.
inline constexpr uint64_t kLazySegment = uint64_t{1} << 33;

constexpr bool is_lazy(uint64_t segment) { return (segment & kLazySegment) != 0; }

}  // namespace keyspan
