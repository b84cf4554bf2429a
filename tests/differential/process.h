// The tester's handle on one actor.
#pragma once

#include <chrono>
#include <optional>

#include "differential/actor.h"

namespace differential {

using Duration = std::chrono::nanoseconds;

class Process {
 public:
  // The error of the reply that stands for the end of the connection.
  static constexpr int kEnded = -1;

  // Takes over a connection that an actor has made.
  explicit Process(int connection);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  // Kills the actor.
  ~Process();

  void send(const Request& request) const;
  std::optional<Reply> receive(Duration limit) const;
  void signal(int number) const;

  struct Sleep {
    long system_call;
    long count;  // Rises with each sleep.
    bool operator==(const Sleep&) const = default;
  };
  // Nothing unless it is in an interruptible sleep, other than the wait for its next request.
  std::optional<Sleep> sleep() const;
  bool stopped() const;

  pid_t own_pid = 0;  // As it sees itself.

 private:
  std::string read_proc(const char* name) const;

  int connection_;
  pid_t pid_;  // In the tester's pid namespace.
  int pidfd_;
};

// Waits until the descriptor can be read.
bool await_readable(int descriptor, Duration limit);

}  // namespace differential
