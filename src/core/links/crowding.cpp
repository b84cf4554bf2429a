#include "links/crowding.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace keyspan::links {
namespace {

constexpr Duration kWindow = 250ms;
constexpr Duration kForgetAfter = 1s;

// Data packets a second. A small virtual machine is saturated at about 20,000, both ways together.
constexpr int kCrowdedAbove = 8000;
constexpr int kCalmBelow = 5000;
constexpr int kBusyAbove = 9000;
constexpr int kHeavyAbove = 900;

// Each change of path reorders a few data packets, so it must be rare.
constexpr Duration kHeavyFor = 1s;

constexpr size_t kMembersPerAggregator = 100;

}  // namespace

void Crowding::set_members(size_t members) {
  aggregators_.resize(std::max(kFewestAggregators, members / kMembersPerAggregator));
}

void Crowding::on_data_packet(Time now) {
  if (const Duration span = now - window_; span >= kWindow) {
    const auto rate = [&](int count) { return count * Duration(1s) / span; };
    busy_ = rate(data_packets_) > kBusyAbove;
    // In the window in which they begin, heavy callers look like a crowd.
    const bool was_high =
        std::exchange(is_high_, rate(from_crowd_) > (crowded_ ? kCalmBelow : kCrowdedAbove));
    crowded_ = (allowed_ && was_high && is_high_) || KS_BAD_LUCK("links: a node feels crowded");
    for (Aggregator& aggregator : aggregators_) {
      if (!crowded_ || now - aggregator.heard_at > kForgetAfter) aggregator = {};
    }
    window_ = now;
    data_packets_ = from_crowd_ = 0;
  }
  ++data_packets_;
}

void Crowding::on_calls(Share& peer) {
  if (peer.window != window_) peer = {window_, 0, window_ < peer.heavy_until, peer.heavy_until};
  ++peer.data_packets;
  if (!peer.heavy) ++from_crowd_;
  if (peer.data_packets * (1s / kWindow) <= kHeavyAbove) return;
  peer.heavy_until = window_ + kHeavyFor;
  if (!std::exchange(peer.heavy, true)) from_crowd_ -= peer.data_packets;
}

void Crowding::on_heard(NodeId id, const Share& peer, const Advice& advice, Time now) {
  if (!crowded_) return;
  auto place = std::ranges::find(aggregators_, id, &Aggregator::id);
  if (advice.busy || peer.heavy) {
    if (place != aggregators_.end()) *place = {};
    return;
  }
  if (place == aggregators_.end()) place = std::ranges::find(aggregators_, kNoNode, &Aggregator::id);
  if (place != aggregators_.end()) *place = {id, now};
}

Advice Crowding::advice(NodeId id, const Share& peer, Time now) const {
  if (now - window_ > kForgetAfter) return {};
  const bool direct = !crowded_ || peer.heavy || std::ranges::count(aggregators_, id, &Aggregator::id) > 0;
  return {direct ? kNoNode : aggregators_[id % aggregators_.size()].id, busy_};
}

}  // namespace keyspan::links
