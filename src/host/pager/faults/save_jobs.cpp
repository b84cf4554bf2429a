#include "pager/faults/save_jobs.h"

#include "pages/cache/cache.h"

namespace keyspan::pager {
namespace {

constexpr uint64_t kShortestSaveJob = 48;  // pages; fewer take less time than waking a thread
constexpr size_t kMostSaveJobs = 64;
constexpr Duration kLongestSaveJob = 50ms;  // then the loop takes over

}  // namespace

std::optional<pages::Busy> SaveJobs::secure(const pages::Leaving& leaving) {
  using Reason = pages::Leaving::Reason;
  copy_ = nullptr;
  const auto extent = pages::ExtentId::of(leaving.segment, leaving.first);
  const bool is_plain = (leaving.reason == Reason::Chosen || leaving.reason == Reason::Released) &&
                        leaving.dropped.none() && io_holds_.is_undisturbed(extent);
  const auto found = entries_.find(extent);
  if (found == entries_.end()) {
    if (!is_plain || !start(extent, leaving.written)) return std::nullopt;
    return pages::Busy{leaving.written, kLongestSaveJob};
  }

  const Entry& entry = found->second;
  if (((leaving.written | leaving.dropped) & entry.pages).none()) return std::nullopt;
  std::optional<pages::Busy> busy;
  if (is_plain && leaving.written.covers(entry.pages) && !entry.is_spoilt) {
    if (!entry.job->has_ended()) {
      const Duration left = entry.began + kLongestSaveJob - wiring_.now();
      if (left > Duration::zero()) return pages::Busy{leaving.written, left};
    } else if (is_valid(extent, entry)) {
      entry.pages.for_each_run([&](unsigned first, unsigned end) {
        for (const auto& [id, version] : entry.writers)
          spaces_.find(id)->on_protected(extent.segment, extent.range(first, end));
      });
      copy_ = std::move(*entry.copy);
      busy = pages::Busy{leaving.written - entry.pages};
    }
  }
  // After a failure there is no second job, which a busy writer could spoil again.
  erase(extent);
  return busy;
}

bool SaveJobs::start(const pages::ExtentId& extent, const pages::PageSet& pages) {
  const size_t size = pages.count() * pages::kPageSize;
  if (pages.count() < kShortestSaveJob || entries_.size() >= kMostSaveJobs || !workers_.accepts() ||
      !workers_.needed_for(size))
    return false;
  const SegmentFile& file = segments_.file(extent.segment);
  if (!file.is_ready({extent.first_page(), pages::kExtentPages}) || spaces_.late_pages(extent, pages).any())
    return false;

  Entry entry{
      .pages = pages, .began = wiring_.now(), .unmaps = file.unmaps(), .copy = std::make_shared<Block>()};
  std::vector<std::function<bool()>> protections;
  for (Space* space : spaces_.writers().near(extent.segment, extent.first_page())) {
    protections.push_back(space->protection(extent, pages));
    if (protections.back() == nullptr) return false;
    entry.writers.emplace_back(space->id(), space->version());
  }
  const auto work = [protections = std::move(protections), read = file.reading(extent.first_page(), pages),
                     block = allocate_block(size), copy = entry.copy] {
    if (std::ranges::all_of(protections, [](const auto& protect) { return protect(); }) && read(block.get()))
      *copy = block;
  };
  entry.job = std::make_shared<MapJob>(work, [] {});
  workers_.add(entry.job, [this, extent] {
    if (entries_.contains(extent)) wiring_.cache->on_unbusy(extent);
  });
  entries_.emplace(extent, std::move(entry));
  return true;
}

bool SaveJobs::is_valid(const pages::ExtentId& extent, const Entry& entry) const {
  return *entry.copy != nullptr && segments_.file(extent.segment).unmaps() == entry.unmaps &&
         std::ranges::all_of(entry.writers, [&](const auto& writer) {
           const Space* space = spaces_.find(writer.first);
           return space != nullptr && space->version() == writer.second;
         });
}

void SaveJobs::on_writable(pages::SegmentId segment, pages::PageRange range) {
  for (auto next = entries_.lower_bound(pages::ExtentId::of(segment, range.first));
       next != entries_.end() && next->first.segment == segment && next->first.first_page() < range.end();
       ++next)
    next->second.is_spoilt |= (next->first.clip(range) & next->second.pages).any();
}

void SaveJobs::erase(const pages::ExtentId& extent) { entries_.extract(extent).mapped().job->withdraw(); }

void SaveJobs::forget(pages::SegmentId segment) {
  for (auto next = entries_.lower_bound({segment, 0});
       next != entries_.end() && next->first.segment == segment; next = entries_.lower_bound({segment, 0}))
    erase(pages::ExtentId(next->first));
}

// The cache need not ask again for pages that were busy.
void SaveJobs::sweep() {
  workers_.sweep();
  absl::erase_if(entries_, [&](const auto& entry) {
    return wiring_.now() > entry.second.began + 20 * kLongestSaveJob && entry.second.job->withdraw();
  });
}

}  // namespace keyspan::pager
