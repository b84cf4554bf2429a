#include "pages/layout.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <numeric>

namespace keyspan::pages {

// Each lap of consecutive extents visits every shard once, which spreads a segment more evenly than
// hashing each extent would. Laps start at hashed places, so that no stride keeps hitting one shard.
ShardId shard_of(const Settings& settings, const ExtentId& extent) {
  const uint64_t shards = settings.page_shards;
  const std::array<uint64_t, 2> lap = {extent.segment, extent.index / shards};
  return settings.object_shards +
         (XXH3_64bits(lap.data(), sizeof(lap)) % shards + extent.index % shards) % shards;
}

// They are those that would follow the segment's first extent, so a large segment has no more shards to free.
std::array<ShardId, kHosts> hosts_of(const Settings& settings, SegmentId segment) {
  std::array<ShardId, kHosts> hosts{};
  for (size_t i = 0; i < kHosts; ++i) hosts[i] = shard_of(settings, {segment, i + 1});
  return hosts;
}

std::vector<ShardId> shards_of(const Settings& settings, SegmentId segment, PageRange range) {
  std::vector<ShardId> shards;
  if (range.count == 0) return shards;
  const uint64_t first = range.first / kExtentPages;
  const uint64_t last = (range.end() - 1) / kExtentPages;
  if (last - first >= settings.page_shards) {
    shards.resize(settings.page_shards);
    std::iota(shards.begin(), shards.end(), settings.object_shards);
    return shards;
  }
  for (uint64_t index = first; index <= last; ++index) shards.push_back(shard_of(settings, {segment, index}));
  std::sort(shards.begin(), shards.end());
  shards.erase(std::unique(shards.begin(), shards.end()), shards.end());
  return shards;
}

}  // namespace keyspan::pages
