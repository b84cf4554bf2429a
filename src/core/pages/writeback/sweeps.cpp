#include "pages/writeback/sweeps.h"

#include "base/probe.h"

namespace keyspan::pages {
namespace {

constexpr size_t kMostSweeps = 8;
constexpr unsigned kLongestPause = 256;

// In pages. A thread's first sweep must be long, since nothing shows yet whether it makes a second pass.
constexpr uint64_t kShortestSweep = kExtentPages / 2;
constexpr uint64_t kShortestFirstSweep = 16 * uint64_t{kExtentPages};
constexpr uint64_t kMargin = 16;  // behind the thread, for the row that it is in

// Above this, saving early gains little, and a second pass would lose much.
constexpr Duration kDearestPage = 30us;

}  // namespace

void Sweeps::on_opened(const Fault& fault, const ExtentId& extent, const PageSet& pages, bool goes_back) {
  Thread& thread = threads_[fault.thread];
  const bool has_fault = (pages & extent.clip({fault.page, 1})).any();
  const unsigned place = has_fault ? place_of(fault.page) : pages.next(0);
  const PageRange run = extent.range(pages.run_start(place), pages.run_end(place));
  const auto was_saved = [&](const Sweep& sweep) {
    return sweep.segment == extent.segment && sweep.first <= fault.page && fault.page < sweep.unsaved;
  };
  if (goes_back && thread.pause == 0 && std::ranges::any_of(thread.sweeps, was_saved)) {
    KS_PROBE("pages: a sweep makes a second pass");
    thread.pause = std::exchange(thread.next_pause, std::min(4 * thread.next_pause, kLongestPause));
  }

  const auto found = std::ranges::find_if(thread.sweeps, [&](const Sweep& sweep) {
    return sweep.segment == extent.segment && sweep.unsaved <= run.first && run.first <= sweep.end;
  });
  // Its first page may be the last of a neighbour's sweep.
  Sweep sweep{extent.segment, run.first + 1, run.first + 1};
  if (found != thread.sweeps.end()) {
    sweep = *found;
    thread.sweeps.erase(found);
  } else if (thread.sweeps.size() == kMostSweeps) {
    thread.sweeps.erase(thread.sweeps.begin());
  }
  sweep.end = run.end();
  const uint64_t shortest = thread.has_released ? kShortestSweep : kShortestFirstSweep;
  const bool is_cheap = saver_.regains().of(fault.process).page_cost <= kDearestPage;
  if (has_fault && is_cheap && thread.pause == 0 &&
      fault.page >= std::max(sweep.first + shortest, sweep.unsaved + kShortestSweep)) {
    const PageRange passed{sweep.unsaved, fault.page - kMargin - sweep.unsaved};
    for (PageIndex page = passed.first; page < passed.end(); page += kExtentPages - place_of(page)) {
      if (const Holding* holding = holdings_.find(ExtentId::of(extent.segment, page)))
        saver_.flush(*holding, holding->id.clip(passed) & holding->open);
    }
    sweep.unsaved = passed.end();
  }
  thread.sweeps.push_back(sweep);
}

void Sweeps::on_release(uint32_t id) {
  const auto found = threads_.find(id);
  if (found == threads_.end()) return;
  Thread& thread = found->second;
  const auto is_long = [](const Sweep& sweep) { return sweep.end >= sweep.first + kShortestSweep; };
  if (std::ranges::none_of(std::exchange(thread.sweeps, {}), is_long)) return;
  thread.has_released = true;
  thread.pause -= std::min(thread.pause, 1U);
}

}  // namespace keyspan::pages
