#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <cstdint>
#include <optional>

namespace keyspan::warden {

// Whether an untraced thread would sleep through the signal.
bool is_ignored(pid_t thread, int signal);

// A blocking transfer, such as a write to a pipe, that has returned with only a part done. Allocates nothing.
class Transfer {
 public:
  // From the registers of a thread that is stopped under ptrace, on its way out of a call.
  static std::optional<Transfer> cut_short(pid_t thread);

  // Sets the thread up to make a call for more of it. False if nothing is left.
  bool go_on() const;

  // The same, once that call has given `result`. False too if that ends the transfer.
  bool go_on_after(long result);

  // Sets the thread up to return from the first call, with all that has been done.
  void finish() const;

 private:
  Transfer(pid_t thread, const user_regs_struct& first) : thread_(thread), first_(first), done_(first.rax) {}

  std::optional<user_regs_struct> next_call() const;
  uint64_t last_message() const;  // the address of the last that sendmmsg has begun
  uint64_t socket_flags() const;
  bool waits_for_all() const;

  pid_t thread_;
  user_regs_struct first_;
  uint64_t done_;  // bytes, or sendmmsg's messages
};

}  // namespace keyspan::warden
