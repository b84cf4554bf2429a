#pragma once

// What one node saw of one user's programs in one stretch of time. `keyspan profile` adds these up.

#include <xxhash.h>

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "programs/waits.h"

namespace keyspan::programs {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CallSite, pc, sp, bp)
}

namespace keyspan::profile {

using programs::Cause;
using programs::Need;
using programs::Obstacle;

inline constexpr size_t kCauses = static_cast<size_t>(Cause::OtherCall) + 1;
inline constexpr Duration kLongestWindow = 1s;

// Threads' microseconds in each of a window's equal slices. Empty if there are none.
using Timeline = std::vector<uint32_t>;
inline constexpr size_t kSlices = 32;

// Why a fault waited.
struct Reason {
  Need need = Need::None;
  Obstacle obstacle = Obstacle::None;

  auto operator<=>(const Reason&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Reason, need, obstacle)

// The start of an ELF file holds its headers and its build id, and a process maps it unchanged.
inline constexpr size_t kFingerprintBytes = 1024;
inline uint64_t fingerprint(const std::array<char, kFingerprintBytes>& start) {
  return XXH3_64bits(start.data(), start.size());
}

// An executable or a library, in a process.
struct Module {
  std::string path;
  uint64_t start = 0;
  uint64_t end = 0;
  uint64_t fingerprint = 0;
  uint64_t bias = 0;  // added to the addresses that the file gives

  auto operator<=>(const Module&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Module, path, start, end, fingerprint, bias)

// Enough to unwind a thread's stack, and none of its data.
struct Stack {
  programs::CallSite top;
  std::map<uint32_t, uint64_t> words;  // by offset from top.sp: those that point into code or the stack

  auto key() const { return std::tie(top.pc, top.sp, words); }
  bool operator<(const Stack& other) const { return key() < other.key(); }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Stack, top, words)

// The waits of a process that have one cause and one object, and the same reason, semaphore or type.
// A thread is *stalled* while it waits for Keyspan, and *asleep* while it waits for another thread.
struct Tally {
  Cause cause = Cause::None;
  int32_t object = 0;
  int64_t least = 0;  // of Wait::which
  int64_t most = 0;
  uint64_t count = 0;
  double seconds = 0;
  double asleep = 0;  // of those
  Timeline stalled;   // the rest
  Reason reason;
  uint64_t code = 0;  // the obstacle's address
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tally, cause, object, least, most, count, seconds, asleep, stalled, reason,
                                   code)

struct Sample {
  Cause cause = Cause::None;
  int32_t object = 0;
  int64_t page = -1;   // only if threads keep waiting for it
  Stack stack;         // of a handler, only its address
  double seconds = 0;  // that it stands for
  Reason reason;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Sample, cause, object, page, stack, seconds, reason)

// The faults of a process at one byte of a page that the node keeps waiting for.
struct Touch {
  int32_t segment = 0;
  int64_t offset = 0;
  uint64_t count = 0;
  uint64_t writes = 0;
  double seconds = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Touch, segment, offset, count, writes, seconds)

// The part of a process's waits for a segment that went on rewriting pages which its node had saved.
struct Rewrite {
  static constexpr int32_t kNoRelease = 0;
  static constexpr int32_t kUnknown = -1;  // a detach, an exit, or another user's call

  int32_t segment = 0;
  int32_t releaser = kNoRelease;  // or the pid that last made a release in its key space there
  double seconds = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Rewrite, segment, releaser, seconds)

struct Process {
  int32_t pid = 0;
  uint32_t uid = 0;
  std::string command;
  std::string space;
  double seconds = 0;                     // of all its threads
  std::array<double, kCauses> waiting{};  // complete, while the lists keep only their largest entries
  std::vector<Tally> tallies;
  std::vector<Touch> touches;
  std::vector<Sample> samples;
  std::vector<Module> modules;
  std::vector<Rewrite> rewrites;
  double first = 0;  // when it was seen, in seconds from the window's start
  double last = 0;
  double processor = -1;  // seconds that it used meanwhile, unless it has ended
  Timeline own;           // in no wait
  Timeline stalled;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Process, pid, uid, command, space, seconds, waiting, tallies, touches,
                                   samples, modules, rewrites, first, last, processor, own, stalled)

using Window = std::vector<Process>;

}  // namespace keyspan::profile
