#include "sysv/address.h"

#include <xxhash.h>

namespace keyspan::sysv {

ShardId shard_of_key(const Settings& settings, Kind kind, int32_t key) {
  return XXH3_64bits_withSeed(&key, sizeof(key), static_cast<uint64_t>(kind)) % settings.object_shards;
}

}  // namespace keyspan::sysv
