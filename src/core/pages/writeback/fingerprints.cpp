#include "pages/writeback/fingerprints.h"

#include "pages/page_data.h"

namespace keyspan::pages {
namespace {

constexpr size_t kSampleAt = kPageSize / 2;
constexpr size_t kSampleSize = 64;

}  // namespace

PageSet Fingerprints::update(Memory& memory, const ExtentId& extent, const PageSet& pages, PageSet& dense,
                             bool trusts) {
  prints_.resize(kExtentPages);
  const PageSet sampled = trusts ? pages & dense : PageSet();
  PageSet changed = sampled.where([&](unsigned place) {
    const uint64_t sample =
        hash_of(memory.peek_part(extent.segment, extent.first_page() + place, kSampleAt, kSampleSize));
    return std::exchange(prints_[place].sample, sample) != sample;
  });
  (pages - sampled).for_each_run([&](unsigned first, unsigned end) {
    const std::string_view run = memory.peek(extent.segment, extent.range(first, end));
    for (unsigned place = first; place < end; ++place) {
      const std::string_view page = run.substr((place - first) * kPageSize, kPageSize);
      const Print now{hash_of(page.substr(kSampleAt, kSampleSize)), hash_of(page.substr(0, kSampleSize)),
                      hash_of(page)};
      const Print before = std::exchange(prints_[place], now);
      const PageSet one = PageSet::of(place);
      if (now.sample != before.sample) changed |= one;
      if (!summed_.has(place) || now.whole == before.whole) continue;
      changed |= one;
      dense = now.sample != before.sample && now.start != before.start ? dense | one : dense - one;
    }
  });
  changed &= sampled_;
  sampled_ |= pages;
  summed_ = (summed_ | pages) - sampled;
  return changed;
}

}  // namespace keyspan::pages
