#include "pager/faults/stale_copies.h"

#include <fmt/format.h>
#include <sys/ioctl.h>

#include <csignal>

#include "os/pidfd.h"
#include "os/proc.h"
#include "pages/layout.h"

namespace keyspan::pager {
namespace {

// A shorter I/O hold is taken for a transfer, which began before the page changed and may send the older
// contents.
constexpr Duration kLongestTransfer = 2s;
constexpr size_t kMostOrphans = 1024;
constexpr size_t kExtentsPerBatch = 32;
constexpr Duration kSliceOfTurn = 2ms;
constexpr Duration kBetweenRetries = 1ms;
constexpr Duration kSliceOfSweep = 10ms;

// The kernel's struct pm_scan_arg and struct page_region, since Linux 6.7.
constexpr uint64_t kIsFile = 1 << 2;
constexpr uint64_t kIsPresent = 1 << 3;
constexpr uint64_t kIsSwapped = 1 << 4;
struct PagemapRegion {
  uint64_t start, end, categories;
};
struct PagemapScan {
  uint64_t size = sizeof(PagemapScan);
  uint64_t flags = 0;
  uint64_t start = 0;
  uint64_t end = 0;
  uint64_t walk_end = 0;
  PagemapRegion* found = nullptr;
  uint64_t most_regions = 1;
  uint64_t most_pages = 1;
  uint64_t inverted = kIsFile;
  uint64_t all_of = kIsFile;
  uint64_t any_of = kIsPresent | kIsSwapped;
  uint64_t reported = kIsPresent;
};

// A page that is in swap, or is being moved, counts. The marker that a dropped page leaves looks the same,
// but for its type. Without CAP_SYS_ADMIN, the type and offset read as 0.
bool is_private_page(uint64_t pagemap_entry) {
  constexpr uint64_t kPresent = 4, kSwapped = 2, kMarker = 31;
  const uint64_t kind = pagemap_entry >> 61;
  return kind == kPresent ||
         (kind == kSwapped && (pagemap_entry & kMarker) != kMarker && pagemap_entry << 9 != 0);
}

// A run of these pages of the extent, of which the process has a copy.
std::optional<Mapping> find_copy(const os::Fd& pagemap, const Mapping& mapping, pages::PageIndex extent_first,
                                 const pages::PageSet& pages) {
  const auto copy_in = [&](unsigned first, unsigned end) -> std::optional<Mapping> {
    const pages::PageRange range = overlap({extent_first + first, end - first}, mapping.pages());
    if (range.count == 0) return std::nullopt;
    const Mapping part = mapping.slice(mapping.address_of(range.first), mapping.address_of(range.end()));
    return has_private_page(pagemap, part.start, part.end) ? std::optional(part) : std::nullopt;
  };
  if (!copy_in(pages.next(0), pages::kExtentPages)) return std::nullopt;
  std::optional<Mapping> found;
  pages.for_each_run([&](unsigned first, unsigned end) {
    if (!found) found = copy_in(first, end);
  });
  return found;
}

}  // namespace

bool has_private_page(const os::Fd& pagemap, uint64_t start, uint64_t end) {
  PagemapRegion region{};
  PagemapScan scan{.start = start, .end = end, .found = &region};
  if (ioctl(pagemap.get(), _IOWR('f', 16, PagemapScan), &scan) <= 0) return false;
  std::vector<uint64_t> entries((end - region.start) / pages::kPageSize);
  std::ignore = pread(pagemap.get(), entries.data(), entries.size() * sizeof(uint64_t),
                      static_cast<off_t>(region.start / pages::kPageSize * sizeof(uint64_t)));
  return std::ranges::any_of(entries, is_private_page);
}

void StaleCopies::add(Extents& extents, pages::SegmentId segment, pages::PageRange range) {
  for (auto extent = pages::ExtentId::of(segment, range.first); extent.first_page() < range.end();
       ++extent.index)
    extents[{segment, extent.first_page()}] |= extent.clip(range);
}

pages::PageSet StaleCopies::shown(const pages::ExtentId& extent) const {
  const auto found = shown_.find({extent.segment, extent.first_page()});
  return found == shown_.end() || !has_readers(extent.segment) ? pages::PageSet() : found->second;
}

// An earlier look no longer counts.
void StaleCopies::on_hidden(const pages::ExtentId& extent, const pages::PageSet& pages) {
  const ExtentKey key{extent.segment, extent.first_page()};
  shown_[key] -= pages;
  if (shown_[key].none()) shown_.erase(key);
  if (const auto found = departures_.find(key); found != departures_.end()) {
    for (Departure& departure : found->second) departure.pages -= pages;
  }
}

void StaleCopies::forget(pages::SegmentId segment) {
  shown_.erase(shown_.lower_bound({segment, 0}), shown_.upper_bound({segment, UINT64_MAX}));
}

bool StaleCopies::is_leaving(pages::SegmentId segment, pages::PageRange range) const {
  for (auto extent = pages::ExtentId::of(segment, range.first); extent.first_page() < range.end();
       ++extent.index) {
    const auto found = departures_.find({segment, extent.first_page()});
    const auto overlaps = [&](const Departure& departure) {
      return ((departure.pages - shown(extent)) & extent.clip(range)).any();
    };
    if (found != departures_.end() && std::ranges::any_of(found->second, overlaps)) return true;
  }
  return false;
}

bool StaleCopies::is_done(pages::SegmentId segment, Ticket ticket) const {
  for (auto it = doubts_.lower_bound({segment, {}}); it != doubts_.end() && it->first.first == segment;
       ++it) {
    if (it->second.ticket <= ticket) return false;
  }
  return ticket <= urgent_.done;
}

bool StaleCopies::has_readers(pages::SegmentId segment) const {
  return !segments_.private_users(segment).empty();
}

StaleCopies::Ticket StaleCopies::before_writing(pages::SegmentId segment,
                                                std::span<const pages::PageRange> ranges) {
  if (!has_readers(segment)) return 0;
  for (const pages::PageRange range : ranges) add(urgent_.wanted, segment, range);
  const Ticket ticket = urgent_.begun + 1;
  poll();
  return ticket;
}

void StaleCopies::on_writable(pages::SegmentId segment, pages::PageRange range) {
  add(repeated_.wanted, segment, range);
}

bool StaleCopies::is_looking_at(const pages::Leaving& leaving) const {
  const auto found = departures_.find({leaving.segment, leaving.first});
  if (found == departures_.end()) return false;
  pages::PageSet awaited;
  for (const Departure& departure : found->second) {
    if (!is_done(leaving.segment, departure.ticket)) awaited |= departure.pages;
  }
  return awaited.any() && awaited.covers(leaving.written | leaving.dropped);
}

// The sweep looks again, since a page that is only saved is not hidden.
pages::PageSet StaleCopies::before_leaving(const pages::Leaving& leaving, const pages::PageSet& pages) {
  if (pages.none() || !has_readers(leaving.segment)) return {};
  const ExtentKey key{leaving.segment, leaving.first};
  repeated_.wanted[key] |= pages;
  std::vector<Departure>& departures = departures_[key];
  pages::PageSet unasked = pages;
  for (const Departure& departure : departures) unasked -= departure.pages;
  if (unasked.any()) {
    urgent_.wanted[key] |= unasked;
    departures.push_back({unasked, urgent_.begun + 1});
    poll();
  }
  pages::PageSet unseen = pages;
  for (Departure& departure : departures) {
    if (!is_done(leaving.segment, departure.ticket)) continue;
    unseen -= departure.pages;
    departure.pages -= pages;
  }
  std::erase_if(departures, [](const Departure& departure) { return departure.pages.none(); });
  return unseen;
}

Time StaleCopies::next_deadline() const {
  if (urgent_.has_work()) return {};
  return doubts_.empty() ? kNever : next_retry_;
}

// In order. A child inherits its parent's copies, so a look also takes in the readers that came during it.
std::vector<AddressSpaceId> StaleCopies::readers_after(pages::SegmentId segment,
                                                       AddressSpaceId newest) const {
  std::vector<AddressSpaceId> readers;
  for (const Space* space : segments_.private_users(segment)) {
    if (space->id() > newest) readers.push_back(space->id());
  }
  std::ranges::sort(readers);
  return readers;
}

void StaleCopies::add_doubt(AddressSpaceId reader, const Doubt& doubt) {
  Doubt& known = doubts_.try_emplace({doubt.pages.begin()->first.first, reader}, doubt).first->second;
  known.ticket = std::min(known.ticket, doubt.ticket);
  for (const auto& [key, pages] : doubt.pages) known.pages[key] |= pages;
}

void StaleCopies::retry_doubts() {
  const Time end = wiring_.now() + kSliceOfTurn;
  for (const auto& [key, doubt] : std::exchange(doubts_, {})) {
    if (wiring_.now() >= end || !look_at(key.second, doubt.pages)) {
      add_doubt(key.second, doubt);
      continue;
    }
    const std::vector<AddressSpaceId> newer = readers_after(key.first, doubt.newest);
    for (const AddressSpaceId reader : newer) add_doubt(reader, {doubt.ticket, newer.back(), doubt.pages});
  }
  next_retry_ = wiring_.now() + kBetweenRetries;
}

bool StaleCopies::poll() {
  if (!doubts_.empty() && wiring_.now() >= next_retry_) retry_doubts();
  if (!urgent_.has_work()) return false;
  if (std::exchange(turn_, wiring_.loop.turn_time()) != wiring_.loop.turn_time()) spent_ = {};
  if (spent_ >= kSliceOfTurn) return false;
  const Time start = wiring_.now();
  while (urgent_.has_work() && spent_ + (wiring_.now() - start) < kSliceOfTurn) step(urgent_);
  spent_ += wiring_.now() - start;
  return true;
}

void StaleCopies::step(Search& search) {
  if (search.readers.empty()) {
    take_batch(search);
  } else {
    if (!look_at(search.readers.back(), search.batch)) {
      if (&search == &urgent_) add_doubt(search.readers.back(), {search.begun, search.newest, search.batch});
      for (const auto& [key, pages] : search.batch) repeated_.wanted[key] |= pages;
    }
    search.readers.pop_back();
  }
  if (search.readers.empty())
    search.readers = readers_after(search.batch.begin()->first.first, search.newest);
  if (!search.readers.empty()) search.newest = std::max(search.newest, search.readers.back());
  if (search.readers.empty() && search.left.empty()) search.done = search.begun;
}

void StaleCopies::take_batch(Search& search) {
  if (search.left.empty()) {
    search.left = std::exchange(search.wanted, {});
    ++search.begun;
  }
  const pages::SegmentId segment = search.left.begin()->first.first;
  search.batch.clear();
  while (search.batch.size() < kExtentsPerBatch && !search.left.empty() &&
         search.left.begin()->first.first == segment) {
    search.batch.insert(search.left.extract(search.left.begin()));
  }
  search.newest = {};
}

void StaleCopies::on_punched(pages::SegmentId segment, pages::PageIndex first,
                             std::span<const PageRefs> folios) {
  if (segments_.users(segment).empty()) return;
  for (const PageRefs& refs : recount_refs(folios)) {
    if (refs.held_for_io != 0 && orphans_.size() < kMostOrphans)
      orphans_.push_back({segment, first, refs, wiring_.now()});
    ++first;
  }
}

void StaleCopies::sweep() {
  std::erase_if(orphans_, [&](const Orphan& orphan) { return look_at(orphan); });
  absl::erase_if(departures_, [&](auto& entry) {
    std::erase_if(entry.second, [](const Departure& departure) { return departure.expiring; });
    for (Departure& departure : entry.second)
      departure.expiring = is_done(entry.first.first, departure.ticket);
    return entry.second.empty();
  });
  // What a round could not look at waits for the next sweep.
  const Ticket last = repeated_.begun + 1;
  const Time end = wiring_.now() + kSliceOfSweep;
  while (repeated_.has_work() && repeated_.done < last && wiring_.now() < end) step(repeated_);
}

// All three return whether there is no more to look at.
bool StaleCopies::look_at(const Orphan& orphan) {
  if (recount_refs({&orphan.refs, 1})[0].held_for_io == 0) return true;
  if (wiring_.now() < orphan.since + kLongestTransfer) return false;
  for (const Space* space : segments_.users(orphan.segment)) {
    spaces_.complain(
        space->id(),
        fmt::format("page {} of shared memory segment {} was pinned just as it left this machine; "
                    "the device or transfer that has it sees no later write",
                    orphan.page, segments_.shmid(orphan.segment)));
  }
  return true;
}

// A process that has made the attachment writable has chosen to have copies, and was told so.
bool StaleCopies::refuse(AddressSpaceId id, pid_t process, const Mapping& stale) {
  const os::Fd pidfd(os::open_pidfd(process));
  const std::optional<KernelMapping> mapping = ProcessMappings(process).at(stale.start);
  if (!mapping || !pidfd) return false;
  if (mapping->end == 0 || mapping->writable != 0) return true;
  const bool is_told = spaces_.announce_kill(
      id,
      fmt::format("this process has private copies of pages of shared memory segment {}, as "
                  "when a driver pins a SHM_RDONLY attachment, and they are going stale. Give the "
                  "driver a private buffer.",
                  segments_.shmid(stale.segment)),
      pidfd.get());
  if (is_told) os::send_signal(pidfd.get(), SIGKILL);
  return is_told;
}

bool StaleCopies::look_at(AddressSpaceId id, const Extents& batch) {
  Space* space = spaces_.find(id);
  if (space == nullptr) return true;
  if (space->is_changing()) return false;
  std::vector<Mapping> mappings;
  space->layout().for_each(batch.begin()->first.first, [&](const Mapping& mapping) {
    if (mapping.is_private()) mappings.push_back(mapping);
  });
  // The owner's first thread may have ended, and a child in a pid namespace of its own never becomes an
  // owner.
  const auto find_inhabitant = [&] {
    const std::optional<Inhabitant> found = inhabitant_of(space->userfault().fd());
    const pid_t owner = spaces_.owner(id).host_pid;
    return found && found->thread == 0 ? Inhabitant{owner, owner} : found;
  };
  const std::optional<Inhabitant> inhabitant = find_inhabitant();
  if (!inhabitant) return false;
  const auto stale = space->userfault().attempt(
      [thread = inhabitant->thread, mappings, batch]() -> std::vector<Mapping> {
        const os::Fd pagemap = os::open_proc(thread, "pagemap");
        for (const Mapping& mapping : mappings) {
          for (const auto& [key, pages] : batch) {
            if (const auto part = find_copy(pagemap, mapping, key.second, pages)) return {*part};
          }
        }
        return {};
      },
      UINT64_MAX);
  // One that left before the look has shown nothing.
  if (!stale || find_inhabitant().value_or(Inhabitant{-1}).thread != inhabitant->thread) return false;
  return stale->empty() || refuse(id, inhabitant->process, stale->front());
}

}  // namespace keyspan::pager
