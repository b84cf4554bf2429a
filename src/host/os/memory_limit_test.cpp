#include "os/memory_limit.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace keyspan::os {
namespace {

namespace fs = std::filesystem;

TEST(MemoryLimit, IsTheLowestOfTheMachineItsCommitLimitAndTheCgroups) {
  const fs::path root = fs::temp_directory_path() / ("keyspan-limit-" + std::to_string(getpid()));
  const auto write = [&](const char* file, const char* text) {
    fs::create_directories((root / file).parent_path());
    std::ofstream(root / file) << text;
  };
  write("proc/meminfo", "MemTotal:  8000 kB\nHugePages_Total: 0\nCommitLimit:  4000 kB\n");
  write("proc/self/cgroup", "1:cpu:/other\n0::/system.slice/keyspan.service\n");
  write("sys/fs/cgroup/system.slice/keyspan.service/memory.max", "max\n");
  EXPECT_EQ(memory_limit(0.5, root), 4000 * 1024);
  write("proc/sys/vm/overcommit_memory", "2\n");
  EXPECT_EQ(memory_limit(0.5, root), 2000 * 1024);
  write("sys/fs/cgroup/system.slice/memory.max", "1000000\n");
  EXPECT_EQ(memory_limit(0.5, root), 1000000);
  write("sys/fs/cgroup/system.slice/keyspan.service/memory.high", "900000\n");
  EXPECT_EQ(memory_limit(0.5, root), 900000);

  constexpr uint64_t kPetabyte = uint64_t{1} << 50;
  EXPECT_FALSE(exceeds_memory(1 << 20, root));
  EXPECT_TRUE(exceeds_memory(kPetabyte, root));
  write("proc/sys/vm/overcommit_memory", "1\n");
  EXPECT_FALSE(exceeds_memory(kPetabyte, root));
  fs::remove_all(root);
}

}  // namespace
}  // namespace keyspan::os
