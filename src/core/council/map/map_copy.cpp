#include "council/map/map_copy.h"

#include <algorithm>

#include "base/codec.h"

namespace keyspan::council {
namespace {

constexpr size_t kMaxEarly = 512;

template <class T>
void sort_and_deduplicate(std::vector<T>& items) {
  std::ranges::sort(items);
  items.erase(std::unique(items.begin(), items.end()), items.end());
}

}  // namespace

void MapCopy::take_whole(const Bytes& bytes, MapChange& change) {
  std::optional<ClusterMap> whole = decode<ClusterMap>(bytes);
  if (!whole || whole->version <= map_.version || whole->shards.size() != whole->settings.shard_count())
    return;
  // A map without this node was meant for an earlier agent at its address.
  if (map_.version == 0 && whole->find(self_) == nullptr) return;
  change = difference(map_, *whole);
  map_ = std::move(*whole);
}

std::optional<MapChange> MapCopy::take(const MapNews& news) {
  if (map_.version != 0 && news.cluster != map_.cluster) return std::nullopt;
  const MapVersion before = map_.version;
  MapChange change;
  if (!news.whole.empty()) take_whole(news.whole, change);
  for (const Bytes& bytes : news.deltas) {
    std::optional<Delta> delta = decode<Delta>(bytes);
    if (!delta || delta->version <= map_.version) continue;
    const std::pair key(news.cluster, delta->version);
    early_.try_emplace(key, std::move(*delta));
    if (early_.size() > kMaxEarly) early_.erase(std::prev(early_.end()));
  }
  if (map_.version == 0) return std::nullopt;

  for (auto next = early_.begin(); next != early_.end(); next = early_.erase(next)) {
    const Delta& delta = next->second;
    if (next->first.first != map_.cluster) continue;
    if (delta.version > map_.version + 1) break;
    if (!follows(delta, map_)) continue;
    apply(delta, map_);
    for (const auto& [node, member] : delta.members) change.members.push_back(node);
    for (const auto& [shard, placement] : delta.shards) change.shards.push_back(shard);
  }
  if (map_.version == before) return std::nullopt;
  sort_and_deduplicate(change.members);
  sort_and_deduplicate(change.shards);
  return change;
}

}  // namespace keyspan::council
