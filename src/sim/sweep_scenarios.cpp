// What a crash costs a thread that sweeps through memory.

#include <set>

#include "sim/runs.h"
#include "sim/stage.h"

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
    s_.expect(touch(writer_, page, access));
    if (access == Access::Write) {
      written_.insert(page);
      with_data_.insert(page);
    }
  }

  void let_a_neighbour_write(PageIndex first, PageIndex count) {
    s_.sim.note("a neighbour writes {} pages from {}", count, first);
    for (PageIndex page = first; page < std::min(first + count, kPages); ++page) {
      s_.expect(touch(reader_, page, Access::Write));
      with_data_.insert(page);
      written_.erase(page);
    }
  }

  void release() {
    s_.sim.note("a release");
    s_.call(writer_, operate(set_, op(0, 1)));
    written_.clear();
  }

  void rest() {
    s_.sim.note("a rest");
    writer_.make_system_call();  // to sleep
    s_.sim.run_for(200ms);
    written_.clear();
  }

  void crash_and_check() {
    s_.sim.run_for(s_.sim.random().spread(10us, 20ms));
    s_.faults.crash(machine_of(writer_));
    for (PageIndex page = 0; page < kPages; ++page) {
      s_.sim.require(
          touch(reader_, page, Access::Read) || written_.contains(page) || !with_data_.contains(page),
          "pages: page {} is lost, though it held data and was not being written", page);
    }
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
  std::set<PageIndex> written_;  // since the last release or rest
  std::set<PageIndex> with_data_;
};

// Lengths and places repeat, so that habits form and then turn out wrong.
void crash_loses_only_written_and_blank_pages(Simulation& sim) {
  Stage s(sim);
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

}  // namespace

std::vector<Scenario> sweep_scenarios() {
  return {{"crash-loses-only-written-and-blank-pages", crash_loses_only_written_and_blank_pages}};
}

}  // namespace keyspan::sim
