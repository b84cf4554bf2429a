#pragma once

#include <sys/types.h>

#include <cstdint>

#include "base/time.h"

namespace keyspan::programs {

// The agent's id for the thread that is `tid` in the pid namespace of the process `neighbour`, or 0.
pid_t find_host_thread(pid_t neighbour, pid_t tid);

// The same for a process group, whose leader may have gone.
pid_t find_host_group(pid_t neighbour, pid_t group);

// The thread's newest child, or 0. /proc would list all the others first. If a child is being reaped, the
// answer may be any number.
pid_t find_last_child(pid_t host_tid);

// The process's parent if the two may share their memory, and otherwise 0.
pid_t find_forker(pid_t host_pid);

// A number that grows at each exec, before the new program runs. 0 if the thread is gone.
uint64_t count_execs(pid_t host_tid);

// Whether the thread's whole process is bound to end. /proc does not show that of a thread that has just
// called exit_group or taken a fatal signal.
bool is_process_ending(pid_t host_tid);

// A digest of a thread's identity and of all that its Rights depend on, as the kernel had them at one moment.
// It is cheap enough to check at every call, which /proc is not. For one thread of the agent.
class CredentialStamp {
 public:
  // Loads the BPF program. Throws, with a remedy, if it cannot.
  static void load();

  CredentialStamp() = default;
  explicit CredentialStamp(pid_t host_tid);

  // False once the thread has other credentials, or has begun to exit.
  bool holds();

  // When a timer of its process may next send a signal, if it was looked at `now`.
  Time alarm(Time now) const;

 private:
  pid_t host_tid_ = 0;
  uint64_t digest_ = 0;
  Duration until_alarm_{};
};

// What a thread is to do on its way out of the kernel, which /proc does not show.
struct JobControl {
  bool stop = false;        // with the rest of its process
  bool trap = false;        // for its tracer
  bool freeze = false;      // by cgroup v2
  bool is_stopped = false;  // until a SIGCONT, even if it is traced
};
JobControl job_control_of(pid_t host_tid);

}  // namespace keyspan::programs
