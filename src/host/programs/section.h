#pragma once

// Locks whose critical sections may run at their pages. See sysv/section_permits.h.

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <functional>
#include <optional>

#include "base/back_off.h"
#include "base/time.h"
#include "programs/slot.h"
#include "sysv/call.h"

namespace keyspan::programs {

// A thread that is in a lock's call.
struct Locker {
  uint64_t process = 0;  // a ProcessId
  pid_t host_pid = 0;
  pid_t host_tid = 0;
  int32_t tid = 0;
  CallerState state;
  int32_t set = 0;
  sysv::SemOp unlock;
};

// What its section has done to it.
struct SectionOutcome {
  CallerState state;
  Bytes patches;
  WallTime at;
};

inline constexpr size_t kMostPatchBytes = 4096;

// Runs the section once, and later calls `done`, with nothing if it did nothing.
using FoundSection = std::function<void(std::function<void(std::optional<SectionOutcome>)> done)>;

// Null unless the thread's critical section can run at its pages.
using SectionFinder = std::function<FoundSection(const Locker&)>;

struct SectionAttempt {
  uint64_t lock = 0;  // for SectionOdds
  bool started = false;
  std::optional<SectionOutcome> outcome;
};

// Says for which of one thread's locks a section is worth looking for. Most takes are no locks at all.
class SectionOdds {
 public:
  bool take_chance(uint64_t lock);
  void note(uint64_t lock, bool ran);

 private:
  // In calls. Looking at a lock that has not proved itself costs kPrice of them.
  static constexpr unsigned kPrice = 16;
  static constexpr unsigned kMostCredit = 32 * kPrice;
  static constexpr size_t kMostLocks = 4096;

  struct Record {
    BackOff back_off;
    bool ran = false;  // last time
  };

  absl::flat_hash_map<uint64_t, Record> locks_;
  unsigned credit_ = kMostCredit;
};

}  // namespace keyspan::programs
