#pragma once

#include "sysv/files/device_numbers.h"
#include "sysv/files/file_keys.h"
#include "sysv/files/memos.h"
#include "sysv/home/object_table.h"
#include "sysv/keyspaces/space_directory.h"

namespace keyspan::sysv {

// One object shard's snapshots and restores. While either is under way in a space, its programs' calls wait
// here, as if they were still on the network.
//
// A hold then lets the open offers finish, and makes the space *still*. An object changes only by a call, an
// offer or an undo. In a still space no call passes hold(), wherever it has waited, no sleeper is available
// for an offer, and no backlog runs, which is where undos wait. Only a segment's attachments go on being
// counted.
class ShardSnapshots {
 public:
  struct Contents {
    ShardId shard;
    ObjectTable<SemaphoreSet>& sets;
    ObjectTable<MessageQueue>& queues;
    ObjectTable<Segment>& segments;
    Memos& memos;
    FileKeys& file_keys;
    DeviceNumbers& device_numbers;
    const SpaceDirectory& directory;
    std::function<uint64_t(bool lazy)> new_storage_id;
  };

  explicit ShardSnapshots(Contents contents) : contents_(std::move(contents)) {}

  // These two are true if they have taken the command.
  bool hold(Call& call) {
    if ((copies_.empty() && restores_.empty()) || !must_wait(call)) return false;
    held_.push_back(std::move(call));
    return true;
  }
  bool update(const Origin& from, const Update& update, const StepContext& context);

  // The calls that need wait no longer, oldest first.
  std::vector<Call> release(const StepContext& context);

  // A semop that waits for an instant without locks seems to be asleep in its set. So it goes in, with the
  // others of that set, before anything that could tell that it is not there. But a call that only looks
  // waits behind it, unless its process holds a lock.
  std::vector<Call> release_before(const Call& call);
  std::vector<Call> release_before(const Origin& from, const Update& update);

  void run(const Origin& from, const Copy& order, const StepContext& context);
  Bytes read(const ReadCopy& read);

  // Takes its messages, if a copy has yet to read them.
  void on_removed(MessageQueue& queue);

  // A suspected node's holds end, and an expelled one's copies too.
  void set_standing(const Origin& node, Standing standing, const StepContext& context);

  // Begins or ends the space's restore. True if one has ended.
  bool configure(const SpaceConfig& config, const StepContext& context);
  bool is_restoring(KeySpaceId space) const { return restores_.contains(space); }
  Done adopt(const Adopt& order, const StepContext& context);
  void close(const SpaceRange& spaces, const StepContext& context);

  void end_step(const StepContext& context);
  void check_invariants() const;

  KS_FIELDS(copies_, restores_, held_, removed_, piece_bytes_, growing_, charged_)

 private:
  struct SpaceCopy {
    Origin taker;
    KeySpaceId space = 0;
    Copy::Step step = Copy::Step::End;  // the last, or End if its hold was broken
    std::vector<int32_t> nesting;       // pids that waited here while they held a lock elsewhere
    absl::btree_set<int32_t> waiting;   // pids, as of the last step
    std::vector<Bytes> pieces;
    std::vector<int32_t> queues;  // for each piece after those, the one whose next messages it has
    CallId unanswered = 0;        // a Hold, until the space is still
    Bytes when_still;             // its objects, only if every step is checked

    bool holds_calls() const { return step == Copy::Step::Hold || step == Copy::Step::Keep; }
    bool is_still() const { return holds_calls() && unanswered == 0; }
    KS_FIELDS(taker, space, step, nesting, waiting, pieces, queues, unanswered, when_still)
  };

  struct Restore {
    uint64_t number = 0;
    std::map<std::pair<Kind, int32_t>, int32_t> ids;  // of the objects so far, by those in the snapshot
    Memos memos;  // the default space's wait here for the commit, since that space outlives an abort
    std::map<Kind, std::vector<int32_t>> last_ids;

    KS_FIELDS(number, ids, memos, last_ids)
  };

  bool must_wait(const Call& call) const;
  bool would_miss_barred(const Call& call) const;
  bool holds_all_calls(KeySpaceId space) const;
  std::vector<Call> release_set(int32_t set, KeySpaceId space);
  std::vector<Call>::iterator find_held(const Origin& from, CallId id);
  void answer_hold(SpaceCopy& copy, const StepContext& context) const;
  bool has_offers(KeySpaceId space) const;
  absl::btree_set<KeySpaceId> still_spaces() const;
  Bytes objects_of(KeySpaceId space) const;
  CopyStatus advance(const Origin& from, const Copy& order, const StepContext& context);
  std::vector<SegmentInfo> segments_of(const Copy& order) const;
  std::vector<snapshot::Record> records_of(const Copy& order, CopyStatus& status) const;
  MessageQueue& queue_of(SnapshotId copy, int32_t id);
  int64_t footprint();
  void drop_copy(SnapshotId id, const StepContext& context);
  void drop_copies(absl::FunctionRef<bool(const SpaceCopy&)> is_over, const StepContext& context);

  template <class Object>
  Done adopt_object(ObjectTable<Object>& table, Object object, const snapshot::Identity& identity,
                    const Adopt& order, const StepContext& context);

  const Contents contents_;
  std::map<SnapshotId, SpaceCopy> copies_;
  std::map<KeySpaceId, Restore> restores_;
  std::vector<Call> held_;
  std::list<MessageQueue> removed_;
  int64_t piece_bytes_ = 0;
  absl::btree_set<std::pair<SnapshotId, int32_t>> growing_;  // queues that may set messages aside for a copy
  int64_t charged_ = 0;
};

}  // namespace keyspan::sysv
