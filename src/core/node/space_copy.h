#pragma once

#include <absl/status/statusor.h>

#include "node/node.h"
#include "pages/snapshot_protocol.h"

namespace keyspan::node {

// Has every shard copy its part of a key space at one instant, and keeps those copies while it exists. It
// must not outlive the node's incarnation. See journal/decisions/snapshots.md.
//
// No program is frozen. The page shards take back all write rights and give out no more, and then the object
// shards make it still. When the last has answered, nothing in the space can change.
class SpaceCopy {
 public:
  // Has every node keep writes to the segments waiting for that long, but for direct transfers that have
  // begun. No time lets them go on.
  using Gate = std::function<void(const std::set<pages::SegmentId>&, Duration, std::function<void()> next)>;

  struct Options {
    bool unlocked = false;     // no process may have a SEM_UNDO adjustment at the instant
    bool keeps_still = false;  // the space stays as it was copied for as long as the copies do
    sysv::Copy::Scope scope = sysv::Copy::Scope::Both;
    Gate gate;
  };

  struct Share {
    ShardId shard = 0;
    uint64_t pieces = 0;
    uint64_t pages = 0;
  };

  struct Outcome {
    sysv::SpaceRecord space;
    std::vector<Share> shares;  // that are not empty
    Duration pause{};           // the longest
  };

  // `who` names the space. An error's message is for that user.
  SpaceCopy(Node& node, const Clock& clock, SnapshotId id, sysv::Credentials who, Options options,
            Duration patience, std::function<void(absl::StatusOr<Outcome>)> done);
  ~SpaceCopy() { end_attempt(); }

  Time next_deadline() const { return done_ ? std::min(give_up_at_, retry_at_) : kNever; }
  void tick();

  // Gives one piece of a shard's share, to any node. Empty if the copy is gone.
  using Records = std::optional<std::vector<snapshot::Record>>;
  static void read(Node& node, SnapshotId id, ShardId shard, uint64_t piece,
                   std::function<void(Records)> done);

  // Drops the copies that take memory on this node, whoever asked for them. Reads of those then fail.
  static void evict(Node& node, std::function<void()> done);

 private:
  using Statuses = std::map<ShardId, sysv::CopyStatus>;
  using Answers = std::map<ShardId, pages::SnapshotAnswer>;
  using Segments = std::map<ShardId, std::vector<SegmentInfo>>;  // by each page shard that they reach

  Segments segments_in(const Statuses& objects) const;

  void begin_attempt();
  void flush();
  void bar_locks(std::vector<int32_t> holders);
  void hold();
  void hold_pages(const std::function<void()>& next);
  void await_transfers(Time until, const std::function<void()>& next);
  void open_gate();
  void take_objects(const Statuses& directory);
  void take_pages(const sysv::SpaceRecord& space, const Statuses& objects);
  void begin_pause();
  void end_pause();
  void end_attempt();
  void retry();
  void fail(const std::string& why);

  // Neither calls `next` once the attempt has ended.
  void ask_objects(sysv::Copy::Step step, std::vector<int32_t> holders,
                   std::function<void(const Statuses&)> next, std::optional<ShardId> only = {});
  void ask_pages(pages::SnapshotOrder::Step step, Segments segments,
                 std::function<void(const Answers&)> next);

  Node& node_;
  const Clock& clock_;
  const SnapshotId id_;
  const sysv::Credentials who_;
  const Options options_;
  const Time give_up_at_;
  std::function<void(absl::StatusOr<Outcome>)> done_;
  std::shared_ptr<bool> attempt_;
  std::set<ShardId> page_shards_;  // that take part
  std::set<pages::SegmentId> segments_;
  bool is_hold_unanswered_ = false;  // the last one of the pages
  bool has_closed_gate_ = false;
  Duration longest_hold_;
  bool has_transits_ = false;
  Time retry_at_ = kNever;
  std::optional<Time> paused_at_;
  Duration pause_{};
  std::optional<int32_t> holder_;  // of a lock, when that was last asked
};

}  // namespace keyspan::node
