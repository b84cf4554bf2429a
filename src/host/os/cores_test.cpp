#include "os/cores.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace keyspan::os {
namespace {

TEST(UsableCores, AreCappedByEachCgroup) {
  namespace fs = std::filesystem;
  const fs::path root = fs::temp_directory_path() / ("keyspan-cores-" + std::to_string(getpid()));
  const auto write = [&](const char* file, const char* text) {
    fs::create_directories((root / file).parent_path());
    std::ofstream(root / file) << text;
  };
  const size_t allowed = usable_cores(root);
  write("proc/self/cgroup", "1:cpu:/other\n0::/system.slice/keyspan.service\n");
  write("sys/fs/cgroup/system.slice/keyspan.service/cpu.max", "max 100000\n");
  EXPECT_EQ(usable_cores(root), allowed);
  write("sys/fs/cgroup/system.slice/cpu.max", "250000 100000\n");
  EXPECT_EQ(usable_cores(root), std::min<size_t>(allowed, 2));
  write("sys/fs/cgroup/system.slice/keyspan.service/cpu.max", "5000 100000\n");
  EXPECT_EQ(usable_cores(root), 1);
  fs::remove_all(root);
}

}  // namespace
}  // namespace keyspan::os
