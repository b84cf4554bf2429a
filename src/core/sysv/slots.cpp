#include "sysv/slots.h"

#include "sysv/address.h"

namespace keyspan::sysv {
namespace {

// kSequenceCount over the golden ratio, so that the births of a shard start their ids far apart.
constexpr uint64_t kRebirthStride = 5063;

}  // namespace

Slots::Slots(const Birth& birth)
    : shard_(birth.shard),
      shard_count_(birth.settings.object_shards),
      created_(birth.lost_at == 0 ? 0 : birth.epoch * kRebirthStride % kSequenceCount) {}

// Takes the lowest free slot, so that a walk over the slots stays short. Each time the sequence wraps the
// search starts one further on, so that a loop of create and remove repeats an id only after millions of
// rounds. A quarter is kept for the default space: twice Linux's limits.
std::optional<int32_t> Slots::take(SpaceId space) {
  const uint32_t capacity = kSlotCount / shard_count_;
  const bool named = space != kDefaultSpace;
  if (taken_.size() == capacity || (named && taken_by_named_ == capacity / 4 * 3)) return std::nullopt;
  uint32_t slot = created_ / kSequenceCount % capacity * shard_count_ + shard_;
  while (taken_.contains(slot)) slot = (slot + shard_count_) % kSlotCount;
  taken_.insert(slot);
  taken_by_named_ += named ? 1 : 0;
  return static_cast<int32_t>(created_++ % kSequenceCount << kSlotBits | slot);
}

void Slots::give_back(int32_t id, SpaceId space) {
  taken_.erase(slot_of(id));
  taken_by_named_ -= space != kDefaultSpace ? 1 : 0;
}

}  // namespace keyspan::sysv
