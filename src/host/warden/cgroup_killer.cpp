#include "warden/cgroup_killer.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/timerfd.h>

#include <array>
#include <string_view>

namespace keyspan::warden {
namespace {

constexpr int kPeriodMs = 50;

os::Fd events_of(const os::Fd& cgroup) {
  return os::Fd(openat(cgroup.get(), "cgroup.events", O_RDONLY | O_CLOEXEC));
}

ino_t id_of(const os::Fd& cgroup) {
  struct stat status{};
  fstat(cgroup.get(), &status);
  return status.st_ino;
}

// This also takes back an expiry.
void set_timer(const os::Fd& timer, bool is_on) {
  const itimerspec once{.it_value = {.tv_nsec = is_on ? kPeriodMs * 1'000'000L : 0}};
  timerfd_settime(timer.get(), 0, &once, nullptr);
}

}  // namespace

bool is_populated(const os::Fd& events_file) {
  std::array<char, 64> text{};
  if (!events_file || pread(events_file.get(), text.data(), text.size() - 1, 0) <= 0) {
    return errno != ENODEV && errno != ENOENT;  // these mean that it was removed
  }
  return std::string_view(text.data()).starts_with("populated 1");
}

bool has_members(const os::Fd& cgroup) { return is_populated(events_of(cgroup)); }

bool kill_members(const os::Fd& cgroup) {
  const os::Fd kill(openat(cgroup.get(), "cgroup.kill", O_WRONLY | O_CLOEXEC));
  return kill && write(kill.get(), "1", 1) == 1;
}

CgroupKiller::CgroupKiller()
    : timer_(os::must(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "cannot make a timer")) {}

bool CgroupKiller::begin(const os::Fd& cgroup) {
  if (os::Fd own(fcntl(cgroup.get(), F_DUPFD_CLOEXEC, 0)); own) {
    if (cgroups_.empty()) set_timer(timer_, true);
    cgroups_.push_back(std::move(own));
  }
  return kill_members(cgroup);
}

void CgroupKiller::repeat() {
  std::erase_if(cgroups_, [](const os::Fd& cgroup) { return !has_members(cgroup); });
  for (const os::Fd& cgroup : cgroups_) kill_members(cgroup);
  set_timer(timer_, !cgroups_.empty());
}

void CgroupKiller::end(const os::Fd& cgroup) {
  if (std::erase_if(cgroups_, [&](const os::Fd& each) { return id_of(each) == id_of(cgroup); }) != 0)
    kill_members(cgroup);
}

void CgroupKiller::finish() {
  for (repeat(); !cgroups_.empty(); repeat()) {
    const os::Fd events = events_of(cgroups_.front());
    pollfd emptied{events.get(), POLLPRI};
    if (is_populated(events)) poll(&emptied, 1, kPeriodMs);
  }
}

}  // namespace keyspan::warden
