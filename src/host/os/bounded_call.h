#pragma once

// System calls that a program can make sleep for as long as it likes, such as those that need the lock of its
// address space. Such a sleep has no limit and ignores signals, so another thread makes the call.

#include <absl/functional/function_ref.h>

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "base/time.h"

namespace keyspan::os {

// Gives another thread a few milliseconds, and the time for its `work`. Returns whether it has ended.
bool wait_briefly(absl::FunctionRef<bool()> has_ended, Duration work = {});

// Makes calls on behalf of one program, and waits a few milliseconds at most for each. A call that takes
// longer is *late*: it goes on, its result is dropped, and no other is made until it has returned. So a
// program costs its caller one short wait and one thread. Copies count as one caller, and each may be used on
// another thread.
class BoundedCaller {
 public:
  BoundedCaller() = default;
  BoundedCaller(const BoundedCaller&) = default;  // a move would leave one that cannot be used
  BoundedCaller& operator=(const BoundedCaller&) = default;

  // Empty if this call or an earlier one is late. `call` must own all that it uses, and must not throw. It
  // gets more time for the `work` that it is known to need.
  template <class Call>
  auto operator()(Call call, Duration work = {}) -> std::optional<decltype(call())> {
    const auto result = std::make_shared<std::optional<decltype(call())>>();
    if (!run([result, call = std::move(call)]() mutable { *result = call(); }, work)) return std::nullopt;
    return std::move(*result);
  }

  bool is_late() const { return counts_->late != 0; }

  // Those that are late, and those for which some thread still waits.
  unsigned open_calls() const { return counts_->open; }

  // Gives the last call another few milliseconds. Returns whether it has returned.
  bool wait(Duration work = {}) const {
    return wait_briefly([this] { return !is_late(); }, work);
  }

 private:
  struct Counts {
    std::atomic<unsigned> open = 0;
    std::atomic<unsigned> late = 0;
  };

  bool run(std::function<void()> call, Duration work);

  std::shared_ptr<Counts> counts_ = std::make_shared<Counts>();
};

}  // namespace keyspan::os
