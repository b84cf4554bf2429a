// A set-user-ID exec clears ambient capabilities, and the caller's word for them cannot be taken. So
// `keyspan run` leaves a stopped child that it traces. The kernel lets no process trace one with capabilities
// that it lacks, and lets such a tracee gain none, so the child's are a proof.

#include <fmt/format.h>
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <array>
#include <fstream>

#include "cli/enter/enter.h"
#include "os/pidfd.h"

namespace keyspan::enter {
namespace {

using CapabilityWords = std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3>;

CapabilityWords capabilities_of(pid_t pid) {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, pid};
  CapabilityWords words{};
  os::must(syscall(SYS_capget, &header, words.data()), "cannot read capabilities");
  return words;
}

// Anyone has every capability in a user namespace of their own. /proc may number processes otherwise than
// the caller does.
bool shares_user_namespace(pid_t pid) {
  const os::Fd process(os::open_pidfd(pid));
  std::ifstream facts(fmt::format("/proc/self/fdinfo/{}", process.get()));
  std::string word;
  while (facts >> word && word != "Pid:") continue;
  struct stat ours{};
  struct stat theirs{};
  return facts >> word && stat("/proc/self/ns/user", &ours) == 0 &&
         stat(fmt::format("/proc/{}/ns/user", word).c_str(), &theirs) == 0 && ours.st_ino == theirs.st_ino;
}

}  // namespace

uint64_t prove_ambient(uint64_t claimed, pid_t voucher) {
  if (claimed == 0) return 0;
  uint64_t proved = 0;
  if (siginfo_t stop; ptrace(PTRACE_GETSIGINFO, voucher, 0, &stop) == 0) {
    const CapabilityWords theirs = capabilities_of(voucher);
    const CapabilityWords ours = capabilities_of(0);
    for (size_t i = 0; i < ours.size() && shares_user_namespace(voucher); ++i)
      proved |= uint64_t{theirs[i].permitted & ours[i].inheritable & ours[i].permitted} << 32 * i;
    kill(voucher, SIGKILL);
    waitpid(voucher, nullptr, __WALL);
  }
  const bool locked = prctl(PR_SET_KEEPCAPS, 0) != 0;  // so that none would outlast giving up root
  if (locked) proved = 0;
  if ((claimed & ~proved) != 0) {
    fmt::print(stderr, "keyspan: the program loses its ambient capabilities; keeping them needs {}\n",
               locked ? "the secure bit keep_caps_locked off" : "ptrace");
  }
  return claimed & proved;
}

void raise_ambient(uint64_t capabilities) {
  CapabilityWords words = capabilities_of(0);
  if (getuid() != 0) {
    for (size_t i = 0; i < words.size(); ++i)
      words[i].effective = words[i].permitted = capabilities >> 32 * i;
    __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3};
    os::must(syscall(SYS_capset, &header, words.data()), "cannot give up capabilities");
  }
  for (unsigned long number = 0; number < 64; ++number) {
    if ((capabilities >> number & 1) != 0)
      os::must(prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, number, 0, 0),
               "cannot keep an ambient capability");
  }
}

}  // namespace keyspan::enter
