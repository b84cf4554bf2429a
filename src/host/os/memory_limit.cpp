#include "os/memory_limit.h"

#include <sys/resource.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace keyspan::os {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kUnlimited = int64_t{1} << 56;

// A missing file, or "max", is no limit.
int64_t number_in(const fs::path& file) {
  int64_t number = 0;
  return std::ifstream(file) >> number ? number : kUnlimited;
}

int64_t machine_limit(const fs::path& root) {
  const bool strict = number_in(root / "proc/sys/vm/overcommit_memory") == 2;
  int64_t limit = kUnlimited;
  std::ifstream meminfo(root / "proc/meminfo");
  std::string name;
  for (std::string rest; meminfo >> name && std::getline(meminfo, rest);) {
    if (name == "MemTotal:" || (strict && name == "CommitLimit:"))
      limit = std::min<int64_t>(limit, std::stoll(rest) * 1024);
  }
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA}) {
    rlimit own{};
    getrlimit(resource, &own);
    limit = static_cast<int64_t>(std::min<rlim_t>(limit, own.rlim_cur));
  }
  return limit;
}

}  // namespace

// Lines are ID:CONTROLLERS:PATH, and those of version 2 name no controller. Every ancestor's limit binds.
int64_t cgroup_limit(const fs::path& root) {
  int64_t limit = kUnlimited;
  std::ifstream groups(root / "proc/self/cgroup");
  std::string id;
  std::string controllers;
  for (std::string path; std::getline(groups, id, ':') && std::getline(groups, controllers, ':') &&
                         std::getline(groups, path);) {
    if (!controllers.empty() && controllers != "memory") continue;
    fs::path group = root / "sys/fs/cgroup" / controllers;
    for (const fs::path& part : fs::path(path)) {
      group /= part.relative_path();
      for (const char* file : {"memory.max", "memory.high", "memory.limit_in_bytes"})
        limit = std::min(limit, number_in(group / file));
    }
  }
  return limit;
}

int64_t memory_limit(double share, const fs::path& root) {
  return std::min(cgroup_limit(root), static_cast<int64_t>(static_cast<double>(machine_limit(root)) * share));
}

bool exceeds_memory(uint64_t bytes, const fs::path& root) {
  struct sysinfo machine{};
  sysinfo(&machine);
  return bytes > (machine.totalram + machine.totalswap) * machine.mem_unit &&
         number_in(root / "proc/sys/vm/overcommit_memory") != 1;
}

}  // namespace keyspan::os
