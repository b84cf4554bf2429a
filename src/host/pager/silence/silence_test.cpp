#include "pager/silence/silence.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/syscall.h>

#include <filesystem>
#include <fstream>
#include <set>
#include <thread>

#include "pager/puppet_test.h"

namespace keyspan::pager {
namespace {

size_t count_hooks() {
  std::set<std::string> ids;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fdinfo")) {
    std::ifstream file(entry.path());
    for (std::string line, id; std::getline(file, line);) {
      if (line.starts_with("link_id")) id = line;
      if (line.ends_with("sys_enter")) ids.insert(id);
    }
  }
  return ids.size();
}

void check_shared_hook() {
  ASSERT_EQ(unshare(CLONE_NEWNET), 0);
  const Puppet child([] { execlp("sleep", "sleep", "120", nullptr); });
  const auto falls_silent = [&](SilenceWatch& watch) {
    return eventually([&] {
      std::string waits_in;
      std::ifstream("/proc/" + std::to_string(child.pid()) + "/syscall") >> waits_in;
      return waits_in == std::to_string(SYS_clock_nanosleep) && watch.begin(1, child.memory(), {}) &&
             watch.is_silent(1, {});
    });
  };
  std::optional<SilenceWatch> first(std::in_place);
  SilenceWatch second;
  ASSERT_TRUE(falls_silent(*first));
  ASSERT_TRUE(falls_silent(second));
  EXPECT_EQ(count_hooks(), 1);
  EXPECT_FALSE(first->is_silent(1, {})) << "another watcher's mark says nothing of the time before it";

  first.reset();
  ASSERT_TRUE(falls_silent(second));
  kill(child.pid(), SIGSTOP);
  waitpid(child.pid(), nullptr, WUNTRACED);
  kill(child.pid(), SIGCONT);  // its sleep starts again
  EXPECT_TRUE(eventually([&] { return !second.is_silent(1, {}); }));

  second.sweep(Time(1h));
  EXPECT_EQ(count_hooks(), 0);
}

TEST(SilenceWatch, AgentsShareOneHookWhichOutlivesItsMaker) { std::thread(check_shared_hook).join(); }

}  // namespace
}  // namespace keyspan::pager
