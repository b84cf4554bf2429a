#include "spread/agent/rights.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "abi/io_priority.h"
#include "os/pidfd.h"
#include "os/proc.h"
#include "spread/agent/cgroup_limits.h"
#include "spread/processors.h"

namespace keyspan::agent {
namespace {

void require(bool holds, const char* otherwise) {
  if (!holds) throw std::runtime_error(otherwise);
}

// Of a status file.
std::string field_of(const std::string& status, std::string_view name) {
  const std::string label = fmt::format("\n{}:\t", name);
  const size_t at = status.find(label);
  require(at != std::string::npos, "its status cannot be read");
  return status.substr(at + label.size(), status.find('\n', at + 1) - at - label.size());
}

uint64_t number_of(const std::string& status, std::string_view name, int base) {
  return std::stoull(field_of(status, name), nullptr, base);
}

std::array<uint64_t, 3> root_of(pid_t process) {
  struct statx root{};
  os::must(
      statx(AT_FDCWD, fmt::format("/proc/{}/root", process).c_str(), AT_STATX_DONT_SYNC, STATX_INO, &root),
      "cannot find its root folder");
  return {root.stx_dev_major, root.stx_dev_minor, root.stx_ino};
}

bool shares_namespace(pid_t process, const char* kind) {
  return programs::proc::namespace_of(process, kind) == programs::proc::namespace_of(getpid(), kind);
}

void check_confinement(const programs::Peer& peer, const std::string& status) {
  const pid_t process = peer.ids.pid;
  static std::string own;  // what is compared here never changes
  if (own.empty()) own = os::read_proc(getpid(), "status");
  const auto is_all = [&](const char* name, uint32_t id) {
    return field_of(status, name) == fmt::format("{0}\t{0}\t{0}\t{0}", id);
  };
  require(is_all("Uid", peer.ids.uid) && is_all("Gid", peer.ids.gid), "its real and effective ids differ");
  const uint64_t after_exec = peer.ids.uid == 0 ? number_of(status, "CapBnd", 16) : 0;
  require(number_of(status, "CapPrm", 16) == after_exec, "its capabilities are not its user's usual ones");
  require(shares_namespace(process, "user") && root_of(process) == root_of(getpid()), "it is in a container");
  require(field_of(status, "NoNewPrivs") == field_of(own, "NoNewPrivs"),
          "it may gain no privileges, as in a sandbox");
  require(number_of(status, "Seccomp_filters", 10) <= number_of(own, "Seccomp_filters", 10) + 1,
          "it has a seccomp filter besides Keyspan's");
  require(os::read_proc(process, "attr/current") == os::read_proc(getpid(), "attr/current"),
          "its security label is not the agent's");
}

// The table has a line of headings, and columns of fixed width.
decltype(spread::Rights::limits) limits_of(pid_t process) {
  constexpr size_t kSoftColumn = 26;
  constexpr size_t kHardColumn = 47;
  const std::vector<std::string> lines = absl::StrSplit(os::read_proc(process, "limits"), '\n');
  require(lines.size() > RLIM_NLIMITS, "its limits cannot be read");
  const auto limit = [](const std::string& text) -> uint64_t {
    return text.starts_with("unlimited") ? RLIM_INFINITY : std::stoull(text);
  };
  decltype(spread::Rights::limits) limits;
  for (size_t i = 0; i < limits.size(); ++i)
    limits[i] = {limit(lines[i + 1].substr(kSoftColumn)), limit(lines[i + 1].substr(kHardColumn))};
  return limits;
}

}  // namespace

spread::Rights rights_to_carry(const programs::Peer& peer, bool is_local_cluster) {
  const pid_t process = peer.ids.pid;
  const std::string status = os::read_proc(process, "status");
  check_confinement(peer, status);
  // A local cluster's agents have a network of their own.
  require(is_local_cluster || shares_namespace(process, "net"), "it has a network namespace of its own");
  sched_param priority{};
  os::must(sched_getparam(process, &priority), "cannot read its priority");
  spread::Rights rights{.uid = peer.ids.uid,
                        .gid = peer.ids.gid,
                        .groups = peer.groups,
                        .capability_bound = number_of(status, "CapBnd", 16),
                        .nice = getpriority(PRIO_PROCESS, process),
                        .policy = sched_getscheduler(process),
                        .priority = priority.sched_priority,
                        .oom_score = os::read_proc(process, "oom_score_adj"),
                        .network_of = is_local_cluster ? process : 0};
  require(!rights.oom_score.empty(), "its oom_score_adj cannot be read");
  rights.io_priority =
      os::must(syscall(SYS_ioprio_get, abi::kIoPriorityOfProcess, process), "cannot read its priority");
  rights.cgroups = cgroups_to_carry(process);
  rights.processors = spread::processors_of(process);
  rights.is_bound = !std::ranges::includes(rights.processors, spread::processors_of(0));
  rights.limits = limits_of(process);
  require(!os::has_ended(peer.pidfd.get()), "it has ended");  // or else that was about another process
  return rights;
}

}  // namespace keyspan::agent
