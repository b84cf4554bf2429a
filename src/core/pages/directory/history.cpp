#include "pages/directory/history.h"

namespace keyspan::pages {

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

PageSet History::safe_to_guess(SegmentId segment, NodeId node) const {
  return PageSet::all() - (is_lazy(segment) ? written_by_others(node) : written());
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

void History::on_write(const PageSet& pages, NodeId writer) {
  if (pages.none()) return;
  on_zeroed(pages);
  last_writers_[writer] |= pages;
}

void History::on_zeroed(const PageSet& pages) {
  for (auto& [writer, written] : last_writers_) written -= pages;
  absl::erase_if(last_writers_, [](const auto& entry) { return entry.second.none(); });
  shared_ -= pages;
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

std::vector<std::pair<Origin, PageSet>> History::pushes_due() const {
  std::vector<std::pair<Origin, PageSet>> due;
  for (const auto& [origin, absence] : absent_) {
    const PageSet pages = absence.subscribed - absence.unchanged;
    if (pages.any()) due.emplace_back(origin, pages);
  }
  return due;
}

}  // namespace keyspan::pages
