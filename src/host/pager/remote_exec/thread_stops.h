#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <functional>

#include "os/event_loop.h"

namespace keyspan::pager {

// Holds programs' threads still for a moment, with ptrace. Their signals stay pending meanwhile, and one that
// is killed stops again before anything can show that it has ended. Ids are those of the agent's pid
// namespace. Every thread of the agent must block SIGCHLD.
//
// A thread that has siblings must not be SleepingThread::is_addressee. The kernel would pass a signal that it
// offered to a held thread on to the others, even an ignored one.
class ThreadStops {
 public:
  // `on_stop` answers stop(). The thread is `held` unless a signal came first, and is then on its way again.
  // `on_killed` hears of one that is killed while it is held.
  ThreadStops(os::EventLoop& loop, std::function<void(pid_t thread, bool held)> on_stop,
              std::function<void(pid_t)> on_killed);

  // False if the thread is gone, or has a tracer. Among siblings, also if one is in exec, or the stop could
  // make the thread run a handler in place of another.
  bool stop(pid_t thread, bool has_siblings);

  // May come before on_stop, which is then not called.
  void release(pid_t thread);

 private:
  enum class State : uint8_t { Stopping, Held };

  void on_signal();
  void on_status(pid_t thread, int status);

  std::function<void(pid_t, bool)> on_stop_;
  std::function<void(pid_t)> on_killed_;
  absl::flat_hash_map<pid_t, State> threads_;
  os::Fd signals_;
  os::EventLoop::Watch watch_;
};

}  // namespace keyspan::pager
