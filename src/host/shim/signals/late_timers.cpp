#include "shim/signals/late_timers.h"

#include <sys/time.h>

#include <utility>

#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/kernel.h"

namespace keyspan::shim {
namespace {

using programs::FiredTimer;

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
  return id == FiredTimer::kAlarm ? time_left<itimerval>(SYS_getitimer, ITIMER_REAL)
                                  : time_left<itimerspec>(SYS_timer_gettime, id);
}

// A timer that repeats would lose its phase.
bool can_put_off(const FiredTimer& timer) {
  return timer.signal != 0 && !may_have_own_filter() && time_left(timer.id) == 0;
}

void set_again(Seat& seat) {
  const FiredTimer timer = std::exchange(seat.slot->fired, {});
  const itimerval alarm{.it_value = {0, timer.respite / kMicrosecond}};
  const itimerspec other{.it_value = {0, timer.respite}};
  seat.late_timer_earliest = now() + timer.respite - 2 * kMicrosecond;  // an alarm is rounded, twice
  timer.id == FiredTimer::kAlarm ? raw(SYS_setitimer, ITIMER_REAL, &alarm, nullptr)
                                 : raw(SYS_timer_settime, timer.id, 0, &other, nullptr);
  seat.late_timer = timer.id;
  seat.late_timer_due = now() + timer.respite;
}

}  // namespace

bool put_off_timer(Seat& seat, int signal) {
  if (seat.slot->fired.signal != signal || !can_put_off(seat.slot->fired)) return false;
  set_again(seat);
  return true;
}

void put_off_pending_timer() {
  Seat* seat = own_seat();
  if (seat == nullptr || !can_put_off(seat->slot->fired)) return;
  const SignalSet wanted = signal_bit(seat->slot->fired.signal);
  const timespec at_once{};
  if (!failed(marked(SYS_rt_sigtimedwait, &wanted, nullptr, &at_once, sizeof(wanted)))) set_again(*seat);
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

}  // namespace keyspan::shim
