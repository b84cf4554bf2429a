#pragma once

#include <absl/container/btree_map.h>

#include <array>

#include "pager/faults/stale_copies.h"

namespace keyspan::pager {

// Keeps pages on this node while the kernel holds them for I/O; see page_refs.h.
//
// A page is write-protected first and its references are counted afterwards. Holding for writing needs a
// writable mapping, so a page with none at that moment cannot change again.
class IoHolds {
 public:
  // Throws if this kernel's I/O holds cannot be seen.
  IoHolds(Wiring& wiring, Segments& segments, Spaces& spaces);

  // pages::Memory::secure.
  pages::Busy secure(const pages::Leaving& leaving);

  // Whether secure() has nothing to do in the extent but to protect and count.
  bool is_undisturbed(const pages::ExtentId& extent) const;

  // Whether one of the pages must not be mapped with this access yet: it is stashed, or new I/O holds would
  // keep it from a node or release that waits. That can change with secure(), poll() and time.
  bool holds_back(pages::SegmentId segment, pages::PageRange range, pages::Access access) const;

  // See StaleCopies. Both return false if they must be tried again. Like another node, each waits for a page
  // that is pinned. The second leaves the reader's own write access, since one instruction may need both.
  bool hide_from_readers(pages::SegmentId segment, pages::PageRange range);
  bool take_from_writers(pages::SegmentId segment, pages::PageIndex page, const Space& reader);

  // The pages as secure() last saw them, by their place in the extent.
  using Folios = std::array<PageRefs, pages::kExtentPages>;
  const Folios& folios() const { return folios_; }

  // Pages that secure() let go have been punched.
  void on_dropped(pages::SegmentId segment, pages::PageRange range, const Folios& folios);

  StaleCopies& stale_copies() { return stale_copies_; }
  const StaleCopies& stale_copies() const { return stale_copies_; }

  void forget(pages::SegmentId segment);

  // Puts stashed pages back.
  void poll();
  Time next_deadline() const { return stashes_.empty() ? kNever : next_put_back_; }

  // Whether a release or another node waits for a busy page.
  bool is_any_awaited() const;

  // Tells of pages that have been waited for too long.
  void sweep();

 private:
  using PageKey = std::pair<pages::SegmentId, pages::PageIndex>;

  // A page that was busy when it was last asked for.
  struct Wait {
    Time since;
    Time wanted = kNever;  // by another node or a release
    bool recalled = false;
  };

  struct Tries {
    Time first;
    Time last;
  };

  struct Found {
    pages::PageSet busy;
    pages::PageSet held_for_io;  // those of them that are certain to be in I/O
  };

  static bool is_held_back(const Wait& wait, Time now);
  auto waits_in(pages::SegmentId segment, pages::PageRange range) const;
  Found find(const pages::Leaving& leaving, const pages::PageSet& pages);
  Found find_after_drain(const pages::Leaving& leaving, const pages::PageSet& pages);
  pages::PageSet protect(const pages::Leaving& leaving, const pages::PageSet& pages,
                         const Space* spared = nullptr);
  bool note_turn(const PageKey& page, bool has_come);
  pages::PageSet unmap(const pages::Leaving& leaving, const pages::PageSet& pages);
  pages::PageSet hide(const pages::Leaving& leaving, const pages::PageSet& pages);
  pages::Busy note(const pages::Leaving& leaving, const Found& found);
  void start_drain(Duration waited);
  std::string name_users(pages::SegmentId segment) const;
  void report(pages::SegmentId segment, const std::string& what);

  Wiring& wiring_;
  Segments& segments_;
  Spaces& spaces_;
  StaleCopies stale_copies_{wiring_, segments_, spaces_};
  Folios folios_{};
  absl::btree_map<PageKey, Wait> waits_;
  absl::btree_map<pages::SegmentId, Time> stashes_;  // since when each file has had one
  absl::btree_map<PageKey, Tries> awaited_turns_;    // of private readers, or of writers beside them
  Time next_put_back_;
  absl::btree_map<pages::SegmentId, Time> reported_;  // lately
  os::Workers drainer_{wiring_.loop, 1};
  Time last_drain_;  // when it ended; kNever during one
};

}  // namespace keyspan::pager
