#include "sysv/address.h"

#include <xxhash.h>

namespace keyspan::sysv {

// Jobs that have the same keys get different homes. Snapshots keep ids, so their format depends on this hash.
ShardId shard_of_key(const Settings& settings, Kind kind, int32_t key, KeySpaceId space) {
  return XXH3_64bits_withSeed(&key, sizeof(key),
                              uint64_t{salt_of(space)} << 2 | static_cast<uint64_t>(kind)) %
         settings.object_shards;
}

}  // namespace keyspan::sysv
