#include "pages/writeback/writers.h"

#include "base/planted_bug.h"
#include "base/probe.h"

namespace keyspan::pages {

Writers::Use& Writers::use_of(uint32_t process, const ExtentId& extent) {
  const auto [use, is_new] = extents_.at(extent).uses.try_emplace(process);
  if (is_new) processes_[process].used.insert(extent);
  return use->second;
}

PageSet Writers::Extent::mapped_beside(uint32_t process) const {
  PageSet pages = common;
  for (const auto& [user, use] : uses) {
    if (user != process) pages |= use.sole;
  }
  return pages;
}

void Writers::on_mapped(const Fault& fault, const Holding& holding, const PageSet& pages, Access access,
                        bool watched) {
  const uint32_t id = fault.process;
  Process& process = processes_[id];
  Extent& extent = extents_[holding.id];
  const PageSet shared = id == kStranger ? pages : pages & extent.mapped_beside(id);
  extent.common |= shared;
  for (auto& [user, use] : extent.uses) {
    use.sole -= shared;
    if ((use.writable & shared).any() && !KS_PLANTED_BUG("unseen-reader")) reveal(user);
  }
  if (pages != shared) use_of(id, holding.id).sole |= pages - shared;
  if (const PageSet faulted = pages & holding.id.clip({fault.page, 1}); faulted.any()) {
    extent.faulted[id] |= faulted;
    process.used.insert(holding.id);
  }
  if (access == Access::Read) return;

  // An open page may hold the writes of a process that has gone.
  if ((shared | ((pages & holding.open) - writable(id, holding.id))).any()) {
    reveal(id);
  } else if (watched && process.strict_pages == 0 && !is_lazy(holding.id.segment)) {
    begin_silence(fault);
  }
  add_writable(id, holding.id, pages);
  use_of(id, holding.id).area |= pages;
  holdings_.recheck(holding.id);
}

void Writers::begin_silence(const Fault& fault) {
  Process& process = processes_.at(fault.process);
  if (std::exchange(process.bequests, bequests_) != bequests_) {
    for (const ExtentId& extent : processes_[kStranger].extents)
      add_writable(fault.process, extent, writable(kStranger, extent));
  }
  if (!shares_writable(fault.process) && memory_.begin_silence(fault)) silent_.insert(fault.process);
}

void Writers::add_writable(uint32_t id, const ExtentId& extent, const PageSet& pages) {
  if (pages.none()) return;
  Use& use = use_of(id, extent);
  Process& process = processes_[id];
  process.extents.insert(extent);
  if (!is_lazy(extent.segment)) process.strict_pages += (pages - use.writable).count();
  use.writable |= pages;
}

bool Writers::shares_writable(uint32_t id) const {
  return std::ranges::any_of(processes_.at(id).extents, [&](const ExtentId& extent) {
    return (writable(id, extent) & extents_.at(extent).common).any();
  });
}

// Whoever reads a saved page may learn from it of its writer's earlier writes.
void Writers::on_return(const Return& returned, Outbox::Ticket ticket) {
  const auto found = extents_.find(returned.extent);
  if (found == extents_.end()) return;
  Extent& extent = found->second;
  extent.common -= returned.dropped;
  for (auto& [user, use] : extent.uses) {
    use.sole -= returned.dropped;
    const PageSet lost = use.writable & returned.rights;
    if (lost.none()) continue;
    if (!KS_PLANTED_BUG("unseen-save")) reveal(user);
    Process& process = processes_.at(user);
    if (!is_lazy(returned.extent.segment)) {
      process.strict_pages -= lost.count();
      process.returned_under = std::max(process.returned_under, std::optional(ticket));
    }
    use.writable -= lost;
    if (use.writable.none()) process.extents.erase(returned.extent);
  }
  absl::erase_if(extent.uses, [&](const auto& entry) {
    const auto& [user, use] = entry;
    if ((use.sole | use.writable | use.area).any()) return false;
    if (!extent.faulted.contains(user)) processes_.at(user).used.erase(returned.extent);
    return true;
  });
  if (returned.dropped.any()) {
    absl::erase_if(extent.faulted, [&](auto& entry) {
      entry.second -= returned.dropped;
      if (entry.second.any()) return false;
      if (!extent.uses.contains(entry.first)) processes_.at(entry.first).used.erase(returned.extent);
      return true;
    });
  }
  if (extent.uses.empty() && extent.faulted.empty() && extent.common.none()) extents_.erase(found);
}

bool Writers::has_unsaved(uint32_t caller, KeySpaceId space, const Outbox& outbox) {
  return std::ranges::any_of(processes_, [&](const auto& entry) {
    const auto& [id, process] = entry;
    if (process.returned_under && !outbox.is_space_saved(space, *process.returned_under)) return true;
    if (process.strict_pages == 0) return false;
    if (id == caller || id == kStranger) return true;
    const SegmentInfo* segment = holdings_.attached(process.extents.begin()->segment);
    return (segment == nullptr || segment->space == space) && !is_silent(id);
  });
}

PageSet Writers::worth_mapping(const Fault& fault, const ExtentId& id, const PageSet& pages) const {
  const auto extent = extents_.find(id);
  if (extent == extents_.end() || is_lazy(id.segment)) return pages;
  PageSet own;
  PageSet others;
  for (const auto& [user, use] : extent->second.uses) (user == fault.process ? own : others) |= use.area;
  others -= own;
  return (others & id.clip({fault.page, 1})).any() ? pages : pages - others;
}

void Writers::reveal(uint32_t id) {
  if (silent_.erase(id) == 0) return;
  memory_.end_silence(id);
  for (const ExtentId& extent : processes_.at(id).extents) holdings_.recheck(extent);
}

void Writers::bequeath(uint32_t id, std::optional<SegmentId> segment) {
  if (id == kStranger || !processes_.contains(id)) return;
  reveal(id);
  const absl::btree_set<ExtentId>& used = processes_.at(id).used;
  for (auto next = used.lower_bound({segment.value_or(0), 0});
       next != used.end() && next->segment == segment.value_or(next->segment); ++next) {
    Extent& extent = extents_.at(*next);
    if (!extent.uses.contains(id)) continue;
    Use& use = extent.uses.at(id);
    extent.common |= std::exchange(use.sole, {});
    use.area = {};
    if (const PageSet pages = use.writable; pages.any()) {
      add_writable(kStranger, *next, pages);
      ++bequests_;
    }
  }
}

void Writers::forget_process(uint32_t id) {
  if (id == kStranger || !processes_.contains(id)) return;
  bequeath(id);
  for (const ExtentId& extent : processes_.at(id).used) {
    extents_.at(extent).uses.erase(id);
    extents_.at(extent).faulted.erase(id);
  }
  processes_.erase(id);
}

void Writers::forget_segment(SegmentId segment) {
  for (auto next = extents_.lower_bound({segment, 0});
       next != extents_.end() && next->first.segment == segment; next = extents_.lower_bound({segment, 0})) {
    const ExtentId extent = next->first;
    on_return({.extent = extent, .rights = PageSet::all()}, 0);
    if (const auto left = extents_.extract(extent)) {
      for (const auto& [user, use] : left.mapped().uses) processes_.at(user).used.erase(extent);
      for (const auto& [user, pages] : left.mapped().faulted) processes_.at(user).used.erase(extent);
    }
  }
}

void Writers::clear() {
  for (const uint32_t id : std::exchange(silent_, {})) memory_.end_silence(id);
  extents_.clear();
  processes_.clear();
}

bool Writers::is_silent(uint32_t id) {
  if (silent_.contains(id) && !memory_.is_silent(id) && !KS_PLANTED_BUG("unheard-call")) reveal(id);
  return silent_.contains(id);
}

const absl::btree_set<uint32_t>& Writers::find_silent() {
  for (const uint32_t id : std::vector(silent_.begin(), silent_.end())) is_silent(id);
  return silent_;
}

PageSet Writers::unknown(const ExtentId& extent) const {
  PageSet all;
  for_each_writer(extent, [&](uint32_t process, const PageSet& pages) {
    if (silent_.contains(process)) all |= pages;
  });
  return all;
}

uint64_t Writers::count_writable(uint32_t id) const {
  const auto process = processes_.find(id);
  return process == processes_.end() ? 0 : process->second.strict_pages;
}

Footprint Writers::writable(uint32_t id) const {
  Footprint pages;
  if (count_writable(id) == 0) return pages;
  for (const ExtentId& extent : processes_.at(id).extents) {
    if (!is_lazy(extent.segment)) pages.add(extent, writable(id, extent), Access::Write);
  }
  return pages;
}

PageSet Writers::writable(uint32_t id, const ExtentId& extent) const {
  const auto found = extents_.find(extent);
  if (found == extents_.end()) return {};
  const auto use = found->second.uses.find(id);
  return use == found->second.uses.end() ? PageSet() : use->second.writable;
}

PageSet Writers::mapped_beside(uint32_t process, const ExtentId& id) const {
  const auto extent = extents_.find(id);
  return extent == extents_.end() ? PageSet() : extent->second.mapped_beside(process);
}

PageSet Writers::faulted_beside(uint32_t process, const ExtentId& id) const {
  PageSet pages;
  if (const auto extent = extents_.find(id); extent != extents_.end()) {
    for (const auto& [user, faulted] : extent->second.faulted) {
      if (user != process) pages |= faulted;
    }
  }
  return pages;
}

}  // namespace keyspan::pages
