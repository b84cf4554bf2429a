// The dispatcher's part in ordering deaths and stops: the homes' questions, and truces.

#include <fmt/format.h>

#include <array>

#include "os/pidfd.h"
#include "programs/dispatcher.h"

namespace keyspan::programs {
namespace {

// A thread that runs may be about to say that it was stopped, and a traced thread's stop looks like one of
// the many that last only a moment. So a look waits for each to sleep.
constexpr Duration kLongestLook = 100ms;
constexpr Duration kLookAgain = 200us;

bool may_send(const Signal& signal, const Thread& to) {
  const auto is_sender = [&](uint32_t uid) { return uid == signal.real_uid || uid == signal.effective_uid; };
  return signal.cap_kill || is_sender(to.real_uid) || is_sender(to.subject.credentials.uid);
}

bool is_in_group(const Signal& signal, const Process& process, const Thread* sender) {
  if (signal.target == 0)
    return sender != nullptr && getpgid(process.host_pid) == getpgid(sender->process.host_pid);
  const std::optional<proc::Status> status = proc::status(process.host_pid);
  return status && status->group == signal.leader();
}

std::string wording(const sysv::Caution& caution) {
  constexpr std::array kKinds{"semaphore set", "message queue", "segment"};
  const std::string object =
      fmt::format("{} {}", kKinds.at(static_cast<size_t>(caution.kind)), caution.object);
  switch (caution.cause) {
    case sysv::Caution::Cause::LastPid:
      return fmt::format(
          "{} of {} may be out of order: it names a process whose end may have come before another node's "
          "use",
          caution.kind == sysv::Kind::Set ? "GETPID" : "shm_lpid", object);
    case sysv::Caution::Cause::TwoEnds:
      return fmt::format(
          "a process with SEM_UNDO adjustments to {} ended at about the same time as another was ended or "
          "stopped. The values depend on which came first, and follow the order in which the news arrived",
          object);
    case sysv::Caution::Cause::Overtaken:
      return fmt::format(
          "a call on {} was overtaken by others each time that it asked which processes had ended. "
          "It went ahead, and its answer may miss an end that came during the call",
          object);
    case sysv::Caution::Cause::LateCall:
      break;
  }
  return fmt::format(
      "a thread on another node was killed or stopped during a call on {}. The call took effect, perhaps "
      "only "
      "afterwards",
      object);
}

}  // namespace

// ---- Questions ----

void Dispatcher::look(sysv::Matter matter, std::vector<sysv::CallId> sleepers, std::function<void()> done) {
  looks_.push_back({matter, std::move(sleepers), std::move(done), clock_.now() + kLongestLook});
  next_look_ = Time::min();
}

void Dispatcher::take_looks(Time now) {
  std::vector<Look> looks = std::exchange(looks_, {});
  lives_.notice_deaths();
  const bool counted =
      std::ranges::count(looks, sysv::Matter::Mappings, &Look::matter) == 0 || lives_.recount();
  for (Look& look : looks) {
    std::erase_if(look.sleepers, [&](sysv::CallId call) {
      const auto found = calls_.find(call);
      return found == calls_.end() || examine_sleeper(*found->second, now, now >= look.limit);
    });
    const bool early = look.matter == sysv::Matter::Mappings && !counted && now < look.limit;
    look.sleepers.empty() && !early ? look.done() : looks_.push_back(std::move(look));
  }
  next_look_ = looks_.empty() ? kNever : now + kLookAgain;
}

// False if it is too soon to tell.
bool Dispatcher::examine_sleeper(Thread& thread, Time now, bool last_try) {
  const proc::Condition condition = thread.probe.read();
  attend(thread, now);
  const bool held = condition == proc::Condition::Traced && last_try && frozen_until_ != kNever;
  if (condition == proc::Condition::Stopped || held || thread.call->disturbed) {
    withdraw(thread);
  } else if (condition == proc::Condition::Dying || is_replaced(thread)) {
    caller_.withdraw(thread.call->id);
  } else {
    return condition == proc::Condition::Asleep || last_try;
  }
  return true;
}

void Dispatcher::on_caution(const sysv::Caution& caution) {
  const std::string text = wording(caution);
  os::warn_sparingly(fmt::format("process {}: {}", caution.pid, text));
  if (const Process* process = lives_.find_by_pid(caution.pid))
    os::tell(process->pidfd.get(), text, os::IfFull::Drop);
}

// ---- Truces ----

Truces::Id Dispatcher::call_truce(const Signal& signal, const Thread* sender, std::function<void()> ready) {
  std::vector<ProcessId> processes;
  std::vector<sysv::CallId> calls;
  const auto include = [&](const Process& process) {
    for (const Key& key : threads_of(process.id)) {
      Thread& thread = *find(key);
      if (&thread == sender || (!may_send(signal, thread) && process.pid != signal.sender)) continue;
      thread.vouched = true;
      if (processes.empty() || processes.back() != process.id) processes.push_back(process.id);
      if (thread.call && thread.call->id != 0) calls.push_back(thread.call->id);
    }
  };
  if (const Process* one = lives_.find_by_pid(signal.target)) include(*one);
  for (auto at = threads_.begin(); signal.target <= 0 && at != threads_.end();
       at = threads_.lower_bound({at->first.first + 1, 0})) {
    if (is_in_group(signal, at->second->process, sender)) include(at->second->process);
  }
  if (processes.empty()) return 0;
  return truces_.begin(std::move(processes), calls, sender != nullptr ? sender->host_tid : 0,
                       std::move(ready));
}

// The result is 1 if there is a truce.
void Dispatcher::call_truce_for(Thread& thread, int32_t target) {
  truces_.end(thread.truce);
  const Signal signal = signal_of(thread, {.op = Op::Kill, .id = target});
  thread.truce = call_truce(signal, &thread, [done = finish_later(thread)] { done(-1); });
  if (thread.truce == 0) finish(thread, 0);
}

// A thread that the signal has ended or stopped does not submit its call again.
void Dispatcher::follow_truces() {
  if (!truces_.tick()) return;
  for (const Key& key : std::exchange(barred_, {})) {
    Thread* thread = find(key);
    if (thread == nullptr || !thread->call || !thread->call->barred) continue;
    truces_.bars(key.first, key.second) ? barred_.push_back(key) : finish(*thread, kResubmit);
  }
}

}  // namespace keyspan::programs
