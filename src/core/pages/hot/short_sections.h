#pragma once

#include <absl/container/btree_map.h>

#include "pages/layout.h"

namespace keyspan::pages {

// Finds the segments in which nodes take turns to update one small record under a lock. Fetching and saving
// its page take two trips to the shard, where a remote execution takes one. So such a section runs there even
// if its page is not hot enough to be pinned. See journal/decisions/short-critical-sections.md.
class ShortSections {
 public:
  // The thread's call may take a lock.
  void begin(uint32_t thread) { sections_[thread] = {}; }

  bool should_visit(const Fault& fault) const;
  void on_fault(const Fault& fault, bool visits);

  // Whether the visit stored to a page that another node had written last.
  void on_result(uint32_t thread, bool took_over);

  // A section has fetched a page from its last writer, written it, and used no other of the segment.
  void on_lone_page(SegmentId segment);

  // A section has only read its page, or has used several.
  void on_other_use(SegmentId segment);

  // At the thread's next call, or its end.
  void end(uint32_t thread);

  void forget(SegmentId segment) { segments_.erase(segment); }

 private:
  static constexpr int kShortestRest = 4;

  struct Section {
    std::pair<SegmentId, PageIndex> page;  // visited
    unsigned visits = 0;
    bool fetched = false;  // from that segment, after a visit
    bool took_over = false;
  };

  struct Segment {
    int credit = 0;
    int rest = kShortestRest;  // the debt after the next failure
  };

  absl::btree_map<uint32_t, Section> sections_;  // by thread
  absl::btree_map<SegmentId, Segment> segments_;
};

}  // namespace keyspan::pages
