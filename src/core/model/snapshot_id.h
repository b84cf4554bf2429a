#pragma once

#include <cstdint>

namespace keyspan {

// Names the shards' copies of a key space. It is drawn at random, and whoever knows it may read them.
using SnapshotId = uint64_t;

}  // namespace keyspan
