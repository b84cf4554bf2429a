#include "pager/rounds.h"

#include <gtest/gtest.h>

#include <map>

namespace keyspan::pager {
namespace {

TEST(Rounds, TenShortSweepsReachEveryKey) {
  for (const int size : {0, 1, 32, 33, 4000}) {
    std::map<int, bool> unvisited;
    for (int key = 0; key < size; ++key) unvisited[key] = true;
    Rounds<int> rounds;
    for (int sweep = 0; sweep < (size <= 32 ? 1 : 10); ++sweep) {
      const std::vector<int> keys = rounds.next(unvisited);
      EXPECT_LE(std::ssize(keys), std::max(32, size / 9));
      for (const int key : keys) unvisited.erase(key);
    }
    EXPECT_TRUE(unvisited.empty()) << size;
  }
}

}  // namespace
}  // namespace keyspan::pager
