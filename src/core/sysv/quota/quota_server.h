#pragma once

#include <absl/container/btree_map.h>

#include "base/time.h"
#include "sysv/objects/step_context.h"

namespace keyspan::sysv {

// What each shard may use without asking when a space is new, and what the quota server adds at a time.
Usage standard_loan(const Usage& limit, uint32_t shards);

// The objects that two surveys, one after the other, have both found, or fewer. A survey's tallies are from
// different moments, but all these existed at once, between the two.
Usage lasting_usage(const std::vector<Tally>& earlier, const std::vector<Tally>& later);

// Keeps one space's objects of one kind within the limits, by lending shards quotas out of them.
//
// It holds an upper bound on each shard's usage: the larger of the usage and the quota in the newest
// tally that it has seen, plus the creations and loans that it has granted and the tally does not yet cover.
// Nobody reports removals or deaths, so nothing can leak: when the bound is at the limit, the creator recalls
// the quotas and fetches fresh tallies, and it is refused only for objects that have existed at once.
//
// Creators that need a count stand in line, and the first counts for all. Others' creations could keep its
// count undecided for ever, so nobody is granted anything while it counts again.
class QuotaServer {
 public:
  QuotaServer() = default;

  // A quota server that follows a lost one, or stands in for it, knows no bound until the first recount.
  QuotaServer(const Usage& limit, ShardId shards, bool ignorant)
      : limit_(limit), shards_(shards), ignorant_(ignorant) {}

  // Answers with a Verdict, now or when a count has ended. Requires at least one tally.
  void admit(const Origin& from, const Admit& admit, const StepContext& context);

  void set_standing(const Origin& origin, Standing standing, const StepContext& context);

  // Also for objects that have come without its word. It knows no bound until the next recount.
  void set_limit(const Usage& limit) {
    limit_ = limit;
    ignorant_ = true;
  }

  // The space is closed.
  void dismiss(const StepContext& context) const;

  KS_FIELDS(limit_, shards_, ignorant_, recalled_at_, accounts_, line_)

 private:
  struct Grant {
    uint64_t units = 0;  // of the one object
    Usage loan;

    KS_FIELDS(units, loan)
  };

  struct Account {
    Epoch birth = 0;
    Ticket version = 0;
    Usage usage;
    Usage quota;
    absl::btree_map<Ticket, Grant> grants;

    Usage upper_bound() const;

    KS_FIELDS(birth, version, usage, quota, grants)
  };

  struct Applicant {
    Origin from;
    CallId call = 0;
    ShardId home = 0;
    Ticket ticket = 0;
    uint64_t units = 0;
    bool is_private = false;
    bool has_counted = false;
    bool is_covered = false;  // it was here when the running count was ordered, so that count can refuse it

    KS_FIELDS(from, call, home, ticket, units, is_private, has_counted, is_covered)
  };

  bool decide(const Applicant& applicant, const Usage& certain, Usage& bound, const StepContext& context);
  void serve_line(const Usage& certain, const StepContext& context);
  void order_count(const StepContext& context);
  Usage learn(const Admit& admit);
  void learn(const Tally& tally);
  Usage write_off_the_lost(const std::vector<Tally>& recount);
  Usage upper_bound();
  void note_change(const Usage& before, const Usage& after);

  Usage limit_;
  ShardId shards_ = 0;
  bool ignorant_ = false;
  WallTime recalled_at_;
  absl::btree_map<ShardId, Account> accounts_;  // empty until it is first asked
  std::vector<Applicant> line_;                 // the first is away, counting
  std::optional<Usage> bound_;                  // caches upper_bound(), so it is no part of the state
};

}  // namespace keyspan::sysv
