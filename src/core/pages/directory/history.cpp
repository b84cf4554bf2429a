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

PageSet History::safe_to_guess(SegmentId segment, NodeId node, const Lock& lock) const {
  if (!is_lazy(segment)) return PageSet::all() - written();
  PageSet pages = PageSet::all() - written_by_others(node);
  for (const auto& [guard, guarded] : locks_) {
    if (guard.overlaps(lock)) pages |= guarded;
  }
  return pages;
}

PageSet History::handed_on_with(const PageSet& faulted) const {
  PageSet pages;
  for (const auto& [writer, written] : last_writers_) {
    const PageSet passing = written & handed_again_;
    (faulted & passing & passing.successors()).for_each([&](unsigned place) {
      pages |= PageSet::span(place, passing.run_end(place));
    });
  }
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

void History::on_write(const PageSet& pages, NodeId writer, const Lock& lock, bool released) {
  if (pages.none()) return;
  const PageSet taken = pages & written_by_others(writer);
  const PageSet settled = released ? (pages - taken) & stayed_ : PageSet();
  const PageSet handed = ((pages & handed_) | taken) - settled;
  const PageSet again = ((pages & handed_again_) | (taken & handed_)) - settled;
  const PageSet stayed = (released ? pages : pages & stayed_) - taken;
  on_zeroed(pages);
  handed_ |= handed;
  handed_again_ |= again;
  stayed_ |= stayed;
  last_writers_[writer] |= pages;
  if (lock.semaphores != 0) locks_[lock] |= pages;
}

void History::on_zeroed(const PageSet& pages) {
  remove_from_all(last_writers_, pages);
  remove_from_all(locks_, pages);
  shared_ -= pages;
  handed_ -= pages;
  handed_again_ -= pages;
  stayed_ -= pages;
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
