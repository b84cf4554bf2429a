#pragma once

// What `keyspan` and an agent say to each other about snapshots. The command reads and writes the files with
// its user's own rights, so the agent opens none.
//
// A message is its length, in four bytes, and its encoding. Requests may follow each other without waiting,
// and are answered in order. When the connection ends, so do its copies, and a restore that is not committed.

#include <optional>

#include "model/ids.h"
#include "model/snapshot_id.h"
#include "sysv/snapshots/record_stream.h"
#include "sysv/snapshots/snapshot_protocol.h"

namespace keyspan::admin {

inline constexpr char kSnapshotsSocket[] = "snapshots.sock";
inline constexpr size_t kLargestSnapshotMessage = snapshot::kLargestRecord + 1024;

// The agent reads no more while this many requests are unanswered.
inline constexpr size_t kSnapshotWindow = 16;

// The hidden subcommand of `keyspan space` that a Delegate runs.
inline constexpr char kWritePartCommand[] = "write-part";

struct CopySpace {
  std::string name;
  bool unlocked = false;
  bool keeps_still = false;
  uint32_t patience_s = 0;
  sysv::Copy::Scope scope = sysv::Copy::Scope::Both;

  KS_FIELDS(name, unlocked, keeps_still, patience_s, scope)
};

// Anyone who knows the id may ask, on any node.
struct ReadPiece {
  SnapshotId id = 0;
  ShardId shard = 0;
  uint64_t piece = 0;

  KS_FIELDS(id, shard, piece)
};

using Pieces = std::vector<std::pair<ShardId, uint64_t>>;  // how many each shard has

// Has each node run kWritePartCommand as this user, to fill its part of the last copy. The agent has chosen
// the parts' names, so only one who could make files in the folder can have any written there.
struct Delegate {
  std::string folder;
  uint32_t owner = 0;  // these two are what the folder's file system gives the asker's files
  uint32_t mode = 0;
  std::map<NodeId, Pieces> jobs;

  KS_FIELDS(folder, owner, mode, jobs)
};

inline uint64_t part_of(NodeId node, uint64_t part_seed) { return node ^ part_seed; }

// Has the open Delegate answered at once.
struct Recall {
  KS_NO_FIELDS
};

// For root: no space is made, removed or changed until the connection ends.
struct FreezeSpaces {
  KS_NO_FIELDS
};

// Nothing may follow a Space until it is answered, nor Pages until their Segment is.
struct Restore {
  snapshot::Record record;
  bool may_renumber = false;
  bool has_new_quota = false;

  KS_FIELDS(record, may_renumber, has_new_quota)
};

struct Commit {
  KS_NO_FIELDS
};

using SnapshotRequest = std::variant<CopySpace, ReadPiece, Delegate, Restore, Commit, Recall, FreezeSpaces>;

struct SnapshotReply {
  struct Share {
    ShardId shard = 0;
    NodeId tail = kNoNode;  // which answers reads
    uint64_t pieces = 0;
    uint64_t page_bytes = 0;  // 0 for an object shard

    KS_FIELDS(shard, tail, pieces, page_bytes)
  };

  std::string error;
  std::vector<snapshot::Record> records;  // a piece, or the Space that was copied and the LastPids
  SnapshotId id = 0;
  std::vector<Share> shares;
  uint32_t pause_ms = 0;
  std::vector<NodeId> writers;  // that have done their jobs
  uint64_t renumbered = 0;      // objects, after a Commit
  uint64_t part_seed = 0;

  KS_FIELDS(error, records, id, shares, pause_ms, writers, renumbered, part_seed)
};

}  // namespace keyspan::admin
