#include "sysv/private_homes.h"

#include <optional>

namespace keyspan::sysv {

ShardId PrivateHomes::choose(Kind kind) {
  std::vector<bool>& had_turn = used(kind);
  std::optional<ShardId> chosen;
  for (size_t i = 0; i < shards_; ++i) {
    const auto shard = static_cast<ShardId>((next_ + i) % shards_);
    if (had_turn[shard]) continue;
    chosen = chosen.value_or(shard);
    if (!port_.is_headed_here(shard)) continue;
    chosen = shard;
    break;
  }
  if (!chosen) {
    had_turn.assign(shards_, false);
    return choose(kind);
  }
  had_turn[*chosen] = true;
  next_ = (*chosen + 1) % shards_;
  return *chosen;
}

}  // namespace keyspan::sysv
