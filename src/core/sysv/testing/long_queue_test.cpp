#include "base/debris.h"
#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

TEST(LongQueue, IsFreedInPiecesWhenItIsRemovedOrItsCopyIsDropped) {
  constexpr size_t kPieces = 4;
  for (const bool removed : {true, false}) {
    Debris debris;
    TestCluster c;
    c.check_snapshots = false;
    const int32_t queue = make(c, Kind::Queue, 0);
    for (size_t count = 0; count < kPieces * Debris::kPiece; ++count)
      ASSERT_EQ(c.call(0, Send{queue, 1, Bytes("x"), IPC_NOWAIT}).value(), 0);
    EXPECT_TRUE(debris.empty());

    if (removed) {
      EXPECT_EQ(c.call(0, control(Kind::Queue, queue, IPC_RMID)).value(), 0);
    } else {
      c.lose(shard_of_id(c.settings, queue));
    }
    size_t turns = 0;
    for (; !debris.empty(); ++turns) debris.free_a_piece();
    EXPECT_EQ(turns, 2 * kPieces) << "the messages and their index";
  }
}

}  // namespace
}  // namespace keyspan::sysv
