#pragma once

#include <sys/types.h>

#include <memory>
#include <vector>

#include "os/workers.h"

namespace keyspan::pager {

// Lifting userfaultfd's protection leaves a shared page's entry read-only, so the process would take a minor
// fault on each page, for many times the cost of writing it. Workers take those faults ahead of it.
//
// While it does, a worker holds the pages and keeps the address space alive. One for each address space.
class WriteBits {
 public:
  WriteBits() = default;
  WriteBits(const WriteBits&) = delete;
  ~WriteBits() { cancel(0, UINT64_MAX); }

  // The pages are mapped and no longer protected.
  void add(uint64_t start, uint64_t end);

  // Has `workers` go through what has been added, and change no byte. `process` is a host pid, or 0.
  void restore(os::Workers& workers, pid_t process);

  // Call before pages are protected again, or a worker would fault on them as if it meant to write.
  void cancel(uint64_t start, uint64_t end);

  // Lets the workers that are at it finish.
  void settle();

 private:
  struct Job;

  std::vector<std::shared_ptr<Job>> added_;
  std::vector<std::shared_ptr<Job>> jobs_;
};

}  // namespace keyspan::pager
