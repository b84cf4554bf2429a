#include "programs/thread_table.h"

namespace keyspan::programs {
namespace {

template <class Map>
typename Map::mapped_type value_or_zero(const Map& map, typename Map::key_type key) {
  const auto found = map.find(key);
  return found != map.end() ? found->second : typename Map::mapped_type{};
}

}  // namespace

void Thread::set_rights(Rights rights) {
  subject.credentials = std::move(rights.credentials);
  subject.credentials.space = process.space;
  stamp = rights.stamp;
  real_uid = rights.real_uid;
  cap_kill = rights.cap_kill;
  cap_nice = rights.cap_nice;
  has_user_namespace = rights.has_user_namespace;
}

Thread* ThreadTable::add(Process& process, pid_t host_tid, int32_t tid, Rights rights,
                         const CallLimits& limits) {
  const uint32_t user = rights.credentials.uid;
  if (threads_.size() >= kMaxSlots || value_or_zero(slots_per_process_, process.id) >= kMaxSlotsPerProcess ||
      value_or_zero(slots_per_user_, user) >= kMaxSlotsPerUser)
    return nullptr;
  auto thread = std::make_unique<Thread>(process, host_tid, limits);
  thread->payer = user;
  thread->subject = {.pid = process.pid, .tid = tid};
  thread->set_rights(std::move(rights));
  ++slots_per_process_[process.id];
  ++slots_per_user_[user];
  by_tid_[tid] = by_host_tid_[host_tid] = thread.get();
  return (threads_[{process.id, host_tid}] = std::move(thread)).get();
}

Thread* ThreadTable::find(const Key& key) {
  const auto found = threads_.find(key);
  return found == threads_.end() ? nullptr : found->second.get();
}

Thread* ThreadTable::find(int32_t tid) { return value_or_zero(by_tid_, tid); }
Thread* ThreadTable::find_by_host_tid(pid_t host_tid) { return value_or_zero(by_host_tid_, host_tid); }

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
  if (--slots_per_user_[thread.payer] == 0) slots_per_user_.erase(thread.payer);
  if (--slots_per_process_[key.first] == 0) slots_per_process_.erase(key.first);
  if (find(thread.subject.tid) == &thread) by_tid_.erase(thread.subject.tid);
  if (find_by_host_tid(thread.host_tid) == &thread) by_host_tid_.erase(thread.host_tid);
  threads_.erase(key);
}

Thread* ThreadTable::next() {
  if (threads_.empty()) return nullptr;
  auto next = threads_.upper_bound(visited_);
  if (next == threads_.end()) next = threads_.begin();
  visited_ = next->first;
  return next->second.get();
}

}  // namespace keyspan::programs
