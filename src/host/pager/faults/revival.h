#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <list>

#include "pager/address_spaces/spaces.h"

namespace keyspan::pager {

// Takes the poison of lost pages out of programs' address spaces once those pages can be had again. The
// kernel can replace poison with a page, but cannot just remove it, so each page is fetched.
class Revival {
 public:
  // Fetches and maps the page at an address. on_answer() follows, perhaps at once, whether it could or not.
  using Fetch = std::function<void(const Space& space, const Mapping& mapping, uint64_t address)>;

  Revival(Spaces& spaces, Fetch fetch) : spaces_(spaces), fetch_(std::move(fetch)) {}

  // Tries a few pages of each space. One that comes back, as after a hand-back, starts a pass over its
  // segment.
  void sweep();

  // Goes over all of a segment's poison on this node, and then calls `done` from poll().
  void revive(pages::SegmentId segment, std::function<void()> done);

  void on_answer(AddressSpaceId id, uint64_t address);
  bool has_work() const { return stirred_; }
  bool poll();
  void end();

 private:
  using Place = std::pair<AddressSpaceId, uint64_t>;

  struct Pass {
    pages::SegmentId segment = 0;
    std::function<void()> done;
    int laps_left = 1;
    std::vector<AddressSpaceId> spaces;  // still to go in this lap, from the back
    uint64_t address = 0;
    std::vector<Place> awaited;
  };

  void ask(const Space& space, const Mapping& mapping, uint64_t address);
  bool advance(Pass& pass);

  Spaces& spaces_;
  const Fetch fetch_;
  absl::btree_set<Place> asked_;
  std::list<Pass> passes_;
  bool stirred_ = false;
};

}  // namespace keyspan::pager
