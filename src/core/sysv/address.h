#pragma once

// Where an object lives. As on Linux, id = sequence << kSlotBits | slot. Ids and slots both end in the shard.

#include "model/settings.h"
#include "sysv/call.h"

namespace keyspan::sysv {

inline constexpr int kSlotBits = 15;
inline constexpr uint32_t kSlotCount = 1U << kSlotBits;
inline constexpr uint32_t kSequenceCount = 1U << (31 - kSlotBits);

// The shard that keeps the cluster-wide totals. While it is lost, the next one that is not stands in.
inline constexpr ShardId kQuotaServerShard = 0;

inline constexpr ShardId kDeviceNumbersShard = 0;
inline constexpr ShardId kSpacesShard = 0;

// In a crowded shard, an object may be in another; see Slots.
inline uint32_t slot_of(int32_t id) { return static_cast<uint32_t>(id) % kSlotCount; }

// Also takes a slot, and gives some shard for an invalid id.
inline ShardId shard_of_id(const Settings& settings, int32_t id) {
  return slot_of(id) % settings.object_shards;
}

// The page layer's id of a segment: 10 bits of its home shard, 20 of that shard's birth, kLazySegment, and
// 33 of count.
inline uint64_t storage_id(ShardId shard, Epoch birth, uint64_t count) {
  return uint64_t{shard} << 54 | uint64_t{birth % (1U << 20)} << 34 | count;
}

ShardId shard_of_key(const Settings& settings, Kind kind, int32_t key, KeySpaceId space = kDefaultSpace);

}  // namespace keyspan::sysv
