#include "os/event_loop.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <thread>

#include "base/slice.h"

namespace keyspan::os {
namespace {

// A loop with descriptors that are always ready, each of whose handlers takes a whole slice.
struct CrowdedLoop : testing::Test, Task {
  void add_hogs(size_t count, uint32_t events = EPOLLIN) {
    for (size_t i = 0; i < count; ++i) {
      files.emplace_back(eventfd(1, EFD_CLOEXEC));
      watches.push_back(loop.watch(files.back().get(), events, [this, i](uint32_t) {
        served.push_back(i);
        std::this_thread::sleep_for(Slice::kLength);
      }));
    }
  }

  void run(int turns) {
    turns_left = turns;
    loop.run(*this);
  }

  bool poll() override {
    if (--turns_left == 0) loop.stop();
    return true;
  }
  Time prepare_to_sleep() override { return Time::min(); }

  EventLoop loop;
  std::vector<Fd> files;
  std::vector<EventLoop::Watch> watches;
  std::vector<size_t> served;
  int turns_left = 0;
};

TEST_F(CrowdedLoop, EndsATurnWithItsSliceAndServesEveryoneInTheEnd) {
  add_hogs(4);
  run(6);
  EXPECT_EQ(served, (std::vector<size_t>{0, 1, 2, 3, 0, 1}));
}

TEST_F(CrowdedLoop, PassesOverNoEventThatComesOnlyOnce) {
  add_hogs(3, EPOLLIN | EPOLLET);
  run(1);
  EXPECT_EQ(served.size(), 3);
}

TEST_F(CrowdedLoop, ServesAnotherKindOfDescriptorInEveryTurn) {
  add_hogs(10);
  int heard = 0;
  files.emplace_back(eventfd(1, EFD_CLOEXEC));
  watches.push_back(loop.watch(files.back().get(), EPOLLIN, [&](uint32_t) { ++heard; }));
  run(3);
  EXPECT_EQ(heard, 3);
}

TEST_F(CrowdedLoop, HearsTheCouncilInEveryTurn) {
  add_hogs(300);
  int heard = 0;
  files.emplace_back(eventfd(1, EFD_CLOEXEC));
  watches.push_back(loop.watch_first(files.back().get(), [&](uint32_t) { ++heard; }));
  run(2);
  EXPECT_EQ(heard, 2);
}

}  // namespace
}  // namespace keyspan::os
