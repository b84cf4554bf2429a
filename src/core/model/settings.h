#pragma once

#include <cstdint>

#include "base/fields.h"
#include "base/time.h"
#include "model/ids.h"
#include "model/page_policy.h"

namespace keyspan {

// System V's limits for the whole cluster, with Linux's names and defaults.
struct Limits {
  uint32_t semmsl = 32000;
  uint32_t semmns = 1024000000;
  uint32_t semopm = 500;
  uint32_t semmni = 32000;
  uint32_t msgmax = 8192;
  uint32_t msgmnb = 16384;
  uint32_t msgmni = 32000;
  uint64_t shmmax = UINT64_MAX - (uint64_t{1} << 24);
  uint64_t shmall = UINT64_MAX - (uint64_t{1} << 24);
  uint32_t shmmni = 4096;

  bool operator==(const Limits&) const = default;
  KS_FIELDS(semmsl, semmns, semopm, semmni, msgmax, msgmnb, msgmni, shmmax, shmall, shmmni)
};

// What every node of a cluster must agree on. Fixed while the cluster runs.
struct Settings {
  uint8_t copies = 2;  // 1 only for a one-node cluster
  Duration lease = 3s;
  uint32_t pids_per_node = 4000;
  PagePolicy pages;
  uint16_t object_shards = 1024;  // a power of two, at most 1024; the simulator uses fewer
  uint16_t page_shards = 2048;
  Limits limits;

  ShardId shard_count() const { return object_shards + page_shards; }
  bool holds_pages(ShardId shard) const { return shard >= object_shards; }

  bool operator==(const Settings&) const = default;
  int fewest_copies() const { return std::min<int>(copies, 2); }  // with which a cluster still serves
  KS_FIELDS(copies, lease, pids_per_node, pages, object_shards, page_shards, limits)
};

}  // namespace keyspan
