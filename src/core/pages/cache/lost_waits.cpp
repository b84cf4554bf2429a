#include "pages/cache/lost_waits.h"

#include "base/probe.h"

namespace keyspan::pages {
namespace {

constexpr Duration kLostPageRetry = 100ms;

}  // namespace

bool LostWaits::add(const Fault& fault, const Origin& holder, Time now) {
  const Time first = first_faults_.try_emplace(holder, now).first->second;
  if (now - first >= std::min(patience_, fault.lost_wait)) return false;
  KS_PROBE("pages: a fault waits for an expelled holder");
  if (faults_.empty()) retry_at_ = now + kLostPageRetry;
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
