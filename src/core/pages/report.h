#pragma once

// What the page shards tell an operator.

#include <map>
#include <set>
#include <vector>

#include "base/time.h"
#include "model/ids.h"
#include "model/settings.h"
#include "pages/memory.h"

namespace keyspan::pages {

using IdSpan = std::pair<SegmentId, SegmentId>;  // the second is past its end

struct LostPages {
  SegmentId segment = 0;
  PageRange range;
  Origin writer;  // had them out for writing when it was expelled; none if their shard was lost

  KS_FIELDS(segment, range, writer)
};

struct HotPage {
  SegmentId segment = 0;
  PageIndex page = 0;
  uint32_t conflicts_per_second = 0;  // requests that had to take the page from another node
  std::vector<NodeId> nodes;          // the latest contenders
  bool pinned = false;                // then the conflicts are those that it would have had

  KS_FIELDS(segment, page, conflicts_per_second, nodes, pinned)
};

// A page shard that was lost and has begun again. It refuses every older segment that has not been cleared.
struct Rebirth {
  MapVersion lost_at = 0;
  std::set<SegmentId> cleared;

  KS_FIELDS(lost_at, cleared)
};

// What an operator has lost pages replaced with.
enum class Remedy : uint8_t {
  Zeros,
  SavedCopy,
  SavedCopyIfExact,  // only if that leaves what a kill of their writers could have left
};

// Why saved copies might leave anything else.
enum class Doubt : uint8_t {
  None,
  LaterEffects,  // a later store or call of their writer may have survived
  MayReturn,     // their writer may yet hand back later stores, to another segment
  Lazy,          // calls do not wait for the segment's saves
  Destroyed,     // by a hardware error, which their writer outlived
  LostShard,     // with its record of later stores
  SilentShard,
};

// What an expelled writer has left in one key space. The times are by its own clock.
struct Traces {
  Time lost_from = kNever;           // its lost stores to the segment came after this
  Time effects_until = Time::min();  // what has survived came no later
  bool lost_elsewhere = false;       // it has lost pages of other segments too

  bool outlasts_lost_stores() const { return effects_until >= lost_from; }

  KS_FIELDS(lost_from, effects_until, lost_elsewhere)
};

struct Report {
  uint64_t saved_pages = 0;     // that hold anything but zeros
  uint64_t resident_pages = 0;  // of the segments that a Count names
  uint64_t lost_pages = 0;
  std::vector<LostPages> lost;  // in order; cut short if there are very many
  std::vector<HotPage> hot;     // hottest first
  uint32_t lost_shards = 0;     // that have lost every copy at some time, and the pages on them
  uint32_t silent_shards = 0;   // that did not answer in time
  uint32_t cleared_shards = 0;  // lost ones, whose whole share of a segment a Recover has zeroed

  std::map<SegmentId, uint64_t> lost_of;  // each segment's share of lost_pages, never cut short
  std::map<ShardId, Rebirth> rebirths;
  std::map<SegmentId, PageIndex> found;  // by a Find, each with a page that no record of it lies beyond

  std::vector<PageRange> recovered;    // of those that a writer lost; in no order, and never cut short
  uint64_t later_losses = 0;           // pages that a Recover has spared
  Bytes saved_copy;                    // see ReadSaved
  std::map<ShardId, Bytes> answers;    // to a SnapshotOrder
  std::map<ShardId, WallTime> clocks;  // of the shards where a Recover has spared pages
  std::map<Origin, Traces> traces;
  Doubt doubt = Doubt::None;  // see Cache::recover

  KS_FIELDS(saved_pages, resident_pages, lost_pages, lost, hot, lost_shards, silent_shards, cleared_shards,
            lost_of, rebirths, found, recovered, later_losses, saved_copy, answers, clocks, traces, doubt)
};

// Adds `part` to `whole`, puts the lists in order, joins neighbouring ranges and cuts the lists short.
void merge(Report& whole, const Report& part);

// Adds the segment's pages that went with the shards in `report.rebirths`, which cannot know of them.
void add_pages_of_lost_shards(Report& report, const Settings& settings, const SegmentInfo& segment);

}  // namespace keyspan::pages
