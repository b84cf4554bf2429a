#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <chrono>

namespace keyspan::cli {

// Says on standard error how far a long copy has got: in place on a terminal, and otherwise in a rare line.
class Progress {
 public:
  ~Progress() {
    if (is_shown_) fputs("\r\033[K", stderr);
  }

  bool is_due() const { return Clock::now() - shown_at_ >= std::chrono::seconds(is_terminal_ ? 1 : 10); }

  void show(const std::string& text) {
    shown_at_ = Clock::now();
    is_shown_ = is_terminal_;
    is_terminal_ ? fmt::print(stderr, "\r{}\033[K", text) : fmt::print(stderr, "{}\n", text);
  }

 private:
  using Clock = std::chrono::steady_clock;

  const bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  bool is_shown_ = false;
  Clock::time_point shown_at_ = Clock::now();
};

}  // namespace keyspan::cli
