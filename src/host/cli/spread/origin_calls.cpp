#include "cli/spread/origin_calls.h"

#include <csignal>

#include "cli/spread/thread_state.h"

namespace keyspan::spread {
namespace {

constexpr std::chrono::milliseconds kLookInterval{50};

}  // namespace

uint64_t OriginCalls::add(Open call) {
  if (open_.empty()) next_look_ = Clock::now() + kLookInterval;
  open_[++last_number_] = std::move(call);
  return last_number_;
}

void OriginCalls::on_answer(const FileAnswer& answer) {
  if (const auto entry = open_.extract(answer.number)) entry.mapped().done(answer);
}

int OriginCalls::look(bool at_once) {
  if (open_.empty()) return -1;
  if (!at_once && Clock::now() < next_look_) return kLookInterval.count();
  for (auto next = open_.begin(); next != open_.end();) {
    const auto& [number, call] = *next++;
    const shim::SignalSet pending = ThreadState(call.thread).pending();
    if ((pending & shim::signal_bit(SIGKILL)) != 0) {
      if (call.needs_answer) continue;
      interrupt(number);
      on_answer({number, -EINTR});
    } else if ((pending & shim::signal_bit(SIGSTOP)) != 0) {  // the kernel may have woken only this thread
      for (const pid_t sibling : os::threads_of(call.thread)) syscall(SYS_tkill, sibling, SIGSTOP);
    }
  }
  next_look_ = Clock::now() + kLookInterval;
  return kLookInterval.count();
}

}  // namespace keyspan::spread
