#include "replication/budget.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace keyspan::replication {
namespace {

constexpr int64_t kMegabyte = 1 << 20;
constexpr int64_t kFixedBuffers = 64 * kMegabyte;
constexpr int64_t kSmallestCache = 16 * kMegabyte;

// A user may grow to this many times what is still free, so the largest stops first and leaves others room.
constexpr int64_t kTimesFree = 8;

// A user with less than one part in this many of the hard limit may also use the room kept for a repair.
constexpr int64_t kSmallShare = 64;

// Shards differ in size, so a repair loads some nodes more than others.
constexpr double kEvenness = 15.0 / 16;

// Those that are on their way, and those for which another domain has had no room yet.
bool has_copies_to_give(const ClusterMap& map, NodeId self) {
  const Member* own = map.find(self);
  if (own == nullptr) return false;
  const auto is_neighbour = [&](NodeId node) {
    return map.find(node) != nullptr && map.find(node)->domain == own->domain;
  };
  const bool has_other_domain =
      !own->domain.empty() && std::ranges::any_of(map.members, [&](const auto& entry) {
        return entry.second.stays() && !is_neighbour(entry.first);
      });
  return std::ranges::any_of(map.shards, [&](const Placement& placement) {
    if (!absl::c_linear_search(placement.chain, self)) return false;
    if (placement.move && !absl::c_linear_search(placement.move->chain, self)) return true;
    return has_other_domain && std::ranges::all_of(placement.chain, is_neighbour);
  });
}

}  // namespace

void add(Usage& usage, Uid user, int64_t bytes) {
  int64_t& total = usage[user];
  total += bytes;
  if (total == 0) usage.erase(user);
}

void Budget::on_reading(const MemoryReading& reading) {
  if (!reading.last_reserve) {
    ceiling_.reset();
  } else if (!reading_.last_reserve || *reading.last_reserve < *reading_.last_reserve) {
    ceiling_ = used() + *reading.last_reserve / 4;
  }
  reading_ = reading;
  if (survivors_ != survivors_for_now_ && !outnumbered_since_) outnumbered_since_ = reading.at;
}

// The cluster may hold what would fit without its largest failure domain, and this node its shards' share of
// that. So a repair, which raises the share, takes nothing from what users may have.
void Budget::on_map(const ClusterMap& map, NodeId self) {
  const auto nodes = static_cast<int>(map.members.size());
  absl::flat_hash_map<std::string_view, int> domains;
  for (const auto& [node, member] : map.members) {
    if (!member.domain.empty()) ++domains[member.domain];
  }
  nodes_ = nodes;
  staying_ = map.staying_without(kNoNode);
  survivors_ = survivors_for_now_ = nodes > map.settings.copies ? nodes - 1 : nodes;
  for (const auto& [name, size] : domains) {
    if (nodes - size < map.settings.copies) continue;
    survivors_ = std::min(survivors_, nodes - size);
    survivors_for_now_ = std::min(survivors_for_now_, std::max(nodes - size, size - 1));
  }
  if (survivors_ == survivors_for_now_) outnumbered_since_.reset();
  const auto seats = std::ranges::count_if(map.shards, [&](const Placement& placement) {
    return absl::c_linear_search(placement.chain, self) ||
           (placement.move && absl::c_linear_search(placement.move->chain, self));
  });
  const double share = static_cast<double>(seats) / (map.settings.shard_count() * map.settings.copies);
  // Empty shards leave first, so the share falls only when the others have too.
  share_ = has_copies_to_give(map, self) ? std::max(share_, share) : share;
}

// A domain that is partly there must not leave less room than none of it would.
int Budget::survivors() const {
  const bool lasts = outnumbered_since_ && reading_.at - *outnumbered_since_ >= kDomainStart;
  return lasts ? survivors_ : survivors_for_now_;
}

double Budget::kept() const {
  return survivors_ == nodes_ ? 1 : kEvenness * std::min(1.0, std::max(share_, 1.0 / nodes_) * survivors());
}

int64_t Budget::spare_room() const {
  const bool is_crowded = share_ * std::min(survivors(), staying_) > kCrowded;
  return (is_crowded ? admission_limit() / 4 * 3 : copy_limit()) - load();
}

void Budget::charge(Uid user, int64_t bytes) {
  add(usage_, user, bytes);
  charged_ += bytes;
}

int64_t Budget::buffers() const { return kFixedBuffers + limit() / 8; }
int64_t Budget::least_cache() const { return std::max(kSmallestCache, limit() / 16); }

int64_t Budget::hard_limit() const {
  const int64_t left = std::max<int64_t>(limit() - buffers() - least_cache(), 0);
  return std::min(left, ceiling_.value_or(left));
}

// Charges are estimates. Whatever they miss shows in the heap, once that has outgrown the buffers' share.
int64_t Budget::load() const { return std::max(used(), reading_.heap - reading_.idle - buffers()); }

Rationing Budget::rationing() const {
  if (load() >= hard_limit()) return {.everyone = true};
  const int64_t most = std::max(kTimesFree * (admission_limit() - load()), hard_limit() / kSmallShare);
  Rationing rationing;
  if (charged_ < most) return rationing;
  // A failover can bring more of the largest user's shards here than it could have added itself. That must
  // not take the room that it had to leave for others.
  int64_t largest = 0;
  for (const auto& [user, bytes] : usage_) largest = std::max(largest, bytes);
  const int64_t excess = largest + reserved_ - admission_limit() / (kTimesFree + 1) * kTimesFree;
  const int64_t most_for_others = std::max(most, kTimesFree * (admission_limit() - load() + excess));
  for (const auto& [user, bytes] : usage_) {
    if (bytes >= (bytes == largest ? most : most_for_others)) rationing.users.push_back(user);
  }
  return rationing;
}

// Most of the buffers' share always stays free, for bursts between two readings.
int64_t Budget::cache_capacity() const {
  if (ceiling_) return kSmallestCache;
  return std::max(kSmallestCache, limit() - std::max(used() + buffers(), reading_.heap + buffers() / 4 * 3));
}

}  // namespace keyspan::replication
