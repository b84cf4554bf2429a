#include "shim/locks/futexes.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <ctime>

#include "abi/slot.h"
#include "shim/memory/segment_door.h"
#include "shim/memory/segment_link.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/brief_mapping.h"
#include "shim/runtime/own_memory.h"
#include "shim/signals/due_signals.h"

namespace keyspan::shim {
namespace {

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

// The kernel finds a futex by faulting to write its page, which this node's crash would then lose. It settles
// for reading where it cannot write, so calls go through a read-only mapping of that page. The pager does not
// guard this one: it shows zeros while the page is on another node.
class View {
 public:
  explicit View(uintptr_t word) : word_(word) {
    int memfd = -1;
    PagerLink link;  // borrows the descriptor
    if (!link.can_connect()) return;
    const long offset = link.ask({.verb = pager::Verb::View, .address = word}, -1, &memfd);
    if (memfd < 0) return;
    page_ = mapping_.map(kPageSize, PROT_READ, MAP_SHARED, memfd, offset);
    raw(SYS_close, memfd);
  }

  // A process with no descriptor or mapping to spare, or that has left the agent behind in a chroot, uses the
  // attachment.
  uintptr_t word() const { return failed(page_) ? word_ : page_ + word_ % kPageSize; }

 private:
  uintptr_t word_;
  BriefMapping mapping_;
  long page_ = -ENOMEM;
};

std::optional<uint32_t> value_of(uintptr_t word) {
  uint32_t value = 0;
  return OwnMemory().read(word, &value, sizeof(value)) ? std::optional(value) : std::nullopt;
}

enum class Handling : uint64_t { Interrupts = 0, Restarts = SA_RESTART };

// Those of faults, and libc's own two, are not there to end waits.
bool has_handler_that(Handling handling) {
  constexpr SignalSet kLeftOut = signal_bit(SIGILL) | signal_bit(SIGBUS) | signal_bit(SIGFPE) |
                                 signal_bit(SIGSEGV) | signal_bit(32) | signal_bit(33);
  for (int signal = 1; signal < NSIG; ++signal) {
    const SignalAction action = SignalAction::of(signal);
    if ((signal_bit(signal) & kLeftOut) == 0 && action.has_handler() &&
        Handling{action.flags & SA_RESTART} == handling)
      return true;
  }
  return false;
}

// Empty if the time-out is invalid.
std::optional<timespec> deadline_of(uintptr_t timeout, bool relative) {
  constexpr long kSecond = 1'000'000'000;
  timespec given{};
  if (!OwnMemory().read(timeout, &given, sizeof(given)) || given.tv_sec < 0 || given.tv_nsec < 0 ||
      given.tv_nsec >= kSecond)
    return std::nullopt;
  if (!relative) return given;
  timespec now{};
  raw(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
  const long nanoseconds = now.tv_nsec + given.tv_nsec;
  return timespec{now.tv_sec + std::min(given.tv_sec, INT64_MAX / kSecond) + nanoseconds / kSecond,
                  nanoseconds % kSecond};
}

// What the kernel would make of a wait that the signals now due had interrupted. Empty if there are none.
std::optional<long> interruption(SignalSet program_mask, bool timed) {
  SignalSet pending = claim_due_signals(program_mask);
  if (pending == 0) return std::nullopt;
  for (; pending != 0; pending &= pending - 1) {
    const SignalAction action = SignalAction::of(std::countr_zero(pending) + 1);
    if (action.has_handler())
      return timed || (action.flags & SA_RESTART) == 0 ? -EINTR : programs::kHandleFirst;
  }
  return programs::kHandleFirst;
}

struct Wait {
  uintptr_t word;
  uint32_t expected;
  uint32_t bits;
  clockid_t clock;
  std::optional<timespec> deadline;
  bool fits_waitv;
  bool restarts_itself;  // the kernel gets a time-out that never comes, so that any handler ends the sleep

  const timespec* timeout() const {
    static constexpr timespec kNever{INT64_MAX};
    if (deadline) return &*deadline;
    return restarts_itself ? &kNever : nullptr;
  }
};

// The view puts the thread in the word's queue, but may show zeros. So the kernel also compares the word in
// the attachment, as a private futex, which it only reads.
long sleep_on_both(const Wait& wait, const View& view, bool in_visit) {
  const futex_waitv both[] = {
      {.val = wait.expected, .uaddr = view.word(), .flags = FUTEX_32},
      {.val = wait.expected, .uaddr = wait.word, .flags = FUTEX_32 | FUTEX_PRIVATE_FLAG}};
  const uint64_t count = uint64_t{wait.expected} << 32 | std::size(both);
  return raw(in_visit ? kLeaveCall : kFutexWaitv, both, count, in_visit ? kOnlyToSleep : 0, wait.timeout(),
             wait.clock, pager::kViewTag + wait.word);
}

// If the page has left since the word was read, a wait for 0 sleeps on zeros. The futex watch then wakes it
// once the real word differs, as if it had slept since that read.
long sleep_on_view(const Wait& wait, const View& view, bool in_visit) {
  const int operation = FUTEX_WAIT_BITSET | (wait.clock == CLOCK_REALTIME ? FUTEX_CLOCK_REALTIME : 0);
  return raw(in_visit ? kLeaveCall : SYS_futex, view.word(), operation,
             (in_visit ? kOnlyToSleepInFutex : 0) | wait.expected, wait.timeout(),
             pager::kViewTag + wait.word, wait.bits);
}

// Empty if the kernel refuses the call.
//
// Fetching the page may take long, so handlers are held back until the sleep, and count as ending it.
std::optional<long> make(const Wait& wait, const Visit* visit) {
  const uintptr_t word = wait.word;
  const uint32_t expected = wait.expected;
  const bool timed = wait.deadline.has_value();
  std::optional<SignalsBlocked> blocked;
  if (visit == nullptr) blocked.emplace(SignalsBlocked::OnlyHandled());
  const SignalSet program_mask = blocked ? blocked->before() : visit->signal_mask;
  const View view(word);
  for (;;) {
    const std::optional<uint32_t> value = value_of(word);
    if (!value) return std::nullopt;
    if (*value != expected) return -EAGAIN;
    if (const std::optional<long> result = interruption(program_mask, timed)) return result;
    blocked.reset();
    const long result = (wait.fits_waitv ? sleep_on_both : sleep_on_view)(wait, view, visit != nullptr);
    if (result >= 0) return 0;
    if (result == -EINTR && visit != nullptr) {
      if (const std::optional<long> due = interruption(program_mask, timed)) return due;
      continue;
    }
    // Another node's wake-up may still be on its way.
    if (result == -ETIMEDOUT) return value_of(word).value_or(expected) != expected ? 0 : result;
    if (result == -EINTR && wait.restarts_itself && !has_handler_that(Handling::Interrupts))
      return programs::kHandleFirst;
    if (result == -EINTR) return result;
    if (result != -EAGAIN) return std::nullopt;
    if (visit == nullptr) blocked.emplace(SignalsBlocked::OnlyHandled());
  }
}

// This node's sleepers go first.
long wake(uintptr_t word, int count, uint32_t bits) {
  count = std::max(count, 1);  // as Linux does
  const long here =
      raw(SYS_futex, value_of(word) ? View(word).word() : word, FUTEX_WAKE_BITSET, count, 0, 0, bits);
  if (failed(here) || here == count) return here;
  const long elsewhere = PagerLink().ask({.verb = pager::Verb::Wake,
                                          .flags = static_cast<int32_t>(bits),
                                          .address = word,
                                          .length = static_cast<uint64_t>(count - here)});
  // Without a descriptor to ask with, sleepers elsewhere still wake if the word has changed.
  return here + std::max(elsewhere, 0L);
}

}  // namespace

std::optional<long> segment_futex_wait(const programs::SystemCall& call, const Visit* visit) {
  const auto& [word, operation, expected, timeout, unused, bits] = call.arguments;
  if (!is_plain_wait(call) || !is_in_segment(word)) return std::nullopt;
  const bool is_relative = static_cast<int>(operation) == FUTEX_WAIT;
  Wait wait{.word = static_cast<uintptr_t>(word),
            .expected = static_cast<uint32_t>(expected),
            .bits = is_relative ? FUTEX_BITSET_MATCH_ANY : static_cast<uint32_t>(bits),
            .clock = (operation & FUTEX_CLOCK_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC,
            .deadline = timeout != 0 ? deadline_of(timeout, is_relative) : std::nullopt};
  if (timeout != 0 && !wait.deadline) return std::nullopt;
  const auto would_restart = [&] { return visit == nullptr && has_handler_that(Handling::Restarts); };
  // Any handler ends a timed FUTEX_WAIT, but not a futex_waitv.
  wait.fits_waitv = wait.bits == FUTEX_BITSET_MATCH_ANY && !(wait.deadline && would_restart());
  for (;;) {
    // The kernel's restart may compare the view's zeros. But only it knows which of two kinds of handler ran.
    wait.restarts_itself = !wait.fits_waitv && !wait.deadline && wait.expected == 0 && would_restart() &&
                           !has_handler_that(Handling::Interrupts);
    const std::optional<long> result = make(wait, visit);
    if (result != programs::kHandleFirst || visit != nullptr) return result;
  }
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
