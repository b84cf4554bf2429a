#pragma once

#include "model/machine.h"

namespace keyspan::pages {

// What a shard knows of whether a node that waits to write still lives. A right that went to a dead node
// would lose the page, and the line for a hot page holds nearly every node.
//
// The request is the node's first word. A word counts until another writer has a turn at the pages, and only
// for a short time. So a request that does not wait, or waits only for a prompt recall, needs no other. Any
// other node is asked when it is next in line, and answers while the one before it has the pages.
class Liveness {
 public:
  Liveness() = default;
  explicit Liveness(const Moment& heard) : heard_(heard) {}

  bool is_confirmed(const Moment& now) const;
  bool is_asked() const { return asked_.has_value(); }

  void on_others_turn();
  void on_asked(const Moment& now) { asked_ = now; }
  void on_word(const Moment& now);

  KS_FIELDS(heard_, asked_, round_trip_, outdated_)

 private:
  Moment heard_;
  std::optional<Moment> asked_;
  Duration round_trip_{};  // of the last question
  bool outdated_ = false;
};

}  // namespace keyspan::pages
