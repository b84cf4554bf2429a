#pragma once

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "pager/address_spaces/address_space.h"

namespace keyspan::pager {

// A child of the test, which is killed in the end.
class Puppet {
 public:
  template <class Body>
  explicit Puppet(Body body) : pid_(fork()) {
    if (pid_ != 0) return;
    alarm(120);
    body();
    _exit(0);
  }
  Puppet(const Puppet&) = delete;
  ~Puppet() {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  pid_t pid() const { return pid_; }
  uint64_t memory() const { return ProcessMappings(pid_).memory(); }

 private:
  pid_t pid_;
};

template <class Condition>
bool eventually(Condition condition) {
  for (int tries = 0; tries < 60'000; ++tries, usleep(1000)) {
    if (condition()) return true;
  }
  return false;
}

}  // namespace keyspan::pager
