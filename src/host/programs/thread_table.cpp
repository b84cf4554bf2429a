#include "programs/thread_table.h"

namespace keyspan::programs {

Thread* ThreadTable::add(Process& process, pid_t host_tid, int32_t tid, Rights rights, size_t capacity) {
  const auto count = slots_per_process_.find(process.id);
  if (threads_.size() >= kMaxSlots ||
      (count != slots_per_process_.end() && count->second >= kMaxSlotsPerProcess))
    return nullptr;
  auto thread = std::make_unique<Thread>(process, host_tid, capacity);
  const auto line = switchboard_.connect(rights.credentials.uid, *thread);
  if (!line) return nullptr;
  thread->line = *line;
  thread->subject = {.pid = process.pid, .tid = tid, .credentials = std::move(rights.credentials)};
  thread->subject.credentials.space = process.space;
  thread->stamp = rights.stamp;
  thread->real_uid = rights.real_uid;
  thread->cap_kill = rights.cap_kill;
  thread->has_user_namespace = rights.has_user_namespace;
  ++slots_per_process_[process.id];
  by_tid_[tid] = thread.get();
  return (threads_[{process.id, host_tid}] = std::move(thread)).get();
}

Thread* ThreadTable::find(const Key& key) {
  const auto found = threads_.find(key);
  return found == threads_.end() ? nullptr : found->second.get();
}

Thread* ThreadTable::find(int32_t tid) {
  const auto found = by_tid_.find(tid);
  return found == by_tid_.end() ? nullptr : found->second;
}

std::vector<ThreadTable::Key> ThreadTable::threads_of(ProcessId process) const {
  std::vector<Key> keys;
  for (auto it = threads_.lower_bound({process, 0}); it != threads_.end() && it->first.first == process;
       ++it) {
    keys.push_back(it->first);
  }
  return keys;
}

void ThreadTable::remove(const Key& key) {
  Thread& thread = *threads_.at(key);
  thread.slot->closed.store(1);
  switchboard_.disconnect(thread.line);
  if (--slots_per_process_[key.first] == 0) slots_per_process_.erase(key.first);
  if (find(thread.subject.tid) == &thread) by_tid_.erase(thread.subject.tid);
  threads_.erase(key);
}

std::vector<const Process*> ThreadTable::processes() const {
  std::vector<const Process*> found;
  for (auto at = threads_.begin(); at != threads_.end(); at = threads_.lower_bound({at->first.first + 1, 0}))
    found.push_back(&at->second->process);
  return found;
}

Thread* ThreadTable::next() {
  if (threads_.empty()) return nullptr;
  auto next = threads_.upper_bound(visited_);
  if (next == threads_.end()) next = threads_.begin();
  visited_ = next->first;
  return next->second.get();
}

}  // namespace keyspan::programs
