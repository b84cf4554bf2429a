// What a crash costs a thread that sweeps through memory.

#include <fmt/ranges.h>

#include <set>

#include "sim/runs.h"
#include "sim/stage.h"
#include "sim/write_ahead.h"

namespace keyspan::sim {
namespace {

using pages::Access;
using pages::PageIndex;

constexpr PageIndex kPages = 1200;

// One thread's accesses, and the pages that its node's crash may lose.
class Sweeper {
 public:
  explicit Sweeper(Stage& s)
      : s_(s), writer_(s.stranger()), reader_(s.stranger()), set_(s.make_set(reader_, 0)) {
    const sysv::Result made =
        s.call(reader_, get(sysv::Kind::Segment, IPC_PRIVATE, kPages * pages::kPageSize, kCreate));
    for (Process* process : {&writer_, &reader_})
      segment_ = s.call(*process, attach(static_cast<int32_t>(made.value))).segment;
  }

  void access(PageIndex page, Access access) {
    if (page >= kPages) return;
    bound_.begin(page, access, s_.sim.now(), at_risk_);
    s_.expect(touch(writer_, page, access));
    if (access == Access::Write) {
      written_.insert(page);
      with_data_.insert(page);
    }
    if (access == Access::Write && neighbours_.erase(page) > 0) in_turn_.insert(page);
    bound_.end(s_.sim.now());
  }

  void let_a_neighbour_write(PageIndex first, PageIndex count) {
    s_.sim.note("a neighbour writes {} pages from {}", count, first);
    for (PageIndex page = first; page < std::min(first + count, kPages); ++page) {
      s_.expect(touch(reader_, page, Access::Write));
      neighbours_.insert(page);
      with_data_.insert(page);
      written_.erase(page);
    }
  }

  void release() {
    s_.sim.note("a release");
    s_.call(writer_, operate(set_, op(0, 1)));
    bound_.release();
    written_.clear();
    at_risk_.clear();
  }

  void rest() {
    s_.sim.note("a rest");
    writer_.make_system_call();  // to sleep
    s_.sim.run_for(200ms);
    written_.clear();
    at_risk_.clear();
  }

  void crash_and_check() {
    s_.sim.run_for(s_.sim.random().spread(10us, 20ms));
    s_.faults.crash(machine_of(writer_));
    std::vector<PageIndex> too_many;
    for (PageIndex page = 0; page < kPages; ++page) {
      if (touch(reader_, page, Access::Read)) continue;
      if (s_.cluster.map().settings.pages.strict_saves) {
        s_.sim.require(written_.contains(page) || !with_data_.contains(page),
                       "pages: page {} is lost, though it held data and was not being written", page);
        continue;
      }
      s_.sim.require(!neighbours_.contains(page) || in_turn_.contains(page),
                     "pages: a guess cost another node page {}", page);
      if (!at_risk_.contains(page) && !bound_.is_habitual(page)) too_many.push_back(page);
    }
    s_.sim.require(too_many.empty(), "pages: {} are lost, though neither written nor just ahead of a sweep",
                   fmt::join(too_many, ","));
  }

 private:
  // False for SIGBUS.
  bool touch(Process& process, PageIndex page, Access access) {
    std::optional<bool> worked;
    process.touch(segment_, page, access).then([&](char* bytes) {
      if (bytes != nullptr && access == Access::Write) ++*bytes;
      worked = bytes != nullptr;
    });
    s_.await([&] { return worked.has_value(); });
    return *worked;
  }

  Stage& s_;
  Process& writer_;
  Process& reader_;
  int32_t set_;
  SegmentInfo segment_;
  WriteAheadBound bound_;
  PagesAtRisk at_risk_;
  std::set<PageIndex> written_;  // since the last release or rest
  std::set<PageIndex> with_data_;
  std::set<PageIndex> neighbours_;  // the pages that the reader's node wrote last
  std::set<PageIndex> in_turn_;     // those in which the writer has ever overwritten its data
};

// Lengths and places repeat, so that habits form and then turn out wrong.
void sweep_and_crash(Simulation& sim, const PagePolicy& policy) {
  Stage s(sim, {.pages = policy});
  Random& random = sim.random();
  Sweeper sweeper(s);
  const int64_t usual = random.between(6, 40);
  PageIndex page = 0;
  for (int64_t left = random.between(1, 6); left > 0; --left) {
    if (random.percent(30)) sweeper.release();
    if (random.percent(15)) sweeper.rest();
    if (random.percent(85)) page = random.percent(25) ? random.below(3) * 100 : random.below(kPages / 2);
    const int64_t length = left == 1 && random.percent(50) ? random.between(1, 3)
                           : random.percent(60)            ? usual
                                                           : random.between(1, 60);
    const int stride = random.percent(80) ? 1 : random.one_of({2, 3, 7, 16});
    const bool reads = random.percent(30);
    const bool writes = !reads || random.percent(60);
    if (random.percent(30))
      sweeper.let_a_neighbour_write(page + random.below(2 * length), random.between(1, 80));
    sim.note("{} pages from {} at a stride of {}: reads {}, writes {}", length, page, stride, reads, writes);
    for (int64_t done = 0; done < length; ++done, page += stride) {
      if (reads) sweeper.access(page, Access::Read);
      if (writes) sweeper.access(page, Access::Write);
    }
  }
  sweeper.crash_and_check();
}

void crash_loses_only_written_and_blank_pages(Simulation& sim) { sweep_and_crash(sim, {}); }
void crash_loses_no_more_than_a_sweep_takes(Simulation& sim) {
  sweep_and_crash(sim, {.strict_saves = false});
}

}  // namespace

std::vector<Scenario> sweep_scenarios() {
  return {{"crash-loses-only-written-and-blank-pages", crash_loses_only_written_and_blank_pages},
          {"crash-loses-no-more-than-a-sweep-takes", crash_loses_no_more_than_a_sweep_takes}};
}

}  // namespace keyspan::sim
