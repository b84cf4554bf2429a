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

inline constexpr size_t kCauses = static_cast<size_t>(Cause::OtherCall) + 1;
inline constexpr Duration kLongestWindow = 1s;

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

// The waits of a process that have one cause and one object, and for calls the same semaphore or type.
struct Tally {
  Cause cause = Cause::None;
  int32_t object = 0;
  int64_t least = 0;  // of Wait::which
  int64_t most = 0;
  uint64_t count = 0;
  double seconds = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tally, cause, object, least, most, count, seconds)

struct Sample {
  Cause cause = Cause::None;
  int32_t object = 0;
  int64_t page = -1;  // only if threads keep waiting for it
  Stack stack;
  double seconds = 0;  // that it stands for
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Sample, cause, object, page, stack, seconds)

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
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Process, pid, uid, command, space, seconds, waiting, tallies, touches,
                                   samples, modules, rewrites)

using Window = std::vector<Process>;

}  // namespace keyspan::profile
