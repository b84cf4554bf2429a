#include "replication/admission.h"

#include <algorithm>

#include "base/probe.h"

namespace keyspan::replication {
namespace {

// A shard this small is copied unasked. That keeps a round trip out of most failovers, and sets and queues
// are repaired even when pages cannot be.
constexpr int64_t kLargestUnasked = 64 << 10;

bool holds(const Chain& chain, NodeId node) { return std::ranges::find(chain, node) != chain.end(); }

}  // namespace

Rationing Admission::rationing(ShardId shard) const {
  Rationing rationing = budget_.rationing();
  if (pressures_.empty()) return rationing;
  for (NodeId member : map_.shards[shard].chain) {
    if (const auto found = pressures_.find(member); found != pressures_.end()) rationing.add(found->second);
  }
  return rationing;
}

bool Admission::is_current(ShardId shard, Epoch epoch) const {
  const std::optional<Move>& move = map_.shards[shard].move;
  return move && move->epoch == epoch;
}

// A member that stays is not asked, since the copy replaces the one that it has.
bool Admission::ask_room(ShardId shard, int64_t bytes) {
  const Placement& placement = map_.shards[shard];
  const auto [asked, added] = asked_.try_emplace(shard, Asked{placement.move->epoch});
  if (added && (bytes > kLargestUnasked || KS_BAD_LUCK("replication: a small copy asks for room"))) {
    for (NodeId member : placement.move->chain) {
      if (holds(placement.chain, member)) continue;
      asked->second.targets.push_back(member);
      post_.send(member, Lane::Calls, RoomWanted{shard, placement.move->epoch, bytes});
    }
  }
  return asked->second.targets.empty();
}

bool Admission::on_room(NodeId from, const RoomGranted& granted) {
  const auto asked = asked_.find(granted.shard);
  if (asked == asked_.end() || asked->second.epoch != granted.epoch) return false;
  Chain& targets = asked->second.targets;
  targets.erase(std::remove(targets.begin(), targets.end(), from), targets.end());
  return targets.empty();
}

bool Admission::fits(const RoomWanted& wanted) const {
  const Chain& chain = map_.shards[wanted.shard].chain;
  const bool is_whole = chain.size() == map_.settings.copies && std::ranges::all_of(chain, [&](NodeId node) {
                          return map_.find(node) != nullptr && !map_.find(node)->suspected;
                        });
  return is_whole ? budget_.fits_spare_copy(wanted.bytes) : budget_.fits_copy(wanted.bytes);
}

void Admission::on_room_wanted(NodeId from, const RoomWanted& wanted) {
  if (!is_current(wanted.shard, wanted.epoch) || map_.shards[wanted.shard].move->source != from ||
      granted_.contains(wanted.shard) || wanted.bytes < 0 || wanted.bytes > MemoryReading().limit)
    return;
  wanted_[wanted.shard] = wanted;
  if (fits(wanted)) return;
  KS_PROBE("replication: a copy does not fit");
  on_refusal(wanted.shard, wanted.epoch);
}

void Admission::on_pressure(NodeId from, Pressure pressure) {
  if (pressure.rationing.any()) {
    pressures_[from] = std::move(pressure.rationing);
  } else {
    pressures_.erase(from);
  }
}

void Admission::on_map(const MapChange& change) {
  budget_.on_map(map_, self_);
  for (NodeId node : change.members) {
    if (map_.find(node) != nullptr) continue;
    pressures_.erase(node);
    told_.erase(node);
  }
  const auto is_over = [&](const auto& entry) { return !is_current(entry.first, entry.second.epoch); };
  absl::erase_if(asked_, is_over);
  absl::erase_if(wanted_, is_over);
  absl::erase_if(granted_, [&](const auto& entry) {
    if (is_over(entry)) budget_.reserve(-entry.second.bytes);
    return is_over(entry);
  });
  if (announced_.any()) tell_heads();
}

void Admission::flush() {
  grant_room();
  Rationing rationing = budget_.rationing();
  if (rationing == announced_) return;
  announced_ = std::move(rationing);
  for (NodeId node : told_) post_.send(node, Lane::Calls, Pressure{announced_});
  announced_.any() ? tell_heads() : told_.clear();
}

void Admission::grant_room() {
  for (auto next = wanted_.begin(); next != wanted_.end();) {
    const RoomWanted wanted = next->second;
    if (!fits(wanted)) {
      if (!budget_.fits_copy(0)) return;
      ++next;
      continue;
    }
    next = wanted_.erase(next);
    granted_[wanted.shard] = wanted;
    budget_.reserve(wanted.bytes);
    post_.send(map_.shards[wanted.shard].move->source, Lane::Calls, RoomGranted{wanted.shard, wanted.epoch});
  }
}

// A move's head is told too, so that it knows before its first step.
void Admission::tell_heads() {
  const auto tell_head = [&](const Chain& chain) {
    if (holds(chain, self_) && chain.front() != self_ && map_.find(chain.front()) != nullptr &&
        told_.insert(chain.front()).second)
      post_.send(chain.front(), Lane::Calls, Pressure{announced_});
  };
  for (const Placement& placement : map_.shards) {
    tell_head(placement.chain);
    if (placement.move) tell_head(placement.move->chain);
  }
}

int64_t Admission::bytes_refused() const {
  int64_t bytes = 0;
  for (const auto& [shard, wanted] : wanted_) bytes += wanted.bytes;
  return bytes;
}

}  // namespace keyspan::replication
