#pragma once

#include <chrono>
#include <functional>
#include <map>

#include "spread/channel.h"

namespace keyspan::spread {

// The runner's open FileCalls. A thread of the worker's waits for each, in a sleep that it cannot leave by
// itself, and a stopped stand-in or a cut can make that long.
class OriginCalls {
 public:
  using Done = std::function<void(const FileAnswer&)>;

  explicit OriginCalls(Channel& channel) : channel_(channel) {}

  // `thread` is 0 if none waits.
  void ask(pid_t thread, FileCall call, Done done);
  void on_answer(const FileAnswer& answer);

  // Lets killed threads go, and stops the siblings of those that are to stop. Unless `at_once`, it does so
  // only now and then. Returns when to call again, as for poll.
  int look(bool at_once = false);

 private:
  using Clock = std::chrono::steady_clock;

  struct Open {
    pid_t thread = 0;
    Done done;
  };

  Channel& channel_;
  std::map<uint64_t, Open> open_;
  uint64_t last_number_ = 0;
  Clock::time_point next_look_;
};

}  // namespace keyspan::spread
