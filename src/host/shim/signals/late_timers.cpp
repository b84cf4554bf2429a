#include "shim/signals/late_timers.h"

#include <sys/time.h>

#include <algorithm>
#include <utility>

#include "abi/signal_repeats.h"
#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/kernel.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

using programs::timer_of;

constexpr int32_t kAlarm = programs::kAlarmTimer;

constexpr int64_t kMicrosecond = 1000, kMillisecond = 1000 * kMicrosecond, kSecond = 1000 * kMillisecond;

int64_t in_nanoseconds(timespec time) { return time.tv_sec * kSecond + time.tv_nsec; }
int64_t in_nanoseconds(timeval time) { return time.tv_sec * kSecond + time.tv_usec * kMicrosecond; }

int64_t now() {
  timespec time{};
  raw(SYS_clock_gettime, CLOCK_MONOTONIC, &time);
  return in_nanoseconds(time);
}

// 0 if it is not set. Empty if it repeats or is gone.
template <class Setting>
std::optional<int64_t> time_left(long call, int32_t id) {
  Setting setting{};
  if (raw(call, id, &setting) != 0 || in_nanoseconds(setting.it_interval) != 0) return std::nullopt;
  return in_nanoseconds(setting.it_value);
}

std::optional<int64_t> time_left(int32_t id) {
  return id == kAlarm ? time_left<itimerval>(SYS_getitimer, ITIMER_REAL)
                      : time_left<itimerspec>(SYS_timer_gettime, id);
}

struct Beat {
  int64_t left;  // until the next tick
  int64_t period;
};

template <class Setting>
Beat beat_of(long call, int32_t id) {
  Setting setting{};
  raw(call, id, &setting);
  return {in_nanoseconds(setting.it_value), in_nanoseconds(setting.it_interval)};
}

// A setting that another thread has just made replaces the late one.
template <class Setting, class Set>
void set_unless_set(const Setting& late, Set set) {
  Setting found{};
  set(&late, &found);
  if (in_nanoseconds(found.it_value) != 0) set(&found, nullptr);
}

}  // namespace

bool is_from_repeating_timer(const siginfo_t& info) {
  return programs::is_from_timer(info) && !time_left(timer_of(info));
}

// One that repeats would lose its phase.
bool can_put_off_timer(const siginfo_t& info) {
  return programs::is_from_timer(info) && !may_have_own_filter() && time_left(timer_of(info)) == 0;
}

void put_off_timer(Seat& seat, const siginfo_t& info) {
  const int32_t id = timer_of(info);
  // On Linux the call might have returned at once, and left the program all the time until the signal.
  const int64_t respite = std::clamp(seat.slot->head_start, kMillisecond, 50 * kMillisecond);
  const itimerval alarm{.it_value = {0, respite / kMicrosecond}};
  const itimerspec other{.it_value = {0, respite}};
  seat.late_timer_earliest = now() + respite - 2 * kMicrosecond;  // an alarm is rounded, twice
  id == kAlarm ? set_unless_set(alarm, [](auto to, auto old) { raw(SYS_setitimer, ITIMER_REAL, to, old); })
               : set_unless_set(other, [id](auto to, auto old) { raw(SYS_timer_settime, id, 0, to, old); });
  seat.late_timer = id;
  seat.late_timer_due = now() + respite;
}

void put_off_due_alarm() {
  const SignalSet alarm = signal_bit(SIGALRM);
  const timespec at_once{};
  siginfo_t info{};
  Seat* seat = own_seat();
  if (seat == nullptr || marked(SYS_rt_sigtimedwait, &alarm, &info, &at_once, sizeof(alarm)) != SIGALRM)
    return;
  can_put_off_timer(info) ? put_off_timer(*seat, info) : put_back(info);
}

std::optional<bool> await_late_timer(Seat& seat) {
  if (seat.late_timer_due == 0) return std::nullopt;
  const int64_t most = std::exchange(seat.late_timer_due, 0) - now();
  const int64_t left = most > 0 ? time_left(seat.late_timer).value_or(0) : 0;
  // If it is due at any other time, the program has set it anew.
  if (left == 0 || left > most || now() + left < seat.late_timer_earliest) return std::nullopt;
  const timespec pause{0, left + kMillisecond};
  return marked(SYS_nanosleep, &pause, nullptr) == -EINTR;
}

bool Calm::lasts() const { return until == kForever || now() < until; }

Calm find_calm(int32_t timer) {
  const int64_t start = now();
  const auto [left, period] = timer == kAlarm ? beat_of<itimerval>(SYS_getitimer, ITIMER_REAL)
                                              : beat_of<itimerspec>(SYS_timer_gettime, timer);
  if (period == 0) return {};
  const int64_t near = std::min(period / 2, 50 * kMillisecond);
  return {start + left - near, {0, left < near ? left + 20 * kMicrosecond : 0}};
}

}  // namespace keyspan::shim
