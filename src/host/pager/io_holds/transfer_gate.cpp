#include "pager/io_holds/transfer_gate.h"

namespace keyspan::pager {

void TransferGate::close(pages::SegmentId segment, Duration time) {
  closed_[segment].until = wiring_.now() + time;
}

// A transfer has pinned the page before, or if it has several buffers, the last one that it was given. With
// neither pinned it holds nothing, and can wait.
bool TransferGate::admit(const pages::Fault& fault) {
  const auto is_pinned = [&](pages::PageIndex page) {
    return segments_.file(fault.segment).refs({page, 1}).front().held_for_io != 0;
  };
  auto& last_admitted = closed_.at(fault.segment).last_admitted;
  const auto last = last_admitted.find(fault.thread);
  const bool goes_on = (fault.page > 0 && is_pinned(fault.page - 1)) ||
                       (last != last_admitted.end() && is_pinned(last->second));
  if (goes_on) last_admitted[fault.thread] = fault.page;
  return goes_on;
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
