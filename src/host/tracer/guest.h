#pragma once

#include <linux/seccomp.h>
#include <sys/syscall.h>
#include <sys/types.h>

#include <atomic>
#include <map>
#include <set>

#include "abi/marshal.h"
#include "tracer/process.h"

namespace keyspan::tracer {

// The ids that a worker from another node had there, which its tracer gives in place of this machine's. And
// the calls that its filter holds for its runner.
struct Guest {
  struct Circle {
    std::atomic<pid_t> here;  // as the tracer numbers it
    pid_t at_origin = 0;
  };

  using File = Mapping::File;

  // From the tracer to the runner, with the listener. The runner answers it.
  struct HeldCall {
    seccomp_notif notice;
    uint32_t stream;
  };

  // The calls that are held on every descriptor, and those that are held only on `regular_files`.
  std::vector<int> pipe_calls() const;
  static constexpr int kOffsetCalls[] = {SYS_lseek,    SYS_pread64, SYS_preadv,  SYS_preadv2,
                                         SYS_pwrite64, SYS_pwritev, SYS_pwritev2};

  // A handler that restarts no call could give a held call EINTR, so it makes its process traced.
  bool watches_handlers() const { return holds_writes || holds_reads || !regular_files.empty(); }

  bool holds(const programs::SystemCall& call) const;

  pid_t pid = 0;
  std::atomic<pid_t> host_pid;
  std::atomic<pid_t> parent;
  Circle group;
  Circle session;

  // These do not change once the tracer has started.
  bool holds_writes = false;
  bool holds_reads = false;
  std::set<int> regular_files;  // descriptors
  std::map<File, uint32_t> streams;
};

// In memory that the caller shares with a tracer that it forks afterwards.
Guest& make_guest();

// Null in the tracer of a `keyspan run`.
const Guest* own_guest();

}  // namespace keyspan::tracer
