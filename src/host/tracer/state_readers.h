#pragma once

#include <chrono>
#include <vector>

#include "tracer/tracee.h"

namespace keyspan::tracer {

// A thread shows state S while the filter reports one of its calls, where on Linux it would be running.
// Programs take S to mean that a call has blocked. So a thread that has read a state in /proc stays stopped
// until the reports so far are in, and if the subject has passed through the tracer since the read began, it
// reads R.
class StateReaders {
 public:
  StateReaders(int listener, std::map<pid_t, Tracee>& tracees) : listener_(listener), tracees_(tracees) {}

  // The thread has made a report, or leaves a stop.
  void note_passage(pid_t thread);

  void hold(pid_t reader, StateRead read);
  bool empty() const { return readers_.empty(); }

  // Call it between reports.
  void release();

 private:
  struct Reader {
    pid_t thread = 0;
    StateRead read;
    std::chrono::steady_clock::time_point limit;
  };

  bool has_passed_since(const Reader& reader, uint64_t passage) const;

  const int listener_;
  std::map<pid_t, Tracee>& tracees_;
  std::vector<Reader> readers_;
  uint64_t passages_ = 0;
};

}  // namespace keyspan::tracer
