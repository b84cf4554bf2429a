#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <set>

#include "cli/spread/thread_state.h"
#include "spread/channel.h"

namespace keyspan::spread {

// The runner's open FileCalls, PipeCalls and LockCalls. A thread of the worker's waits for each, in a sleep
// that it cannot leave by itself, and a stopped stand-in or a cut can make that long.
class OriginCalls {
 public:
  using Done = std::function<void(const FileAnswer&)>;

  explicit OriginCalls(Channel& channel) : channel_(channel) {}

  // `thread` is 0 if none waits. Returns the call's number.
  template <class Call = FileCall>
  uint64_t ask(pid_t thread, Call call, Done done) {
    if constexpr (std::is_same_v<Call, FileCall>) {
      if (call.writes()) written_.insert(call.descriptor);
      if (call.may_grow()) call.size_limit = thread == 0 ? RLIM_INFINITY : size_limit_of(thread);
    }
    if constexpr (requires { call.thread; }) call.thread = thread;
    call.number = add({thread, std::move(done), std::is_same_v<Call, PipeCall>});
    size_t bulk = 0;
    if constexpr (requires { call.bulk(); }) bulk = call.bulk();
    send(last_number_, {std::move(call), bulk});
    return last_number_;
  }

  // Whether the stand-in's descriptor has been written since this was last asked.
  bool take_written(int descriptor) { return written_.erase(descriptor) != 0; }

  // Has a wait for a lock answered soon.
  void interrupt(uint64_t number) { channel_.send(LockCall{number, LockCall::Verb::Interrupt}); }

  void on_answer(const FileAnswer& answer);

  // Lets killed threads go, and stops the siblings of those that are to stop. Unless `at_once`, it does so
  // only now and then. Returns when to call again, as for poll.
  int look(bool at_once = false);

 private:
  using Clock = std::chrono::steady_clock;

  struct Open {
    pid_t thread = 0;
    Done done;
    bool needs_answer = false;  // even if its thread is killed, which can leave by itself
  };

  struct Outgoing {
    Message call;
    size_t bulk = 0;
  };

  uint64_t add(Open call);
  void send(uint64_t number, Outgoing outgoing);
  void send_what_fits();
  void end(const FileAnswer& answer);

  Channel& channel_;
  std::map<uint64_t, Open> open_;
  std::map<uint64_t, Outgoing> unsent_;
  std::map<uint64_t, Outgoing> unanswered_;  // those with bulk, even if their threads have been let go
  size_t bulk_in_flight_ = 0;
  std::set<int> written_;
  uint64_t last_number_ = 0;
  Clock::time_point next_look_;
};

}  // namespace keyspan::spread
