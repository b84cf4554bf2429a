// The dispatcher's part in truces.

#include "programs/dispatcher.h"

namespace keyspan::programs {
namespace {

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

}  // namespace

Truces::Id Dispatcher::call_truce(const Signal& signal, const Thread* sender, std::function<void()> ready) {
  std::vector<ProcessId> processes;
  std::vector<sysv::CallId> calls;
  const auto include = [&](const Process& process) {
    for (const Key& key : thread_table_.threads_of(process.id)) {
      Thread& thread = *thread_table_.find(key);
      if (&thread == sender || (!may_send(signal, thread) && process.pid != signal.sender)) continue;
      if (processes.empty() || processes.back() != process.id) processes.push_back(process.id);
      if (thread.call && thread.call->id != 0) calls.push_back(thread.call->id);
    }
  };
  if (const Process* one = lives_.find_by_pid(signal.target)) include(*one);
  if (signal.target <= 0) {
    for (const Process* process : thread_table_.processes()) {
      if (is_in_group(signal, *process, sender)) include(*process);
    }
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
    Thread* thread = thread_table_.find(key);
    if (thread == nullptr || !thread->call || !thread->call->barred) continue;
    truces_.bars(key.first, key.second) ? barred_.push_back(key) : finish(*thread, kResubmit);
  }
}

}  // namespace keyspan::programs
