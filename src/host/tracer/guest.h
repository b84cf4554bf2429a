#pragma once

#include <linux/seccomp.h>
#include <sys/types.h>

#include <atomic>
#include <vector>

#include "abi/marshal.h"
#include "tracer/process.h"
#include "tracer/routes.h"

namespace keyspan::tracer {

// The ids that a worker from another node had there, which its tracer gives in place of this machine's. And
// the calls that its filter holds for its runner.
struct Guest {
  struct Circle {
    std::atomic<pid_t> here;  // as the tracer numbers it
    pid_t at_origin = 0;
  };

  // Between the tracer and the runner. See tracer/catches.h for all kinds but the first.
  struct Note {
    enum class Kind : uint8_t {
      Held,  // a call for the runner to answer, which comes with the listener
      Catch,
      Caught,
      Missed,
      Busy,  // so the runner is to ask again
      Out,
      Gone,
      Release,
      Review  // a Release, after which the tracer looks whether the call needs the shim
    };

    Kind kind{};
    pid_t thread = 0;
    long result = 0;
    seccomp_notif notice{};
  };

  // The calls about the worker's process that its runner must hear of. libc's wrappers in the shim try them
  // again if a signal comes first.
  static std::span<const Route> held_routes();
  static bool is_about_process(const programs::SystemCall& call);

  // Beside tracer::routes_from_executables: what a program without the shim needs its help for.
  std::vector<Route> routes_from_executables() const;
  bool is_routed(const programs::SystemCall& call, uint64_t address) const;

  // Whether that is so because of a forwarded file.
  bool needs_shim(pid_t thread, const programs::SystemCall& call) const;

  // Whether its buffers need a copy if they are in a segment; see shim::through_copy.
  static bool is_transfer(const programs::SystemCall& call);

  // Whether the kernel refuses such a call on a forwarded file, and whether a descriptor is a regular one.
  static bool is_at_offset(const programs::SystemCall& call);
  bool is_regular(pid_t thread, long descriptor) const;

  pid_t pid = 0;
  std::atomic<pid_t> host_pid;
  std::atomic<pid_t> parent;
  Circle group;
  Circle session;
  mutable std::atomic<bool> has_traced_segments;  // one of its processes has attached one through the tracer

  // These do not change once the tracer has started.
  bool is_roots = false;
  bool has_forwarded_files = false;
  bool has_regular_files = false;  // among those
};

// By which every 32-bit libc starts.
inline constexpr int kSetThreadArea32 = 243;

bool may_be_forwarded(pid_t thread, int descriptor);
bool has_forwarded_file(pid_t thread);

// In memory that the caller shares with a tracer that it forks afterwards.
Guest& make_guest();

// Null in the tracer of a `keyspan run`.
const Guest* own_guest();
inline bool has_forwarded_files() { return own_guest() != nullptr && own_guest()->has_forwarded_files; }

}  // namespace keyspan::tracer
