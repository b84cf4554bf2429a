#pragma once

#include "programs/lives.h"

namespace keyspan::programs {

// Answers the homes' questions about which of the node's processes have ended or stopped.
class Lookout final : public sysv::Lookout {
 public:
  // Withdraws the call if its thread has ended or stopped. False if it is too soon to tell.
  using Examine = std::function<bool(sysv::CallId, bool last_try)>;

  Lookout(const Clock& clock, Lives& lives, Examine examine)
      : clock_(clock), lives_(lives), examine_(std::move(examine)) {}

  void look(sysv::Matter matter, std::vector<sysv::CallId> sleepers, std::function<void()> done) override;
  void on_caution(const sysv::Caution& caution) override;

  bool idle() const { return looks_.empty(); }
  Time next_look() const { return next_look_; }
  void take_looks(Time now);

 private:
  struct Look {
    sysv::Matter matter{};
    std::vector<sysv::CallId> sleepers;  // still to be examined
    std::function<void()> done;
    Time limit;
  };

  const Clock& clock_;
  Lives& lives_;
  Examine examine_;
  std::vector<Look> looks_;
  Time next_look_ = kNever;
  Time log_again_;
  size_t logged_ = 0;
};

}  // namespace keyspan::programs
