#include "profile/adviser.h"

#include <spdlog/spdlog.h>

#include "os/pidfd.h"

namespace keyspan::profile {
namespace {

constexpr std::string_view kAdvice =
    "this job spends most of its time waiting to save shared memory and to write it again. `keyspan profile` "
    "shows where. If the job restarts from a checkpoint after any crash, run it with `--saves lazy`.";

}  // namespace

// Looks keep to a timetable of their own. One that followed a save at once would always find its wait over.
bool Adviser::poll() {
  const Time now = loop_.turn_time();
  if (now < next_look_) return false;
  const bool is_timely = now < next_look_ + SaveAdvice::kBetweenLooks;
  next_look_ = now + SaveAdvice::kBetweenLooks;
  if (!is_timely || std::exchange(saves_, cache_.saves_confirmed()) == cache_.saves_confirmed()) return false;
  const auto see = [&](const programs::Wait& wait) { advice_.see(wait, now); };
  server_.visit_threads(see);
  pager_.visit_threads(see);
  for (const programs::Wait& slow : advice_.end_look(now)) {
    spdlog::info("process {}: {}", slow.pid, kAdvice);
    os::tell_briefly(os::Fd(os::open_pidfd(slow.host_pid)).get(), kAdvice);
  }
  return false;
}

}  // namespace keyspan::profile
