#include "council/membership/link_disputes.h"

#include <spdlog/spdlog.h>

#include <tuple>

#include "base/probe.h"
#include "council/membership/reachability_probe.h"

namespace keyspan::council {
namespace {

// A complaint counts once it has been repeated for kComplaintAge, and lapses when it is not.
constexpr Duration kComplaintAge = 1500ms;
constexpr Duration kComplaintLapse = 2500ms;
constexpr size_t kMaxComplaints = 4096;

constexpr Duration kAskEvery = 100ms;
constexpr Duration kCountLapse = 8s;
constexpr size_t kMaxCounts = 16;

// How long after its lease a node that was expelled as unreachable stays out.
constexpr Duration kShunTime = 10s;

}  // namespace

void LinkDisputes::complain(NodeId reporter, NodeId peer) {
  const Pair pair(reporter, peer);
  if (reporter == peer || (complaints_.size() >= kMaxComplaints && !complaints_.contains(pair))) return;
  Complaint& complaint = complaints_[pair];
  complaint.repeated_at = context_.now();
  complaint.age_when_repeated = complaint.age;
}

void LinkDisputes::receive(const Reach& reach) {
  const auto count = counts_.find(reach.node);
  if (count == counts_.end() || count->second.id != reach.id) return;
  count->second.reach = std::max(count->second.reach, reach.members);
}

bool LinkDisputes::is_trusted(const Pair& pair) const {
  return !ledger_.map().find(pair.first)->suspected && !ledger_.map().find(pair.second)->suspected;
}

void LinkDisputes::review() {
  const Time now = context_.now();
  const Duration passed = now - std::exchange(reviewed_at_, now);
  const auto is_out = [&](NodeId node) {
    return ledger_.map().find(node) == nullptr || !membership_.in_favour(*roster_.find(node)) ||
           roster_.is_behind();
  };
  absl::erase_if(complaints_, [&](const auto& each) {
    return now - each.second.repeated_at > kComplaintLapse || is_out(each.first.first) ||
           is_out(each.first.second);
  });
  if (raft_.idle()) idle_at_ = now;
  const bool doubts_itself =
      raft_.lacks_connections() || (!raft_.has_stood_aside() && (is_hard_to_reach() || is_stuck()));
  absl::erase_if(counts_, [&](const auto& each) {
    return now - each.second.opened_at > kCountLapse || is_out(each.first) ||
           (complaints_.empty() && !doubts_itself);
  });
  if (doubts_itself) {
    for (const Voter& voter : raft_.log().voters()) {
      if (!is_out(voter.node)) open_count(voter.node);
    }
    // It may have been elected again only because nobody else had its last entry.
    if ((!raft_.has_stood_aside() || raft_.idle()) && has_better_successor()) {
      KS_PROBE("council: badly connected leader stood aside");
      spdlog::warn("council: {} stops leading: it reaches few members, and another voter reaches more",
                   context_.self.name);
      return raft_.stand_aside();
    }
  }
  for (const auto& [pair, complaint] : complaints_) {
    if (counts_.size() >= kMaxCounts || !is_trusted(pair)) continue;
    open_count(pair.first);
    open_count(pair.second);
  }
  ask();
  for (auto& [pair, complaint] : complaints_) {
    if (!is_trusted(pair)) continue;
    complaint.age += passed;
    if (is_ripe(pair, complaint)) return settle(pair);
  }
}

// Half the members are silent or relayed. If none is relayed, no other node is known to be better placed.
bool LinkDisputes::is_hard_to_reach() const {
  size_t silent = 0;
  size_t relayed = 0;
  for (const auto& [node, member] : ledger_.map().members) {
    if (context_.post.detour(member.address)) {
      ++relayed;
    } else if (member.suspected) {
      ++silent;
    }
  }
  return relayed > 0 && 2 * (silent + relayed) >= ledger_.map().members.size();
}

// While entries go by datagram, it waits for them to arrive: only a voter that has them can be elected.
bool LinkDisputes::is_stuck() const {
  return (raft_.lacks_connections() && raft_.idle()) ||
         context_.now() - idle_at_ > ledger_.map().settings.lease;
}

bool LinkDisputes::has_better_successor() const {
  const size_t half = std::min(ledger_.map().members.size(), ReachabilityProbe::kMostWitnesses) / 2;
  const std::optional<uint32_t> own = reach_of(context_.self.node, context_.now());
  return own && std::ranges::any_of(raft_.log().voters(), [&](const Voter& voter) {
           const std::optional<uint32_t> reach = reach_of(voter.node, context_.now());
           return (*own <= half && reach > half) || (is_stuck() && reach >= 2 * std::max(*own, 1U));
         });
}

void LinkDisputes::open_count(NodeId node) {
  if (!counts_.contains(node)) counts_[node] = {context_.random(), context_.now(), context_.now()};
}

// Nothing if the count was not complete at that time.
std::optional<uint32_t> LinkDisputes::reach_of(NodeId node, Time at) const {
  const auto count = counts_.find(node);
  if (count == counts_.end() || at - count->second.opened_at < ReachabilityProbe::kTime) return std::nullopt;
  return count->second.reach;
}

void LinkDisputes::ask() {
  const Time now = context_.now();
  for (auto& [node, count] : counts_) {
    if (now < count.ask_at) continue;
    count.ask_at = now + kAskEvery;
    context_.post.send(roster_.find(node)->address, Sounding{count.id});
  }
}

bool LinkDisputes::is_ripe(const Pair& pair, const Complaint& complaint) const {
  return complaint.age_when_repeated >= kComplaintAge && reach_of(pair.first, complaint.repeated_at) &&
         reach_of(pair.second, complaint.repeated_at);
}

void LinkDisputes::settle(const Pair& pair) {
  const auto blame = [&](NodeId node) {
    const auto link_disputes = std::ranges::count_if(
        complaints_, [&](const auto& each) { return each.first.first == node || each.first.second == node; });
    const bool cut_from_leader = context_.post.detour(roster_.find(node)->address).has_value();
    return std::tuple(-int64_t{counts_.at(node).reach}, cut_from_leader, link_disputes,
                      node != context_.self.node, !has_voter(raft_.log().voters(), node));
  };
  const auto [reporter, peer] = pair;
  const NodeId loser = blame(reporter) > blame(peer) ? reporter : peer;
  // If it is elected again all the same, no other voter can lead.
  const bool hands_over = loser == context_.self.node && !raft_.has_stood_aside();
  const ClusterMap& map = ledger_.map();
  spdlog::warn("council: {} cannot reach {}; they connect to {} and {} of the members tried, so {} {}",
               map.find(reporter)->name, map.find(peer)->name, counts_.at(reporter).reach,
               counts_.at(peer).reach, map.find(loser)->name,
               hands_over ? "stops leading" : "will be expelled");
  if (hands_over) {
    KS_PROBE("council: unreachable leader stood aside");
    return raft_.stand_aside();
  }
  KS_PROBE("council: unreachable node shunned");
  roster_.find(loser)->shunned_until = context_.now() + map.settings.lease + kShunTime;
}

}  // namespace keyspan::council
