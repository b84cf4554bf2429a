#pragma once

#include <sys/types.h>

#include "os/fd.h"

namespace keyspan::enter {

// Job control for a program that has made a group of its own while we lead ours. On Linux the two would be
// one, and the shell knows only ours. So the terminal and the shell's SIGCONT go down to the program's group,
// and the terminal's stops come up. SIGTTOU must be blocked.
class Terminal {
 public:
  explicit Terminal(pid_t program);
  Terminal(const Terminal&) = delete;

  // Takes the terminal back.
  ~Terminal();

  // The program has stopped with `signal`. Returns whether we must too.
  bool on_stop(int signal);

  // False if the program has no such group.
  bool pass_on_continue();

 private:
  bool is_split() const;
  bool pass_down();

  const pid_t program_;
  const os::Fd file_;
};

}  // namespace keyspan::enter
