#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <string_view>

#include "base/time.h"

namespace keyspan::programs {

// Times from a call's arrival at the agent to its result, sleep included.
struct Histogram {
  // Bucket i counts times under 2^i microseconds that fit no earlier bucket. The last takes all the rest.
  std::array<uint64_t, 28> buckets{};
  uint64_t count = 0;
  Duration total{};

  void add(Duration time) {
    const size_t bucket = std::bit_width(static_cast<uint64_t>(time / 1us));
    ++buckets[std::min(bucket, buckets.size() - 1)];
    ++count;
    total += time;
  }

  void add(const Histogram& other) {
    std::ranges::transform(buckets, other.buckets, buckets.begin(), std::plus());
    count += other.count;
    total += other.total;
  }
};

// "resident" is a listing of segments, which counts their pages in memory.
inline constexpr std::array<std::string_view, 11> kCallNames = {"semget", "msgget", "shmget",  "semctl",
                                                                "msgctl", "shmctl", "semop",   "msgsnd",
                                                                "msgrcv", "ftok",   "resident"};

// In the order of kCallNames.
using CallStats = std::array<Histogram, kCallNames.size()>;
using UsersCallStats = absl::flat_hash_map<uint32_t, CallStats>;

}  // namespace keyspan::programs
