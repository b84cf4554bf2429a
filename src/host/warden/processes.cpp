#include "warden/processes.h"

#include <linux/sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "warden/lines.h"

namespace keyspan::warden {

pid_t clone_sharing_descriptors(uint64_t more_flags, int& pidfd, int cgroup) {
  clone_args arguments{.flags = CLONE_FILES | CLONE_PIDFD | more_flags,
                       .pidfd = reinterpret_cast<uint64_t>(&pidfd),
                       .cgroup = static_cast<uint64_t>(cgroup)};
  return syscall(SYS_clone3, &arguments, sizeof arguments);
}

void give_up(Control& control, const char* step) {
  control.failed_errno = errno;
  control.failed_step = step;
  _exit(1);
}

pid_t start_namespace(Control& control, int& pidfd) {
  const pid_t child =
      clone_sharing_descriptors(CLONE_NEWPID | CLONE_INTO_CGROUP, pidfd, control.guards_group);
  if (child >= 0) return child;
  pidfd = -1;
  give_up(control, errno == EAGAIN
                       ? "cannot start init"
                       : "cannot make a pid namespace (raise the sysctl user.max_pid_namespaces)");
}

void keep_only(std::initializer_list<int> descriptors) {
  close_range(std::max(descriptors) + 1, ~0U, CLOSE_RANGE_UNSHARE);
  // ThreadSanitizer would take a close() for one in the table that this process has just left.
  for (int descriptor = std::max(descriptors); descriptor >= 0; --descriptor) {
    if (std::ranges::count(descriptors, descriptor) == 0) close_range(descriptor, descriptor, 0);
  }
}

void take_name(const char* name) {
  prctl(PR_SET_NAME, name);
  std::array<char, 4096> words;
  const os::Fd file(open("/proc/self/cmdline", O_RDONLY | O_CLOEXEC));
  std::fill_n(program_invocation_name, read(file.get(), words.data(), words.size()), '\0');
}

// To populate everything would copy the agent's heap, so the rest is locked as it is used.
void stay_in_memory(const Control& control) {
  mlockall(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT);
  for_each_mapping([](std::span<std::byte> mapping, std::string_view line) {
    const bool is_private_file = line[line.find(' ') + 4] == 'p' && line.find('/') != std::string_view::npos;
    if (is_private_file) mlock(mapping.data(), mapping.size());
  });
  mlock(&control, sizeof control);
  mlock(&errno, sizeof errno);
}

sigset_t catch_wakers() {
  sigset_t others;
  sigfillset(&others);
  for (const int waker : {SIGCHLD, kWakeInit}) {
    signal(waker, [](int) {});
    sigdelset(&others, waker);
  }
  return others;
}

pid_t own_pid_max() {
  pid_t limit = 0;
  for_each_line(AT_FDCWD, kPidMaxFile,
                [&](std::string_view line) { std::from_chars(line.begin(), line.end(), limit); });
  return limit;
}

}  // namespace keyspan::warden
