#pragma once

#include <set>

#include "sysv/protocol.h"

namespace keyspan::sysv {

// Judges the records of one space before they are restored. Anyone can forge a checksum, so it lets through
// only what calls could have made: for an ordinary user, that user's own calls within the space's limits.
class Vetting {
 public:
  Vetting(const Settings& settings, Credentials who, KeySpaceId space, const Overrides& overrides,
          bool has_new_quota = false)
      : settings_(settings),
        who_(std::move(who)),
        space_(space),
        limits_(limits_with(overrides, settings.limits)),
        quota_(quota_of(overrides)),
        has_new_quota_(has_new_quota) {}

  // These throw std::runtime_error with the reason for a refusal. The first gives the record's object shard.
  ShardId admit(const snapshot::Record& record);
  static void admit(const snapshot::Pages& pages, uint64_t segment_size);

 private:
  ShardId admit_object(Kind kind, const snapshot::Identity& identity, uint64_t size);
  ShardId admit_messages(const snapshot::Messages& batch);
  void spend(uint64_t bytes);
  bool is_root() const { return who_.uid == 0; }

  Settings settings_;
  Credentials who_;
  KeySpaceId space_;
  Limits limits_;
  uint64_t quota_;
  bool has_new_quota_;
  uint64_t spent_ = 0;
  std::map<Kind, Usage> usage_;
  std::map<int32_t, Usage> queued_;  // messages and bytes, by queue
};

}  // namespace keyspan::sysv
