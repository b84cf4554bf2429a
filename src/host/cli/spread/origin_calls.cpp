#include "cli/spread/origin_calls.h"

#include <csignal>

#include "cli/spread/thread_state.h"

namespace keyspan::spread {
namespace {

constexpr std::chrono::milliseconds kLookInterval{50};

// A channel whose backlog passes its limit is closed, which ends the worker.
constexpr size_t kMostInFlight = Channel::kLargestBacklog / 4;

}  // namespace

uint64_t OriginCalls::add(Open call) {
  if (open_.empty()) next_look_ = Clock::now() + kLookInterval;
  open_[++last_number_] = std::move(call);
  return last_number_;
}

// A call with bulk has not returned to its thread, so any other may overtake it. The stand-in answers such
// calls without waiting for later ones, so room always comes.
void OriginCalls::send(uint64_t number, Outgoing outgoing) {
  if (outgoing.bulk == 0) return channel_.send(outgoing.call);
  unsent_.emplace(number, std::move(outgoing));
  send_what_fits();
}

void OriginCalls::send_what_fits() {
  while (!unsent_.empty() && bulk_in_flight_ < kMostInFlight) {
    const Outgoing& next = unanswered_.insert(unsent_.extract(unsent_.begin())).position->second;
    bulk_in_flight_ += next.bulk;
    channel_.send(next.call);
  }
}

// A call that is turned back has moved nothing, and follows the signals that came during the stop. The agent
// drops a dying thread's call, but a traced thread dies only once it has left its call.
void OriginCalls::on_answer(const FileAnswer& answer) {
  if (answer.result == kAskAgain && open_.contains(answer.number) && unanswered_.contains(answer.number)) {
    if (ThreadState(open_.at(answer.number).thread).awaits_fatal_signal())
      return on_answer({answer.number, -EINTR});
    return channel_.send(unanswered_.at(answer.number).call);
  }
  if (const auto sent = unanswered_.extract(answer.number)) bulk_in_flight_ -= sent.mapped().bulk;
  send_what_fits();
  end(answer);
}

void OriginCalls::end(const FileAnswer& answer) {
  unsent_.erase(answer.number);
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
      end({number, -EINTR});
    } else if ((pending & shim::signal_bit(SIGSTOP)) != 0) {  // the kernel may have woken only this thread
      for (const pid_t sibling : os::threads_of(call.thread)) syscall(SYS_tkill, sibling, SIGSTOP);
    }
  }
  next_look_ = Clock::now() + kLookInterval;
  return kLookInterval.count();
}

}  // namespace keyspan::spread
