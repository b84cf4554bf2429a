#pragma once

#include <absl/container/flat_hash_map.h>

#include "pager/address_spaces/spaces.h"

namespace keyspan::pager {

// Lets the direct transfers into a segment finish, and keeps other writes waiting, so that a snapshot can
// take back every write right. See node::SpaceCopy::Gate.
//
// It only delays faults, and only for a set time, so a wrong guess costs no more than that try.
class TransferGate {
 public:
  TransferGate(const Wiring& wiring, Segments& segments) : wiring_(wiring), segments_(segments) {}

  void close(pages::SegmentId segment, Duration time);  // no time opens it
  bool is_closed(pages::SegmentId segment) const { return closed_.contains(segment); }

  // Whether a write at a closed gate goes on with a transfer. It must then get only its own page, or its
  // thread's next transfer could begin unseen.
  bool admit(const pages::Fault& fault);

  void poll();
  Time next_deadline() const;

 private:
  // The last two pages that a thread has asked for.
  struct Trail {
    std::optional<pages::PageIndex> previous;
    std::optional<pages::PageIndex> last;
  };

  struct Closed {
    Time trusts_until;
    Time until;
    absl::flat_hash_map<uint32_t, Trail> trails;  // by thread
  };

  const Wiring& wiring_;
  Segments& segments_;
  absl::flat_hash_map<pages::SegmentId, Closed> closed_;
};

}  // namespace keyspan::pager
