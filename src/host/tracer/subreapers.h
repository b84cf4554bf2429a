#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>

namespace keyspan::tracer {

// The job's processes that have asked to adopt their descendants' orphans. A spread worker's orphans stay on
// its node, where no such process could adopt them, so it is not spread.
class Subreapers {
 public:
  // For each PR_SET_CHILD_SUBREAPER.
  void note(pid_t thread, bool adopts);

  // Whether it is one, or descends from one.
  bool cover(pid_t process) const;

 private:
  std::map<pid_t, uint64_t> births_;
};

}  // namespace keyspan::tracer
