#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "os/fd.h"

namespace keyspan::warden {

// Whether an untraced thread would sleep through the signal.
bool is_ignored(pid_t thread, int signal);

// Whether the thread has a seccomp filter besides Keyspan's, which may forbid any call that is made for it.
bool has_own_filter(pid_t thread);

// A blocking transfer, such as a write to a pipe, that has returned with only a part done. Allocates nothing.
//
// A new call on a stream socket would start its time-out again, and take an error that belongs to the
// program's next call. So there the thread waits in poll, and its other calls do not block.
class Transfer {
 public:
  // From the registers of a thread that is stopped under ptrace, on its way out of a call.
  static std::optional<Transfer> cut_short(pid_t thread);

  // When the socket's time-out began. Without this, it is when the thread's next call ends.
  void time_from(Time began);

  // Sets the thread up to make a call for more of it. False if nothing is left.
  bool go_on();

  // The same, once that call has given `result`. False too if that ends the transfer.
  bool go_on_after(long result);

  // Sets the thread up to return from the first call, with all that has been done.
  void finish() const;

  // Whether the thread is about to take a SIGPIPE that the first call would not have raised. Drop it.
  bool has_false_sigpipe() const;

 private:
  struct Stream {
    bool is_local;     // AF_UNIX, which drops an error after some bytes, and times each piece that it sends
    Duration timeout;  // 0 for none
  };

  Transfer(pid_t thread, const user_regs_struct& first) : thread_(thread), first_(first), done_(first.rax) {}

  std::optional<user_regs_struct> next_call() const;
  std::optional<user_regs_struct> next_wait() const;
  bool start(std::optional<user_regs_struct> call) const;
  bool wait();
  bool move_more();
  std::optional<Duration> time_left() const;
  bool times_each_piece() const;
  bool has_error_for_program() const;
  os::Fd copy_file() const;
  bool receives() const;
  uint64_t last_message() const;  // the address of the last that sendmmsg has begun
  uint64_t socket_flags() const;
  bool waits_for_all();  // also sets stream_

  pid_t thread_;
  user_regs_struct first_;
  uint64_t done_;  // bytes, messages or events
  std::optional<Stream> stream_;
  std::optional<Time> began_;
  bool is_sandboxed_ = false;  // by a filter besides Keyspan's, which may forbid poll, so its calls block
  bool is_waiting_ = false;
  bool was_reset_ = false;
  bool was_shut_ = false;
};

}  // namespace keyspan::warden
