#include "tracer/subreapers.h"

#include "os/proc_stat.h"
#include "tracer/process.h"

namespace keyspan::tracer {
namespace {

uint64_t birth_of(pid_t process) { return os::ProcStat(process).number(os::ProcStat::Birth); }

}  // namespace

void Subreapers::note(pid_t thread, bool adopts) {
  const pid_t process = first_thread(thread);
  std::erase_if(births_, [&](const auto& known) {
    return known.first == process || birth_of(known.first) != known.second;
  });
  if (adopts) births_[process] = birth_of(process);
}

bool Subreapers::cover(pid_t process) const {
  for (; !births_.empty() && process > 1; process = parent_of(process)) {
    const auto known = births_.find(process);
    if (known != births_.end() && known->second == birth_of(process)) return true;
  }
  return false;
}

}  // namespace keyspan::tracer
