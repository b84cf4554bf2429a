#pragma once

#include <absl/container/btree_set.h>

#include <vector>

#include "base/time.h"
#include "pages/layout.h"
#include "pages/report.h"

namespace keyspan::pages {

// The few pages of a shard that nodes take from each other most often, and which of them are pinned. No
// answer is wrong: it decides only where accesses run, and what reports say.
//
// A page that is asked for often is pinned, with a little credit. Each remote execution spends credit, and so
// do time and moves. A remote execution that would have been a miss earns more than it spends. The page is
// unpinned when the credit is gone, and if that came soon, it is left alone for twice as long as the last
// time, or longer if it was fetched more often than visited.
class Heat {
 public:
  // A request has to take the page from another node. A remote execution would have spared its thread
  // `weight` moves of waiting.
  void count_conflict(SegmentId segment, PageIndex page, NodeId node, unsigned weight, WallTime now);

  // Returns whether the page is pinned, and the access would otherwise have been a miss.
  bool count_remote_exec(SegmentId segment, PageIndex page, const Origin& from, bool stored, WallTime now);

  // A node fetches the `pages` to read them. A pin is to blame only if the node would still have had them.
  void count_copies(const ExtentId& extent, const PageSet& pages, const Origin& from, WallTime now);

  // A thread in a burst takes the `pages` for a while.
  void count_burst(const ExtentId& extent, const PageSet& pages, const Origin& from, WallTime now);

  // Some of the pinned `pages` move all the same.
  void count_moves(const ExtentId& extent, const PageSet& pages, WallTime now);
  void forget(SegmentId segment);

  PageSet hot_pages(const ExtentId& extent, WallTime now) const;
  PageSet pinned_pages(const ExtentId& extent, WallTime now);
  void add_to(Report& report, WallTime now) const;

  KS_FIELDS(entries_)

 private:
  struct Entry {
    SegmentId segment = 0;
    PageIndex page = 0;
    int64_t second = 0;     // of the last conflict
    uint32_t current = 0;   // conflicts in that second
    uint32_t previous = 0;  // and in the one before
    std::vector<NodeId> nodes;

    bool pinned = false;
    WallTime since;                        // it was pinned or unpinned
    WallTime charged_at;                   // `credit` is as of then
    int64_t credit = 0;                    // while it is not pinned: towards pinning it
    Duration rest{};                       // after `since`, before it may be pinned again
    absl::btree_set<Incarnation> holders;  // would have copies, if it were not pinned
    Incarnation last_burst = kNoIncarnation;
    int64_t served = 0;  // remote executions since it was pinned, less the fetches that it was charged for

    bool is_in(const ExtentId& extent) const { return ExtentId::of(segment, page) == extent; }
    uint32_t rate(int64_t now) const;
    void count(NodeId node, WallTime now);
    bool would_miss(const Origin& from, bool stores);
    void pin(WallTime now);
    void charge(int64_t amount, WallTime now);
    void charge_fetch(int64_t amount, WallTime now);
    KS_FIELDS(segment, page, second, current, previous, nodes, pinned, since, charged_at, credit, rest,
              holders, last_burst, served)
  };

  Entry* find(SegmentId segment, PageIndex page);
  Entry& get(SegmentId segment, PageIndex page, WallTime now);

  std::vector<Entry> entries_;
};

}  // namespace keyspan::pages
