#include <fmt/format.h>
#include <linux/capability.h>
#include <sys/syscall.h>
#include <sys/utsname.h>

#include <cstring>

#include "warden/groups.h"
#include "warden/warden.h"

namespace keyspan::warden {
namespace {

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

// The pager's PROCMAP_QUERY is the newest feature in use.
void check_kernel_version() {
  utsname system{};
  uname(&system);
  require(strverscmp(system.release, "6.11") >= 0,
          fmt::format("Linux {} is too old; use 6.11 or later (on Debian 12, from bookworm-backports)",
                      system.release));
}

}  // namespace

std::filesystem::path shim_path() {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path() / "lib/libkeyspan.so";
}

void check_machine() {
  check_privileges();
  check_kernel_version();
  require(syscall(SYS_clone3, nullptr, 0) < 0 && errno == EINVAL,
          "clone3 is filtered out; run keyspand with no seccomp profile");
  require(
      access("/proc/sys/kernel/ns_last_pid", W_OK) == 0,
      "/proc/sys/kernel/ns_last_pid cannot be written; use a kernel with CONFIG_CHECKPOINT_RESTORE and mount "
      "/proc/sys read-write");
  require(access("/dev/userfaultfd", R_OK | W_OK) == 0,
          "/dev/userfaultfd is missing, so pages cannot be guarded; use a kernel with CONFIG_USERFAULTFD");
  const std::filesystem::path cgroups = cgroup_root();
  require(
      access(cgroups.c_str(), W_OK) == 0,
      fmt::format("{} is read-only, so programs cannot be frozen; mount it read-write", cgroups.string()));
  require(exists(shim_path()),
          fmt::format("the shim {} is missing; run `make`, or install Keyspan again", shim_path().string()));
}

}  // namespace keyspan::warden
