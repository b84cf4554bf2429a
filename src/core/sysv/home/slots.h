#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <optional>

#include "model/machine.h"
#include "sysv/keyspaces/space.h"

namespace keyspan::sysv {

// The default space has one place in a series of ids, and the named ones share another. A restore moves only
// its own.
struct SeriesLane {
  uint64_t lag = 0;  // behind Series::used
  std::optional<int32_t> last_id;

  KS_FIELDS(lag, last_id)
};

// Gives out one shard's ids for one kind of object, and the slots by which the *_STAT commands walk over
// them. All spaces draw on them, so an id names one object in the whole cluster.
//
// An id can spell only a few of the shard's slots. Each of those has a series of ids, which is used to its
// end and then rests while the others are. If the slot that an id spells is taken, the object gets a spare
// one, so neither the number of objects nor the time before an id comes back depends on what else is here.
class Slots {
 public:
  static constexpr uint32_t kCapacity = 1U << 17;
  static constexpr uint32_t kSeriesCount = 32;

  explicit Slots(const Birth& birth);

  // Returns an id, unless the shard is full. The first `chance` for a named space shifts the ids of all such.
  // So those in a snapshot are unlikely to be taken in another cluster, or after a restart.
  std::optional<int32_t> take(KeySpaceId space, uint64_t chance = 0);

  // For a restored object. False if the id is taken or the shard is full. An id that equals its slot must
  // have that slot, so `on_move` may hear of another object that has left it.
  bool claim(int32_t id, KeySpaceId space, absl::FunctionRef<void(int32_t other)> on_move);
  static bool is_id(int32_t number);

  // Restored data may name ids that were removed. So a snapshot keeps the last id of each series, and a
  // restore goes on behind those.
  std::vector<int32_t> last_ids(KeySpaceId space) const;
  void resume(KeySpaceId space, const std::vector<int32_t>& last_ids, uint64_t chance);

  void give_back(int32_t id, KeySpaceId space);

  uint32_t slot(int32_t id) const { return slots_.at(id); }

  // The id that a *_STAT command means, which like Linux's takes an id for a slot too.
  std::optional<int32_t> occupant(int32_t slot_or_id) const;

  KS_FIELDS(series_, slots_, ids_, free_spares_, spares_, taken_by_named_, issued_, shift_)

 private:
  struct Series {
    uint64_t used = 0;
    uint64_t rests_until = 0;  // a value of issued_
    std::array<SeriesLane, 2> lanes;

    KS_FIELDS(used, rests_until, lanes)
  };

  uint32_t nth_slot(uint32_t index) const { return index * shard_count_ + shard_; }
  bool is_full(KeySpaceId space) const;
  uint64_t shift_of(KeySpaceId space) const { return space == kDefaultSpace ? 0 : shift_.value_or(0); }
  uint64_t step_of(const Series& series, KeySpaceId space) const;
  bool can_spell(int32_t id) const;
  static void skip(Series& series, KeySpaceId space, uint64_t count);
  bool pass(int32_t id, KeySpaceId space, uint64_t reach);
  void occupy(int32_t id, KeySpaceId space);
  int32_t next_id(KeySpaceId space);
  uint32_t take_spare();

  ShardId shard_;
  uint32_t shard_count_;
  uint32_t first_series_ = 0;
  uint64_t offset_ = 0;                       // at which each series begins
  absl::btree_map<uint32_t, Series> series_;  // by slot, once begun
  absl::btree_map<int32_t, uint32_t> slots_;  // by id
  absl::btree_map<uint32_t, int32_t> ids_;    // by slot
  absl::btree_set<uint32_t> free_spares_;
  uint32_t spares_ = 0;  // that have ever been used
  uint32_t taken_by_named_ = 0;
  uint64_t issued_ = 0;
  std::optional<uint64_t> shift_;
};

}  // namespace keyspan::sysv
