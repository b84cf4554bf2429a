#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "tracer/tracee.h"

namespace keyspan::tracer {

// A thread shows state S while the filter reports its System V call, before the shim can announce that call
// (see programs::Precedence). So a thread that has read a state in /proc stays stopped until such calls have
// caught up.
class StateReaders {
 public:
  StateReaders(int listener, const std::map<pid_t, Tracee>& tracees)
      : listener_(listener), tracees_(tracees) {}

  void hold(pid_t reader);
  bool empty() const { return readers_.empty(); }

  // Resumes those that need wait no longer. Call it often while any is held.
  void release();

 private:
  struct Reader {
    pid_t thread = 0;
    std::chrono::steady_clock::time_point limit;
    std::optional<std::vector<pid_t>> awaited;  // known once the filter has no report left
  };

  bool must_wait(Reader& reader) const;

  const int listener_;
  const std::map<pid_t, Tracee>& tracees_;
  std::vector<Reader> readers_;
};

}  // namespace keyspan::tracer
