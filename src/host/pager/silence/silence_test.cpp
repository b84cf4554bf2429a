#include "pager/silence/silence.h"

#include <gtest/gtest.h>
#include <linux/bpf.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/ioctl.h>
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
  EXPECT_TRUE(eventually([] { return count_hooks() == 0; }));
}

TEST(SilenceWatch, AgentsShareOneHookWhichOutlivesItsMaker) { std::thread(check_shared_hook).join(); }

// From now on, each attachment by this thread or its offspring waits for an answer through the result.
os::Fd hold_up_attachments() {
  sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                         BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_bpf, 0, 3),
                         BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args)),
                         BPF_JUMP(BPF_JMP | BPF_JEQ, BPF_RAW_TRACEPOINT_OPEN, 0, 1),
                         BPF_STMT(BPF_RET, SECCOMP_RET_USER_NOTIF),
                         BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  const sock_fprog filter{std::size(rules), rules};
  return os::Fd(static_cast<int>(
      syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &filter)));
}

void let_one_attach(int gate) {
  seccomp_notif call{};
  ASSERT_EQ(ioctl(gate, SECCOMP_IOCTL_NOTIF_RECV, &call), 0);
  seccomp_notif_resp answer{.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
  ASSERT_EQ(ioctl(gate, SECCOMP_IOCTL_NOTIF_SEND, &answer), 0);
}

void check_slow_attachment() {
  ASSERT_EQ(unshare(CLONE_NEWNET), 0);
  const Puppet child([] { execlp("sleep", "sleep", "120", nullptr); });
  SilenceWatch watch;
  const os::Fd gate = hold_up_attachments();
  ASSERT_TRUE(gate);
  for (int hook = 0; hook < 3; ++hook) {
    EXPECT_FALSE(watch.begin(1, child.memory(), {}));
    EXPECT_FALSE(watch.is_silent(1, {}));
    let_one_attach(gate.get());
  }
  EXPECT_TRUE(eventually([&] { return watch.begin(1, child.memory(), {}) && watch.is_silent(1, {}); }));
}

TEST(SilenceWatch, DoesWithoutHooksWhileTheKernelHoldsThemUp) { std::thread(check_slow_attachment).join(); }

}  // namespace
}  // namespace keyspan::pager
