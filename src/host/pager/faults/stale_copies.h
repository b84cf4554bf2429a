#pragma once

#include <absl/container/btree_map.h>

#include "pager/address_spaces/spaces.h"
#include "pages/layout.h"

namespace keyspan::pager {

// Whether the process has a page of its own, not a file's, between the addresses. `pagemap` is in its /proc.
bool has_private_page(const os::Fd& pagemap, uint64_t start, uint64_t end);

// Deals with the two ways in which a driver that holds a page only to read it can be left with an old copy.
// Neither can be prevented, since nothing stops a process from holding what it may read.
// - The I/O hold comes between the count of a read copy's references and the punch. That is reported.
// - The attachment is read-only, and a private mapping. For a long I/O hold the kernel gives the process a
//   copy of the page, with no fault. Nobody else can take that away, so the process is killed once it is
//   stale.
//
// So it is not read stale. Before a page can change, here or elsewhere, it is *hidden*: taken out of
// every mapping, so that no new copy can be made without a fault. Then the readers are looked at. And before
// it is *shown* in a private mapping again, other processes lose their write access, and transfers end. The
// reader keeps its own, so a copy that only its own stores outdate is left to the sweep.
//
// A look for such copies takes a time that grows with the readers and the pages, so each turn of the loop
// does only a slice, and what needs the look waits.
class StaleCopies {
 public:
  StaleCopies(Wiring& wiring, Segments& segments, Spaces& spaces)
      : wiring_(wiring), segments_(segments), spaces_(spaces) {}

  using Ticket = uint64_t;  // 0 needs no look

  bool has_readers(pages::SegmentId segment) const;

  // At least the pages that a private mapping has.
  pages::PageSet shown(const pages::ExtentId& extent) const;
  void on_shown(pages::SegmentId segment, pages::PageRange range) { add(shown_, segment, range); }
  void on_hidden(const pages::ExtentId& extent, const pages::PageSet& pages);
  void forget(pages::SegmentId segment);

  // Showing such a page would undo its look.
  bool is_leaving(pages::SegmentId segment, pages::PageRange range) const;

  // A process wants write access, and may have it once is_done().
  Ticket before_writing(pages::SegmentId segment, std::span<const pages::PageRange> ranges);
  bool is_done(pages::SegmentId segment, Ticket ticket) const;

  // A process has write access to these pages of one extent.
  void on_writable(pages::SegmentId segment, pages::PageRange range);

  // These pages of the extent are about to be saved, or to leave. Returns those that must be asked for again,
  // which is of no use while is_looking_at() them.
  pages::PageSet before_leaving(const pages::Leaving& leaving, const pages::PageSet& pages);
  bool is_looking_at(const pages::Leaving& leaving) const;

  // `folios` were the pages from `first` on, and have just been punched.
  void on_punched(pages::SegmentId segment, pages::PageIndex first, std::span<const PageRefs> folios);

  bool poll();
  Time next_deadline() const;
  void sweep();

 private:
  struct Orphan {
    pages::SegmentId segment = 0;
    pages::PageIndex page = 0;
    PageRefs refs{};
    Time since;
  };

  using ExtentKey = std::pair<pages::SegmentId, pages::PageIndex>;
  using Extents = absl::btree_map<ExtentKey, pages::PageSet>;

  // Goes in rounds. Each looks at all that was wanted when it began.
  struct Search {
    Extents wanted;
    Extents left;                         // of this round
    Extents batch;                        // taken from those, and all of one segment
    std::vector<AddressSpaceId> readers;  // whose turn at the batch is to come
    AddressSpaceId newest{};
    Ticket begun = 0;
    Ticket done = 0;

    bool has_work() const { return done != begun || !wanted.empty(); }
  };

  struct Departure {
    pages::PageSet pages;
    Ticket ticket = 0;
    bool expiring = false;  // a sweep has found its look done
  };

  // A reader that could not be looked at, as during its fork. Its segment's tickets from this one on wait.
  struct Doubt {
    Ticket ticket = 0;
    AddressSpaceId newest{};
    Extents pages;
  };

  static void add(Extents& extents, pages::SegmentId segment, pages::PageRange range);
  std::vector<AddressSpaceId> readers_after(pages::SegmentId segment, AddressSpaceId newest) const;
  void add_doubt(AddressSpaceId reader, const Doubt& doubt);
  void retry_doubts();
  void step(Search& search);
  void take_batch(Search& search);
  bool look_at(const Orphan& orphan);
  bool refuse(AddressSpaceId id, pid_t process, const Mapping& stale);
  bool look_at(AddressSpaceId id, const Extents& batch);

  Wiring& wiring_;
  Segments& segments_;
  Spaces& spaces_;
  std::vector<Orphan> orphans_;
  Search urgent_;    // faults and departures wait for it
  Search repeated_;  // for copies that are made later; it advances only in sweeps
  absl::btree_map<ExtentKey, std::vector<Departure>> departures_;  // no two share a page
  Extents shown_;
  absl::btree_map<std::pair<pages::SegmentId, AddressSpaceId>, Doubt> doubts_;
  Time next_retry_;
  Time turn_;
  Duration spent_{};  // on `urgent_` in that turn
};

}  // namespace keyspan::pager
