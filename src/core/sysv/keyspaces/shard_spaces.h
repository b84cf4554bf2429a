#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>

#include "sysv/keyspaces/space_protocol.h"
#include "sysv/snapshots/transits.h"

namespace keyspan::sysv {

// Estimates that every build shares, which sizeof is not.
inline constexpr int64_t kBytesPerObject = 1024;
inline constexpr int64_t kBytesPerMessage = 160;  // beside its text

// What an object with no messages counts for against a quota. A segment counts in full, written or not, and
// for nothing else, so one as large as the quota fits.
uint64_t quota_cost(Kind kind, uint64_t size);

// What one shard knows of each space's limits, and its part of each quota.
class ShardSpaces {
 public:
  explicit ShardSpaces(const Limits& usual) : usual_(usual) {}

  const Limits& limits(KeySpaceId space) const {
    const auto found = configs_.find(space);
    return found == configs_.end() ? usual_ : found->second.limits;
  }
  std::optional<Limits> own_limits(KeySpaceId space) const {
    return limits(space) == usual_ ? std::nullopt : std::optional(limits(space));
  }

  // False if a later one has come first.
  bool configure(const SpaceConfig& config);
  Configured answer(const SpaceConfig& config) const;

  // A removed space's settings bind its last objects here, and then go with the next range that covers it.
  void forget(const SpaceRange& spaces);

  // Records that an object now counts for `bytes`. `counted` is the object's own record of that.
  void settle(KeySpaceId space, uint64_t& counted, uint64_t bytes);
  uint64_t used(KeySpaceId space) const;  // at most kLargestQuota + 1

  // Whether the space may grow by `bytes` here without another loan.
  bool has_room(KeySpaceId space, uint64_t bytes) const;
  void take(KeySpaceId space, const MemoryLoan& loan);

  // Nothing in a still space may change; see ShardSnapshots.
  bool is_still(KeySpaceId space) const { return still_.contains(space); }
  const absl::btree_set<KeySpaceId>& still() const { return still_; }
  void set_still(absl::btree_set<KeySpaceId> spaces) { still_ = std::move(spaces); }
  Transits& transits() { return transits_; }

  KS_FIELDS(configs_, used_, still_, transits_)

 private:
  struct Config {
    SpaceConfig given;
    Limits limits;
    bool has_quota = false;
    uint64_t allowance = 0;
    uint64_t least = 0;         // in use since this config came
    uint64_t least_before = 0;  // and under the one before

    KS_FIELDS(given, limits, has_quota, allowance, least, least_before)
  };

  // Sparse segments can add up to more than 64 bits.
  struct Use {
    uint64_t bytes = 0;
    uint64_t carries = 0;

    KS_FIELDS(bytes, carries)
  };

  const Limits usual_;
  std::map<KeySpaceId, Config> configs_;
  absl::btree_map<KeySpaceId, Use> used_;
  absl::btree_set<KeySpaceId> still_;
  Transits transits_;
};

}  // namespace keyspan::sysv
