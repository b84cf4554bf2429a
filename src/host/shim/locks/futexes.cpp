#include "shim/locks/futexes.h"

#include <gnu/libc-version.h>

#include <algorithm>
#include <ctime>
#include <string_view>

#include "shim/locks/turns.h"
#include "shim/memory/segment_door.h"
#include "shim/memory/segment_link.h"
#include "shim/memory/views.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/own_memory.h"
#include "shim/runtime/process_lock.h"
#include "shim/runtime/questions.h"
#include "shim/signals/cancellation.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

constinit thread_local Turns turns;

// libc reads this clock without a system call, which a sandbox might forbid.
int64_t coarse_nanoseconds() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

bool is_in_segment(uintptr_t word) { return touches_segment(word, sizeof(uint32_t)); }

bool any_shared_in_segment(uintptr_t waiters, uint32_t count) {
  futex_waitv waiter{};
  for (uint32_t i = 0; i < std::min<uint32_t>(count, FUTEX_WAITV_MAX); ++i) {
    if (!OwnMemory().read(waiters + i * sizeof(waiter), &waiter, sizeof(waiter))) return false;
    if ((waiter.flags & FUTEX_PRIVATE_FLAG) == 0 && is_in_segment(waiter.uaddr)) return true;
  }
  return false;
}

// A libc names the robust mutex that it is about to take in the thread's robust list.
bool is_robust_mutex(uintptr_t word) {
  uintptr_t address = 0;
  size_t size = 0;
  robust_list_head head{};
  return raw(SYS_get_robust_list, 0, &address, &size) == 0 &&
         OwnMemory().read(address, &head, sizeof(head)) &&
         reinterpret_cast<uintptr_t>(head.list_op_pending) + head.futex_offset == word;
}

std::optional<long> refuse_if(bool refused) {
  if (!refused) return std::nullopt;
  warn("this futex operation on shared memory is refused: only FUTEX_WAIT and FUTEX_WAKE cross machines");
  return -ENOSYS;
}

// Makes the call on the word's view, or on the word itself if it has none.
long call_on_view(uintptr_t word, long operation, long value, long timeout, long bits,
                  CallMaker make = make_plainly) {
  for (int tries = 0; tries < kTriesOnView; ++tries) {
    const uintptr_t view = view_of_word(word);
    if (view == 0) break;
    const long result = make(view, operation, value, timeout, 0, bits, SYS_futex);
    if (result != -EFAULT) return result;
  }
  return make(word, operation, value, timeout, 0, bits, SYS_futex);
}

// Without a descriptor to ask with, or in a chroot, sleepers elsewhere still wake if the word has changed.
long wake_elsewhere(uintptr_t word, long count, uint32_t bits) {
  PagerLink link;
  if (!link.can_connect()) return 0;
  return std::max(0L, link.ask({.verb = pager::Verb::Wake,
                                .flags = static_cast<int32_t>(bits),
                                .address = word,
                                .length = static_cast<uint64_t>(count)}));
}

// See turns.h. Returns how many threads woke.
long offer_turn(uintptr_t word, uint32_t bits) {
  constexpr int kTimeToTake = 3;  // as a multiple of the time that the wake took
  constexpr int64_t kLongestPause = 200'000'000;
  if (!turns.is_due(coarse_nanoseconds())) return 0;
  turns.rest(coarse_nanoseconds(), 0);
  if (has_own_filter() || would_redirect_signals()) return 0;
  const SignalsBlocked blocked{SignalsBlocked::OnlyHandled()};
  const auto value = [&] {
    uint32_t now = 0;
    return OwnMemory().read(word, &now, sizeof(now)) ? std::optional(now) : std::nullopt;
  };
  const std::optional<uint32_t> free = value();
  const int64_t start = monotonic_nanoseconds();
  const long woken = wake_elsewhere(word, 1, bits);
  const int64_t asked = monotonic_nanoseconds();
  const int64_t end = asked + std::min(kTimeToTake * (asked - start), kLongestPause);
  while (monotonic_nanoseconds() < end && woken > 0 && value() == free) pause_briefly();
  turns.rest(coarse_nanoseconds(), monotonic_nanoseconds() - start);
  return woken;
}

// This node's sleepers usually go first.
long wake(uintptr_t word, int count, uint32_t bits) {
  count = std::max(count, 1);  // as Linux does
  if (count == 1 && bits != 0 && word % sizeof(uint32_t) == 0 && offer_turn(word, bits) > 0) return 1;
  const long here = call_on_view(word, FUTEX_WAKE_BITSET, count, 0, bits);
  return failed(here) || here == count ? here : here + wake_elsewhere(word, count - here, bits);
}

// A wait that is over at once. It gives -EAGAIN if the word has another value.
long compare(uintptr_t word, long value, long bits) {
  const timespec past{};
  return call_on_view(word, FUTEX_WAIT_BITSET, value, reinterpret_cast<long>(&past), bits);
}

bool is_segment_wait(const programs::SystemCall& call) {
  return is_plain_wait(call) && is_in_segment(call.arguments[0]);
}

long wait(const programs::SystemCall& call, CallMaker make) {
  const auto& [word, operation, expected, timeout, unused, bits] = call.arguments;
  const int64_t start = coarse_nanoseconds();
  const long result = call_on_view(word, operation, expected, timeout, bits, make);
  turns.on_sleep(coarse_nanoseconds() - start);
  if (result != -ETIMEDOUT) return result;
  // Another node's wake-up may still be on its way.
  const long again =
      compare(word, expected, static_cast<int>(operation) == FUTEX_WAIT ? FUTEX_BITSET_MATCH_ANY : bits);
  return again == 0 || again == -EAGAIN ? 0 : result;
}

// A semaphore sleeps on 0. From glibc 2.21, its second word counts its waiters, and the third is 128 if it is
// shared.
bool may_be_semaphore(uintptr_t word, uint32_t expected) {
  constexpr long kShared = 128;
  const auto look = [&](size_t index, long value) {
    return compare(word + index * sizeof(uint32_t), value, FUTEX_BITSET_MATCH_ANY);
  };
  return expected == 0 && (std::string_view(gnu_get_libc_version()) < "2.21" ||
                           (look(2, kShared) != -EAGAIN && look(1, 0) != -ETIMEDOUT));
}

// Of libc's waits, a handler ends only a semaphore's. For any other, libc would store to the lock and sleep
// again, which puts its page at risk. A length of time cannot be used twice, as a deadline can.
bool outlasts_handlers(const programs::SystemCall& call) {
  const auto& [word, operation, expected, timeout, unused, bits] = call.arguments;
  return (timeout == 0 || static_cast<int>(operation) != FUTEX_WAIT) && !may_be_semaphore(word, expected);
}

}  // namespace

long make_plainly(long a, long b, long c, long d, long e, long f, long number) {
  return raw(number, a, b, c, d, e, f);
}

std::optional<long> segment_futex_wait(const programs::SystemCall& call) {
  return is_segment_wait(call) ? std::optional(wait(call, make_plainly)) : std::nullopt;
}

long libc_futex(const programs::SystemCall& call, CallMaker make) {
  const auto& [word, operation, count, d, e, f] = call.arguments;
  const LibcsOwnCall own((operation & FUTEX_CMD_MASK) != FUTEX_WAKE);
  if (is_segment_wait(call)) {
    for (;;) {
      const long result = wait(call, make);
      if (result != -EINTR || !outlasts_handlers(call)) return result;
    }
  }
  if (call.number == SYS_futex && static_cast<int>(operation) == FUTEX_WAKE && static_cast<int>(count) == 1 &&
      is_in_segment(word))
    offer_turn(word, FUTEX_BITSET_MATCH_ANY);
  return make(word, operation, count, d, e, f, call.number);
}

std::optional<long> segment_futex(const programs::SystemCall& call) {
  if (!may_reach_other_nodes(call)) return std::nullopt;
  const auto& [a, b, c, d, e, f] = call.arguments;
  if (call.number == kFutexWaitv) return refuse_if(any_shared_in_segment(a, b));
  if (call.number == kFutexRequeue) return refuse_if(any_shared_in_segment(a, 2));
  if (call.number != SYS_futex) return refuse_if((d & FUTEX_PRIVATE_FLAG) == 0 && is_in_segment(a));

  const long operation = b & FUTEX_CMD_MASK;
  if (operation == FUTEX_REQUEUE || operation == FUTEX_CMP_REQUEUE || operation == FUTEX_WAKE_OP)
    return refuse_if(is_in_segment(a) || is_in_segment(e));
  if (!is_in_segment(a)) return std::nullopt;
  if (operation == FUTEX_WAKE) return wake(a, c, FUTEX_BITSET_MATCH_ANY);
  if (operation == FUTEX_WAKE_BITSET) return wake(a, c, f);
  if ((operation == FUTEX_WAIT || operation == FUTEX_WAIT_BITSET) && !is_robust_mutex(a)) return std::nullopt;
  // libc takes few errors from these calls for an answer.
  die("a robust or priority-inheriting mutex in shared memory cannot work across machines; use a plain one");
}

}  // namespace keyspan::shim
