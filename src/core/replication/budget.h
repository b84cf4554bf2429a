#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <span>

#include "base/time.h"
#include "model/cluster_map.h"
#include "model/rationing.h"

namespace keyspan::replication {

// Bytes of shard state, by the user who created the object and its key space.
using Usage = absl::btree_map<Account, int64_t>;

void add(Usage& usage, Account account, int64_t bytes);

// What a host knows of its agent's memory.
struct MemoryReading {
  Time at;
  int64_t limit = int64_t{1} << 56;
  int64_t heap = 0;         // resident, without the page cache
  int64_t idle = 0;         // the part of `heap` that is ready for reuse
  int64_t page_tables = 0;  // the part of programs' that counts against `limit`
  // Set while the kernel refuses allocations below the limit: what is left of the agent's reserve.
  std::optional<int64_t> last_reserve;
};

// Divides one agent's memory among buffers, shard copies and the page cache, and says who must stop growing.
// See journal/decisions/memory-budget.md.
class Budget {
 public:
  // A node is crowded with this many times the seats that a failure could bring it. The first machine of a
  // returning domain is offered a copy of every shard.
  static constexpr double kCrowded = 1.1;

  void on_reading(const MemoryReading& reading);
  void on_map(const ClusterMap& map, NodeId self);

  // Keeps room for this node's part of each key space's quota. A quota counts one copy, in the whole cluster.
  using Quotas = absl::btree_map<SpaceTag, int64_t>;
  void set_quotas(const Quotas& quotas);
  // What fits beside the other quotas and all other use: now, or once only these spaces have memory here.
  uint64_t largest_quota(SpaceTag space) const { return largest_quota_at(load(), space); }
  uint64_t largest_quota_among(std::span<const KeySpaceId> living, SpaceTag space) const;
  int64_t used_by(SpaceTag space) const;
  bool has_quotas() const { return !quotas_.empty(); }
  int64_t kept_for_quotas() const { return unspent_; }

  void charge(Account account, int64_t bytes);
  void reserve(int64_t bytes) { reserved_ += bytes; }  // for copies on their way here; negative to release

  int64_t limit() const { return reading_.limit; }
  int64_t used() const { return charged_ + reserved_ + of_snapshots_; }

  // Large users stop before used() reaches the first, repairs at the second, and everyone at the third.
  int64_t admission_limit() const { return static_cast<int64_t>(static_cast<double>(copy_limit()) * kept()); }
  int64_t copy_limit() const { return hard_limit() - hard_limit() / 16; }
  int64_t hard_limit() const;

  bool fits_copy(int64_t bytes) const { return load() + bytes <= copy_limit(); }
  // One that no repair needs. A node with more than its part of the shards leaves room for them to grow.
  bool fits_spare_copy(int64_t bytes) const { return bytes <= spare_room(); }
  int64_t spare_room() const;
  bool fits_beside_repair(int64_t bytes) const { return load() + bytes <= admission_limit(); }
  double fullness() const;  // with what is kept for quotas, as a part of admission_limit()
  Rationing rationing() const { return rationing_at(load()); }
  // Someone is rationed, or nearly. A program that is refused ends, and that gives a little back.
  bool is_short() const { return rationing_at(load() + admission_limit() / 16).any(); }

  // Every other judgement overlooks snapshots' copies, so they must go as soon as their memory is needed.
  bool must_evict_snapshots() const { return of_snapshots_ > 0 && !fits_copy(of_snapshots_); }

  // These two share what shard copies and buffers leave.
  int64_t cache_capacity() const;
  int64_t most_page_tables() const;

 private:
  int64_t buffers() const;
  int64_t least_cache() const;
  int64_t left_over() const;
  int64_t load() const;
  Rationing rationing_at(int64_t load) const;
  uint64_t largest_quota_at(int64_t load, SpaceTag space) const;
  double part_held() const;  // of all that the cluster stores, counting one copy
  int64_t unspent_of(SpaceTag space) const;
  int survivors() const;
  double kept() const;  // the part of copy_limit() that is not set aside for a repair

  MemoryReading reading_;
  Usage usage_;
  Usage by_space_;
  Quotas quotas_;
  int64_t unspent_ = 0;  // of this node's parts of them
  int copies_ = 1;
  int64_t charged_ = 0;
  int64_t reserved_ = 0;
  int64_t of_snapshots_ = 0;
  int64_t snapshots_in_heap_ = 0;  // also those that have gone, until the heap shows it
  int nodes_ = 0;
  int staying_ = 0;
  double share_ = 0;   // this node's, of all seats
  int survivors_ = 0;  // of the worst failure
  int survivors_for_now_ =
      0;  // more while a domain is outnumbered, which may be because it is starting or stopping
  std::optional<Time> outnumbered_since_;
  std::optional<int64_t> ceiling_;  // on used(), while the kernel refuses allocations
};

}  // namespace keyspan::replication
