#pragma once

#include <linux/seccomp.h>

#include <optional>
#include <set>
#include <span>
#include <tuple>

#include "os/fd.h"
#include "shim/memory/foreign_code.h"
#include "tracer/findings.h"
#include "tracer/process.h"

namespace keyspan::tracer {

// Answers shim::kInspectCall; see shim/memory/foreign_code.h. It has a thread of its own, because reading a
// library may wait for a FUSE server that is waiting for the tracer. That thread never ends.
class Inspector {
 public:
  struct Request {
    seccomp_notif notice;
    uint64_t resident_shim = 0;  // where its code starts
  };

  // Returns a pipe that takes requests, or none if there is no room for a thread.
  static os::Fd start(int listener, Findings findings);

 private:
  // The file, its time of last change, the part that is mapped, and what was sought.
  using Version = std::tuple<Mapping::File, int64_t, uint32_t, uint64_t, uint64_t, shim::Sought>;

  Inspector(int listener, Findings findings) : listener_(listener), findings_(findings) {}
  long verdict(const Request& request);
  std::optional<uint64_t> find_call(pid_t thread, const Mapping& code, std::span<const Mapping> all,
                                    uint64_t start, uint64_t end, shim::Sought sought);

  const int listener_;
  const Findings findings_;
  std::set<Version> harmless_;
};

}  // namespace keyspan::tracer
