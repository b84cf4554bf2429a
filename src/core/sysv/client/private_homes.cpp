#include "sysv/client/private_homes.h"

#include <optional>

namespace keyspan::sysv {

ShardId PrivateHomes::choose() {
  std::optional<ShardId> chosen;
  for (size_t i = 0; i < used_.size(); ++i) {
    const auto shard = static_cast<ShardId>((next_ + i) % used_.size());
    if (used_[shard]) continue;
    chosen = chosen.value_or(shard);
    if (!port_.is_headed_here(shard)) continue;
    chosen = shard;
    break;
  }
  if (!chosen) {
    used_.assign(used_.size(), false);
    return choose();
  }
  used_[*chosen] = true;
  next_ = (*chosen + 1) % used_.size();
  return *chosen;
}

}  // namespace keyspan::sysv
