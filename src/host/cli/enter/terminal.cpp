#include "cli/enter/terminal.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>

namespace keyspan::enter {

Terminal::Terminal(pid_t program)
    : program_(program), file_(open("/dev/tty", O_RDONLY | O_NONBLOCK | O_CLOEXEC)) {}

Terminal::~Terminal() {
  if (getpgrp() == getpid() && tcgetpgrp(file_.get()) == program_) tcsetpgrp(file_.get(), getpid());
}

bool Terminal::is_split() const {
  return file_ && getpgrp() == getpid() && getpgid(program_) == program_ && getsid(program_) == getsid(0);
}

bool Terminal::pass_down() {
  return tcgetpgrp(file_.get()) == getpid() && tcsetpgrp(file_.get(), program_) == 0;
}

bool Terminal::on_stop(int signal) {
  const bool wants_it = signal == SIGTTIN || signal == SIGTTOU;
  const bool was_typed = signal == SIGTSTP && tcgetpgrp(file_.get()) == program_;
  if (!is_split() || !(wants_it || was_typed)) return false;
  // A session's leader has no shell to continue it, so Linux ignores Ctrl-Z for its group.
  const bool goes_on = wants_it ? pass_down() : getsid(0) == getpid();
  if (goes_on) killpg(program_, SIGCONT);
  return !goes_on;
}

bool Terminal::pass_on_continue() {
  if (!is_split()) return false;
  pass_down();
  return killpg(program_, SIGCONT) == 0;
}

}  // namespace keyspan::enter
