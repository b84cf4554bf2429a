#pragma once

#include <absl/container/btree_map.h>

#include "pages/protocol.h"

namespace keyspan::pages {

// Who has written and read the pages of one extent: what a directory tells nodes of how a page is shared, and
// what it knows of whose data a guess would put at risk.
class History {
 public:
  const PageSet& written() const { return written_; }
  PageSet written_by_others(NodeId node) const;

  // Pages that hold nobody's data. In a lazy segment, all.
  PageSet safe_to_guess(SegmentId segment) const;

  Provenance on_grant(const Origin& to, const PageSet& pages, Access access);

  // kNoNode stands for a writer that is not known.
  void on_write(const PageSet& pages, NodeId writer);
  void on_zeroed(const PageSet& pages);
  void on_drop(const Origin& from, const PageSet& pages, const PageSet& subscribed);
  void expel(const Origin& origin) { absent_.erase(origin); }

  // The subscribers whose pages have changed.
  std::vector<std::pair<Origin, PageSet>> pushes_due() const;

  bool blank() const { return last_writers_.empty(); }

  KS_FIELDS(last_writers_, written_, shared_, joined_, absent_)

 private:
  // Pages that a node has dropped.
  struct Absence {
    PageSet unchanged;
    PageSet changed_once;
    PageSet subscribed;

    bool none() const { return (unchanged | changed_once | subscribed).none(); }
    KS_FIELDS(unchanged, changed_once, subscribed)
  };

  PageSet saved_with(unsigned place) const;

  absl::btree_map<NodeId, PageSet> last_writers_;  // of each page that may hold anyone's data, zeros included
  PageSet written_;                                // all of those
  PageSet shared_;                                 // given to another node since they were last written
  PageSet joined_;                                 // last saved together with the page before
  absl::btree_map<Origin, Absence> absent_;
};

}  // namespace keyspan::pages
