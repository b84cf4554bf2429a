#include "pager/address_spaces/residents.h"

#include "os/proc.h"
#include "pager/address_spaces/address_space.h"

namespace keyspan::pager {

void Residents::refresh() {
  std::vector<AddressSpaceId> all;
  std::vector<AddressSpaceId> fresh;
  absl::flat_hash_set<pid_t> owners;
  for (const AddressSpaceId id : spaces_.ids()) {
    if (const Spaces::Owner& owner = spaces_.owner(id); owner.process != 0) owners.insert(owner.pid);
    if (spaces_.find(id)->layout().lowest() == nullptr) continue;
    all.push_back(id);
    if (guests_.try_emplace(id).second) fresh.push_back(id);
  }

  const std::vector<pid_t> pids = wiring_.server->node_pids();
  const absl::flat_hash_set<pid_t> before = std::exchange(seen_, {pids.begin(), pids.end()});
  absl::erase_if(guests_, [&](auto& entry) {
    std::erase_if(entry.second, [&](pid_t pid) { return !seen_.contains(pid) || owners.contains(pid); });
    Space* space = spaces_.find(entry.first);
    return space == nullptr || (entry.second.empty() && space->layout().lowest() == nullptr);
  });
  for (const pid_t pid : pids) {
    if (!owners.contains(pid)) compare(pid, before.contains(pid) ? fresh : all);
  }
}

void Residents::compare(pid_t pid, const std::vector<AddressSpaceId>& spaces) {
  if (spaces.empty()) return;
  ProcessMappings mappings(spaces_.host_thread(pid));
  for (const AddressSpaceId id : spaces) {
    const Mapping& mapping = *spaces_.find(id)->layout().lowest();
    if (mappings.shows(mapping.start, segments_.file(mapping.segment).id(), mapping.first).value_or(true))
      guests_[id].push_back(pid);
  }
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
  seen_.clear();
  guests_.clear();
}

}  // namespace keyspan::pager
