#pragma once

// System calls that a program can make sleep for as long as it likes, such as those that need the lock of its
// address space. Such a sleep has no limit and ignores signals, so another thread makes the call.

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "base/time.h"
#include "os/workers.h"

namespace keyspan::os {

// Makes calls on behalf of one program, and waits a few milliseconds at most for each. A call that takes
// longer is *late*: it goes on, its result is dropped, and no other is made until it has returned. So a
// program costs its caller one short wait and one thread.
class BoundedCaller {
 public:
  // Empty if this call or an earlier one is late. `call` must own all that it uses, and must not throw. It
  // gets more time for the `work` that it is known to need.
  template <class Call>
  auto operator()(Call call, Duration work = {}) -> std::optional<decltype(call())> {
    const auto result = std::make_shared<std::optional<decltype(call())>>();
    if (!run([result, call = std::move(call)]() mutable { *result = call(); }, work)) return std::nullopt;
    return std::move(*result);
  }

  // Has a worker make the call and then `after`, and does not wait. The next is_late() does, if it must.
  // Requires that no call is late.
  void start(Workers& workers, std::function<void()> call, std::function<void()> after);

  bool is_late() const {
    return std::exchange(unawaited_, false) ? !wait() : returned_ != nullptr && !*returned_;
  }

  // Gives the last call another few milliseconds. Returns whether it has returned.
  bool wait(Duration work = {}) const;

 private:
  bool run(std::function<void()> call, Duration work);

  std::shared_ptr<std::atomic<bool>> returned_;  // of the last call
  mutable bool unawaited_ = false;
};

}  // namespace keyspan::os
