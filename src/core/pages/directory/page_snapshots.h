#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "pages/directory/extent_record.h"

namespace keyspan::pages {

// One page shard's copies for snapshots. A copy shares its storage with the saved pages, so it takes no time,
// and takes memory only for the extents that are written while it lasts.
class PageSnapshots {
 public:
  using Extents = std::map<ExtentId, ExtentRecord>;

  explicit PageSnapshots(ShardId shard = 0) : shard_(shard) {}

  bool empty() const { return snapshots_.empty(); }

  // Whether nobody may begin to write the record's pages, and whether its write rights are wanted back.
  bool holds(const ExtentRecord& record) const;
  bool awaits(const ExtentRecord& record) const;

  // Any order but an Insert. `went_with_shard` tells of a segment's pages from before a loss.
  void run(const Origin& from, const SnapshotOrder& order,
           absl::FunctionRef<bool(const SegmentInfo&)> went_with_shard, Step& step);
  void answer(const Origin& to, Token token, const SnapshotAnswer& answer, Step& step) const;

  // A suspected node's holds end, and an expelled one's copies too.
  void set_standing(const Origin& node, Standing standing, Step& step);

  // Ends each step.
  void advance(const Extents& extents, Step& step);

  // Decoding gives each copy storage of its own, which nobody would be charged for.
  void share_again(const Extents& extents);

  KS_FIELDS(shard_, snapshots_)

 private:
  struct Piece {
    ExtentCopy copy;
    bool has_lost_pages = false;
    uint64_t rewrites = 0;  // of its record, when it was taken
    bool is_shared = true;  // with that

    KS_FIELDS(copy, has_lost_pages, rewrites, is_shared)
  };

  struct Snapshot {
    Origin taker;
    SpaceTag space = 0;
    SnapshotOrder::Step step = SnapshotOrder::Step::End;
    std::optional<Token> unanswered;
    std::optional<GrantNumber> last_grant;  // when its Flush or Hold came
    std::vector<Piece> pieces;
    int64_t charged = 0;

    // A record that no request has named a space for may be any space's.
    bool covers(const ExtentRecord& record) const { return record.space().value_or(space) == space; }
    KS_FIELDS(taker, space, step, unanswered, last_grant, pieces, charged)
  };

  void take_when_saved(Snapshot& snapshot, const Extents& extents, Step& step) const;
  static bool charge(Snapshot& snapshot, const Extents& extents, Step& step);
  void drop(SnapshotId id, Step& step);

  ShardId shard_;
  std::map<SnapshotId, Snapshot> snapshots_;
};

}  // namespace keyspan::pages
