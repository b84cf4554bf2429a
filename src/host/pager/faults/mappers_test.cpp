#include "pager/faults/mappers.h"

#include <gtest/gtest.h>

#include <future>

namespace keyspan::pager {
namespace {

// One mapper, which a first job keeps busy until go().
class BusyMapper : public testing::Test, os::Task {
 protected:
  BusyMapper() {
    mappers.add(first);
    begun_.get_future().wait();
  }

  std::shared_ptr<MapJob> queue() {
    auto job = std::make_shared<MapJob>([this] { ++maps; }, [this] { ++wakes; });
    mappers.add(job);
    return job;
  }

  void go_until(std::function<bool()> is_over) {
    is_over_ = std::move(is_over);
    go_.set_value();
    loop_.run(*this);
  }

 private:
  bool poll() override {
    if (is_over_()) loop_.stop();
    return false;
  }
  Time prepare_to_sleep() override { return {}; }

  os::EventLoop loop_;
  std::promise<void> begun_;
  std::promise<void> go_;
  std::function<bool()> is_over_;

 protected:
  std::atomic<int> maps = 0;
  std::atomic<int> wakes = 0;
  const std::shared_ptr<MapJob> first = std::make_shared<MapJob>(
      [this, gone = go_.get_future().share()] {
        begun_.set_value();
        gone.wait();
      },
      [] {});
  Mappers mappers{loop_, 1};
};

TEST_F(BusyMapper, AWithdrawnJobWakesItsThreadAndNeverMaps) {
  EXPECT_TRUE(queue()->withdraw());
  EXPECT_EQ(wakes, 1);
  EXPECT_FALSE(first->withdraw());
  queue();
  go_until([&] { return wakes == 2; });
  EXPECT_EQ(maps, 1);
  EXPECT_TRUE(first->has_ended());
}

TEST_F(BusyMapper, NoThreadWaitsForAMapperThatIsStuck) {
  const std::shared_ptr<MapJob> job = queue();
  mappers.sweep();
  EXPECT_TRUE(mappers.accepts() && !job->has_ended());
  mappers.sweep();
  EXPECT_TRUE(!mappers.accepts() && job->has_ended());
  go_until([&] { return mappers.accepts(); });
  EXPECT_EQ(maps, 0);
  EXPECT_EQ(wakes, 1);
}

}  // namespace
}  // namespace keyspan::pager
