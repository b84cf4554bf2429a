#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "council/context.h"

namespace keyspan::council {

// Finds out that this node is cut off from most voters, long before its lease ends. When the leader has been
// quiet for a while, it hails the voters themselves. So an election or a busy leader is not taken for a cut,
// and nor is this node's own stall, which its clock leaves out. No answer's safety rests on this.
class Hailer {
 public:
  explicit Hailer(Context& context) : context_(context), heard_at_(context.now()) {}

  // Most voters have just been heard from, or a leader that has heard from them.
  void confirm();
  void on_answer(const Address& from, const Voters& voters);

  // Hails them at each `gap`, once nothing has been confirmed for `quiet`. True if it had to do so again.
  bool step(const Voters& voters, Duration quiet, Duration gap);

  bool is_cut_off() const { return is_cut_off_; }

 private:
  Context& context_;
  Time heard_at_;
  Time hailed_at_ = kLongAgo;
  std::optional<Time> unanswered_since_;
  absl::btree_set<Address> answered_;
  bool is_cut_off_ = false;
};

}  // namespace keyspan::council
