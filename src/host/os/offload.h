#pragma once

#include <absl/functional/any_invocable.h>

#include <array>
#include <atomic>
#include <mutex>
#include <thread>

#include "os/spare_cores.h"

namespace keyspan::os {

// Makes the system calls that wake others, such as sending a packet or a signal, on a second thread. Rousing
// an idle core costs the sender as much as the rest of a hop does. The thread polls, and so helps only while
// jobs keep coming and a core is spare. Jobs run in the order given, and all methods are for one thread.
// See journal/waking-less.md.
class Offload {
 public:
  using Job = absl::AnyInvocable<void()>;  // must not throw

  explicit Offload(const Clock& clock) : clock_(clock) {}
  ~Offload();

  // Without `wants_help`, or until the second thread is up, the job has run when this returns.
  void run(Job job, bool wants_help);

  // Returns once every job so far has run.
  void flush();

  // Runs the jobs that wait, unless the second thread is at them. It may have lost its core.
  void catch_up();

 private:
  void rouse_helper();
  void help();
  void run_waiting();

  const Clock& clock_;
  Time rouse_again_at_;
  std::thread helper_;
  SpareCores spare_cores_{clock_};  // the helper's

  // The owner fills the ring, and destroys old jobs as it does. Whoever holds `running_` runs them.
  std::array<Job, 256> ring_;
  alignas(64) std::atomic<uint32_t> given_ = 0;
  alignas(64) std::atomic<uint32_t> done_ = 0;
  std::mutex running_;
  alignas(64) std::atomic<bool> helping_ = false;  // cleared by the helper before its last look at the ring
  std::atomic<bool> stopping_ = false;
};

}  // namespace keyspan::os
