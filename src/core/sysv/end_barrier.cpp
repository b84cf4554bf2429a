#include "sysv/end_barrier.h"

namespace keyspan::sysv {

void EndBarrier::confirm(CallId end) {
  unconfirmed_.erase(end);
  while (!held_.empty() && (settled() || held_.front().first < *unconfirmed_.begin())) {
    const std::function<void()> action = std::move(held_.front().second);
    held_.pop_front();
    action();
  }
}

}  // namespace keyspan::sysv
