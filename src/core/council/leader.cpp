#include "council/leader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"

namespace keyspan::council {
namespace {

// Shards are placed, and later rebalanced, once the members have stayed the same for this long. So nodes
// that start together cause one layout, and one that is suspected now and then does not get shards back.
constexpr Duration kCalmBeforeBirth = 300ms;
constexpr Duration kCalmBeforeRebalance = 1500ms;
constexpr Duration kMaxWaitForCalm = 20s;

// With nothing but renewals going on, the leader looks at its members on every second heartbeat.
constexpr Duration kRestingTick = 3 * kBeat / 2;

constexpr Duration kSeatingInterval = 100ms;
constexpr size_t kMaxRenewals = 16384;

// Requests that arrive this close together share a delta, since each delta goes to every member.
Duration batch_time(const ClusterMap& map) {
  return std::max<Duration>(5ms, 50us * static_cast<int64_t>(map.members.size()));
}

// No node can have an object or a running program.
bool is_deserted(const ClusterMap& map) {
  const auto holds_nothing = [&](const auto& entry) {
    return entry.second.incarnation == kNoIncarnation && map.shards.front().epoch == 0;
  };
  return std::ranges::all_of(map.members, holds_nothing);
}

}  // namespace

Leader::Leader(Context& context, Raft& raft, Ledger& ledger)
    : context_(context),
      raft_(raft),
      ledger_(ledger),
      term_(raft.term()),
      roster_(context, raft, ledger),
      seating_(context, raft, ledger, roster_),
      membership_(context, ledger, roster_, seating_),
      link_disputes_(context, raft, ledger, roster_, membership_),
      publisher_(context, ledger),
      seen_version_(ledger.map().version),
      stirred_at_(context.now()),
      seating_at_(context.now()),
      untidy_since_(context.now()),
      members_changed_at_(context.now()) {
  if (ledger.state().recovering()) recovery_.emplace(context, raft, ledger, roster_);
}

void Leader::reply(Answer::Kind kind, const Address& to, NodeId node, std::string reason) {
  Answer answer = roster_.answer(kind, node);
  answer.reason = std::move(reason);
  context_.post.send(to, std::move(answer));
}

const char* Leader::reason_for_removal(const Hello& hello) const {
  if (hello.cluster == 0) return ledger_.state().has_departed(hello.node) ? kOffTheMap : nullptr;
  if (hello.cluster != map().cluster) return "the cluster has started anew without it";
  if (hello.version > ledger_.state().resumed_from && hello.version < ledger_.state().resumed_at) {
    return "the council was recovered from a log older than this node's map";
  }
  if (hello.version <= map().version && map().find(hello.node) == nullptr) {
    return kOffTheMap;
  }
  return nullptr;
}

void Leader::receive(const Address& from, const Hello& hello, const std::optional<Address>& lease_relay) {
  if (const char* reason = recovery_ ? nullptr : reason_for_removal(hello)) {
    membership_.forget(hello.node);
    return reply(Answer::Kind::Removed, from, hello.node, reason);
  }
  if (hello.renew == kNoIncarnation || hello.silent_ward != kNoNode) stirred_at_ = context_.now();
  Contact* contact = roster_.hear(from, hello);
  if (contact == nullptr || (!lease_relay && hello.sent < contact->hello->sent)) return;
  if (!lease_relay && roster_.is_behind() &&
      context_.now() - contact->served_at < context_.settings.lease / 4)
    return;
  contact->served_at = context_.now();
  const std::string& refusal = recovery_ ? recovery_->obstacle() : contact->refusal;
  if (!recovery_) {
    // It was forgotten before a reboot, which it knows nothing of since it never had a map.
    if (contact->gone() && map().find(hello.node) == nullptr) {
      return reply(Answer::Kind::Removed, from, hello.node, kOffTheMap);
    }
    if (hello.silent_ward != kNoNode) roster_.take_report(hello.node, hello.silent_ward);
    if (!roster_.is_behind()) publisher_.catch_up(from, hello.node, hello.version);
    if (publisher_.cannot_reach(hello.node)) {
      stirred_at_ = context_.now();
      link_disputes_.complain(context_.self.node, hello.node);
    }
    if (hello.renew != kNoIncarnation && renewals_.size() < kMaxRenewals) {
      renewals_.push_back(
          {raft_.next_round(), hello.node, {hello.renew, hello.sent}, context_.now(), lease_relay});
      return;
    }
  }
  reply(refusal.empty() ? Answer::Kind::Plain : Answer::Kind::Refused, from, hello.node, refusal);
}

void Leader::receive(const Address& lease_relay, const Renewals& renewals) {
  for (const Renewal& renewal : renewals.renewals) {
    const Member* member = map().find(renewal.node);
    if (member == nullptr) continue;  // it will ask again, directly
    const Hello hello{.node = renewal.node,
                      .cluster = renewals.cluster,
                      .version = renewal.version,
                      .sent = renewal.wanted.from,
                      .echo = {renewals.tenure, renewal.echo},
                      .renew = renewal.wanted.incarnation,
                      .witness = renewal.witness};
    receive(member->address, hello, lease_relay);
  }
}

void Leader::receive(const Requests& requests) {
  if (recovery_ || requests.cluster != map().cluster) return;
  stirred_at_ = context_.now();
  for (const Request& request : requests.requests) {
    const auto [shard, epoch] = request.shard;
    if (shard >= map().shards.size()) continue;
    const Placement& placement = map().shards[shard];
    switch (request.kind) {
      case Request::Kind::Activate:
        if (placement.move && placement.move->epoch == epoch) activations_.insert(request.shard);
        break;
      case Request::Kind::NoRoom:
        if (!placement.move || placement.move->epoch != epoch) break;
        refusals_.emplace(request.shard, requests.from);
        reliefs_.note_shortage();
        break;
      case Request::Kind::Head:
        if (request.spare < map().shards.size())
          head_wishes_[shard] = {shard, epoch, requests.from, request.spare};
        break;
      case Request::Kind::AcceptLoss:
        if (placement.lost && placement.epoch == epoch && accepted_losses_.insert(request.shard).second)
          losses_shown_by_ = map().version;
        break;
      case Request::Kind::Drain:
        membership_.drain(request.node);
        break;
      case Request::Kind::Stop:
        membership_.stop(request.node);
        break;
      case Request::Kind::CancelDrain:
        membership_.cancel_drain(request.node);
        break;
      case Request::Kind::Relieve:
        reliefs_.order(request.node, Relief::Ordered);
        break;
      case Request::Kind::CancelRelief:
        reliefs_.order(request.node, Relief::None);
        break;
      case Request::Kind::Forget:
        membership_.forget(request.node);
        break;
      case Request::Kind::Unreachable:
        link_disputes_.complain(requests.from, request.node);
        break;
    }
  }
  decision_due_ |= !activations_.empty();
}

void Leader::receive(SurvivingMap survivor) {
  if (recovery_) recovery_->offer(std::move(survivor.map));
}

void Leader::force() {
  if (recovery_) recovery_->force();
}

// Whatever was set going, such as an expulsion, has had time to end.
bool Leader::is_resting() const { return context_.now() - stirred_at_ > 2 * context_.settings.lease; }

Time Leader::next_deadline() const {
  const Time tick_at = is_resting() ? kNever : ticked_at_ + kLeaderTick;
  return decision_due_ && raft_.idle() ? std::min(tick_at, decided_at_ + batch_time(map())) : tick_at;
}

void Leader::step() {
  const Time now = context_.now();
  if (std::exchange(seen_version_, map().version) != map().version) {
    if (started_anew_) return raft_.abdicate();  // all that this leader knows is of the old cluster
    if (recovery_ || !proposed_.members.empty()) roster_.update();
    recovery_.reset();
    proposed_ = {};
    stirred_at_ = now;
    publisher_.publish();
  }
  grant_leases();
  if (now - ticked_at_ >= (is_resting() ? kRestingTick : kLeaderTick)) {
    ticked_at_ = now;
    roster_.check();
    if (roster_.count_doubted() > 0) stirred_at_ = now;
    // Not among the decisions: a leader without connections may never commit its last one.
    link_disputes_.review();
    if (!raft_.leads()) return;
    if (!recovery_) reliefs_.review();
    decision_due_ = true;
  }
  if (!decision_due_ || !raft_.idle() || now < decided_at_ + batch_time(map())) return;
  decision_due_ = false;
  decided_at_ = now;
  if (recovery_) {
    if (const std::optional<State> state = recovery_->decide()) raft_.propose(as_change(*state));
    return;
  }
  // Voters that were refused for their settings can outlive all the nodes that had the cluster's.
  if (!suits(context_.settings, map().settings) && is_deserted(map())) {
    spdlog::warn("council: no node with the cluster's settings is left, so it starts anew with this node's");
    started_anew_ = true;
    raft_.propose(as_change(empty_cluster(context_, map().version + 1)));
    return;
  }
  if (now >= seating_at_) {
    seating_at_ = now + kSeatingInterval;
    seating_.review();
    if (!raft_.leads() || !raft_.idle()) {
      seating_at_ = now;
      return;
    }
  }
  decide();
}

// A renewal is granted after a round that began after it arrived. Any later leader takes office after that
// round, and so counts the lease from a later moment than its holder does.
void Leader::grant_leases() {
  if (renewals_.empty()) return;
  const uint64_t confirmed = raft_.confirmed_round();
  absl::btree_map<Address, std::vector<std::pair<NodeId, Grant>>> by_lease_relay;
  const auto send_grants = [&](const Address& lease_relay) {
    context_.post.send(lease_relay, Grants{roster_.answer(Answer::Kind::Plain, kNoNode),
                                           std::exchange(by_lease_relay[lease_relay], {})});
  };
  for (; !renewals_.empty() && renewals_.front().round <= confirmed; renewals_.pop_front()) {
    const Pending& renewal = renewals_.front();
    const Member* member = map().find(renewal.node);
    if (member == nullptr) continue;
    Contact& contact = *roster_.find(renewal.node);
    const auto change = proposed_.members.find(renewal.node);
    const bool being_expelled = change != proposed_.members.end() &&
                                (!change->second || change->second->incarnation != member->incarnation);
    const bool granted =
        member->incarnation == renewal.grant.incarnation && !being_expelled && membership_.may_renew(contact);
    if (granted) contact.leased_at = std::max(contact.leased_at, renewal.arrived);
    if (granted && renewal.lease_relay) {
      auto& grants = by_lease_relay[*renewal.lease_relay];
      if (grants.size() == kRenewalsPerDatagram) send_grants(*renewal.lease_relay);
      grants.emplace_back(renewal.node, renewal.grant);
      continue;
    }
    Answer answer = roster_.answer(Answer::Kind::Plain, renewal.node);
    if (granted) answer.grant = renewal.grant;
    if (member->incarnation == kNoIncarnation && publisher_.cannot_reach(renewal.node)) {
      answer.kind = Answer::Kind::Expelled;
      answer.reason = describe(member->expulsion);
    }
    context_.post.send(member->address, std::move(answer));
  }
  for (const auto& [lease_relay, grants] : by_lease_relay) send_grants(lease_relay);
}

void Leader::decide() {
  Delta delta{.version = map().version + 1, .last_incarnation = map().last_incarnation};
  membership_.decide(delta);
  const bool relief_begins = reliefs_.decide(delta);
  const bool members_changed = std::ranges::any_of(delta.members, [&](const auto& change) {
    const Member* before = map().find(change.first);
    const std::optional<Member>& after = change.second;
    return before == nullptr || !after || before->suspected != after->suspected ||
           before->draining != after->draining || before->is_relieved() != after->is_relieved();
  });
  place_shards(delta, members_changed, relief_begins);
  if (delta.members.empty() && delta.shards.empty()) return;
  raft_.propose(as_change(delta));
  proposed_ = std::move(delta);
}

bool Leader::layout_is_due() const {
  if (!untidy_since_ || roster_.is_behind()) return false;
  const Time now = context_.now();
  if (now - *untidy_since_ >= kMaxWaitForCalm) return true;
  if (map().shards.front().epoch == 0) return now - members_changed_at_ >= kCalmBeforeBirth;
  // Repair goes first.
  return now - members_changed_at_ >= kCalmBeforeRebalance &&
         std::ranges::none_of(map().shards, [&](const Placement& placement) {
           const Member* source = placement.move ? map().find(placement.move->source) : nullptr;
           return source != nullptr && !source->suspected;
         });
}

// A reborn shard knows of no copies of its pages. A node drops them when it hears of the loss, so all whose
// programs might still run must have heard.
bool Leader::may_give_rebirth() {
  return !accepted_losses_.empty() && std::ranges::all_of(map().members, [&](const auto& entry) {
    const std::optional<Hello>& hello = roster_.find(entry.first)->hello;
    return entry.second.incarnation == kNoIncarnation || (hello && hello->version >= losses_shown_by_);
  });
}

// Shards are lost if a node that knew the cluster's objects lives on. If only newcomers do, every other
// machine has stopped, which is a reboot. False until one of the two is known.
bool Leader::settle_losses(ClusterMap& next) {
  if (std::ranges::none_of(next.shards, [&](const Placement& each) { return is_abandoned(next, each); }))
    return true;
  const auto is_witness = [&](const auto& entry) {
    const Contact& contact = *roster_.find(entry.first);
    return contact.responsive() && contact.hello->witness;
  };
  if (std::ranges::any_of(next.members, is_witness)) {
    spdlog::error("council: {} shards are lost: every node that held them has left the cluster",
                  mark_lost(next));
    return true;
  }
  const auto is_gone = [&](const Placement& each) { return each.lost || is_abandoned(map(), each); };
  if (!std::ranges::all_of(map().shards, is_gone)) return false;
  // A node that has this map takes no more answers from the old holders. One that is silent must not return.
  bool all_are_newcomers = true;
  for (const auto& [node, member] : map().members) {
    const Contact& contact = *roster_.find(node);
    if (contact.silent && member.incarnation == kNoIncarnation) membership_.forget(node);
    all_are_newcomers &= contact.responsive() && contact.hello->version >= map().version;
  }
  if (!all_are_newcomers || !start_afresh(next)) return false;
  KS_PROBE("council: newcomers outlived the whole cluster");
  spdlog::info("council: the whole cluster has restarted, and starts with no objects");
  return true;
}

void Leader::place_shards(Delta& delta, bool members_changed, bool relief_begins) {
  if (members_changed) {
    members_changed_at_ = context_.now();
    untidy_since_ = untidy_since_.value_or(context_.now());
    repair_due_ = true;
    full_.clear();
  }
  if (Domains returning = context_.returning_domains.at(context_.now()); returning != returning_) {
    returning_ = std::move(returning);
    untidy_since_ = untidy_since_.value_or(context_.now());
  }
  const bool layout_due = layout_is_due();
  const bool rebirth_due = may_give_rebirth();
  if (!repair_due_ && !layout_due && activations_.empty() && !rebirth_due && refusals_.empty() &&
      head_wishes_.empty())
    return;

  ClusterMap next = map();
  apply(delta, next);
  for (const auto [shard, epoch] : std::exchange(activations_, {})) activate(next, shard, epoch);
  repair_due_ = !settle_losses(next);
  note_former_chains(next, former_chains_);
  repair(next, returning_);

  std::vector<Refusal> refusals;
  for (const auto& [move, node] : std::exchange(refusals_, {})) {
    refusals.push_back({move.shard, move.epoch, node});
    full_.insert(node);
  }
  redirect(next, refusals, full_, returning_);
  if (relief_begins)
    evict_misfits(next, full_, returning_);  // calls are slow until then, so it awaits no calm

  std::vector<ShardId> unborn;
  if (rebirth_due) {
    for (const auto [shard, epoch] : std::exchange(accepted_losses_, {})) {
      if (next.shards[shard].lost && next.shards[shard].epoch == epoch) unborn.push_back(shard);
    }
  }
  if (layout_due && next.shards.front().epoch == 0) {
    for (size_t shard = 0; shard < next.shards.size(); ++shard) unborn.push_back(shard);
  }
  give_birth(next, unborn);

  if (layout_due) {
    // Balancing beside those moves could take only the shards that had been too large to leave.
    undo_repairs(next, former_chains_) ? evict_misfits(next, full_, returning_)
                                       : rebalance(next, full_, returning_);
    // Shards that are moving now may have to move again.
    const bool moving =
        std::ranges::any_of(next.shards, [](const Placement& each) { return each.move.has_value(); });
    untidy_since_ = moving ? std::optional(context_.now()) : std::nullopt;
    members_changed_at_ = context_.now();
  }
  for (const auto& [shard, wish] : std::exchange(head_wishes_, {})) move_head(next, wish, full_);
  for (const ShardId shard : difference(map(), next).shards)
    delta.shards.emplace_back(shard, next.shards[shard]);
}

}  // namespace keyspan::council
