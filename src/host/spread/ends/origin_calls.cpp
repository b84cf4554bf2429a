#include "spread/ends/origin_calls.h"

#include <csignal>

namespace keyspan::spread {
namespace {

constexpr std::chrono::milliseconds kLookInterval{50};

// A channel whose backlog passes its limit is closed, which ends the worker.
constexpr size_t kMostInFlight = Channel::kLargestBacklog / 4;

}  // namespace

// A call with bulk has not returned to its thread, so any other may overtake it. The stand-in answers such
// calls without waiting for later ones, so room always comes.
void OriginCalls::add(Open call) {
  if (open_.empty()) next_look_ = clock_.now() + kLookInterval;
  if (call.bulk == 0) return send(open_[last_number_] = std::move(call));
  unsent_[last_number_] = std::move(call);
  send_what_fits();
}

void OriginCalls::send_what_fits() {
  while (!unsent_.empty() && bulk_in_flight_ < kMostInFlight) {
    Open& next = open_.insert(unsent_.extract(unsent_.begin())).position->second;
    bulk_in_flight_ += next.bulk;
    send(next);
  }
}

// The stand-in's clock is taken to be no more than a hundredth slower than ours.
void OriginCalls::send(Open& call) {
  if (auto* on_file = std::get_if<FileCall>(&call.call))
    on_file->deadline = origins_time_ + (clock_.now() - heard_at_).count() / 100 * 99;
  channel_.send(call.call);
}

// A call that is turned back has moved nothing, and follows the signals that came during the stop.
void OriginCalls::on_answer(const FileAnswer& answer) {
  const auto found = open_.find(answer.number);
  if (found == open_.end()) return;
  origins_time_ = std::clamp<int64_t>(answer.time, 0, INT64_MAX / 2);
  heard_at_ = clock_.now();
  if (Open& call = found->second; answer.result == kAskAgain) {
    const ThreadState thread(call.thread);
    if (call.may_restart ? !thread.has_due_signal() : !thread.is_killed()) return send(call);
  }
  const Open call = std::move(open_.extract(found).mapped());
  bulk_in_flight_ -= call.bulk;
  send_what_fits();
  call.done(answer);
}

int OriginCalls::look(pid_t worker, bool at_once) {
  if (open_.empty()) return -1;
  if (!at_once && clock_.now() < next_look_) return kLookInterval.count();
  for (const auto& [number, call] : open_) {
    if ((ThreadState(call.thread).pending() & shim::signal_bit(SIGSTOP)) == 0) continue;
    // The kernel may have woken only this thread.
    for (const pid_t sibling : os::threads_of(call.thread)) syscall(SYS_tkill, sibling, SIGSTOP);
  }
  if (ThreadState(worker).is_killed() && !std::exchange(is_killed_, true)) channel_.send(Killed{});
  next_look_ = clock_.now() + kLookInterval;
  return kLookInterval.count();
}

}  // namespace keyspan::spread
