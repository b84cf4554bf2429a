#include "base/debris.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <list>

namespace keyspan {
namespace {

TEST(Debris, LeavesTheAllocatorNoWorkForLater) {
  Debris debris;
  Piecemeal<std::list<int>>().resize(100 * Debris::kPiece);
  ASSERT_FALSE(debris.empty());
  while (!debris.empty()) {
    debris.free_a_piece();
    ASSERT_LE(mallinfo2().smblks, Debris::kPiece);
  }
}

}  // namespace
}  // namespace keyspan
