#include "pages/prefetch/trail.h"

#include "pages/page_data.h"

namespace keyspan::pages {
namespace {

constexpr size_t kMostUses = 8192;
constexpr size_t kMostStarts = 8;
constexpr size_t kMostRuns = 12;
constexpr Duration kLongestRound = 1s;

// After this many runs, measuring more would cost a thread that roams at random a fault for every page.
constexpr unsigned kMostScattered = 24;
constexpr uint64_t kPrecision = 8;  // an unforeseen run is measured to within this part of its length
constexpr uint64_t kLongestMeasured = 512;

constexpr int kEarlyPart = 3;  // of an interval
constexpr unsigned kMostContested = 2;

constexpr uint64_t kLengthToSkip = 64;  // after which a rough run goes on beyond pages that need no measuring

// No forecast comes of strict pages. Their reads are measured only to choose what shards push, which is not
// worth many faults.
bool is_rough(const Fault& fault) { return fault.access == Access::Read && !is_lazy(fault.segment); }

}  // namespace

uint64_t cue_of(std::initializer_list<uint64_t> parts) {
  return hash_of({reinterpret_cast<const char*>(parts.begin()), parts.size() * sizeof(uint64_t)});
}

bool Trail::is_overdue(const Fault& fault, Time now) const {
  return uses_.size() >= kMostUses ||
         (now - began_ > kLongestRound && used_.has(fault.segment, fault.page, fault.access));
}

bool Trail::roams() const { return scattered_ > kMostScattered; }

bool Trail::continues(const Fault& fault) const {
  return used_.has(fault.segment, fault.page, fault.access) ||
         (fault.page > 0 && used_.has(fault.segment, fault.page - 1, fault.access));
}

void Trail::foresee(const Footprint& pages, bool trusted) {
  foreseen_ |= pages;
  if (trusted) trusted_ |= pages;
}

void Trail::start(const Fault& fault, uint64_t habit, Time now) {
  if (starts_.size() < kMostStarts) starts_.push_back({fault, uses_.size(), now - began_, habit});
}

Trail::Run* Trail::run_at(const Fault& fault) {
  const auto run = std::ranges::find_if(runs_, [&](const Run& known) {
    const uint64_t gap = is_rough(fault) && known.unforeseen >= kLengthToSkip ? kExtentPages : 0;
    return known.segment == fault.segment && known.access == fault.access && fault.page - known.end <= gap;
  });
  return run == runs_.end() ? nullptr : &*run;
}

Trail::Shown Trail::show(const Fault& fault, const PageSet& readable, const PageSet& writable) {
  if (signature_ == 0) signature_ = cue_of({fault.segment, fault.page});
  const ExtentId extent = ExtentId::of(fault.segment, fault.page);
  const unsigned place = place_of(fault.page);
  const PageSet& usable = fault.access == Access::Read ? readable : writable;

  // A page that is mapped for writing at once costs a fraction of one whose protection is lifted later.
  const Footprint::Part trusted = trusted_.in(extent);
  for (const Access access : {Access::Write, fault.access}) {
    const PageSet sure = trusted.with(access) & (access == Access::Read ? readable : writable);
    if (sure.has(place)) return {sure.runs() > 2 ? sure : sure.run_around(place), access};
  }

  const PageSet foreseen = foreseen_.in(extent).with(fault.access);
  Run* run = run_at(fault);
  if (run == nullptr) {
    if (!foreseen.has(place) && ++scattered_ > kMostScattered)
      return {usable.run_around(place), fault.access};
    // Checking a forecast of a matrix's columns would cost a fault for each row.
    if (foreseen.has(place) && fault.access == Access::Read && ++reads_checked_ > kMostScattered)
      return {foreseen & usable, Access::Read};
    if (runs_.size() == kMostRuns) runs_.erase(runs_.begin());
    run = &runs_.emplace_back(Run{fault.segment, fault.access});
  }
  uint64_t step = run->unforeseen < kLongestMeasured ? 1 + run->unforeseen / kPrecision : kExtentPages;
  if (is_rough(fault) && run->unforeseen >= kPrecision) step = run->unforeseen;
  if (foreseen.has(place)) {
    const uint64_t left = foreseen_.run_length(fault.segment, fault.page, fault.access);
    step = std::max<uint64_t>(left - std::max<uint64_t>(left / kPrecision, 1), 1);
  }
  const unsigned end = std::min<uint64_t>(place + step, usable.run_end(place));
  run->faulted = fault.page;
  run->end = extent.first_page() + end;
  run->unforeseen = foreseen.has(place) ? 0 : run->unforeseen + end - place;
  return {PageSet::span(place, end), fault.access};
}

void Trail::note(const ExtentId& extent, const PageSet& pages, Access access, const PageSet& foreign,
                 Time now) {
  uses_.push_back(
      {extent, pages, access, now - began_, access == Access::Write ? pages & foreign : PageSet()});
  pages_used_ += (pages - used_.in(extent).used).count();
  has_written_ |= access == Access::Write;
  used_.add(extent, pages, access);
}

uint64_t Trail::certain_length(const Start& start) const {
  const Fault& fault = start.fault;
  const uint64_t mapped = used_.run_length(fault.segment, fault.page, fault.access);
  if (mapped > kLongestMeasured || trusted_.has(fault.segment, fault.page, fault.access)) return mapped;
  uint64_t length = 0;
  for (const Use& use : std::span(uses_).subspan(start.use)) {
    const uint64_t offset =
        use.extent.first_page() + use.pages.next(0) - fault.page;  // huge for an earlier page
    if (use.extent.segment == fault.segment && use.access >= fault.access && offset < mapped)
      length = std::max(length, offset + 1);
  }
  return length;
}

std::vector<SegmentRange> Trail::unreached() const {
  std::vector<SegmentRange> ranges;
  for (const Run& run : runs_) {
    if (run.access == Access::Write && run.end > run.faulted + 1 &&
        foreseen_.has(run.segment, run.end, run.access))
      ranges.push_back({run.segment, {run.faulted + 1, run.end - run.faulted - 1}});
  }
  return ranges;
}

Trail::Sample Trail::sample_since(const Start* start) const {
  Sample sample;
  const auto uses = std::span(uses_).subspan(start == nullptr ? 0 : start->use);
  const Duration after = start == nullptr ? Duration() : start->after;

  Footprint all;
  Footprint foreign;
  for (const Use& use : uses) {
    all.add(use.extent, use.pages, Access::Read);
    foreign.add(use.extent, use.foreign, Access::Write);
  }
  const uint64_t total = all.count();
  uint64_t before = 0;
  for (const Use& use : uses) {
    // Either measure can mislead: a thread may lose its processor, or touch all its pages at once.
    const bool is_late = (use.after - uses.front().after) * kEarlyPart > ended_after_ - uses.front().after &&
                         before * kEarlyPart > total;
    before += (use.pages - sample.pages.in(use.extent).used).count();
    // A page or two is probably shared by chance, with data of this thread's own.
    const PageSet beside = foreign.in(use.extent).used;
    const bool contested =
        use.foreign.any() && beside.run_around(use.foreign.next(0)).count() <= kMostContested;
    if (contested && is_late) {
      if (sample.late.empty()) sample.late_after = use.after - after;
      sample.late.add(use.extent, use.foreign - sample.pages.in(use.extent).written, Access::Write);
    }
    sample.pages.add(use.extent, use.pages, use.access);
  }
  return sample;
}

}  // namespace keyspan::pages
