#pragma once

#include <absl/container/btree_map.h>

#include "sysv/home/keeper_jobs.h"
#include "sysv/keyspaces/space_uses.h"

namespace keyspan::sysv {

// The names of the key spaces, and who may enter each. It lives in kSpacesShard, and no call of a program
// comes here.
//
// A removal frees the name in one step. The objects are all over the shards, so a keeper sweeps them away,
// and finishes even if whoever asked has died.
class SpaceDirectory {
 public:
  // One that follows a lost directory removes that one's spaces, which nobody could name any more.
  explicit SpaceDirectory(const Birth& birth);

  void call(const Call& call, const StepContext& context);
  void on_swept(const Origin& keeper, const Swept& swept, const StepContext& context);
  void expel(const Origin& node);

  std::vector<SpaceRange> removed() const;

  KeeperJobs<Sweep>& sweeps() { return sweeps_; }

  KS_FIELDS(last_id_, ids_, spaces_, uses_, made_by_, made_by_users_, sweeps_, removers_)

 private:
  void grant(const Call& call, int64_t id, const StepContext& context);
  void leave(const Origin& node, const SpaceCall& request);
  int64_t create(const std::string& name, uint32_t owner, uint32_t creator);
  void remove_for(const Call& call, KeySpaceId id);
  void remove(KeySpaceId id);
  Bytes list(const Credentials& who) const;

  KeySpaceId last_id_;
  absl::btree_map<std::string, KeySpaceId> ids_;
  absl::btree_map<KeySpaceId, SpaceRecord> spaces_;
  absl::btree_map<KeySpaceId, SpaceUses> uses_;  // of the same spaces
  absl::btree_map<uint32_t, uint32_t> made_by_;  // how many, by creator
  uint32_t made_by_users_ = 0;
  KeeperJobs<Sweep> sweeps_;
  absl::btree_map<KeySpaceId, std::pair<Origin, CallId>> removers_;
};

}  // namespace keyspan::sysv
