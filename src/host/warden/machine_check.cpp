#include <fcntl.h>
#include <fmt/format.h>
#include <linux/capability.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <sys/wait.h>

#include <cstring>
#include <fstream>

#include "fuse/mount.h"
#include "os/userfault_features.h"
#include "warden/cgroups.h"
#include "warden/exit_gate.h"
#include "warden/warden.h"

namespace keyspan::warden {
namespace {

constexpr char kOtherKernel[] =
    "boot Linux 6.8 or later, such as Debian 12's linux-image-6.12-amd64, Ubuntu 22.04's "
    "linux-generic-hwe-22.04, or on EL9 UEK 8 or ELRepo's kernel-ml";

void require(bool condition, std::string_view otherwise) {
  if (!condition) throw std::runtime_error(std::string(otherwise));
}

void check_privileges() {
  require(geteuid() == 0, "a node needs root, to make namespaces and guard pages; use sudo");
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> held{};
  os::must(syscall(SYS_capget, &header, held.data()), "cannot read capabilities");
  const std::pair<int, const char*> needed[] = {{CAP_SYS_ADMIN, "SYS_ADMIN"},
                                                {CAP_SYS_NICE, "SYS_NICE"},
                                                {CAP_SYS_PTRACE, "SYS_PTRACE"},
                                                {CAP_KILL, "KILL"}};
  for (const auto& [capability, name] : needed) {
    require((held[0].effective & CAP_TO_MASK(capability)) != 0,
            fmt::format("a node needs CAP_{}; grant it, or run outside the container", name));
  }
}

void check_namespaces() {
  require(syscall(SYS_clone3, nullptr, 0) < 0 && errno == EINVAL,
          "clone3 is filtered out; run keyspand with no seccomp profile");
  require(access("/proc/self/ns/pid", F_OK) == 0 && access("/proc/sys/kernel/sem", F_OK) == 0,
          "namespaces are missing; use a kernel with CONFIG_PID_NS, CONFIG_IPC_NS and CONFIG_SYSVIPC");
  require(
      access("/proc/sys/kernel/ns_last_pid", W_OK) == 0,
      "/proc/sys/kernel/ns_last_pid cannot be written; use a kernel with CONFIG_CHECKPOINT_RESTORE and mount "
      "/proc/sys read-write");
}

// Some kernels give each pid namespace a limit of its own, so a new one is asked. With no right to make one,
// this process's limit stands for it.
void check_pid_limit() {
  const auto is_too_low = [](void*) {
    std::array<char, 16> limit{};
    const os::Fd file(open("/proc/sys/kernel/pid_max", O_RDONLY | O_CLOEXEC));
    return read(file.get(), limit.data(), limit.size() - 1) > 0 &&
                   strtol(limit.data(), nullptr, 10) >= 4194304
               ? 0
               : 1;
  };
  alignas(16) std::array<char, 1 << 16> stack{};
  int status = is_too_low(nullptr);
  if (const pid_t child =
          status == 0 ? 0 : clone(is_too_low, stack.data() + stack.size(), CLONE_NEWPID, nullptr);
      child > 0)
    waitpid(child, &status, __WALL);
  require(status == 0, "the cluster's pids do not fit; set the sysctl kernel.pid_max to 4194304");
}

void check_seccomp() {
  require(access("/proc/sys/kernel/seccomp/actions_avail", F_OK) == 0,
          "raw system calls cannot be caught; use a kernel with CONFIG_SECCOMP_FILTER");
}

void check_userfaultfd() {
  const os::Fd device(open("/dev/userfaultfd", O_RDWR | O_CLOEXEC));
  require(bool(device),
          "/dev/userfaultfd cannot be opened, so pages cannot be guarded; use a kernel with "
          "CONFIG_USERFAULTFD, as root");
  const os::Fd faults(ioctl(device.get(), USERFAULTFD_IOC_NEW, O_CLOEXEC));
  // A request for a missing feature need not fail: EL9 only leaves its bit out of the answer.
  uffdio_api api{.api = UFFD_API};
  os::must(ioctl(faults.get(), UFFDIO_API, &api), "cannot ask userfaultfd for its features");
  const uint64_t missing = os::kUserfaultFeatures & ~api.features;
  require((missing & UFFD_FEATURE_WP_HUGETLBFS_SHMEM) == 0,
          fmt::format("this kernel cannot write-protect shared memory (CONFIG_PTE_MARKER_UFFD_WP is off); {}",
                      kOtherKernel));
  require(missing == 0,
          fmt::format("this kernel's userfaultfd lacks the features {:#x}; {}", missing, kOtherKernel));
}

void check_cgroups() {
  const std::filesystem::path cgroups = cgroup_root();
  require(
      access(cgroups.c_str(), W_OK) == 0,
      fmt::format("{} is read-only, so programs cannot be frozen; mount it read-write", cgroups.string()));
}

void check_shim() {
  require(exists(shim_path()),
          fmt::format("the shim {} is missing; run `make`, or install Keyspan again", shim_path().string()));
}

constexpr Requirement kRequirements[] = {
    {"privileges", check_privileges}, {"namespaces", check_namespaces},   {"pids", check_pid_limit},
    {"seccomp", check_seccomp},       {"userfaultfd", check_userfaultfd}, {"cgroups", check_cgroups},
    {"fuse", fuse::check_kernel},     {"exits", check_accounting},        {"shim", check_shim},
};

}  // namespace

std::filesystem::path shim_path() {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path() / "lib/libkeyspan.so";
}

std::span<const Requirement> requirements() { return kRequirements; }

// Unique mount ids are the newest feature in use.
void check_kernel() {
  constexpr unsigned kUniqueMountId = 0x4000;  // STATX_MNT_ID_UNIQUE
  utsname kernel{};
  uname(&kernel);
  struct statx root{};
  require(statx(AT_FDCWD, "/", 0, kUniqueMountId, &root) == 0 && (root.stx_mask & kUniqueMountId) != 0,
          fmt::format("Linux {} is too old (it has no unique mount ids); {}", kernel.release, kOtherKernel));
}

void check_machine() {
  check_kernel();
  for (const Requirement& requirement : kRequirements) requirement.check();
}

}  // namespace keyspan::warden
