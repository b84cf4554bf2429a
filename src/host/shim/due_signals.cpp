#include "shim/due_signals.h"

#include <fcntl.h>

#include <optional>
#include <string_view>

#include "shim/descriptors.h"
#include "shim/signals_blocked.h"

namespace keyspan::shim {
namespace {

constexpr char kOwnStatus[] = "/proc/thread-self/status";
constexpr char kFirstThreadsStatus[] = "/proc/self/status";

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
        value = value * 16 + (next <= '9' ? next - '0' : next - 'a' + 10);
      }
    }
  }
  raw(SYS_close, file);
  return ended ? std::optional(value) : std::nullopt;
}

// A signal for the process goes to its first thread, unless that blocks it or has ended.
SignalSet left_to_this_thread() {
  if (raw(SYS_gettid) == raw(SYS_getpid) || field_of(kFirstThreadsStatus, "\nState:\tZ"))
    return ~SignalSet{0};
  return field_of(kFirstThreadsStatus, "\nSigBlk:\t").value_or(~SignalSet{0});
}

}  // namespace

SignalSet claim_due_signals(SignalSet program_mask) {
  SignalSet pending = 0;
  raw(SYS_rt_sigpending, &pending, sizeof(pending));
  pending &= ~program_mask;
  if (pending == 0) return 0;
  if (const SignalSet own = pending & field_of(kOwnStatus, "\nSigPnd:\t").value_or(pending)) return own;
  const SignalSet wanted = pending & left_to_this_thread();
  const timespec at_once{};
  siginfo_t info{};
  if (failed(marked(SYS_rt_sigtimedwait, &wanted, &info, &at_once, sizeof(wanted)))) return 0;
  put_back(info);
  return signal_bit(info.si_signo);
}

}  // namespace keyspan::shim
