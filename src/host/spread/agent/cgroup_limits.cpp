#include "spread/agent/cgroup_limits.h"

#include <absl/strings/str_split.h>
#include <bpf/bpf.h>
#include <fmt/format.h>

#include <fstream>

#include "os/proc.h"
#include "warden/cgroups.h"

namespace keyspan::agent {
namespace {

namespace fs = std::filesystem;

// Those of version 2, and then of version 1.
constexpr std::string_view kLimits[] = {"memory.max",
                                        "memory.high",
                                        "memory.swap.max",
                                        "cpu.max",
                                        "cpuset.cpus",
                                        "cpuset.mems",
                                        "io.max",
                                        "pids.max",
                                        "hugetlb.2MB.max",
                                        "hugetlb.1GB.max",
                                        "memory.limit_in_bytes",
                                        "memory.memsw.limit_in_bytes",
                                        "cpu.cfs_quota_us",
                                        "devices.list",
                                        "blkio.throttle.read_bps_device",
                                        "blkio.throttle.write_bps_device",
                                        "blkio.throttle.read_iops_device",
                                        "blkio.throttle.write_iops_device"};

constexpr std::string_view kUnlimited[] = {"max", "-1", "92233720368", "a *:* rwm"};

// Version 2 restricts devices and addresses through BPF programs.
constexpr bpf_attach_type kFilters[] = {BPF_CGROUP_DEVICE,      BPF_CGROUP_INET_INGRESS,
                                        BPF_CGROUP_INET_EGRESS, BPF_CGROUP_INET_SOCK_CREATE,
                                        BPF_CGROUP_INET4_BIND,  BPF_CGROUP_INET4_CONNECT};

std::string first_line(const fs::path& file) {
  std::string line;
  std::getline(std::ifstream(file), line);
  return line;
}

// systemd gives each user and service 15% of the machine's tasks or more. The node's own range of pids is a
// guard of that kind.
bool is_usual_guard(const std::string& tasks) {
  static const uint64_t machines = std::min(std::stoull(first_line("/proc/sys/kernel/pid_max")),
                                            std::stoull(first_line("/proc/sys/kernel/threads-max")));
  return std::stoull(tasks) >= machines / 10;
}

// Names a limit that the cgroup has, and that is not `shared`'s too. Empty if there is none.
std::string_view limit_of(const fs::path& cgroup, const fs::path& shared) {
  for (const std::string_view name : kLimits) {
    const std::string value = first_line(cgroup / name);
    const auto begins_it = [&](std::string_view word) { return value.starts_with(word); };
    if (value.empty() || std::ranges::any_of(kUnlimited, begins_it)) continue;
    if (name == "pids.max" ? !is_usual_guard(value) : value != first_line(shared / name)) return name;
  }
  const os::Fd folder(os::must(open(cgroup.c_str(), O_RDONLY | O_CLOEXEC), "cannot examine its cgroup"));
  for (const bpf_attach_type kind : kFilters) {
    if (uint32_t count = 0;
        bpf_prog_query(folder.get(), kind, 0, nullptr, nullptr, &count) == 0 && count != 0)
      return kind == BPF_CGROUP_DEVICE ? "a filter of devices" : "a filter of the network";
  }
  return {};
}

// By the controllers of each hierarchy, which for version 2 are none.
std::map<std::string, fs::path> cgroups_of(pid_t process) {
  std::map<std::string, fs::path> found;
  for (const absl::string_view line :
       absl::StrSplit(os::read_proc(process, "cgroup"), '\n', absl::SkipEmpty())) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (!fields.at(1).starts_with("name=")) found[fields[1]] = fs::path(fields.at(2)).relative_path();
  }
  return found;
}

// Slurm keeps a job's steps in one cgroup, and one of them is for processes that it has not started itself.
bool is_step_of(const fs::path& job, const std::string& name) {
  return name.starts_with("step_") && job.native().find("slurm") != std::string::npos;
}

}  // namespace

std::vector<std::string> cgroups_to_carry(pid_t process) {
  std::vector<std::string> carried;
  std::map<std::string, fs::path> agents = cgroups_of(getpid());
  for (const auto& [controllers, path] : cgroups_of(process)) {
    const fs::path& own = agents[controllers];
    const auto first_apart = std::mismatch(path.begin(), path.end(), own.begin(), own.end()).first;
    fs::path shared = controllers.empty() ? warden::cgroup_root() : "/sys/fs/cgroup" / fs::path(controllers);
    for (auto name = path.begin(); name != first_apart; ++name) shared /= *name;
    fs::path cgroup = shared;
    fs::path job;
    std::string limit;
    for (auto name = first_apart; name != path.end(); ++name) {
      if (job.empty() && is_step_of(cgroup, *name)) job = cgroup;
      cgroup /= *name;
      if (limit.empty()) limit = limit_of(cgroup, shared);
    }
    // Version 1 does not show the single devices that it denies, so any such cgroup may be a limit.
    if (limit.empty() && (cgroup == shared || !exists(cgroup / "devices.list"))) continue;
    if (job.empty() && !limit.empty())
      throw std::runtime_error(fmt::format("its cgroup limits it with {}", limit));
    const char* step = controllers.empty() ? "step_extern/user/task_special" : "step_extern";
    carried.push_back(job.empty() ? cgroup : job / step);
  }
  return carried;
}

}  // namespace keyspan::agent
