#include "pages/cache/lost_waits.h"

#include "base/probe.h"

namespace keyspan::pages {
namespace {

constexpr Duration kRetry = 100ms;

}  // namespace

bool LostWaits::add(const Fault& fault, const Origin& holder, Time now) {
  if (now >= deadlines_.try_emplace(holder, now + patience_).first->second) return false;
  KS_PROBE("pages: a fault waits for an expelled holder");
  if (faults_.empty()) retry_at_ = now + kRetry;
  faults_.push_back(fault);
  return true;
}

void LostWaits::forget(SegmentId segment) {
  std::erase_if(faults_, [&](const Fault& fault) { return fault.segment == segment; });
}

std::vector<Fault> LostWaits::take_due(Time now) {
  return now >= next_deadline() ? std::exchange(faults_, {}) : std::vector<Fault>();
}

}  // namespace keyspan::pages
