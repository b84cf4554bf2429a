#include "sysv/file_keys.h"

#include <gtest/gtest.h>

#include <set>

namespace keyspan::sysv {
namespace {

using Reach = Sighting::Reach;

Sighting local(uint64_t path, uint64_t born) {
  return {.inode = 12, .device = 8, .born = born, .changed = born, .leaf = 1, .path = path};
}

Sighting by_nfs(uint64_t source, uint64_t path_on_server, uint64_t changed) {
  return {.inode = 12,
          .device = 50,
          .reach = Reach::Named,
          .changed = changed,
          .leaf = 1,
          .path = source + 1,
          .path_on_server = path_on_server,
          .mount_point = source + 2,
          .source = source};
}

TEST(FileKeys, TellsLocalFilesOfTwoMachinesApart) {
  FileKeys keys;
  const int first = keys.resolve(1, local(100, 7));
  const int second = keys.resolve(2, local(101, 7));
  EXPECT_NE(first, second);
  EXPECT_EQ(keys.resolve(3, local(101, 9)), second);  // as on machines made from one image
  EXPECT_EQ(keys.resolve(1, local(100, 7)), first);
}

TEST(FileKeys, IgnoresAnotherMachinesTimeOnAReusedDevice) {
  FileKeys keys;
  const int first = keys.resolve(1, local(100, 7));
  ASSERT_EQ(keys.resolve(2, local(100, 8)), first);
  EXPECT_NE(keys.resolve(1, local(101, 8)), first);
}

TEST(FileKeys, FollowsARenamedFile) {
  FileKeys keys;
  keys.resolve(1, local(99, 6));
  const int key = keys.resolve(2, local(100, 7));
  keys.resolve(3, local(100, 8));
  Sighting renamed = local(101, 7);
  renamed.changed = 20;
  EXPECT_EQ(keys.resolve(2, renamed), key);
  EXPECT_EQ(keys.resolve(3, local(99, 8)), key);  // though another machine's file has that name
}

TEST(FileKeys, AReusedInodeKeepsItsKeyUnlessAnotherMachineHasIt) {
  FileKeys keys;
  const int key = keys.resolve(1, local(100, 7));
  EXPECT_EQ(keys.resolve(1, local(101, 8)), key);
  EXPECT_EQ(keys.resolve(2, local(101, 9)), key);
  EXPECT_NE(keys.resolve(1, local(102, 10)), key);
}

TEST(FileKeys, AServerAgreesWithItsClients) {
  FileKeys keys;
  const int other = keys.resolve(4, local(90, 5));
  Sighting served = local(100, 7);
  served.leaf = 2;
  const int key = keys.resolve(1, served);
  EXPECT_NE(key, other);
  EXPECT_EQ(keys.resolve(2, by_nfs(200, 100, 30)), key);  // by its path on the server
  EXPECT_EQ(keys.resolve(3, by_nfs(300, 400, 30)), key);  // by its time of change
  EXPECT_EQ(keys.resolve(5, by_nfs(300, 401, 31)), key);  // by its file system
}

TEST(FileKeys, TellsTwoServersApart) {
  FileKeys keys;
  EXPECT_NE(keys.resolve(1, by_nfs(200, 100, 30)), keys.resolve(2, by_nfs(300, 101, 31)));
}

TEST(FileKeys, RefusesWhenItCannotTell) {
  FileKeys keys;
  keys.resolve(1, local(100, 7));
  Sighting alike = by_nfs(200, 101, 30);
  EXPECT_EQ(keys.resolve(2, alike), -ENOTUNIQ);
  alike.leaf = 2;
  EXPECT_GT(keys.resolve(2, alike), 0);
}

TEST(FileKeys, ForgetsTheOldestWhenFull) {
  FileKeys keys;
  std::set<int> given;
  for (NodeId node = 1; node <= 256; ++node) given.insert(keys.resolve(node, local(1000 + node, node)));
  EXPECT_EQ(given.size(), 256U);
  EXPECT_EQ(keys.resolve(1, local(1001, 1)), 0);
  EXPECT_EQ(keys.resolve(300, local(2000, 300)), 1);
  for (uint64_t inode = 13; inode < 13 + FileKeys::kMaxFiles; ++inode) keys.resolve(1, {.inode = inode});
  EXPECT_EQ(keys.resolve(9, local(1009, 9)), 0);
}

}  // namespace
}  // namespace keyspan::sysv
