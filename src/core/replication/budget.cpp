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

void add(Usage& usage, Account account, int64_t bytes) {
  int64_t& total = usage[account];
  total += bytes;
  if (total == 0) usage.erase(account);
}

void Budget::on_reading(const MemoryReading& reading) {
  if (!reading.last_reserve) {
    ceiling_.reset();
  } else if (!reading_.last_reserve || *reading.last_reserve < *reading_.last_reserve) {
    ceiling_ = used() + *reading.last_reserve / 4;
  }
  reading_ = reading;
  const int64_t uncharged = reading.heap - reading.idle - buffers() - charged_;
  snapshots_in_heap_ = std::max(of_snapshots_, std::min(snapshots_in_heap_, uncharged));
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
  copies_ = map.settings.copies;
  set_quotas(quotas_);
}

void Budget::set_quotas(const Quotas& quotas) {
  quotas_ = quotas;
  unspent_ = 0;
  for (const auto& [space, quota] : quotas_) unspent_ += unspent_of(space);
}

uint64_t Budget::largest_quota_among(std::span<const KeySpaceId> living, SpaceTag space) const {
  int64_t load = 0;
  for (const KeySpaceId each : living) load += used_by(each) + used_by(undo_tag_of(each));
  return largest_quota_at(load, space);
}

// Quotas may take as much as a lone user.
uint64_t Budget::largest_quota_at(int64_t load, SpaceTag space) const {
  const int64_t others = load + unspent_ - used_by(space) - unspent_of(space);
  const int64_t room = std::max<int64_t>(admission_limit() / (kTimesFree + 1) * kTimesFree - others, 0);
  return static_cast<uint64_t>(std::min(static_cast<double>(room) / part_held(), 0x1p62));
}

int64_t Budget::used_by(SpaceTag space) const {
  const auto found = by_space_.find(space);
  return found == by_space_.end() ? 0 : found->second;
}

double Budget::part_held() const {
  return std::min(1.0, std::max(share_, 1.0 / std::max(nodes_, 1)) * copies_);
}

int64_t Budget::unspent_of(SpaceTag space) const {
  const auto quota = quotas_.find(space);
  if (quota == quotas_.end()) return 0;
  const auto part = static_cast<int64_t>(static_cast<double>(quota->second) * part_held());
  return std::max<int64_t>(part - used_by(space), 0);
}

// A domain that is partly there must not leave less room than none of it would.
int Budget::survivors() const {
  const bool lasts = outnumbered_since_ && reading_.at - *outnumbered_since_ >= kDomainStart;
  return lasts ? survivors_ : survivors_for_now_;
}

double Budget::kept() const {
  return survivors_ == nodes_ ? 1 : kEvenness * std::min(1.0, std::max(share_, 1.0 / nodes_) * survivors());
}

double Budget::fullness() const {
  return static_cast<double>(load() + unspent_) /
         static_cast<double>(std::max<int64_t>(admission_limit(), 1));
}

int64_t Budget::spare_room() const {
  const bool is_crowded = share_ * std::min(survivors(), staying_) > kCrowded;
  return (is_crowded ? admission_limit() / 4 * 3 : copy_limit()) - load();
}

void Budget::charge(Account account, int64_t bytes) {
  if (account == kSnapshots) {
    of_snapshots_ += bytes;
    snapshots_in_heap_ = std::max(snapshots_in_heap_, of_snapshots_);
    return;
  }
  add(usage_, account, bytes);
  unspent_ -= unspent_of(tag_of(account));
  add(by_space_, tag_of(account), bytes);
  unspent_ += unspent_of(tag_of(account));
  charged_ += bytes;
}

int64_t Budget::buffers() const { return kFixedBuffers + limit() / 8; }
int64_t Budget::least_cache() const { return std::max(kSmallestCache, limit() / 16); }

int64_t Budget::hard_limit() const {
  const int64_t left = std::max<int64_t>(limit() - buffers() - least_cache(), 0);
  return std::min(left, ceiling_.value_or(left));
}

// Charges are estimates. Whatever they miss shows in the heap, once that has outgrown the buffers' share.
int64_t Budget::load() const {
  return std::max(charged_ + reserved_, reading_.heap - reading_.idle - buffers() - snapshots_in_heap_);
}

// What is kept for quotas counts as taken, and users are judged by what they have in other spaces.
Rationing Budget::rationing_at(int64_t load) const {
  if (load >= hard_limit()) return {.everyone = true};
  const int64_t small = hard_limit() / kSmallShare;
  const int64_t most = std::max(kTimesFree * (admission_limit() - load - unspent_), small);
  Rationing rationing{.everyone = unspent_ > 0 && load + unspent_ >= copy_limit()};
  if (must_evict_snapshots()) rationing.users.push_back(kSnapshots);
  if (charged_ < most && !rationing.any()) return rationing;
  absl::btree_map<Uid, int64_t> by_user;
  int64_t for_quotas = unspent_;
  for (const auto& [account, bytes] : usage_)
    (quotas_.contains(tag_of(account)) ? for_quotas : by_user[user_of(account)]) += bytes;
  // Failovers can bring more of the largest user's shards here than it could have added itself. That must not
  // take the room that it had to leave for others, which grows with this node's share of the shards.
  int64_t largest = 0;
  for (const auto& [user, bytes] : by_user) largest = std::max(largest, bytes);
  const auto room =
      static_cast<int64_t>(static_cast<double>(admission_limit()) * std::max(1.0, share_ * survivors()));
  const int64_t of_others = charged_ + unspent_ - for_quotas - largest;
  const int64_t most_for_others =
      std::max(most, kTimesFree * ((room - for_quotas) / (kTimesFree + 1) - of_others));
  for (const auto& [user, bytes] : by_user) {
    if (bytes >= (bytes == largest ? most : most_for_others)) rationing.users.push_back(user);
  }
  if (!rationing.any()) return rationing;
  for (const auto& [space, quota] : quotas_) {
    // A space whose objects crowd on this node must not take what is kept here for the other quotas.
    const bool crowds =
        static_cast<double>(used_by(space) - small) > kCrowded * static_cast<double>(quota) * part_held();
    if (!(crowds && rationing.everyone)) rationing.exempt.push_back(space);
    // Its undo lists are judged as one more user, whatever their openers have elsewhere.
    if (used_by(undo_tag_of(space)) < most && load + unspent_ + small < hard_limit())
      rationing.exempt.push_back(undo_tag_of(space));
  }
  std::ranges::sort(rationing.exempt);
  return rationing;
}

// Most of the buffers' share always stays free, for bursts between two readings.
int64_t Budget::left_over() const {
  return limit() - std::max(used() + buffers(), reading_.heap + buffers() / 4 * 3);
}

int64_t Budget::cache_capacity() const {
  return ceiling_ ? kSmallestCache : std::max(kSmallestCache, left_over() - reading_.page_tables);
}

// Objects that fill the budget must not cost small programs their lives.
int64_t Budget::most_page_tables() const { return std::max(left_over() / 2, buffers() / 3); }

}  // namespace keyspan::replication
