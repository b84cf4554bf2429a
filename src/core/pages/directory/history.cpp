#include "pages/directory/history.h"

namespace keyspan::pages {
namespace {

constexpr unsigned kMostTogether = kExtentPages / 2;

}  // namespace

PageSet History::written_by_others(NodeId node) const {
  const auto own = last_writers_.find(node);
  return own == last_writers_.end() ? written_ : written_ - own->second;
}

PageSet History::safe_to_guess(SegmentId segment) const {
  return is_lazy(segment) ? PageSet::all() : PageSet::all() - written();
}

// The run is that of the next page, since a buffer's first page is often the last of the one before. A run
// that is long, or meets the extent's end, is more likely part of a slab, whose reader may want only its
// edge.
PageSet History::saved_with(unsigned place) const {
  if (place + 2 >= kExtentPages || (place > 0 && joined_.has(place) && joined_.has(place + 1))) return {};
  const unsigned end = joined_.run_end(place + 2);
  return end > place + 2 && end < kExtentPages && end - place <= kMostTogether ? PageSet::span(place + 1, end)
                                                                               : PageSet();
}

Provenance History::on_grant(const Origin& to, const PageSet& pages, Access access) {
  Provenance provenance;
  const PageSet foreign = pages & written_by_others(to.node);
  shared_ |= foreign;
  if (access == Access::Write) provenance = {.foreign = foreign, .shared = pages & shared_};
  if (pages.count() == 1) provenance.together = saved_with(pages.next(0));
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
  written_ |= pages;
  joined_ |= pages & pages.successors();
}

void History::on_zeroed(const PageSet& pages) {
  for (auto writer = last_writers_.begin(); (written_ & pages).any();) {
    written_ -= writer->second & pages;
    writer = (writer->second -= pages).none() ? last_writers_.erase(writer) : std::next(writer);
  }
  shared_ -= pages;
  joined_ -= pages | pages.successors();
  for (auto entry = absent_.begin(); entry != absent_.end();) {
    Absence& absence = entry->second;
    absence.changed_once = (absence.changed_once - pages) | (absence.unchanged & pages);
    absence.unchanged -= pages;
    entry = absence.none() ? absent_.erase(entry) : std::next(entry);
  }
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
