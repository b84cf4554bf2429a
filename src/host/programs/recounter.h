#pragma once

#include "programs/lives.h"

namespace keyspan::programs {

// Has all changes to the node's mappings reported when a home asks; see sysv::Recount.
class Recounter {
 public:
  Recounter(const Clock& clock, sysv::Caller& caller, Lives& lives);
  ~Recounter() { caller_.set_recounter(nullptr); }

  Time next_try() const { return next_try_; }

  // True if it had work.
  bool poll(Time now);

 private:
  struct Question {
    std::function<void()> answer;
    Time limit;
  };

  sysv::Caller& caller_;
  Lives& lives_;
  std::vector<Question> questions_;
  Time next_try_ = kNever;
};

}  // namespace keyspan::programs
