#include "shim/signals/due_signals.h"

#include <fcntl.h>

#include <bit>
#include <optional>
#include <string_view>

#include "shim/runtime/descriptors.h"
#include "shim/runtime/own_code.h"
#include "shim/runtime/process_lock.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

constexpr char kOwnStatus[] = "/proc/thread-self/status";
constexpr char kFirstThreadsStatus[] = "/proc/self/status";

// How many brief pauses another thread is given to come for a signal, if it is in the shim and if it is not.
constexpr int kPausesForShim = 2000;
constexpr int kPauses = 40;

uint64_t with_digit(uint64_t value, char hex) {
  return value * 16 + (hex <= '9' ? hex - '0' : hex - 'a' + 10);
}

// The hexadecimal digits after a label, which starts with its only newline. Empty if it is not there.
std::optional<SignalSet> field_of(const char* path, std::string_view label) {
  const DescriptorsBorrowed borrowed;
  const long file = marked(SYS_open, path, O_RDONLY | O_CLOEXEC);
  if (failed(file)) return std::nullopt;
  size_t matched = 0;
  bool ended = false;
  SignalSet value = 0;
  char text[512];
  for (long size = 0; !ended && (size = marked(SYS_read, file, text, sizeof(text))) > 0;) {
    for (const char next : std::string_view(text, size)) {
      if (matched < label.size()) {
        matched = next == label[matched] ? matched + 1 : next == '\n' ? 1 : 0;
      } else if (ended |= next < '0'; !ended) {
        value = with_digit(value, next);
      }
    }
  }
  raw(SYS_close, file);
  return ended ? std::optional(value) : std::nullopt;
}

// False too if that cannot be told. The file ends with the thread's instruction pointer.
bool first_thread_sleeps_in_program() {
  if (!field_of(kFirstThreadsStatus, "\nState:\tS")) return false;
  const DescriptorsBorrowed borrowed;
  const long file = marked(SYS_open, "/proc/self/syscall", O_RDONLY | O_CLOEXEC);
  if (failed(file)) return false;
  char text[192] = {};
  marked(SYS_read, file, text, sizeof(text) - 1);
  raw(SYS_close, file);
  const size_t last = std::string_view(text).rfind('x');
  if (last == std::string_view::npos) return false;
  uintptr_t address = 0;
  for (const char* next = text + last + 1; *next >= '0'; ++next) address = with_digit(address, *next);
  return !touches_own_code(address, 1);
}

// Most signals for the process go to its first thread, unless that blocks them or has ended. Empty while its
// mask may be the shim's: only a raw system call lets a program block libc's own signals too.
std::optional<SignalSet> left_to_this_thread() {
  if (raw(SYS_gettid) == raw(SYS_getpid) || field_of(kFirstThreadsStatus, "\nState:\tZ"))
    return ~SignalSet{0};
  const std::optional<SignalSet> blocked = field_of(kFirstThreadsStatus, "\nSigBlk:\t");
  if (!blocked) return ~SignalSet{0};
  return (*blocked & signal_bit(__SIGRTMIN + 1)) == 0 || first_thread_sleeps_in_program() ? blocked
                                                                                          : std::nullopt;
}

SignalSet claim_one(SignalSet wanted) {
  const timespec at_once{};
  siginfo_t info{};
  if (failed(marked(SYS_rt_sigtimedwait, &wanted, &info, &at_once, sizeof(wanted)))) return 0;
  put_back(info);
  return signal_bit(info.si_signo);
}

SignalSet pending_under(SignalSet program_mask) {
  SignalSet pending = 0;
  raw(SYS_rt_sigpending, &pending, sizeof(pending));
  return pending & ~program_mask;
}

// Nothing shows which thread the kernel has woken for a signal. If none comes for it, that was this one, as
// for the end of its own child.
SignalSet claim_due_signals(SignalSet program_mask) {
  SignalSet awaited = ~SignalSet{0};  // pending at every look
  for (int patience = kPausesForShim;; pause_briefly()) {
    const SignalSet pending = pending_under(program_mask);
    awaited &= pending;
    if (awaited == 0) return 0;
    if (const SignalSet own = pending & field_of(kOwnStatus, "\nSigPnd:\t").value_or(pending)) return own;
    if (patience <= 0) return claim_one(awaited);
    const std::optional<SignalSet> left = left_to_this_thread();
    if (const SignalSet wanted = pending & left.value_or(0)) return claim_one(wanted);
    patience -= left ? kPausesForShim / kPauses : 1;
  }
}

}  // namespace

// It claims no other signal: SIGCONT could not cancel a stop that had been taken.
bool is_handler_due(SignalSet program_mask, uint64_t unless_flags) {
  SignalSet handled = 0;
  for (SignalSet pending = pending_under(program_mask); pending != 0; pending &= pending - 1) {
    const int signal = std::countr_zero(pending) + 1;
    const SignalAction action = SignalAction::of(signal);
    if (action.has_handler() && (action.flags & unless_flags) == 0) handled |= signal_bit(signal);
  }
  return handled != 0 && claim_due_signals(~handled) != 0;
}

}  // namespace keyspan::shim
