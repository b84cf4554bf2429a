#pragma once

#include <functional>
#include <map>

#include "os/event_loop.h"
#include "spread/channel.h"
#include "spread/ends/thread_state.h"

namespace keyspan::spread {

// The runner's open calls to the stand-in. A thread of the worker's waits for each, in a sleep that not even
// SIGKILL ends. So nobody can see it end or stop before its call has been made, or never will be.
class OriginCalls {
 public:
  using Done = std::function<void(const FileAnswer&)>;

  // `origins_time` is one that the stand-in's clock has shown.
  OriginCalls(Channel& channel, int64_t origins_time) : channel_(channel), origins_time_(origins_time) {}

  // `thread` is 0 if none waits. Returns the call's number. A call that is turned back is sent again, unless
  // its thread is killed, or `may_restart` and it has a signal to take first. The result is then kAskAgain.
  template <class Call = FileCall>
  uint64_t ask(pid_t thread, Call call, Done done = [](const FileAnswer&) {}, bool may_restart = false) {
    size_t bulk = 0;
    if constexpr (std::is_same_v<Call, FileCall>) {
      if (call.may_grow()) call.size_limit = size_limit_of(thread);
      call.thread = thread;
      bulk = call.bulk();
    }
    call.number = ++last_number_;
    add({thread, std::move(call), bulk, std::move(done), may_restart});
    return last_number_;
  }

  // Has a wait for a lock answered soon.
  void interrupt(uint64_t number) { channel_.send(LockCall{number, LockCall::Verb::Interrupt}); }

  void on_answer(const FileAnswer& answer);

  // A stopped stand-in or a cut can make the sleep long. So this stops the siblings of threads that are to
  // stop, and says when the worker is killed. Unless `at_once`, it does so only now and then. Returns when to
  // call again, as for poll.
  int look(pid_t worker, bool at_once = false);

 private:
  struct Open {
    pid_t thread = 0;
    Message call;
    size_t bulk = 0;
    Done done;
    bool may_restart = false;
  };

  void add(Open call);
  void send_what_fits();
  void send(Open& call);

  Channel& channel_;
  const os::SystemClock clock_;
  std::map<uint64_t, Open> unsent_;
  std::map<uint64_t, Open> open_;
  size_t bulk_in_flight_ = 0;
  uint64_t last_number_ = 0;
  int64_t origins_time_;
  Time heard_at_ = clock_.now();  // that time
  Time next_look_;
  bool is_killed_ = false;
};

}  // namespace keyspan::spread
