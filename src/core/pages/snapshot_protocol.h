#pragma once

// A page shard's part in snapshots and restores. See journal/decisions/snapshots.md.

#include "model/rationing.h"
#include "model/snapshot_id.h"
#include "pages/layout.h"
#include "pages/page_data.h"

namespace keyspan::pages {

struct ExtentCopy {
  ExtentId extent;
  PageData data;

  KS_FIELDS(extent, data)
};

// Answered by Findings, with an encoded SnapshotAnswer in Report::answers.
struct SnapshotOrder {
  enum class Step : uint8_t {
    Flush,   // recalls the write rights that are out in the space, and is answered once they are back
    Hold,    // the same, but it grants no others, and then copies the space
    Take,    // keeps only the copies of `segments`, and ends the hold
    Keep,    // the same, but the hold goes on
    Read,    // gives one of those
    End,     // ends the hold, and drops the copies
    Insert,  // fills an extent of a segment that is being restored
    Evict,   // ends every snapshot whose copies take memory here
  };

  uint64_t token = 0;
  Step step = Step::End;
  SnapshotId id = 0;
  Account account = 0;  // its space, and for an Insert the segment's creator
  std::vector<SegmentInfo> segments;
  uint64_t piece = 0;
  ExtentCopy copy;

  KS_FIELDS(token, step, id, account, segments, piece, copy)
};

struct SnapshotAnswer {
  bool ok = false;  // the hold had no break, the copy is still here, or there was room
  bool has_lost_pages = false;
  uint64_t pieces = 0;
  uint64_t pages = 0;
  ExtentCopy copy;
  bool had_writers = false;  // when a Flush came

  KS_FIELDS(ok, has_lost_pages, pieces, pages, copy, had_writers)
};

}  // namespace keyspan::pages
