#include "sysv/files/file_keys.h"

#include <gtest/gtest.h>

#include <set>

#include "sysv/files/device_numbers.h"
#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

using Reach = Sighting::Reach;

class Files : public testing::Test {
 protected:
  static Sighting local(uint64_t path, uint64_t born) {
    return {
        .inode = 12, .number = 0x801, .device = 8, .born = born, .changed = born, .leaf = 1, .path = path};
  }

  static Sighting by_nfs(uint32_t number, uint64_t path_on_server, uint64_t changed) {
    return {.inode = 12,
            .number = number,
            .reach = Reach::Named,
            .device = 50,
            .changed = changed,
            .leaf = 1,
            .path = number + 1,
            .path_on_server = path_on_server};
  }

  // Each node is a machine of its own.
  int ask(NodeId node, Sighting sighting) {
    sighting.device |= uint64_t{node} << 32;
    return keys_.resolve(node, sighting);
  }

  FileKeys keys_;
};

TEST_F(Files, GivesLibcsKeyWhereLinuxWould) {
  Sighting file = local(100, 7);
  EXPECT_EQ(ask(1, file), 1);
  file.inode += 1 << 16;
  EXPECT_EQ(ask(2, file), 1);
  file.inode += 1 << 16;
  file.number = 0x10301;
  EXPECT_EQ(ask(2, file), 2);
}

TEST_F(Files, TellsLocalFilesOfTwoMachinesApart) {
  const int first = ask(1, local(100, 7));
  const int second = ask(2, local(101, 7));
  EXPECT_NE(first, second);
  EXPECT_EQ(ask(3, local(101, 9)), second);  // as on machines made from one image
  EXPECT_EQ(ask(1, local(100, 7)), first);
}

TEST_F(Files, TellsPrivateFileSystemsApart) {
  const int own = ask(1, local(100, 7));
  Sighting file = local(100, 7);
  file.reach = Reach::Private;
  file.number = 0x20001;
  const int first = ask(1, file);
  file.number = 0x30001;
  const int second = ask(2, file);
  EXPECT_EQ(std::set({own, first, second}).size(), 3U);
  file.path = 101;
  EXPECT_EQ(ask(2, file), second);
}

TEST_F(Files, IgnoresAnotherMachinesTimeOnAReusedDevice) {
  const int first = ask(1, local(100, 7));
  ASSERT_EQ(ask(2, local(100, 8)), first);
  EXPECT_NE(ask(1, local(101, 8)), first);
}

TEST_F(Files, FollowsARenamedFile) {
  ask(1, local(99, 6));
  const int key = ask(2, local(100, 7));
  ask(3, local(100, 8));
  Sighting renamed = local(101, 7);
  renamed.changed = 20;
  EXPECT_EQ(ask(2, renamed), key);
  EXPECT_EQ(ask(3, local(99, 8)), key);  // though another machine's file has that name
}

TEST_F(Files, FollowsARenamedFileThroughAnAgentsRestart) {
  const int key = keys_.resolve(1, local(100, 7));
  EXPECT_EQ(keys_.resolve(2, local(101, 7)), key);
}

TEST_F(Files, AReusedInodeKeepsItsKeyUnlessAnotherMachineHasIt) {
  const int key = ask(1, local(100, 7));
  EXPECT_EQ(ask(1, local(101, 8)), key);
  EXPECT_EQ(ask(2, local(101, 9)), key);
  EXPECT_NE(ask(1, local(102, 10)), key);
}

TEST_F(Files, AServerAgreesWithItsClients) {
  const int other = ask(4, local(90, 5));
  Sighting served = local(100, 7);
  served.leaf = 2;
  const int key = ask(1, served);
  EXPECT_NE(key, other);
  EXPECT_EQ(ask(2, by_nfs(200, 100, 30)), key);  // by its path on the server
  EXPECT_EQ(ask(3, by_nfs(300, 400, 30)), key);  // by its time of change
  EXPECT_EQ(ask(5, by_nfs(300, 401, 31)), key);  // by its file system
}

TEST_F(Files, TellsTwoServersApart) { EXPECT_NE(ask(1, by_nfs(200, 100, 30)), ask(2, by_nfs(456, 101, 31))); }

TEST_F(Files, RefusesWhenItCannotTell) {
  ask(1, local(100, 7));
  Sighting alike = by_nfs(200, 101, 30);
  EXPECT_EQ(ask(2, alike), -ENOTUNIQ);
  alike.leaf = 2;
  EXPECT_GT(ask(2, alike), 0);
}

TEST_F(Files, NeverChangesAKey) {
  std::vector<int> given;
  for (NodeId node = 1; node <= 2 * FileKeys::kMaxFiles; ++node)
    given.push_back(ask(node, local(1000 + node, node)));
  EXPECT_EQ(std::set(given.begin(), given.begin() + 256).size(), 256U);
  for (NodeId node = given.size(); node > 0; --node)
    ASSERT_EQ(ask(node, local(1000 + node, node)), given[node - 1]);

  Sighting unsure = by_nfs(200, 1, 0);
  unsure.inode = 13;
  EXPECT_EQ(ask(1, unsure), 200);
  unsure.doubtful = 1;
  EXPECT_EQ(ask(1, unsure), -ENOSPC);
}

TEST(FileRecords, AnswersSayWhenTheyHaveBeenLost) {
  TestCluster cluster;
  const Sighting file{.inode = 4, .number = 9, .path = 1};
  const FileSystem mounted{.names = {1}, .wish = 0x801};
  EXPECT_EQ(cluster.call(0, file).value(), 9);
  EXPECT_EQ(cluster.call(0, mounted).value(), 0x801);
  cluster.lose(0);
  cluster.give_rebirth(0);
  EXPECT_EQ(cluster.call(0, file).value(), 9 + Sighting::kRecordLost);
  EXPECT_EQ(cluster.call(0, mounted).value(), 0x801 | DeviceNumbers::kDoubtful);
}

}  // namespace
}  // namespace keyspan::sysv
