#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>

#include "sysv/home/keeper_jobs.h"
#include "sysv/keyspaces/space_uses.h"
#include "sysv/keyspaces/watchers.h"
#include "sysv/quota/memory_ledger.h"
#include "sysv/snapshots/named_pids.h"

namespace keyspan::sysv {

// A restore that is under way.
struct SpaceRestore {
  Origin by;
  uint64_t token = 0;   // that node's name for it
  uint64_t number = 0;  // see SpaceConfig
  Overrides before;

  KS_FIELDS(by, token, number, before)
};

// A request that needs the nodes' and the shards' word. One runs at a time, so no two get the same room.
struct SpaceChange {
  enum class Stage : uint8_t {
    Probe,     // the shards say whether a space that a restore would replace is empty
    Weigh,     // the nodes say whether the quota fits
    Count,     // the shards take the quota on trial, and say what is in use
    Spread,    // nothing can refuse it now, and the shards take the limits
    Announce,  // the nodes take them
  };

  Call call;
  KeySpaceId space = 0;
  Overrides wanted;
  bool is_new = false;
  Stage stage = Stage::Weigh;
  int32_t error = 0;
  uint64_t bytes = 0;  // that there is room for, or that are in use
  std::vector<KeySpaceId> earlier_sweeps;

  KS_FIELDS(call, space, wanted, is_new, stage, error, bytes, earlier_sweeps)
};

// A removed space's attached segments stay, and count against its owner's cap.
struct SpaceRemains {
  uint32_t owner = 0;
  uint64_t bytes = 0;
  bool is_swept = false;
  uint64_t asked = 0;  // the versions of the last counts to begin and to end
  uint64_t counted = 0;

  KS_FIELDS(owner, bytes, is_swept, asked, counted)
};

// The names of the key spaces, who may enter each, and their settings. It lives in kSpacesShard, and a
// program's call comes here only to borrow from a quota.
//
// A removal frees the name in one step. The objects are all over the shards, so a keeper sweeps them away,
// and finishes even if whoever asked has died. Settings reach the shards in the same way, and so do the
// beginning and the end of a restore.
class SpaceDirectory {
 public:
  // One that follows a lost directory removes that one's spaces, which nobody could name any more. It
  // answers nothing until it has the default space's settings and root's policy from the other shards.
  explicit SpaceDirectory(const Birth& birth);

  void call(Call call, const StepContext& context);
  void on_swept(const Origin& keeper, const Swept& swept, const StepContext& context);
  void on_configured(const Origin& keeper, const Configured& result, const StepContext& context);
  void borrow(const Origin& from, const Borrow& borrow, const StepContext& context);
  void on_delivered(const Origin& from, const Delivered& delivered, const StepContext& context);
  void set_standing(const Origin& node, Standing standing, const StepContext& context);

  void remind(const Origin& keeper, CallId call, const StepContext& context);
  std::optional<SpaceRecord> record_of(KeySpaceId id) const;

  void assign_jobs(const StepContext& context) {
    sweeps_.assign(context);
    configs_.assign(context);
  }

  KS_FIELDS(last_id_, ids_, spaces_, made_by_, made_by_users_, sweeps_, removers_, policy_, watchers_,
            last_version_, configs_, change_, waiting_, freezers_, remains_, is_inheriting_, unreminded_,
            restored_pids_)

 private:
  using Restore = SpaceRestore;
  using Change = SpaceChange;

  struct Space {
    SpaceRecord record;
    SpaceUses uses;
    MemoryLedger ledger;
    std::optional<Restore> restore;
    uint64_t committed = 0;  // see SpaceConfig
    // An empty space whose name this one has taken for a restore. It gets the name back unless that commits.
    std::optional<KeySpaceId> replaces;

    KS_FIELDS(record, uses, ledger, restore, committed, replaces)
  };

  // In space_directory.cpp. False if the call must wait for a change, a count or a thaw.
  bool run(const Call& call, const StepContext& context);
  bool run_on(Space& space, const Call& call, const StepContext& context);
  bool create(const Call& call, const StepContext& context, std::optional<KeySpaceId> replaces = {});
  void grant(const Call& call, int64_t id, const StepContext& context);
  void leave(const Origin& node, const SpaceCall& request, const StepContext& context);
  void thaw(const Origin& node, uint64_t number, const StepContext& context);
  void cancel(const Origin& node, SpaceCall::Verb verb, uint64_t number, const StepContext& context);
  void remove_unused(const StepContext& context);
  void remove_for(const Call& call, KeySpaceId id, const StepContext& context);
  void remove(KeySpaceId id, const StepContext& context);
  void change_policy(const Call& call, const StepContext& context);
  void add_policy(const SitePolicy& added);
  Bytes list(const Credentials& who) const;

  // In space_changes.cpp.
  bool has_counted_remains(const Call& call, uint32_t owner);
  void inherit(const SpaceConfig& config, const StepContext& context);
  std::optional<Overrides> within_caps(const Call& call, uint32_t owner, const Space* space,
                                       const StepContext& context) const;
  void begin_change(const Call& call, Space& space, Overrides wanted, bool is_new);
  void advance(const StepContext& context);
  bool advance_change(const StepContext& context);
  void end_change(const StepContext& context);
  size_t end_restores(const Origin& by, std::optional<uint64_t> token, bool commit,
                      const StepContext& context);
  SpaceConfig config_of(const Space& space) const;
  void publish(Space& space);
  void lend(Space& space, const StepContext& context);
  Bytes bulletin(uint64_t version) const;

  const Limits usual_;
  KeySpaceId last_id_;
  absl::btree_map<std::string, KeySpaceId> ids_;
  std::map<KeySpaceId, Space> spaces_;           // those of ids_, and the default
  absl::btree_map<uint32_t, uint32_t> made_by_;  // how many, by creator
  uint32_t made_by_users_ = 0;
  KeeperJobs<Sweep> sweeps_;
  absl::btree_map<KeySpaceId, std::pair<Origin, CallId>> removers_;
  SitePolicy policy_;
  Watchers watchers_;
  uint64_t last_version_;
  KeeperJobs<SpaceConfig> configs_;
  std::optional<Change> change_;
  std::deque<Call> waiting_;
  absl::btree_set<std::pair<Origin, uint64_t>> freezers_;  // saving shutdowns
  std::map<KeySpaceId, SpaceRemains> remains_;
  bool is_inheriting_ = false;
  std::vector<std::pair<Origin, CallId>> unreminded_;
  NamedPids restored_pids_;
};

}  // namespace keyspan::sysv
