#include "pager/io_holds/transfer_gate.h"

namespace keyspan::pager {

void TransferGate::close(pages::SegmentId segment, Duration time) {
  Closed& closed = closed_[segment];
  closed.trusts_until = wiring_.now() + time / 4;
  closed.until = wiring_.now() + time;
}

// A transfer has pinned the page before, or if it has several buffers, the last one that it was given. With
// neither pinned it holds nothing, and can wait. Nobody knows what a thread was given before the gate closed,
// so its first fault passes if it comes early.
bool TransferGate::admit(const pages::Fault& fault) {
  const auto is_pinned = [&](pages::PageIndex page) {
    return segments_.file(fault.segment).refs({page, 1}).front().held_for_io != 0;
  };
  Closed& closed = closed_.at(fault.segment);
  Trail& trail = closed.trails[fault.thread];
  if (trail.last != fault.page) trail = {trail.last, fault.page};  // a flush can make it ask twice
  return (fault.page > 0 && is_pinned(fault.page - 1)) ||
         (trail.previous ? is_pinned(*trail.previous) : wiring_.now() < closed.trusts_until);
}

void TransferGate::poll() {
  absl::erase_if(closed_, [&](const auto& entry) { return entry.second.until <= wiring_.now(); });
}

Time TransferGate::next_deadline() const {
  Time next = kNever;
  for (const auto& [segment, closed] : closed_) next = std::min(next, closed.until);
  return next;
}

}  // namespace keyspan::pager
