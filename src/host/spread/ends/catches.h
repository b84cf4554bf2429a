#pragma once

#include <poll.h>

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "cli/enter/enter.h"
#include "spread/ends/caller.h"
#include "spread/ends/thread_state.h"
#include "tracer/guest.h"

namespace keyspan::spread {

// Has the tracer catch a thread on its way out of a FUSE request, before its next instruction. Only so can
// the runner restart a call, or change its result. See tracer/catches.h.
class Catches {
 public:
  // Gets the call's result, or nothing if the thread has gone. A thread that is there waits for release().
  using OnExit = std::function<void(std::optional<long> result)>;

  explicit Catches(const tracer::Guest& guest) : guest_(guest) {}

  // For when the worker has been executed, and for when the tracer has gone.
  void begin(const enter::Helper& tracer);
  void end();

  // Keyspan's own processes can borrow a descriptor. They are outside the node's pid namespace.
  bool is_programs(pid_t thread) const { return ThreadState(thread).depth() > own_depth_; }
  bool is_tracer(pid_t thread) const { return thread == tracer_; }

  bool can_hold(pid_t thread) const;

  // For a thread that is in a request. `then` is to answer that. The catch fails for a thread that is not a
  // program's, and under a debugger, and there is then no `on_exit`.
  void hold(pid_t thread, std::function<void(bool is_caught)> then, OnExit on_exit);
  void release(pid_t thread, long result) { send({tracer::Guest::Note::Kind::Release, thread, result}); }

  // A traced thread's call with a buffer in a segment starts again, by way of shim::through_copy. `then` is
  // to end its request with EINTR if the thread is caught, and else to serve it. The shim may leave the call
  // as it is, so the thread's next request needs no review.
  bool needs_review(pid_t thread, const Caller& caller);
  void review(pid_t thread, std::function<void(bool is_caught)> then);

  void hear(const tracer::Guest::Note& note);

  // Returns when to call again, as for poll.
  int look();

  // To poll the tracer's socket for.
  short events() const { return unsent_.empty() ? POLLIN : POLLIN | POLLOUT; }
  void flush();

 private:
  struct Catch {
    std::function<void(bool)> then;
    OnExit on_exit;
  };

  void send(const tracer::Guest::Note& note);

  const tracer::Guest& guest_;
  std::set<pid_t> reviewed_;
  int socket_ = -1;
  pid_t tracer_ = -1;
  const size_t own_depth_ = ThreadState(getpid()).depth();
  std::map<pid_t, Catch> asked_;
  std::map<pid_t, OnExit> caught_;
  std::deque<tracer::Guest::Note> unsent_;  // the tracer may be waiting for us
};

}  // namespace keyspan::spread
