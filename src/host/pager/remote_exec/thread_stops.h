#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <functional>

namespace keyspan::pager {

// Holds programs' threads still for a moment, with ptrace. Their signals stay pending meanwhile, and one that
// is killed stops again before anything can show that it has ended. Ids are those of the agent's pid
// namespace. Only one thread of the agent may use an object, and it must have no other.
//
// A thread that has siblings must not be SleepingThread::is_addressee. The kernel would pass a signal that it
// offered to a held thread on to the others, even an ignored one.
class ThreadStops {
 public:
  // Makes a call that wakes a program's thread.
  using Waker = std::function<void(absl::FunctionRef<void()> call)>;

  // `on_stop` answers stop(). The thread is `held` unless a signal came first, and then goes on by itself.
  // `on_killed` hears of one that is killed while it is held.
  ThreadStops(Waker wake, std::function<void(pid_t thread, bool held)> on_stop,
              std::function<void(pid_t)> on_killed);

  // False if the thread is gone, or has a tracer. Among siblings, also if one is in exec, or the stop could
  // make the thread run a handler in place of another.
  bool stop(pid_t thread, bool has_siblings);

  // May come before on_stop, which is then not called.
  void release(pid_t thread);

  // Takes the stops that the kernel has to report, each of which raises SIGCHLD. False if there were none.
  bool poll();

  bool is_stopping() const;

  // Whether poll() may have anything to find.
  bool is_tracing() const { return !threads_.empty() || may_have_strays_; }

 private:
  enum class State : uint8_t { Stopping, Held };

  void on_status(pid_t thread, int status);

  Waker wake_;
  std::function<void(pid_t, bool)> on_stop_;
  std::function<void(pid_t)> on_killed_;
  absl::flat_hash_map<pid_t, State> threads_;
  bool may_have_strays_ = false;  // threads that were released, but could not be detached yet
};

}  // namespace keyspan::pager
