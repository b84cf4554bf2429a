#include "sysv/client/save_queue.h"

#include <gtest/gtest.h>
#include <sys/ipc.h>

namespace keyspan::sysv {
namespace {

TEST(SaveQueue, OnlyAReceiverThatCannotTellPassesParkedSenders) {
  const Invoke plain{.request = Receive{.id = 5, .type = 2}};
  SaveQueue queue;
  queue.park({.request = Send{.id = 5}}, true);
  EXPECT_FALSE(queue.is_in_the_way_of(plain));
  EXPECT_TRUE(queue.is_in_the_way_of({.request = Send{.id = 5}}));
  EXPECT_TRUE(queue.is_in_the_way_of({.request = Receive{.id = 5, .flags = IPC_NOWAIT}}));

  const Invoke lowest{.request = Receive{.id = 5, .type = -2}};
  EXPECT_TRUE(queue.is_in_the_way_of(lowest));
  queue.park(lowest, false);
  EXPECT_TRUE(queue.is_in_the_way_of(plain));
}

}  // namespace
}  // namespace keyspan::sysv
