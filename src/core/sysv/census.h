#pragma once

#include <absl/container/btree_map.h>

#include "sysv/protocol.h"

namespace keyspan::sysv {

// Keeps one kind of object within the cluster's limits.
//
// It holds an upper bound on each shard's usage: the newest tally it has seen, plus the creations it has
// admitted that the tally does not yet cover. Nobody reports removals or deaths, so nothing can leak: when
// the bound is at the limit, the creator fetches fresh tallies, and only then can it be refused.
class Census {
 public:
  // A census that follows a lost one knows no bound until the first recount.
  explicit Census(bool ignorant) : ignorant_(ignorant) {}
  Census() = default;

  // Requires at least one tally.
  Verdict admit(const Admit& admit, const Usage& allowance);

  KS_FIELDS(ignorant_, total_, accounts_)

 private:
  struct Account {
    Epoch birth = 0;
    Ticket version = 0;
    Usage usage;
    absl::btree_map<Ticket, uint64_t> admitted;  // units

    KS_FIELDS(birth, version, usage, admitted)
  };

  void learn(const Tally& tally);

  bool ignorant_ = false;
  Usage total_;
  absl::btree_map<ShardId, Account> accounts_;
};

}  // namespace keyspan::sysv
