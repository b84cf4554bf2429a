// How an address space ends, by an exit or an exec: its writes are saved, and then its detaches are counted.

#include <algorithm>

#include "base/slice.h"
#include "pager/address_spaces/spaces.h"
#include "programs/proc.h"
#include "programs/stamp.h"

namespace keyspan::pager {

void Spaces::detach_all(Entry& entry, Ending how) {
  if (unsettled_.contains(entry.space->id())) settle(entry);
  entry.space->layout().unmap(0, UINT64_MAX);
  publish(entry, how);
}

void Spaces::remove_if_dead(AddressSpaceId id, Ending how) {
  const auto found = entries_.find(id);
  if (found == entries_.end() || found->second.space->alive()) return;
  if (wiring_.server->notice_exit(found->second.owner.process)) return;  // its pages are saved first
  Entry& entry = found->second;
  if (!entry.saving.expired()) return;
  if (how == Ending::Seen && !entry.is_saved && entry.space->layout().size() != 0 &&
      wiring_.cache->has_unsaved_writes())
    return save_remains(entry);
  detach_all(entry, how);
  unbind(entry);
  unwatched_.erase(id);
  if (--per_user_[entry.maker.uid] == 0) per_user_.erase(entry.maker.uid);
  entries_.erase(found);
  on_gone(id);
}

// For memory that has gone with no on_leaving, as that of a process in a pid namespace of its own does. Its
// detaches would announce its writes, so they wait for a save like any others.
void Spaces::save_remains(Entry& entry) {
  give_up_segments(entry);
  const std::array holds{
      wiring_.server->delay_exit(entry.was_identified ? entry.owner.pid : programs::kUnknownProcess),
      wiring_.server->delay_recounts(entry.key_space)};
  const programs::ExitHold saving = std::make_shared<bool>();
  entry.saving = saving;
  entry.is_saved = true;
  exiting_[entry.key_space].push_back(saving);
  remains_[entry.space->id()] = holds;
}

void Spaces::give_up_segments(Entry& entry) {
  for (const Mapping& run : entry.space->layout().runs())
    wiring_.cache->on_unmapped(entry.owner.pid, run.segment);
}

void Spaces::on_exec(programs::ProcessId process) { leave(process, Ending::Seen); }

void Spaces::leave(programs::ProcessId process, Ending how) {
  const auto bound = by_process_.find(process);
  if (bound == by_process_.end()) return;
  const AddressSpaceId id = bound->second;
  unbind(entries_.at(id));
  remove_if_dead(id, how);  // it lives on if another process shares it
  if (find(id) != nullptr && find(id)->layout().size() != 0) orphaned_.push_back(id);
}

// Its detaches belong to the process that leaves it last.
void Spaces::find_heir(AddressSpaceId id) {
  for (const pid_t pid : wiring_.server->node_pids()) {
    if (find(id) == nullptr || owner(id).process != 0) return;
    if (pid == owner(id).pid) continue;  // it has left, but may still be held in its exit
    const pid_t host_pid = host_thread(pid);
    if (ProcessMappings(host_pid).memory() == find(id)->userfault().state().memory) identify(id, host_pid);
  }
}

void Spaces::on_leaving(programs::ProcessId process, sysv::KeySpaceId space, bool releases,
                        const programs::ExitHold& saving) {
  if (!releases && !owners_.contains(process)) return;
  if (const auto bound = by_process_.find(process); bound != by_process_.end())
    give_up_segments(entries_.at(bound->second));
  leavers_[process].saving = saving;
  exiting_[space].push_back(saving);
}

void Spaces::on_sharer_leaving(programs::ProcessId leaver, programs::ProcessId forebear,
                               const programs::ExitHold& saving) {
  const auto bound = by_process_.find(forebear);
  if (by_process_.contains(leaver) || bound == by_process_.end()) return;
  save_for_sharer(entries_.at(bound->second), saving);
}

void Spaces::on_lodger_leaving(programs::ProcessId leaver, pid_t host_pid, const programs::ExitHold& saving) {
  if (entries_.empty() || by_process_.contains(leaver)) return;
  const uint64_t memory = ProcessMappings(host_pid).memory();
  for (auto& [id, entry] : entries_) {
    if (entry.space->memory() != memory || !entry.space->alive()) continue;
    // Without an owner, the detaches belong to the last that leaves.
    if (const auto status = entry.owner.process == 0 ? programs::proc::status(host_pid) : std::nullopt)
      entry.guest = status->pid;
    save_for_sharer(entry, saving);
  }
}

void Spaces::save_for_sharer(const Entry& entry, const programs::ExitHold& saving) {
  if (entry.space->layout().size() == 0) return;
  wiring_.cache->disown(entry.owner.pid);
  exiting_[entry.key_space].push_back(saving);
}

bool Spaces::excuse(programs::ProcessId process, bool is_about_to_leave) {
  const auto leaver = leavers_.find(process);
  if (!is_about_to_leave && (leaver == leavers_.end() || leaver->second.saving.expired())) return false;
  leavers_[process].is_excused = true;
  return true;
}

void Spaces::let_excused_go() {
  if (wiring_.cache->has_unconfirmed_saves()) return;
  std::vector<programs::ProcessId> excused;
  for (const auto& [process, leaver] : leavers_) {
    if (!leaver.is_excused || leaver.saving.expired()) continue;
    if (const auto bound = by_process_.find(process); bound != by_process_.end())
      entries_.at(bound->second).saving = leaver.saving;
    excused.push_back(process);
  }
  for (const programs::ProcessId process : excused) {
    const auto leaver = leavers_.extract(process);
    if (!leaver) continue;
    owners_.erase(process);
    early_leavers_[process] = {leaver.mapped(), wiring_.server->let_go_early(process)};
  }
}

void Spaces::on_departure(programs::ProcessId process, size_t threads) {
  owners_.erase(process);
  leavers_.erase(process);
  const auto bound = by_process_.find(process);
  if (bound == by_process_.end() || find(bound->second)->userfault().state().users != threads) return;
  detach_all(entries_.at(bound->second), Ending::Unseen);
}

void Spaces::on_exit(programs::ProcessId process) {
  leave(process, early_leavers_.contains(process) ? Ending::Seen : Ending::Unseen);
  owners_.erase(process);
  leavers_.erase(process);
}

// The cache may be running when an exit is noticed, and is when it has saved.
void Spaces::save_for_exits() {
  for (auto& [space, waiting] : std::exchange(exiting_, {})) {
    wiring_.cache->release(space, [this, holds = std::move(waiting)]() mutable {
      std::ranges::move(holds, std::back_inserter(saved_));
    });
  }
  if (!saved_.empty()) {
    const Slice slice(wiring_.loop.clock());
    do {
      const programs::ExitHold last_of_its_exit = std::move(saved_.front());
      saved_.pop_front();
    } while (!saved_.empty() && !slice.is_over());
  }
  for (auto& [id, holds] : std::exchange(remains_, {})) {
    if (find(id) != nullptr && entries_.at(id).saving.expired()) remove_if_dead(id);
    if (find(id) != nullptr) remains_[id] = std::move(holds);
  }
  absl::erase_if(early_leavers_, [&](const auto& entry) {
    if (entry.second.saving.expired()) saved_.push_back(entry.second.recounts);
    return entry.second.saving.expired();
  });
}

}  // namespace keyspan::pager
