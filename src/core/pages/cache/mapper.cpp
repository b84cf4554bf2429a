#include "pages/cache/mapper.h"

namespace keyspan::pages {
namespace {

constexpr size_t kMaxRanges = 64;               // mapped for one fault
constexpr uint64_t kExtentsMappedTogether = 4;  // for a thread that reads at random

}  // namespace

bool Mapper::is_followed(const Holding& holding, const Fault& fault) const {
  return fault.access == Access::Write || sharing_.moving(holding.id).has(place_of(fault.page));
}

void Mapper::expose(Holding& holding, const Fault& fault, const PageSet& pages, Access access) {
  // Fetched ahead, they have had no hold.
  const PageSet awaited = pages & (holding.foreseen - holding.open) & sharing_.moving(holding.id);
  if (awaited.any()) holds_.keep(holding.id, awaited, clock_.now() + options_.hold, clock_.now());
  holdings_.expose(holding, pages, access);
  sharing_.on_use(holding.id, pages, access);
  if (access == Access::Write) releaser_.on_writable(fault, holding.id, pages);
}

// A fault costs as much as mapping a hundred pages. So where nothing is to be learnt from the next one, the
// whole run around it is mapped.
Trail::Shown Mapper::choose(const Holding& holding, const Fault& fault, const Scan* scan) {
  const unsigned place = place_of(fault.page);
  if (fault.access == Access::Write && holding.kept.has(place))
    return {private_runs_.is_probe(holding, place) ? PageSet::of(place) : holding.kept.run_around(place),
            Access::Write};
  const PageSet moving = sharing_.moving(holding.id);
  const PageIndex stop = scan == nullptr ? kExtentPages : scan->stop() - holding.id.first_page();
  const PageSet before_stop = PageSet::span(0, std::min<PageIndex>(stop, kExtentPages));
  if (!is_followed(holding, fault))
    return {(holding.held - moving).run_around(place) & before_stop, Access::Read};

  Trail& trail = working_sets_.trail(fault.thread);
  // A run that reached into the node's own slab would never be found to stop short of it.
  const PageSet readable = holding.kept.has(place) ? holding.held : holding.held - holding.kept;
  // A long scan knows its own shape, and measuring its rows again would cost many faults for each.
  const bool known =
      fault.access == Access::Read && scan != nullptr && scan->strided() && scan->length() >= Scan::kLong;
  const Trail::Shown shown =
      known ? Trail::Shown{holding.held.run_around(place) & before_stop &
                           (holding.id.clip(scan->row_ahead(0)) | PageSet::of(place))}
            : trail.show(fault, readable & before_stop, (holding.writable - holding.kept) & before_stop,
                         scan != nullptr && scan->strided());
  trail.note(holding.id, shown.pages, shown.access, sharing_.foreign(holding.id), clock_.now());
  return shown;
}

void Mapper::resume_on_route(Holding& holding, const Fault& fault) {
  Routes& routes = holds_.routes();
  const Trail::Shown shown = routes.show(fault, holding.held, holding.writable - holding.kept, holding.shown);
  const PageSet followed =
      shown.access == Access::Write
          ? shown.pages
          : shown.pages & (sharing_.moving(holding.id) | PageSet::of(place_of(fault.page)));
  routes.note(fault.thread, holding.id, {followed, shown.access}, followed,
              routes.leg_at(fault)->in_turn | sharing_.foreign(holding.id));
  routes.on_resumed(fault.thread, shown.pages.count(), prefetcher_.usual_wait(), clock_.now());
  working_sets_.trail(fault.thread)
      .note(holding.id, followed, shown.access, sharing_.foreign(holding.id), clock_.now());
  // Whichever neighbour comes first next time will ask for these, so they are neither dropped nor pushed.
  const PageSet in_turn = shown.access == Access::Write
                              ? shown.pages & routes.leg_at(fault)->in_turn & sharing_.moving(holding.id)
                              : PageSet();
  expose(holding, fault, shown.pages - in_turn, shown.access);
  holdings_.expose(holding, in_turn, Access::Write);
  releaser_.on_writable(fault, holding.id, in_turn);
  memory_.resume(fault, holding.id.ranges(shown.pages, place_of(fault.page)), shown.access);
}

// Pages are mapped for writing in measured steps, unless the thread roams. Even then, only a fault or a proof
// gets the right to write over another node's data for the first time.
void Mapper::note_off_route(const Holding& holding, const Fault& fault, const PageSet& pages, Access access) {
  const PageSet foreign = sharing_.foreign(holding.id);
  PageSet sure = holding.id.clip({fault.page, 1});
  if (access == Access::Write) {
    const bool in_rows = threads_.contains(fault.thread) && threads_.at(fault.thread).in_rows;
    const bool measured = in_rows || !working_sets_.trail(fault.thread).roams();
    sure |= measured ? pages : foreign - sharing_.migratory(holding.id);
  }
  holds_.routes().note(fault.thread, holding.id, {pages, access}, sure, foreign);
}

void Mapper::resume(Holding& holding, const Fault& fault) {
  const bool is_private = fault.access == Access::Write && holding.kept.has(place_of(fault.page));
  if (!is_private && holds_.routes().leg_at(fault) != nullptr) return resume_on_route(holding, fault);
  const auto found = threads_.find(fault.thread);
  Scan* scan = found == threads_.end() ? nullptr : found->second.scans.at(fault);
  const bool followed = is_followed(holding, fault);
  const auto [pages, access] = choose(holding, fault, scan);
  if (!is_private) note_off_route(holding, fault, pages, access);
  expose(holding, fault, pages, access);
  holds_.passes().on_mapped(fault, pages, access, clock_.now());
  std::vector<PageRange> ranges = holding.id.ranges(pages, place_of(fault.page));
  PageRange usable = ranges.front();
  const unsigned end = holding.allowing(access).run_end(place_of(fault.page));
  const PageIndex reach =
      std::min(holding.id.first_page() + end, scan == nullptr ? UINT64_MAX : scan->stop());
  if (found != threads_.end() && usable.end() < reach && access == fault.access && followed) {
    auto& stops = found->second.stops;
    if (stops.size() == kMaxRanges) stops.clear();
    stops.emplace(fault.segment, usable.end());
    usable.count = reach - usable.first;
  }
  if (scan != nullptr) {
    scan->active(clock_.now(), found->second.released);
    scan->mapped(usable);
    if (access == fault.access) add_rows(fault, *scan, ranges);
    if (!followed && scan->length() == 0 && random_reads_.came_in_bulk(holding.id))
      add_neighbours(fault, ranges);
  }
  map_ahead_.on_fault(fault, releaser_.is_exposed(fault.process));
  memory_.resume(fault, ranges, access);
}

void Mapper::use_unasked(Holding& holding, const Fault& fault, const PageSet& pages, Access access) {
  note_off_route(holding, fault, pages, access);
  working_sets_.trail(fault.thread)
      .note(holding.id, pages, access, sharing_.foreign(holding.id), clock_.now());
  expose(holding, fault, pages, access);
}

// The groups are aligned, so that none is mapped twice.
void Mapper::add_neighbours(const Fault& fault, std::vector<PageRange>& ranges) {
  const uint64_t own = fault.page / kExtentPages;
  const uint64_t first = own / kExtentsMappedTogether * kExtentsMappedTogether;
  for (uint64_t index = first; index < first + kExtentsMappedTogether; ++index) {
    Holding* holding = holdings_.find({fault.segment, index});
    if (index == own || holding == nullptr || holding->held - sharing_.moving(holding->id) != PageSet::all())
      continue;
    expose(*holding, fault, PageSet::all(), Access::Read);
    ranges.push_back(holding->id.range(0, kExtentPages));
  }
}

// Adds the scan's next rows, as far as they have arrived.
void Mapper::add_rows(const Fault& fault, const Scan& scan, std::vector<PageRange>& ranges) {
  // Fewer faults also send requests in larger batches. But a page shown to a writer must be saved, used or
  // not.
  const Access access = fault.access;
  const uint64_t most = (access == Access::Read ? 4 : 1) * uint64_t{kExtentPages};
  if (access == Access::Write && !scan.is_exact()) return;
  uint64_t pages = ranges.front().count;
  for (uint64_t distance = 1; distance <= scan.rows_to_map(); ++distance) {
    for (PageRange row = scan.row_ahead(distance); row.count != 0;) {
      Holding* holding = holdings_.find(ExtentId::of(scan.segment(), row.first));
      if (holding == nullptr || ranges.size() >= kMaxRanges || pages >= most) return;
      const PageSet part = holding->id.clip(row);
      if (!holding->allowing(access).covers(part)) return;
      expose(*holding, fault, part, access);
      holds_.routes().note(fault.thread, holding->id, {part, access}, {}, {});
      const PageSet followed = access == Access::Write ? part : part & sharing_.moving(holding->id);
      if (followed.any())
        working_sets_.trail(fault.thread).note(holding->id, followed, access, {}, clock_.now());
      ranges.push_back({row.first, part.count()});
      pages += part.count();
      row = {row.first + part.count(), row.count - part.count()};
    }
  }
}

}  // namespace keyspan::pages
