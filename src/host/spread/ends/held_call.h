#pragma once

#include <sys/ioctl.h>

#include "tracer/filter.h"
#include "tracer/process.h"

namespace keyspan::spread {

// A call about the worker's process, which its filter holds until the runner answers. It borrows the
// listener.
class HeldCall : public programs::SystemCall {
 public:
  HeldCall(int listener, const seccomp_notif& notice)
      : SystemCall(tracer::call_in(notice)), listener_(listener), notice_(notice) {}

  pid_t thread() const { return static_cast<pid_t>(notice_.pid); }

  // Without a result, the call goes on to this machine's kernel.
  void answer(std::optional<long> result = std::nullopt) const { tracer::answer(listener_, notice_, result); }

  // For a call that stores its result in an int, unless that is an error.
  void answer_at(uint64_t address, long result) const {
    const auto value = static_cast<int>(result);
    if (result < 0) return answer(result);
    const bool is_alive = ioctl(listener_, SECCOMP_IOCTL_NOTIF_ID_VALID, &notice_.id) == 0;
    answer(is_alive && tracer::poke(thread(), address, &value, sizeof value) ? 0 : -EFAULT);
  }

 private:
  int listener_;
  seccomp_notif notice_;
};

}  // namespace keyspan::spread
