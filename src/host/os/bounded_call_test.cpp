#include "os/bounded_call.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>
#include <thread>

namespace keyspan::os {
namespace {

bool returns_at_last(const BoundedCaller& caller) { return caller.wait(20s); }

TEST(BoundedCaller, ACopysLateCallOnAnotherThreadHoldsUpTheOriginal) {
  BoundedCaller caller;
  const auto gate = std::make_shared<std::latch>(1);
  std::jthread([gate, copy = caller]() mutable {
    EXPECT_FALSE(copy([gate] { return gate->wait(), true; }));
  }).join();
  EXPECT_EQ(caller.open_calls(), 1);
  EXPECT_FALSE(caller([] { return true; }));
  gate->count_down();
  EXPECT_TRUE(returns_at_last(caller));
  EXPECT_EQ(caller.open_calls(), 0);
}

TEST(BoundedCaller, ACallThatIsLateBeforeItHasBegunIsStillMade) {
  BoundedCaller caller;
  std::promise<void> go;
  const std::shared_future<void> gone = go.get_future();
  // The thread stalls after this call, as it destroys what the call owned.
  while (!caller([stall = std::shared_ptr<void>(nullptr, [gone](void*) { gone.wait(); })] { return 0; }))
    ASSERT_TRUE(returns_at_last(caller));

  EXPECT_FALSE(caller([] { return 0; }));
  EXPECT_TRUE(caller.is_late());
  go.set_value();
  EXPECT_TRUE(returns_at_last(caller));
}

}  // namespace
}  // namespace keyspan::os
