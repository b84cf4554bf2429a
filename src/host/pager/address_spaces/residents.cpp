#include "pager/address_spaces/residents.h"

#include "os/proc.h"
#include "pager/address_spaces/address_space.h"

namespace keyspan::pager {

void Residents::refresh() {
  absl::erase_if(guests_, [&](const auto& entry) {
    Space* space = spaces_.find(entry.first);
    return space == nullptr || (entry.second.empty() && space->layout().lowest() == nullptr);
  });
  const std::vector<pid_t> pids = wiring_.server->node_pids();
  absl::flat_hash_set<pid_t> others(pids.begin(), pids.end());
  by_memory_.clear();
  // A userfaultfd keeps its memory's address from being used again.
  for (const AddressSpaceId id : spaces_.ids()) {
    if (const Spaces::Owner& owner = spaces_.owner(id); owner.process != 0) others.erase(owner.pid);
    Space& space = *spaces_.find(id);
    if (space.layout().lowest() == nullptr) continue;
    by_memory_[space.memory()] = id;
    if (guests_.try_emplace(id).second) placed_.clear();
  }

  const auto has_left = [&](pid_t pid) { return !others.contains(pid); };
  for (auto& [id, guests] : guests_) absl::erase_if(guests, has_left);
  absl::erase_if(placed_, has_left);
  unplaced_.clear();
  if (by_memory_.empty()) return;
  std::ranges::copy_if(others, std::back_inserter(unplaced_),
                       [&](pid_t pid) { return !placed_.contains(pid); });
}

// One whose memory is unknown is tried again after the next refresh.
void Residents::place_one() {
  const pid_t pid = unplaced_.back();
  unplaced_.pop_back();
  const uint64_t memory = ProcessMappings(spaces_.host_thread(pid)).memory();
  if (memory != 0) placed_.insert(pid);
  if (const auto space = by_memory_.find(memory); space != by_memory_.end())
    guests_[space->second].insert(pid);
}

std::vector<pid_t> Residents::threads_in(AddressSpaceId id) {
  if (spaces_.find(id) == nullptr) return {};
  const pid_t owner = spaces_.owner(id).host_pid;
  std::vector<pid_t> threads = owner != 0 ? os::threads_of(owner) : std::vector<pid_t>();
  if (const auto guests = guests_.find(id); guests != guests_.end()) {
    for (const pid_t pid : guests->second)
      std::ranges::copy(os::threads_of(spaces_.host_thread(pid)), std::back_inserter(threads));
  }
  return threads;
}

void Residents::end() {
  placed_.clear();
  unplaced_.clear();
  by_memory_.clear();
  guests_.clear();
}

}  // namespace keyspan::pager
