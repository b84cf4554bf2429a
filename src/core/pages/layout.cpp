#include "pages/layout.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <numeric>

namespace keyspan::pages {

// Each lap of consecutive extents visits every shard once, which spreads a segment more evenly than
// hashing each extent would. Laps start at hashed places, so that no stride keeps hitting one shard. Shards
// are dealt to nodes in turn, so each later block of a lap is rotated too, or a stride could keep hitting one
// node.
ShardId shard_of(const Settings& settings, const ExtentId& extent) {
  constexpr uint64_t kBlock = 16;
  const uint64_t shards = settings.page_shards;
  const std::array<uint64_t, 2> lap = {extent.segment, extent.index / shards};
  const uint64_t start = XXH3_64bits(lap.data(), sizeof(lap));
  const uint64_t place = extent.index % shards;
  const uint64_t block = place / kBlock * kBlock;
  const uint64_t size = std::min(kBlock, shards - block);
  const uint64_t turn = block == 0 ? 0 : XXH3_64bits_withSeed(&block, sizeof(block), start) % size;
  return settings.object_shards + (start % shards + block + (place - block + turn) % size) % shards;
}

// They are those that would follow the segment's first extent, so a large segment has no more shards to free.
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
