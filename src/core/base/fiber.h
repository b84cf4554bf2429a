#pragma once

#include <ucontext.h>

#include <exception>
#include <functional>
#include <memory>

namespace keyspan {

// A function on a stack of its own, which can pause at any depth and be resumed later. It runs only within
// resume(), on the caller's thread. Destroying a paused fiber unwinds its stack.
class Fiber {
 public:
  explicit Fiber(std::function<void()> body);
  ~Fiber();
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;

  // Runs the body until it pauses or ends, and throws what it throws. Requires !ended().
  void resume();
  bool ended() const { return ended_; }

  // For the body, outside any catch block.
  void pause();

 private:
  struct Unwind {};
  struct Stack {
    const void* bottom = nullptr;
    size_t size = 0;
  };

  static void enter();

  const std::function<void()> body_;
  std::unique_ptr<char[]> stack_;  // from the first resume()
  Stack outer_stack_;
  ucontext_t own_{};
  ucontext_t outer_{};
  std::exception_ptr thrown_;
  bool ended_ = false;
  bool unwinding_ = false;
};

}  // namespace keyspan
