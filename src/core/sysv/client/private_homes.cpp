#include "sysv/client/private_homes.h"

#include <optional>

namespace keyspan::sysv {

ShardId PrivateHomes::choose(Kind kind, KeySpaceId space) {
  const bool favours_own = kind == Kind::Segment || !with_quotas_.contains(space);
  std::optional<ShardId> chosen;
  for (size_t i = 0; i < used_.size(); ++i) {
    const auto shard = static_cast<ShardId>((next_ + i) % used_.size());
    if (used_[shard]) continue;
    chosen = chosen.value_or(shard);
    if (favours_own && !port_.is_headed_here(shard)) continue;
    chosen = shard;
    break;
  }
  if (!chosen) {
    used_.assign(used_.size(), false);
    return choose(kind, space);
  }
  used_[*chosen] = true;
  next_ = (*chosen + 1) % used_.size();
  return *chosen;
}

}  // namespace keyspan::sysv
