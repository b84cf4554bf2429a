#include "pages/prefetch/fills.h"

namespace keyspan::pages {
namespace {

constexpr size_t kMostFills = 12;
constexpr uint64_t kSeenPerGuess = 8;

constexpr unsigned kSampledPages = 16;
constexpr unsigned kSampleStride = 17;  // shares no factor with the usual strides of programs

// The thread waits meanwhile, and reading a whole extent takes as long as writing it did. So a long run is
// only sampled, at other places in each extent. Any 16 extents in a row have a sample at every place.
bool shows_data(Holdings& holdings, SegmentId segment, PageRange step) {
  if (step.count < kExtentPages) return holdings.show_data(segment, step);
  const uint64_t start = step.first / kExtentPages * kSampledPages;
  for (uint64_t sample = start; sample < start + kSampledPages; ++sample) {
    if (!holdings.show_data(segment, {step.first + sample * kSampleStride % kExtentPages, 1})) return false;
  }
  return true;
}

}  // namespace

PageRange Fills::allow(const Fault& fault, Holdings& holdings) {
  const auto last = std::ranges::find_if(fills_, [&](const Fill& fill) {
    return fill.segment == fault.segment && fill.step.end() == fault.page;
  });
  uint64_t seen = 0;
  if (last != fills_.end()) {
    if (shows_data(holdings, fault.segment, last->step)) seen = last->seen + last->step.count;
    fills_.erase(last);
  }
  if (fills_.size() == kMostFills) fills_.erase(fills_.begin());
  const PageRange step{fault.page,
                       std::min<uint64_t>(1 + seen / kSeenPerGuess, kExtentPages - place_of(fault.page))};
  fills_.push_back({fault.segment, seen, step});
  return step;
}

void Fills::on_opened(PageRange range) {
  PageRange& step = fills_.back().step;
  step.count = std::min(step.end(), range.end()) - step.first;
}

}  // namespace keyspan::pages
