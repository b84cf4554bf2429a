#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <optional>

#include "council/health/reliefs.h"
#include "council/map/publisher.h"
#include "council/membership/link_disputes.h"
#include "council/membership/membership.h"
#include "council/membership/recovery.h"
#include "council/membership/roster.h"
#include "council/membership/seating.h"
#include "council/placement/placement.h"

namespace keyspan::council {

// One term in office. It grants leases, and turns all that is due into one delta at a time, each decided
// on the committed map.
class Leader {
 public:
  // Requires raft.leads(), and a ledger that has caught up.
  Leader(Context& context, Raft& raft, Ledger& ledger);

  Term term() const { return term_; }

  void receive(const Address& from, const Hello& hello, const std::optional<Address>& lease_relay = {});
  void receive(const Address& lease_relay, const Renewals& renewals);
  void receive(const Requests& requests);
  void receive(SurvivingMap survivor);
  void receive(const Reach& reach) { link_disputes_.receive(reach); }
  void force();
  Reliefs& reliefs() { return reliefs_; }

  // Call it after every input, once the ledger has caught up.
  void step();
  Time next_deadline() const;

 private:
  struct Pending {
    uint64_t round = 0;
    NodeId node = kNoNode;
    Grant grant;
    Time arrived;
    std::optional<Address> lease_relay;
  };

  const ClusterMap& map() const { return ledger_.map(); }
  const char* reason_for_removal(const Hello& hello) const;
  void reply(Answer::Kind kind, const Address& to, NodeId node, std::string reason = {});
  bool is_resting() const;
  void grant_leases();
  void decide();
  void place_shards(Delta& delta, bool members_changed, bool relief_begins);
  bool layout_is_due() const;
  bool may_give_rebirth();
  bool settle_losses(ClusterMap& next);

  Context& context_;
  Raft& raft_;
  Ledger& ledger_;
  Term term_;
  Roster roster_;
  Seating seating_;
  Membership membership_;
  LinkDisputes link_disputes_;
  Reliefs reliefs_{context_, ledger_, roster_};
  Publisher publisher_;
  std::optional<Recovery> recovery_;
  bool started_anew_ = false;

  MapVersion seen_version_;
  Time stirred_at_;  // by anything but a renewal
  Time ticked_at_ = kLongAgo;
  Time seating_at_;
  Time decided_at_ = kLongAgo;
  bool decision_due_ = true;
  Delta proposed_;  // the last one, which may not be committed yet
  std::deque<Pending> renewals_;

  absl::btree_set<ShardEpoch> activations_;
  absl::btree_set<ShardEpoch> accepted_losses_;
  MapVersion losses_shown_by_ = 0;  // a map in which they all are lost
  absl::btree_set<std::pair<ShardEpoch, NodeId>> refusals_;
  FullNodes full_;  // they have refused a copy since the members last changed
  Domains returning_;
  FormerChains former_chains_;
  absl::btree_map<ShardId, HeadWish> head_wishes_;
  bool repair_due_ = true;
  std::optional<Time> untidy_since_;  // the layout may not suit the members
  Time members_changed_at_;
};

}  // namespace keyspan::council
