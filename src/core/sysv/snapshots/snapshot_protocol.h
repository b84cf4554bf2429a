#pragma once

// An object shard's part in snapshots and restores. See journal/decisions/snapshots.md.

#include "model/snapshot_id.h"
#include "sysv/call.h"
#include "sysv/snapshots/records.h"

namespace keyspan::sysv {

// Answered with Done: the shard, with an encoded CopyStatus, or -EIDRM.
struct Copy {
  enum class Step : uint8_t {
    Survey,    // only lists the segments, and gives the space's record
    BarLocks,  // holds the semops with SEM_UNDO of all but `holders`
    Hold,      // makes the space still, and is answered once it is
    Take,      // copies the space, and lets the calls go on
    Keep,      // copies it, and goes on holding them
    End,       // ends the hold, and drops the copy
    Evict,     // drops every copy that takes memory here
  };

  // Beside the space's own records there are the cluster's, of files and devices, which only root gets.
  enum class Scope : uint8_t { Both, Space, Cluster };

  CallId call = 0;
  SnapshotId id = 0;
  Step step = Step::End;
  Credentials who;               // with the space
  std::vector<int32_t> holders;  // pids, ascending
  Scope scope = Scope::Both;

  KS_FIELDS(call, id, step, who, holders, scope)
};

struct CopyStatus {
  bool was_held = false;         // without a break since the Hold
  bool is_forbidden = false;     // the user may not read one of the objects
  std::vector<int32_t> holders;  // pids that have SEM_UNDO adjustments
  std::vector<SegmentInfo> segments;
  uint64_t pieces = 0;
  std::optional<SpaceRecord> space;  // only from kSpacesShard
  bool has_had_transits = false;

  KS_FIELDS(was_held, is_forbidden, holders, segments, pieces, space, has_had_transits)
};

// Answered with Done, whose data is an encoded std::vector<snapshot::Record>, or empty if the copy is gone.
// An object shard's pieces must be read once each, in order.
struct ReadCopy {
  CallId call = 0;
  SnapshotId id = 0;
  uint64_t piece = 0;

  KS_FIELDS(call, id, piece)
};

// Adds a record to a space that is being restored. Answered with Done: 0, 1 if the object has got another id,
// or -errno. For a segment, Done::segment is set.
struct Adopt {
  CallId call = 0;
  KeySpaceId space = 0;
  bool may_renumber = false;
  snapshot::Record record;

  KS_FIELDS(call, space, may_renumber, record)
};

}  // namespace keyspan::sysv
