#include "council/quarrels.h"

#include <spdlog/spdlog.h>

#include <tuple>

#include "base/probe.h"
#include "council/sounder.h"

namespace keyspan::council {
namespace {

// A complaint counts once it has been repeated for kComplaintAge, and lapses when it is not.
constexpr Duration kComplaintAge = 1500ms;
constexpr Duration kComplaintLapse = 2500ms;
constexpr size_t kMaxComplaints = 4096;

constexpr Duration kAskEvery = 100ms;
constexpr Duration kInquiryLapse = 8s;
constexpr size_t kMaxInquiries = 16;

// How long after its lease a node that was expelled as unreachable stays out.
constexpr Duration kShunTime = 10s;

}  // namespace

void Quarrels::complain(NodeId reporter, NodeId peer) {
  const Pair pair(reporter, peer);
  if (reporter == peer || (complaints_.size() >= kMaxComplaints && !complaints_.contains(pair))) return;
  Complaint& complaint = complaints_[pair];
  complaint.repeated_at = context_.now();
  complaint.age_when_repeated = complaint.age;
}

void Quarrels::receive(const Reach& reach) {
  const auto inquiry = inquiries_.find(reach.node);
  if (inquiry == inquiries_.end() || inquiry->second.id != reach.id) return;
  inquiry->second.reach = std::max(inquiry->second.reach, reach.members);
}

bool Quarrels::is_trusted(const Pair& pair) const {
  return !ledger_.map().find(pair.first)->suspected && !ledger_.map().find(pair.second)->suspected;
}

void Quarrels::review() {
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
  absl::erase_if(inquiries_, [&](const auto& each) {
    return now - each.second.opened_at > kInquiryLapse || is_out(each.first) || complaints_.empty();
  });
  inquire();
  for (auto& [pair, complaint] : complaints_) {
    if (!is_trusted(pair)) continue;
    complaint.age += passed;
    if (is_ripe(pair, complaint)) return settle(pair);
  }
}

void Quarrels::inquire() {
  const Time now = context_.now();
  for (const auto& [pair, complaint] : complaints_) {
    if (inquiries_.size() >= kMaxInquiries) break;
    if (!is_trusted(pair)) continue;
    for (const NodeId node : {pair.first, pair.second}) {
      if (!inquiries_.contains(node)) inquiries_[node] = {context_.random(), now, now};
    }
  }
  for (auto& [node, inquiry] : inquiries_) {
    if (now < inquiry.ask_at) continue;
    inquiry.ask_at = now + kAskEvery;
    context_.post.send(roster_.find(node)->address, Sounding{inquiry.id});
  }
}

bool Quarrels::is_ripe(const Pair& pair, const Complaint& complaint) const {
  const auto has_counted = [&](NodeId node) {
    const auto inquiry = inquiries_.find(node);
    return inquiry != inquiries_.end() && complaint.repeated_at - inquiry->second.opened_at >= Sounder::kTime;
  };
  return complaint.age_when_repeated >= kComplaintAge && has_counted(pair.first) && has_counted(pair.second);
}

void Quarrels::settle(const Pair& pair) {
  const auto blame = [&](NodeId node) {
    const auto quarrels = std::ranges::count_if(
        complaints_, [&](const auto& each) { return each.first.first == node || each.first.second == node; });
    const bool cut_from_leader = context_.post.detour(roster_.find(node)->address).has_value();
    return std::tuple(-int64_t{inquiries_.at(node).reach}, cut_from_leader, quarrels,
                      node != context_.self.node, !has_voter(raft_.log().voters(), node));
  };
  const auto [reporter, peer] = pair;
  const NodeId loser = blame(reporter) > blame(peer) ? reporter : peer;
  // If it is elected again all the same, no other voter can lead.
  const bool hands_over = loser == context_.self.node && !raft_.has_stood_aside();
  const ClusterMap& map = ledger_.map();
  spdlog::warn("council: {} cannot reach {}; they connect to {} and {} of the members tried, so {} {}",
               map.find(reporter)->name, map.find(peer)->name, inquiries_.at(reporter).reach,
               inquiries_.at(peer).reach, map.find(loser)->name,
               hands_over ? "stops leading" : "will be expelled");
  if (hands_over) {
    KS_PROBE("council: unreachable leader stood aside");
    return raft_.stand_aside();
  }
  KS_PROBE("council: unreachable node shunned");
  roster_.find(loser)->shunned_until = context_.now() + map.settings.lease + kShunTime;
}

}  // namespace keyspan::council
