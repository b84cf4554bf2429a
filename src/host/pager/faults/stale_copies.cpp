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
constexpr Duration kSliceOfSweep = 10ms;

// The kernel's struct pm_scan_arg and struct page_region, since Linux 6.7.
constexpr uint64_t kIsFile = 1 << 2;
constexpr uint64_t kIsPresent = 1 << 3;
struct Region {
  uint64_t start, end, categories;
};
struct PagemapScan {
  uint64_t size = sizeof(PagemapScan);
  uint64_t flags = 0;
  uint64_t start = 0;
  uint64_t end = 0;
  uint64_t walk_end = 0;
  Region* found = nullptr;
  uint64_t most_regions = 1;
  uint64_t most_pages = 1;
  uint64_t inverted = kIsFile;
  uint64_t all_of = kIsFile | kIsPresent;
  uint64_t any_of = 0;
  uint64_t reported = kIsPresent;
};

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
  Region region{};
  PagemapScan scan{.start = start, .end = end, .found = &region};
  return ioctl(pagemap.get(), _IOWR('f', 16, PagemapScan), &scan) > 0;
}

void StaleCopies::Search::add(pages::SegmentId segment, pages::PageRange range) {
  for (auto extent = pages::ExtentId::of(segment, range.first); extent.first_page() < range.end();
       ++extent.index)
    wanted[{segment, extent.first_page()}] |= extent.clip(range);
}

bool StaleCopies::has_readers(pages::SegmentId segment) const {
  return !segments_.private_users(segment).empty();
}

StaleCopies::Ticket StaleCopies::before_writing(pages::SegmentId segment,
                                                std::span<const pages::PageRange> ranges) {
  if (!has_readers(segment)) return 0;
  for (const pages::PageRange range : ranges) urgent_.add(segment, range);
  const Ticket ticket = urgent_.begun + 1;
  poll();
  return ticket;
}

void StaleCopies::on_writable(pages::SegmentId segment, pages::PageRange range) {
  repeated_.add(segment, range);
}

bool StaleCopies::is_looking_at(const pages::Leaving& leaving) const {
  const auto found = departures_.find({leaving.segment, leaving.first});
  if (found == departures_.end()) return false;
  pages::PageSet awaited;
  for (const Departure& departure : found->second) {
    if (!is_done(departure.ticket)) awaited |= departure.pages;
  }
  return awaited.any() && awaited.covers(leaving.written | leaving.dropped);
}

// The sweep looks again, for a copy that is made while the pages leave.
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
    if (!is_done(departure.ticket)) continue;
    unseen -= departure.pages;
    departure.pages -= pages;
  }
  std::erase_if(departures, [](const Departure& departure) { return departure.pages.none(); });
  return unseen;
}

bool StaleCopies::poll() {
  if (!has_work()) return false;
  if (std::exchange(turn_, wiring_.loop.turn_time()) != wiring_.loop.turn_time()) spent_ = {};
  if (spent_ >= kSliceOfTurn) return false;
  const Time start = wiring_.now();
  while (has_work() && spent_ + (wiring_.now() - start) < kSliceOfTurn) step(urgent_);
  spent_ += wiring_.now() - start;
  return true;
}

// A process that cannot be looked at just now holds nobody up, and is left to the sweep.
void StaleCopies::step(Search& search) {
  if (search.readers.empty()) {
    take_batch(search);
  } else {
    if (!look_at(search.readers.back(), search.batch)) {
      for (const auto& [key, pages] : search.batch) repeated_.wanted[key] |= pages;
    }
    search.readers.pop_back();
  }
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
  for (const Space* space : segments_.private_users(segment)) search.readers.push_back(space->id());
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
    for (Departure& departure : entry.second) departure.expiring = is_done(departure.ticket);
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
bool StaleCopies::refuse(AddressSpaceId id, const Mapping& stale) {
  const Spaces::Owner& owner = spaces_.owner(id);
  const std::optional<KernelMapping> mapping = ProcessMappings(owner.host_pid).at(stale.start);
  if (!mapping) return false;
  if (mapping->end == 0 || mapping->writable != 0) return true;
  spaces_.complain(
      id, fmt::format("killed: this process has private copies of pages of shared memory segment {}, as "
                      "when a driver pins a SHM_RDONLY attachment, and they are going stale. Give the "
                      "driver a private buffer.",
                      segments_.shmid(stale.segment)));
  os::send_signal(owner.pidfd, SIGKILL);
  return true;
}

bool StaleCopies::look_at(AddressSpaceId id, const Extents& batch) {
  Space* space = spaces_.find(id);
  if (space == nullptr) return true;
  if (space->is_changing()) return false;
  std::vector<Mapping> mappings;
  space->layout().for_each(batch.begin()->first.first, [&](const Mapping& mapping) {
    if (mapping.is_private()) mappings.push_back(mapping);
  });
  const auto stale = space->userfault().attempt(
      [process = spaces_.owner(id).host_pid, mappings, batch]() -> std::vector<Mapping> {
        const os::Fd pagemap = os::open_proc(process, "pagemap");
        for (const Mapping& mapping : mappings) {
          for (const auto& [key, pages] : batch) {
            if (const auto part = find_copy(pagemap, mapping, key.second, pages)) return {*part};
          }
        }
        return {};
      },
      UINT64_MAX);
  return stale && (stale->empty() || refuse(id, stale->front()));
}

}  // namespace keyspan::pager
