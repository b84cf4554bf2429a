#include "pages/directory/history.h"

namespace keyspan::pages {
namespace {

template <class Key>
void remove_from_all(absl::btree_map<Key, PageSet>& sets, const PageSet& pages) {
  for (auto& [key, set] : sets) set -= pages;
  absl::erase_if(sets, [](const auto& entry) { return entry.second.none(); });
}

}  // namespace

PageSet History::written() const {
  PageSet pages;
  for (const auto& [writer, written] : last_writers_) pages |= written;
  return pages;
}

PageSet History::written_by_others(NodeId node) const {
  PageSet pages;
  for (const auto& [writer, written] : last_writers_) {
    if (writer != node) pages |= written;
  }
  return pages;
}

PageSet History::safe_to_guess(NodeId node, const Lock& lock) const {
  PageSet pages = PageSet::all() - written_by_others(node);
  for (const auto& [guard, guarded] : locks_) {
    if (guard.overlaps(lock)) pages |= guarded;
  }
  return pages;
}

PageSet History::handed_on_with(const PageSet& faulted) const {
  PageSet pages;
  (faulted & joined_).for_each([&](unsigned place) {
    pages |= PageSet::span(place, joined_.run_end(place));
  });
  return pages;
}

Provenance History::on_grant(const Origin& to, const PageSet& pages, Access access) {
  Provenance provenance;
  const PageSet foreign = pages & written_by_others(to.node);
  shared_ |= foreign;
  if (access == Access::Write) provenance = {.foreign = foreign, .shared = pages & shared_};
  if (const auto found = absent_.find(to); found != absent_.end()) {
    Absence& absence = found->second;
    provenance.unchanged = pages & absence.unchanged;
    provenance.next = pages & absence.changed_once;
    absence = {absence.unchanged - pages, absence.changed_once - pages, absence.subscribed - pages};
    if (absence.none()) absent_.erase(found);
  }
  return provenance;
}

void History::on_write(const PageSet& pages, NodeId writer, const Lock& lock) {
  if (pages.none()) return;
  PageSet handed;
  PageSet joined;
  for (const auto& [earlier, written] : last_writers_) {
    if (earlier == writer) continue;
    handed |= pages & written;
    const PageSet again = pages & written & handed_;
    joined |= again & again.successors();
  }
  on_zeroed(pages);
  handed_ |= handed;
  joined_ |= joined;
  last_writers_[writer] |= pages;
  if (lock.semaphores != 0) locks_[lock] |= pages;
}

void History::on_zeroed(const PageSet& pages) {
  remove_from_all(last_writers_, pages);
  remove_from_all(locks_, pages);
  shared_ -= pages;
  handed_ -= pages;
  joined_ -= pages | pages.successors();
  for (auto& [origin, absence] : absent_) {
    absence.changed_once = (absence.changed_once - pages) | (absence.unchanged & pages);
    absence.unchanged -= pages;
  }
  absl::erase_if(absent_, [](const auto& entry) { return entry.second.none(); });
}

void History::on_drop(const Origin& from, const PageSet& pages, const PageSet& subscribed) {
  if (pages.none()) return;
  Absence& absence = absent_[from];
  absence.unchanged |= pages;
  absence.subscribed |= subscribed & pages;
}

void History::unsubscribe_all(const PageSet& pages) {
  for (auto& [origin, absence] : absent_) absence.subscribed -= pages;
}

std::vector<std::pair<Origin, PageSet>> History::pushes_due() const {
  std::vector<std::pair<Origin, PageSet>> due;
  for (const auto& [origin, absence] : absent_) {
    const PageSet pages = absence.subscribed - absence.unchanged;
    if (pages.any()) due.emplace_back(origin, pages);
  }
  return due;
}

}  // namespace keyspan::pages
