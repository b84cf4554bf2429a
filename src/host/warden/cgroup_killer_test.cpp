#include "warden/cgroup_killer.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/wait.h>

#include <fstream>

#include "warden/cgroups.h"

namespace keyspan::warden {
namespace {

std::filesystem::path own_cgroup() {
  std::ifstream lines("/proc/self/cgroup");
  std::string line;
  while (std::getline(lines, line) && !line.starts_with("0::/")) continue;
  return cgroup_root() / line.substr(4);
}

class CgroupKillerTest : public testing::Test {
 protected:
  void SetUp() override {
    std::filesystem::create_directory(path);
    cgroup = os::Fd(open(path.c_str(), O_PATH | O_CLOEXEC));
  }

  void TearDown() override { std::filesystem::remove(path); }

  // One that comes after a kill stands for a child that it has missed.
  pid_t add_member() {
    const pid_t child = fork();
    if (child == 0) _exit(static_cast<int>(sleep(60)));
    std::ofstream(path / "cgroup.procs") << child;
    return child;
  }

  static int fatal_signal(pid_t child) {
    int status = 0;
    waitpid(child, &status, 0);
    return WTERMSIG(status);
  }

  bool is_due(int patience_ms) const {
    pollfd timer{killer.timer(), POLLIN};
    return poll(&timer, 1, patience_ms) == 1;
  }

  const std::filesystem::path path = own_cgroup() / ("keyspan-test-" + std::to_string(getpid()));
  os::Fd cgroup;
  CgroupKiller killer;
};

TEST_F(CgroupKillerTest, RepeatsUntilTheCgroupIsEmpty) {
  ASSERT_TRUE(killer.begin(cgroup));
  for (int missed = 0; missed < 2; ++missed) {
    const pid_t child = add_member();
    EXPECT_TRUE(is_due(60'000));
    killer.repeat();
    EXPECT_EQ(fatal_signal(child), SIGKILL);
  }
  // A cgroup can count a process for a moment after it has been reaped.
  for (int tries = 0; has_members(cgroup) && tries < 60'000; ++tries) usleep(1000);
  killer.repeat();
  EXPECT_FALSE(is_due(100));
}

TEST_F(CgroupKillerTest, FinishLeavesNoMember) {
  ASSERT_TRUE(killer.begin(cgroup));
  const pid_t child = add_member();
  killer.finish();
  EXPECT_FALSE(has_members(cgroup));
  EXPECT_EQ(fatal_signal(child), SIGKILL);
}

TEST_F(CgroupKillerTest, SparesWhoeverComesAfterTheEnd) {
  ASSERT_TRUE(killer.begin(cgroup));
  const pid_t missed = add_member();
  killer.end(cgroup);
  EXPECT_EQ(fatal_signal(missed), SIGKILL);
  const pid_t newcomer = add_member();
  killer.repeat();
  kill(newcomer, SIGTERM);
  EXPECT_EQ(fatal_signal(newcomer), SIGTERM);
}

}  // namespace
}  // namespace keyspan::warden
