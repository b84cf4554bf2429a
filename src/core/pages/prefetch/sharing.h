#pragma once

#include <array>
#include <map>
#include <set>

#include "pages/prefetch/working_sets.h"
#include "pages/protocol.h"

namespace keyspan::pages {

// How this node shares each page, from what its grants and recalls have said. A page is
// - *private* if the node keeps rewriting it and no other node asks for it;
// - *consumed* if the node reads each version that another writes. It is pushed here when it is saved;
// - *migratory* if the node writes over others' data in it.
// Any page that others write between this node's uses is dropped after each use, so that they need no recall.
//
// A wrong verdict costs only time. See journal/decisions/working-sets.md.
class Sharing {
 public:
  // Writes in a row, by this node alone, after which the next one makes a page private.
  static constexpr unsigned kPrivateAfter = 2;

  void on_grant(const Grant& grant);
  void on_use(const ExtentId& extent, const PageSet& pages, Access access);
  void on_recall(const ExtentId& extent, const PageSet& dropped, const PageSet& writable,
                 const WorkingSets& working_sets);

  // The node has chosen to drop these pages after using them.
  void on_let_go(const ExtentId& extent, const PageSet& pages);

  // Returns those of the dropped pages whose next version should be pushed here.
  PageSet on_return(const Return& returned, bool recalled);

  // The pages have been written again under the same right.
  void on_rewritten(const ExtentId& extent, const PageSet& pages);

  // Pages that other nodes have taken from this one.
  PageSet moving(const ExtentId& extent) const { return in(extent).moving; }
  PageSet used(const ExtentId& extent) const { return in(extent).used; }
  PageSet pushed(const ExtentId& extent) const { return in(extent).pushed; }
  PageSet migratory(const ExtentId& extent) const { return in(extent).migratory; }

  // Those of the writable pages that another node wrote last.
  PageSet foreign(const ExtentId& extent) const { return in(extent).foreign; }

  // Those of the writable pages that no other node has used since this one last wrote them. A migratory one
  // must have been left alone twice.
  PageSet unshared(const ExtentId& extent) const;

  // Those of the writable `pages` that this node alone has written `times` before.
  PageSet rewritten(const ExtentId& extent, const PageSet& pages, unsigned times) const;

  // Those of `pages` to drop once `age` more intervals of work have ended since their use, or at an unlock.
  PageSet due_to_go(const ExtentId& extent, const PageSet& pages, unsigned age) const;
  PageSet on_unlock(const ExtentId& extent, const Footprint::Part& used);

  void forget(SegmentId segment);

 private:
  static constexpr uint8_t kStays = UINT8_MAX;

  // When to drop a page, after one kind of use.
  struct Dropping {
    uint8_t after = kStays;
    uint8_t mistakes = 0;  // drops that were followed by a read of the same version
    uint8_t doubt = 0;     // recalls to sit out before dropping it again
  };

  struct Page {
    Access last_use = Access::Read;
    std::array<Dropping, 2> dropping;  // by that
    uint8_t versions = 0;              // used in a row, with none skipped
    uint8_t writes = 0;                // in a row, with no other node's use between

    Dropping& after(Access use) { return dropping[static_cast<size_t>(use)]; }
    const Dropping& now() const { return dropping[static_cast<size_t>(last_use)]; }
  };

  struct Extent {
    PageSet moving;
    PageSet migratory;
    PageSet let_go;

    // Of the present copy or right.
    PageSet used;
    PageSet pushed;
    PageSet foreign;
    PageSet alone;
    PageSet refetched;  // let go, and unchanged since

    std::array<Page, kExtentPages> pages{};
  };

  const Extent& in(const ExtentId& extent) const;

  std::map<ExtentId, Extent> extents_;  // none for one that the node has only read, and never lost
  std::set<SegmentId> handed_under_locks_;
};

}  // namespace keyspan::pages
