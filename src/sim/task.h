#pragma once

// Lets a simulated program be written as straight-line code.

#include <coroutine>
#include <exception>
#include <functional>
#include <optional>
#include <utility>

namespace keyspan::sim {

// A routine of a program. It starts when it is awaited.
class [[nodiscard]] Task {
 public:
  struct promise_type;
  using Handle = std::coroutine_handle<promise_type>;

  struct promise_type {
    struct Return : std::suspend_always {
      std::coroutine_handle<> await_suspend(Handle self) noexcept { return self.promise().caller; }
    };
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    Return final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> caller = std::noop_coroutine();
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  ~Task() {
    if (handle_) handle_.destroy();
  }

  // For the outermost routine, which nothing awaits.
  void start() { handle_.resume(); }

  bool await_ready() const { return false; }
  Handle await_suspend(std::coroutine_handle<> caller) {
    handle_.promise().caller = caller;
    return handle_;
  }
  void await_resume() const {}

 private:
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// An operation that ends later with a T, or never.
template <class T>
class [[nodiscard]] Pending {
 public:
  using Done = std::function<void(T)>;

  explicit Pending(std::function<void(Done)> start) : start_(std::move(start)) {}

  // Starts it without a routine.
  void then(Done done) { start_(std::move(done)); }

  bool await_ready() const { return false; }
  void await_suspend(std::coroutine_handle<> routine) {
    then([this, routine](T value) {
      value_ = std::move(value);
      routine.resume();
    });
  }
  T await_resume() { return std::move(*value_); }

 private:
  std::function<void(Done)> start_;
  std::optional<T> value_;
};

}  // namespace keyspan::sim
