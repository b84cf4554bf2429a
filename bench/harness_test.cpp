#include <gtest/gtest.h>

#include "bench/workload.h"

namespace keyspan::bench {
namespace {

using namespace std::chrono_literals;

TEST(Histogram, QuantilesSurviveMergingAndEncoding) {
  Tally odd;
  Tally even;
  for (int i = 1; i <= 1000; ++i) (i % 2 == 1 ? odd : even).latencies["x"].record(i * 1us);
  odd.merge(Tally::decode(even.encode()));
  const Histogram& all = odd.latencies["x"];
  EXPECT_EQ(all.count(), 1000);
  for (double fraction : {0.5, 0.99, 1.0}) {
    EXPECT_GE(all.quantile_us(fraction), 1000 * fraction);
    EXPECT_LT(all.quantile_us(fraction), 1010 * fraction);
  }
}

TEST(OpenLoop, AStallDoesNotMoveTheSchedule) {
  Time start = Clock::now();
  std::vector<Duration> due;
  uint64_t dropped = open_loop(start, 1ms, start + 3ms, start + 1h, [&](Time moment) {
    due.push_back(moment - start);
    std::this_thread::sleep_for(5ms);
  });
  EXPECT_EQ(dropped, 0);
  EXPECT_EQ(due, (std::vector<Duration>{0ms, 1ms, 2ms}));
  EXPECT_EQ(open_loop(start, 1ms, start + 3ms, start, [](Time) { FAIL(); }), 3);
}

enum class Bug {
  kNone,
  kLostAdjustment,
  kRepeatedAdjustment,
  kRepeatedLetter,
  kReorderedLetters,
  kDamagedLetter
};

// One set and one queue, with a planted bug.
class FaultyStore : public Store {
 public:
  explicit FaultyStore(Bug bug) : bug_(bug) {}

  void create_set(int) override { counters_.fill(kInitialCount); }
  void create_queue(int) override {}
  void open_all() override {}
  void remove_set(int) override {}
  void remove_queue(int) override {}
  Counters read(int) override { return counters_; }

  void adjust(const Triple& triple, int change) override {
    if (strikes(Bug::kLostAdjustment)) return;
    if (strikes(Bug::kRepeatedAdjustment)) change *= 2;
    for (int counter : triple.counters) counters_[counter] += change;
  }

  void send(const Letter& letter) override {
    letters_.push_back(letter);
    if (strikes(Bug::kRepeatedLetter)) letters_.push_back(letter);
    if (strikes(Bug::kDamagedLetter)) letters_.back().filler.back() ^= 1;
    if (letters_.size() == 2 && strikes(Bug::kReorderedLetters)) std::swap(letters_[0], letters_[1]);
  }

  Letter receive(int, uint64_t) override {
    Letter letter = letters_.front();
    letters_.pop_front();
    return letter;
  }

 private:
  bool strikes(Bug bug) { return bug_ == bug && std::exchange(armed_, false); }

  Bug bug_;
  bool armed_ = true;
  Counters counters_{};
  std::deque<Letter> letters_;
};

void exercise(Bug bug) {
  Options options;
  Team alone(0, 0, 1);
  Run run{options, alone, 1, Random(1)};
  Workload workload(run, std::make_unique<FaultyStore>(bug), 1, 1);
  for (int i = 0; i < 10; ++i) workload.semop();
  for (int i = 0; i < 3; ++i) workload.send(0, 1);
  for (int i = 0; i < 3; ++i) workload.receive(0, 1);
  workload.audit();
}

TEST(Workload, CatchesEachPlantedBug) {
  EXPECT_NO_THROW(exercise(Bug::kNone));
  for (Bug bug : {Bug::kLostAdjustment, Bug::kRepeatedAdjustment, Bug::kRepeatedLetter,
                  Bug::kReorderedLetters, Bug::kDamagedLetter}) {
    EXPECT_THROW(exercise(bug), std::runtime_error) << static_cast<int>(bug);
  }
}

}  // namespace
}  // namespace keyspan::bench
