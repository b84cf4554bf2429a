// Who pays for the text of a sender that waits for room.

#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

TEST(SenderCharge, ASleepersTextCostsAsMuchAsAMessage) {
  TestCluster c;
  const int32_t queue = make(c, Kind::Queue, 0);
  const Bytes text(std::string(8000, 'x'));
  while (c.call(0, Send{queue, 1, text, IPC_NOWAIT}).value() == 0) continue;
  const int64_t full = c.charged[0];
  for (int sleepers = 0; sleepers < 10; ++sleepers) c.begin(c.spawn(1), Send{queue, 1, text, 0});
  c.settle();
  EXPECT_GE(c.charged[0], full + 10 * std::ssize(text));

  for (int received = 0; received < 10; ++received) {
    EXPECT_EQ(c.call(0, Receive{.id = queue, .capacity = 8000}).value(), 8000);
    c.settle();
  }
  EXPECT_EQ(c.charged[0], full);
}

}  // namespace
}  // namespace keyspan::sysv
