#pragma once

// System calls that a program can make sleep for as long as it likes, such as those that need the lock of its
// address space. Such a sleep has no limit and ignores signals, so another thread makes the call.

#include <atomic>
#include <functional>
#include <memory>
#include <optional>

#include "base/time.h"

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

  bool is_late() const { return returned_ != nullptr && !*returned_; }

  // Gives the last call another few milliseconds. Returns whether it has returned.
  bool wait(Duration work = {}) const;

 private:
  bool run(std::function<void()> call, Duration work);

  std::shared_ptr<std::atomic<bool>> returned_;  // of the last call
};

}  // namespace keyspan::os
