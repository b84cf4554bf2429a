#pragma once

#include <absl/container/btree_map.h>

#include "pages/protocol.h"

namespace keyspan::pages {

// Who has written and read the pages of one extent: what a directory tells nodes of how a page is shared, and
// what it knows of whose data a guess would put at risk.
class History {
 public:
  PageSet written() const;
  PageSet written_by_others(NodeId node) const;

  // Pages that hold nobody's data. In a lazy segment, also those that hold this node's, or that were last
  // written under `lock`.
  PageSet safe_to_guess(SegmentId segment, NodeId node, const Lock& lock) const;

  // The rest of each run that passes whole from writer to writer, as a pool's buffers do, from where a thread
  // has `faulted` to write it. A run's first page may be shared with what lies before it, and names nothing.
  PageSet handed_on_with(const PageSet& faulted) const;

  Provenance on_grant(const Origin& to, const PageSet& pages, Access access);

  // kNoNode stands for a writer that is not known.
  void on_write(const PageSet& pages, NodeId writer, const Lock& lock = {}, bool released = false);
  void on_zeroed(const PageSet& pages);
  void on_drop(const Origin& from, const PageSet& pages, const PageSet& subscribed);
  void unsubscribe_all(const PageSet& pages);
  void expel(const Origin& origin) { absent_.erase(origin); }

  // The subscribers whose pages have changed.
  std::vector<std::pair<Origin, PageSet>> pushes_due() const;

  bool blank() const { return last_writers_.empty(); }

  KS_FIELDS(last_writers_, locks_, shared_, handed_, handed_again_, stayed_, absent_)

 private:
  // Pages that a node has dropped.
  struct Absence {
    PageSet unchanged;
    PageSet changed_once;
    PageSet subscribed;

    bool none() const { return (unchanged | changed_once | subscribed).none(); }
    KS_FIELDS(unchanged, changed_once, subscribed)
  };

  absl::btree_map<NodeId, PageSet> last_writers_;  // of each page that may hold anyone's data, zeros included
  absl::btree_map<Lock, PageSet> locks_;           // under which pages were last written
  PageSet shared_;                                 // given to another node since they were last written
  PageSet handed_;                                 // written over another node's data
  PageSet handed_again_;                           // for the second time
  PageSet stayed_;  // released once by that writer since; a second time ends both
  absl::btree_map<Origin, Absence> absent_;
};

}  // namespace keyspan::pages
