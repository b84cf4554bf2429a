#include "devices/mounts.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/sysmacros.h>

#include <set>

#include "sysv/files/device_numbers.h"

namespace keyspan::devices {
namespace {

using sysv::DeviceNumbers;

// A machine with these mounts, each "MAJOR:MINOR ROOT POINT TYPE SOURCE".
Surroundings machine(const std::string& boot, std::initializer_list<std::array<std::string, 5>> mounts) {
  std::string text;
  int id = 0;
  for (const auto& [device, root, point, type, source] : mounts)
    text += fmt::format("{} 1 {} {} {} rw shared:1 - {} {} rw\n", ++id, device, root, point, type, source);
  return {boot, parse_mounts(text), parse_mounts(text), "", ""};
}

class Numbers : public testing::Test {
 protected:
  // With DeviceNumbers::kDoubtful.
  int64_t of(const Surroundings& where, uint32_t major, uint32_t minor, uint64_t mount = 0) {
    const Description found = describe(where, makedev(major, minor), mount);
    return (found.question ? numbers_.resolve(*found.question) : found.place.number) |
           (found.place.doubtful ? DeviceNumbers::kDoubtful : 0);
  }
  static bool is_sure(int64_t number) { return number < DeviceNumbers::kDoubtful; }

  DeviceNumbers numbers_;
};

TEST(Mounts, AreParsedWithTheirEscapes) {
  const std::vector<Mount> table =
      parse_mounts("36 35 98:300 /a /mnt/b\\040c rw master:1 - ext3 /dev/root rw\nnoise\n");
  ASSERT_EQ(table.size(), 1U);
  EXPECT_TRUE(table[0].id == 36 && table[0].device == makedev(98, 300) && table[0].root == "/a");
  EXPECT_TRUE(table[0].point == "/mnt/b c" && table[0].type == "ext3" && table[0].source == "/dev/root");
}

TEST_F(Numbers, DisksGoByMountPoint) {
  const auto one = machine("1", {{"8:1", "/", "/", "ext4", "a"}, {"8:2", "/", "/data", "xfs", "b"}});
  const auto two = machine("2", {{"8:2", "/", "/", "ext4", "a"}, {"8:1", "/", "/boot", "vfat", "b"}});
  EXPECT_EQ(of(one, 8, 1), makedev(8, 1));
  EXPECT_EQ(of(two, 8, 2), makedev(8, 1));
  EXPECT_EQ(std::set({of(two, 8, 1), of(one, 8, 1), of(one, 8, 2)}).size(), 3U);
  EXPECT_EQ(of(one, 0, 15), makedev(0, 15));  // a pipe
}

TEST_F(Numbers, APrivateMountIsNotTheMachinesOwn) {
  auto one =
      machine("1", {{"0:20", "/", "/dev/shm", "tmpfs", "shm"}, {"0:60", "/", "/dev/shm", "tmpfs", "shm"}});
  one.own.pop_back();
  auto two = one;
  two.boot = "2";
  EXPECT_EQ(of(one, 0, 20), of(two, 0, 20));
  EXPECT_EQ(std::set({of(one, 0, 20), of(one, 0, 60), of(two, 0, 60)}).size(), 3U);
}

TEST_F(Numbers, AutomountedFoldersGoByTheServersVolume) {
  auto one = machine("1", {{"0:50", "/", "/home/alice", "nfs4", "head:/home/alice"}});
  auto two = machine("2", {{"0:71", "/", "/home/bob", "nfs4", "head:/home/bob"}});
  const std::string heading = "NV SERVER   PORT DEV          FSID                              FSC\n";
  one.nfs_volumes = heading + "v4 c0a80001  801 0:50         a1b2:c3d4                         no \n";
  two.nfs_volumes = heading + "v4 c0a80001  801 0:71         a1b2:c3d4                         no \n";
  EXPECT_EQ(of(one, 0, 50), of(two, 0, 71));
}

TEST_F(Numbers, ASourceThatTwoMountsShareNamesNeither) {
  const auto one = machine(
      "1", {{"0:50", "/", "/a", "beegfs", "beegfs_nodev"}, {"0:51", "/", "/b", "beegfs", "beegfs_nodev"}});
  const auto two = machine(
      "2", {{"0:50", "/", "/b", "beegfs", "beegfs_nodev"}, {"0:51", "/", "/a", "beegfs", "beegfs_nodev"}});
  EXPECT_NE(of(one, 0, 50), of(one, 0, 51));
  EXPECT_TRUE(of(one, 0, 50) == of(two, 0, 51) && of(one, 0, 51) == of(two, 0, 50) &&
              is_sure(of(two, 0, 50)));
}

TEST_F(Numbers, ALikenessIsNotEnough) {
  const int64_t first = of(machine("1", {{"0:50", "/", "/a", "nfs4", "head:/"}}), 0, 50);
  const int64_t second = of(machine("2", {{"0:50", "/", "/b", "nfs4", "store:/"}}), 0, 50);
  EXPECT_TRUE(is_sure(first) && !is_sure(second) && static_cast<uint32_t>(second) != first);
}

TEST_F(Numbers, ALayerOfAnOverlayIsDoubtful) {
  const auto one = machine("1", {{"0:30", "/", "/", "overlay", "overlay"}});
  EXPECT_TRUE(is_sure(of(one, 0, 30, 1)) && !is_sure(of(one, 0, 31, 1)));
}

TEST_F(Numbers, NoneChangesOrRepeatsWhenTheRecordIsFull) {
  std::vector<int64_t> given;
  const auto ask = [&](uint64_t index) {
    return numbers_.resolve({.names = {(index + 1) * 0x9e3779b97f4a7c15}});
  };
  std::set<uint8_t> first_bits;
  for (uint64_t index = 0; index < DeviceNumbers::kMaxNames + 100; ++index) {
    given.push_back(ask(index));
    if (index < 256) first_bits.insert(given.back());
  }
  for (uint64_t index = 0; index < given.size(); ++index) ASSERT_EQ(ask(index), given[index]);
  EXPECT_EQ(std::set(given.begin(), given.end()).size(), given.size());
  EXPECT_EQ(first_bits.size(), 256U);
  EXPECT_FALSE(is_sure(numbers_.resolve({.names = {7}, .shared = true})));
}

TEST(Table, KeepsUsersApartAndTheNewestEntries) {
  const auto table = std::make_unique<Table>();
  for (uint32_t mount = 1; mount <= 20000; ++mount) {
    table->put({mount, 5, 1000}, {.number = 1});
    table->put({mount, 5, 1000}, {.number = mount});
    ASSERT_EQ(table->find({mount, 5, 1000}).value_or(Place{}).number, mount);
    ASSERT_FALSE(table->find({mount, 5, 0}).has_value());
  }
}

}  // namespace
}  // namespace keyspan::devices
