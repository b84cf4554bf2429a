#include "os/spare_cores.h"

#include <fcntl.h>
#include <sched.h>

#include <cstdio>

namespace keyspan::os {

SpareCores::SpareCores() : load_(must(open("/proc/loadavg", O_RDONLY | O_CLOEXEC), "open /proc/loadavg")) {
  cpu_set_t allowed;
  must(sched_getaffinity(0, sizeof(allowed), &allowed), "count this process's cores");
  cores_ = CPU_COUNT(&allowed);
}

bool SpareCores::any(Time now) {
  if (now < next_look_) return any_;
  next_look_ = now + 100us;
  char line[128] = {};
  int runnable = 0;  // the caller included
  any_ = pread(load_.get(), line, sizeof(line) - 1, 0) > 0 &&
         std::sscanf(line, "%*s %*s %*s %d", &runnable) == 1 && runnable < cores_;
  return any_;
}

}  // namespace keyspan::os
