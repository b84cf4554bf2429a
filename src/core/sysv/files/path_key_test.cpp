#include "sysv/files/path_key.h"

#include <gtest/gtest.h>

#include <functional>
#include <set>

#include "sysv/files/memos.h"

namespace keyspan::sysv {
namespace {

class PathKeys : public testing::Test {
 protected:
  struct File {
    uint64_t machine = 0;
    uint32_t inode = 0;
    uint64_t born = 1;
  };

  // A file's own key is its inode number. `before_step` runs before each request.
  PathKey search(File file, uint64_t path, const std::function<void()>& before_step = [] {}) {
    const Sighting sighting{.inode = file.inode, .device = file.machine, .born = file.born, .path = path};
    const auto ask = [&](const Memo& memo) {
      before_step();
      return memos_.resolve(space_, memo);
    };
    return PathKeySearch(sighting, ask).run(file.inode);
  }

  uint32_t key(File file, uint64_t path) {
    const PathKey found = search(file, path);
    EXPECT_TRUE(found.error == 0 && !found.has_other_key);
    return found.key;
  }

  Memos memos_;
  KeySpaceId space_ = 1;
};

TEST_F(PathKeys, OneMachineGetsLinuxsKeys) {
  EXPECT_EQ(key({1, 12}, 'a'), 12U);
  EXPECT_EQ(key({1, 13}, 'a'), 13U);     // replaced
  EXPECT_EQ(key({1, 12}, 'b'), 12U);     // renamed
  EXPECT_EQ(key({1, 12, 2}, 'c'), 12U);  // its inode is used again
}

TEST_F(PathKeys, ASecondMachineFixesThePathsKey) {
  EXPECT_EQ(key({1, 12}, 'a'), 12U);
  EXPECT_EQ(key({2, 20}, 'a'), 12U);
  EXPECT_EQ(key({2, 20}, 'l'), 12U);  // a hard link
  EXPECT_EQ(key({3, 30}, 'l'), 12U);
  EXPECT_EQ(key({1, 13}, 'a'), 12U);
  EXPECT_NE(key({1, 12, 2}, 'b'), 12U);
}

TEST_F(PathKeys, APathGivesUpAKeyThatHasPassedOn) {
  key({1, 12}, 'a');
  ASSERT_EQ(key({1, 12, 2}, 'b'), 12U);
  EXPECT_EQ(key({2, 20}, 'a'), 20U);
  EXPECT_EQ(key({1, 13}, 'a'), 20U);
  EXPECT_EQ(key({2, 21}, 'b'), 12U);
}

TEST_F(PathKeys, RacingCallersAgree) {
  for (const File other : {File{1, 12}, File{2, 12}, File{2, 20}}) {
    for (int moment = 0; moment < 5; ++moment, ++space_) {
      int step = 0;
      uint32_t theirs = 0;
      const PathKey mine = search({1, 12}, 'a', [&] {
        if (step++ == moment) theirs = key(other, 'a');
      });
      EXPECT_EQ(std::set({mine.key, theirs, key({3, 30}, 'a'), key({1, 12}, 'a')}).size(), 1U) << moment;
      EXPECT_TRUE(theirs == 12 || theirs == other.inode) << moment;
    }
  }
}

TEST_F(PathKeys, SaysWhenTwoNamesOfAFileHaveTwoKeys) {
  key({1, 12}, 'a');
  key({2, 20}, 'b');
  const PathKey found = search({2, 20}, 'a');
  EXPECT_TRUE(found.key == 12 && found.has_other_key);
}

TEST_F(PathKeys, SaysWhenTwoFilesUnderTwoNamesHaveOneKey) {
  for (const uint64_t machine : {1, 2, 3}) EXPECT_FALSE(search({machine, 12}, 'a').is_shared);
  EXPECT_FALSE(search({1, 13}, 'a').is_shared);  // replaced
  EXPECT_TRUE(search({1, 12}, 'o').is_shared);
  EXPECT_FALSE(search({2, 12}, 'o').is_shared);  // renamed
  EXPECT_TRUE(search({2, 13}, 'a').is_shared);
  EXPECT_FALSE(search({3, 12}, 'o').is_shared);
  EXPECT_FALSE(search({3, 12, 2}, 'a').is_shared);  // the renamed one is gone, since this has its inode
}

TEST_F(PathKeys, EachKeySpaceHasItsOwn) {
  key({1, 12}, 'a');
  space_ = 2;
  EXPECT_EQ(key({2, 20}, 'a'), 20U);
  memos_.forget({1, 1});
  EXPECT_EQ(key({3, 30}, 'a'), 20U);
  space_ = 1;
  EXPECT_EQ(key({3, 30}, 'a'), 30U);
}

TEST_F(PathKeys, AFullRecordChangesNoKey) {
  key({1, 12}, 0);
  for (uint32_t inode = 100; inode < 100 + 2 * Memos::kMaxLasting; ++inode)
    ASSERT_EQ(key({2, inode}, 0), 12U);
  for (uint32_t path = 1; path < Memos::kMaxLasting / 2; ++path) key({1, 100 + path}, path);
  EXPECT_EQ(search({1, 99}, UINT32_MAX).error, ENOSPC);
  EXPECT_EQ(key({1, 101}, 1), 101U);
  EXPECT_EQ(key({2, 20}, 1), 101U);
  EXPECT_EQ(key({3, 30}, 0), 12U);
}

}  // namespace
}  // namespace keyspan::sysv
