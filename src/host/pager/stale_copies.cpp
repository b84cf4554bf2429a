#include "pager/stale_copies.h"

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
constexpr int kExtentsPerSweep = 256;  // of one process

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

bool has_read_only(Space& space, pages::SegmentId segment) {
  bool found = false;
  space.layout().for_each(segment, [&](const Mapping& mapping) { found |= mapping.read_only; });
  return found;
}

}  // namespace

bool has_private_page(const os::Fd& pagemap, uint64_t start, uint64_t end) {
  Region region{};
  PagemapScan scan{.start = start, .end = end, .found = &region};
  return ioctl(pagemap.get(), _IOWR('f', 16, PagemapScan), &scan) > 0;
}

// The sweep looks again, for a copy that is made while the pages leave.
void StaleCopies::on_change(pages::SegmentId segment, pages::PageIndex extent_first,
                            const pages::PageSet& pages) {
  for (Space* space : segments_.users(segment)) {
    if (!has_read_only(*space, segment)) continue;
    changed_[space->id()][{segment, extent_first}] |= pages;
    Extents now{{{segment, extent_first}, pages}};
    look_at(space->id(), now);
  }
}

void StaleCopies::on_writable(pages::SegmentId segment, pages::PageRange range) {
  const auto extent = pages::ExtentId::of(segment, range.first);
  on_change(segment, extent.first_page(), extent.clip(range));
}

void StaleCopies::on_still_writable(pages::SegmentId segment, pages::PageRange range) {
  const auto extent = pages::ExtentId::of(segment, range.first);
  open_[{segment, extent.first_page()}] |= extent.clip(range);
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

// A process with more to look at than one sweep can do gets through that first.
void StaleCopies::queue_open_pages() {
  const Extents open = std::exchange(open_, {});
  for (auto first = open.begin(), end = first; first != open.end(); first = end) {
    const pages::SegmentId segment = first->first.first;
    end = open.upper_bound({segment, UINT64_MAX});
    for (Space* space : segments_.users(segment)) {
      if (!has_read_only(*space, segment)) continue;
      Extents& changed = changed_[space->id()];
      if (changed.size() > kExtentsPerSweep) continue;
      for (auto next = first; next != end; ++next) changed[next->first] |= next->second;
    }
  }
}

void StaleCopies::sweep() {
  queue_open_pages();
  std::erase_if(orphans_, [&](const Orphan& orphan) { return look_at(orphan); });
  absl::erase_if(changed_, [&](auto& entry) { return look_at(entry.first, entry.second); });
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
bool StaleCopies::refuse(SpaceId id, const Mapping& stale) {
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

bool StaleCopies::look_at(SpaceId id, Extents& changed) {
  Space* space = spaces_.find(id);
  if (space == nullptr) return true;
  if (space->is_changing()) return false;
  const pid_t process = spaces_.owner(id).host_pid;
  std::vector<Mapping> parts;
  auto next = changed.begin();
  for (int left = kExtentsPerSweep; left > 0 && next != changed.end(); --left, ++next) {
    const auto [segment, extent_first] = next->first;
    next->second.for_each_run([&](unsigned first, unsigned end) {
      space->layout().for_each(segment, [&](const Mapping& mapping) {
        const pages::PageRange part = overlap({extent_first + first, end - first}, mapping.pages());
        if (mapping.read_only && part.count != 0)
          parts.push_back(mapping.slice(mapping.address_of(part.first), mapping.address_of(part.end())));
      });
    });
  }
  const auto stale = space->userfault().attempt(
      [process, parts]() -> std::vector<Mapping> {
        const os::Fd pagemap = os::open_proc(process, "pagemap");
        for (const Mapping& part : parts) {
          if (has_private_page(pagemap, part.start, part.end)) return {part};
        }
        return {};
      },
      UINT64_MAX);
  if (!stale) return false;
  if (!stale->empty()) return refuse(id, stale->front());
  changed.erase(changed.begin(), next);
  return changed.empty();
}

}  // namespace keyspan::pager
