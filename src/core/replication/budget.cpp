#include "replication/budget.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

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
}

// The cluster may hold what would fit without its largest failure domain, and this node its shards' share of
// that. So a repair, which raises the share, takes nothing from what users may have.
void Budget::on_map(const ClusterMap& map, NodeId self) {
  const auto nodes = static_cast<int>(map.members.size());
  absl::flat_hash_map<std::string_view, int> domains;
  for (const auto& [node, member] : map.members) {
    if (!member.domain.empty()) ++domains[member.domain];
  }
  int survivors = nodes > map.settings.copies ? nodes - 1 : nodes;
  for (const auto& [name, size] : domains) {
    if (nodes - size >= map.settings.copies) survivors = std::min(survivors, nodes - size);
  }
  if (survivors == nodes) {
    kept_ = 1;
    return;
  }
  const auto seats = std::ranges::count_if(map.shards, [&](const Placement& placement) {
    return absl::c_linear_search(placement.chain, self) ||
           (placement.move && absl::c_linear_search(placement.move->chain, self));
  });
  const double share = static_cast<double>(seats) / (map.settings.shard_count() * map.settings.copies);
  kept_ = kEvenness * std::min(1.0, std::max(share, 1.0 / nodes) * survivors);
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
  int64_t most = std::max(kTimesFree * (admission_limit() - load()), hard_limit() / kSmallShare);
  Rationing rationing;
  if (charged_ < most) return rationing;
  absl::InlinedVector<std::pair<int64_t, Uid>, 8> by_size;
  for (const auto& [user, bytes] : usage_) by_size.emplace_back(bytes, user);
  std::ranges::sort(by_size, std::greater());
  int64_t larger = 0;
  for (const auto& [bytes, user] : by_size) {
    if (bytes < most) break;
    rationing.users.push_back(user);
    // A failover can bring more of these users' shards here than they could have added themselves. That must
    // not take the room that even the least of them had to leave for smaller ones.
    larger += bytes;
    const double left = static_cast<double>(bytes) / static_cast<double>(bytes + kTimesFree * larger);
    const auto room = static_cast<int64_t>(left * static_cast<double>(admission_limit()));
    most = std::max(most, kTimesFree * (room - (load() - reserved_ - larger)));
  }
  std::ranges::sort(rationing.users);
  return rationing;
}

// Most of the buffers' share always stays free, for bursts between two readings.
int64_t Budget::cache_capacity() const {
  if (ceiling_) return kSmallestCache;
  return std::max(kSmallestCache, limit() - std::max(used() + buffers(), reading_.heap + buffers() / 4 * 3));
}

}  // namespace keyspan::replication
