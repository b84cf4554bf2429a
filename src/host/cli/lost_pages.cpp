#include "cli/lost_pages.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/codec.h"
#include "os/fd.h"

namespace keyspan::cli {

using pages::kPageSize;

pages::Report ask_pager(void* page, int advice) {
  constexpr char kFailure[] = "cannot ask the agent about lost pages";
  const os::Fd file(os::must(madvise(page, kPageSize, advice), kFailure));
  std::string bytes(os::must(lseek(file.get(), 0, SEEK_END), kFailure), '\0');
  os::must(pread(file.get(), bytes.data(), bytes.size(), 0), kFailure);
  std::optional<pages::Report> report = decode<pages::Report>(copy_bytes(bytes.data(), bytes.size()));
  if (!report) throw std::runtime_error("the agent's answer cannot be read: is it of another version?");
  return *std::move(report);
}

PageList PageList::replaced_by(const pages::Report& recovery) {
  std::vector<pages::PageRange> ranges = recovery.recovered;
  for (const pages::LostPages& lost : recovery.lost) ranges.push_back(lost.range);
  std::ranges::sort(ranges, {}, &pages::PageRange::first);
  PageList list;
  for (const pages::PageRange range : ranges) list.add(range);
  list.unlisted_ = recovery.lost_pages - list.listed_;
  return list;
}

void PageList::add(pages::PageRange range) {
  listed_ += range.count;
  if (runs_.empty() || runs_.back().end() != range.first) return runs_.push_back(range);
  runs_.back().count += range.count;
}

void PageList::print(FILE* out, std::string_view fate) const {
  if (count() == 0) return;
  fmt::print(out, "These lost pages {}, and may not match the rest of the segment:\n", fate);
  for (const pages::PageRange run : runs_) {
    fmt::print(out, "  pages {} to {} (bytes {:#x} to {:#x})\n", run.first, run.end() - 1,
               run.first * kPageSize, run.end() * kPageSize - 1);
  }
  if (unlisted_ != 0) fmt::print(out, "  and {} more that were lost with their shards\n", unlisted_);
}

}  // namespace keyspan::cli
