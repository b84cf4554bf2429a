#include "base/fiber.h"

#include <utility>

#include "base/check.h"

// AddressSanitizer must be told of each change of stack. Without it these are null.
extern "C" {
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
[[gnu::weak]] void __sanitizer_start_switch_fiber(void** saved, const void* bottom, size_t size);
[[gnu::weak]] void __sanitizer_finish_switch_fiber(void* saved, const void** old_bottom, size_t* old_size);
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
}

namespace keyspan {
namespace {

// Only the part that is used costs memory.
constexpr size_t kStackSize = size_t{256} << 10;

thread_local Fiber* entering = nullptr;

void leaving_stack(void** saved, const void* bottom, size_t size) {
  if (__sanitizer_start_switch_fiber != nullptr) __sanitizer_start_switch_fiber(saved, bottom, size);
}

void reached_stack(void* saved, const void** old_bottom = nullptr, size_t* old_size = nullptr) {
  if (__sanitizer_finish_switch_fiber != nullptr)
    __sanitizer_finish_switch_fiber(saved, old_bottom, old_size);
}

// swapcontext would do, but AddressSanitizer files a report on any use of it.
void switch_context(ucontext_t& from, const ucontext_t& to) {
  volatile bool left = false;
  KS_CHECK(getcontext(&from) == 0);
  if (left) return;
  left = true;
  setcontext(&to);
}

}  // namespace

Fiber::Fiber(std::function<void()> body) : body_(std::move(body)) {}

Fiber::~Fiber() {
  unwinding_ = true;
  if (stack_ && !ended_) resume();
}

void Fiber::resume() {
  KS_CHECK(!ended_);
  if (!stack_) {
    stack_ = std::make_unique_for_overwrite<char[]>(kStackSize);
    KS_CHECK(getcontext(&own_) == 0);
    own_.uc_stack = {.ss_sp = stack_.get(), .ss_flags = 0, .ss_size = kStackSize};
    own_.uc_link = &outer_;
    makecontext(&own_, enter, 0);
    entering = this;
  }
  void* saved = nullptr;
  leaving_stack(&saved, stack_.get(), kStackSize);
  switch_context(outer_, own_);
  reached_stack(saved);
  if (ended_) stack_.reset();
  if (thrown_) std::rethrow_exception(std::exchange(thrown_, nullptr));
}

void Fiber::pause() {
  void* saved = nullptr;
  leaving_stack(&saved, outer_stack_.bottom, outer_stack_.size);
  switch_context(own_, outer_);
  reached_stack(saved, &outer_stack_.bottom, &outer_stack_.size);
  if (unwinding_) throw Unwind();
}

void Fiber::enter() {
  Fiber& self = *entering;
  reached_stack(nullptr, &self.outer_stack_.bottom, &self.outer_stack_.size);
  try {
    self.body_();
  } catch (...) {
    if (!self.unwinding_) self.thrown_ = std::current_exception();
  }
  self.ended_ = true;
  leaving_stack(nullptr, self.outer_stack_.bottom, self.outer_stack_.size);
}

}  // namespace keyspan
