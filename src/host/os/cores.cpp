#include "os/cores.h"

#include <sched.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace keyspan::os {

// Every ancestor's cap binds. One that says "max" does not parse.
size_t usable_cores(const std::filesystem::path& root) {
  cpu_set_t allowed;
  size_t cores = sched_getaffinity(0, sizeof(allowed), &allowed) == 0 ? CPU_COUNT(&allowed) : CPU_SETSIZE;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with("0::")) continue;
    std::filesystem::path group = root / "sys/fs/cgroup";
    for (const std::filesystem::path& part : std::filesystem::path(line.substr(3))) {
      group /= part.relative_path();
      size_t time = 0;
      size_t period = 0;
      if (std::ifstream(group / "cpu.max") >> time >> period && period > 0)
        cores = std::clamp<size_t>(time / period, 1, cores);
    }
  }
  return cores;
}

}  // namespace keyspan::os
