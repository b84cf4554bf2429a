#pragma once

// A signal whose thread waits at a latch has not been seen to arrive. So a repeat of it may merge with it,
// wherever Linux would merge that repeat with a pending one.

#include <csignal>
#include <cstdint>

namespace keyspan::programs {

inline constexpr int32_t kAlarmTimer = -1;  // in place of an id from timer_create

constexpr int32_t timer_of(const siginfo_t& info) {
  return info.si_code == SI_TIMER ? info.si_timerid : kAlarmTimer;
}

// Unlike a tick from timer_create, it carries no count that a merge would falsify.
constexpr bool is_alarm_tick(const siginfo_t& info) {
  return info.si_signo == SIGALRM && info.si_code == SI_KERNEL;
}

constexpr bool is_for_one_thread(const siginfo_t& info) { return info.si_code == SI_TKILL; }

// These come from the thread's own instructions, and can neither merge nor be put off.
constexpr bool is_fault(int signal) {
  return signal == SIGILL || signal == SIGTRAP || signal == SIGABRT || signal == SIGBUS || signal == SIGFPE ||
         signal == SIGSEGV || signal == SIGSYS;
}

// Other real-time signals queue.
constexpr bool can_merge(const siginfo_t& info) {
  return !is_fault(info.si_signo) && (info.si_signo < __SIGRTMIN || info.si_code == SI_TIMER);
}

// Among threads, the kernel gives a repeat to another thread if the waiting one blocks it. So such a signal
// is unblocked during the wait. Not so one whose repeats have counts or values, which only another thread can
// keep.
constexpr bool waits_unblocked(const siginfo_t& info) {
  return can_merge(info) && info.si_code != SI_TIMER && !is_for_one_thread(info);
}

constexpr bool would_merge(const siginfo_t& first, const siginfo_t& repeat) {
  return first.si_signo == repeat.si_signo && can_merge(first) && can_merge(repeat) &&
         timer_of(first) == timer_of(repeat) && is_for_one_thread(first) == is_for_one_thread(repeat);
}

}  // namespace keyspan::programs
