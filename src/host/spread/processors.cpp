#include "spread/processors.h"

#include <sched.h>

#include <numeric>

#include "os/fd.h"

namespace keyspan::spread {

std::vector<uint16_t> processors_of(pid_t process) {
  cpu_set_t allowed;
  os::must(sched_getaffinity(process, sizeof allowed, &allowed), "cannot read its processors");
  std::vector<uint16_t> numbers;
  for (uint16_t number = 0; number < CPU_SETSIZE; ++number) {
    if (CPU_ISSET(number, &allowed)) numbers.push_back(number);
  }
  return numbers;
}

namespace {

// Gives those that the kernel has granted.
std::vector<uint16_t> bind_to(const std::vector<uint16_t>& numbers) {
  cpu_set_t wanted{};
  for (const uint16_t number : numbers) CPU_SET(number, &wanted);
  return sched_setaffinity(0, sizeof wanted, &wanted) == 0 ? processors_of(0) : std::vector<uint16_t>();
}

}  // namespace

void take_processors(const Rights& rights) {
  if (!rights.is_bound) {
    std::vector<uint16_t> both = processors_of(0);
    both.insert(both.end(), rights.processors.begin(), rights.processors.end());
    return void(bind_to(both));
  }
  if (bind_to(rights.processors) == rights.processors) return;
  if (rights.cgroups.empty()) throw std::runtime_error("it cannot have the processors that it is bound to");
  std::vector<uint16_t> all(CPU_SETSIZE);
  std::iota(all.begin(), all.end(), 0);
  std::vector<uint16_t> jobs = bind_to(all);
  jobs.resize(std::min(jobs.size(), rights.processors.size()));
  if (bind_to(jobs).empty()) throw std::runtime_error("it cannot have its job's processors");
}

}  // namespace keyspan::spread
