#include "pager/futex/sleepers.h"

#include <gtest/gtest.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <set>
#include <thread>

#include "os/proc.h"
#include "pager/puppet_test.h"
#include "programs/proc.h"

// libc's own name for clone. ThreadSanitizer takes a child of the usual one for a fork.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" int __clone(int (*body)(void*), void* stack, int flags, void* argument, ...);

namespace keyspan::pager {
namespace {

using Waits = std::set<std::pair<const uint32_t*, uint32_t>>;

std::array<uint32_t, 3> words{5, 6, 7};

void sleep_on(int word, int operation, const timespec* limit) {
  syscall(SYS_futex, &words.at(word), operation, words.at(word), limit, nullptr, FUTEX_BITSET_MATCH_ANY);
}

std::optional<Waits> waits_in(const Puppet& child) {
  static SleeperProbe probe;
  const auto sleepers = probe.sleepers_in(child.memory());
  if (!sleepers) return std::nullopt;
  Waits waits;
  for (const auto& [address, expected, thread, sleeps, is_traced] : *sleepers)
    waits.emplace(reinterpret_cast<uint32_t*>(address), expected);
  return waits;
}

TEST(SleeperProbe, FindsEachThreadsSharedWaitEvenAfterAStop) {
  const Puppet child([] {
    const timespec hour{3600, 0};
    std::thread(sleep_on, 0, FUTEX_WAIT_PRIVATE, nullptr).detach();
    std::thread(sleep_on, 1, FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME, nullptr).detach();
    sleep_on(2, FUTEX_WAIT, &hour);
  });
  const auto finds_both = [&] {
    const auto is_in_call = [](pid_t thread) { return os::read_proc(thread, "syscall") != "running\n"; };
    return std::ranges::all_of(os::threads_of(child.pid()), is_in_call) &&
           waits_in(child) == Waits{{&words[1], 6}, {&words[2], 7}};
  };
  ASSERT_TRUE(eventually(finds_both));
  kill(child.pid(), SIGSTOP);
  waitpid(child.pid(), nullptr, WUNTRACED);
  kill(child.pid(), SIGCONT);
  EXPECT_TRUE(eventually([&] {
    return os::read_proc(child.pid(), "syscall").starts_with(std::to_string(SYS_restart_syscall)) &&
           finds_both();
  }));
}

TEST(SleeperProbe, HasNoAnswerWhenAnotherProcessSharesTheMemory) {
  const Puppet child([] {
    std::array<char, 65536> stack;
    __clone([](void*) { return prctl(PR_SET_PDEATHSIG, SIGKILL) + static_cast<int>(sleep(120)); },
            stack.end(), CLONE_VM, nullptr);
    pause();
  });
  EXPECT_TRUE(eventually([&] {
    const std::vector<pid_t> sharers = programs::proc::children(child.pid(), child.pid());
    return !sharers.empty() &&
           os::read_proc(sharers[0], "syscall").starts_with(std::to_string(SYS_clock_nanosleep));
  }));
  EXPECT_FALSE(waits_in(child));
}

}  // namespace
}  // namespace keyspan::pager
