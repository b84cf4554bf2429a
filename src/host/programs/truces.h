#pragma once

#include <map>
#include <memory>

#include "programs/server.h"

namespace keyspan::programs {

// On Linux a call that has been served stays served, and a thread that has ended or stopped has no call under
// way. So before a program ends or stops some threads, a truce lets their calls catch up with their homes,
// and bars new ones until the signal has been sent.
class Truces {
 public:
  using Id = uint64_t;  // never 0

  Truces(const Clock& clock, sysv::Caller& caller) : clock_(clock), caller_(caller) {}

  // Calls `ready` from tick(). The thread `exempt` may go on calling.
  Id begin(std::vector<ProcessId> processes, const std::vector<sysv::CallId>& calls, pid_t exempt,
           std::function<void()> ready);
  void end(Id id);

  bool empty() const { return truces_.empty(); }
  bool bars(ProcessId process, pid_t host_tid) const;

  // True if some truce has ended.
  bool tick();
  Time next_deadline() const;

 private:
  struct Truce {
    std::vector<ProcessId> processes;
    pid_t exempt = 0;
    std::weak_ptr<void> catching_up;  // expires when the last call has
    std::function<void()> ready;
    Time limit;

    Time deadline() const { return ready && catching_up.expired() ? Time::min() : limit; }
  };

  const Clock& clock_;
  sysv::Caller& caller_;
  std::map<Id, Truce> truces_;
  Id last_id_ = 0;
};

}  // namespace keyspan::programs
