#include "pager/storage/stash.h"

#include <absl/container/flat_hash_map.h>
#include <fcntl.h>

#include <algorithm>

#include "base/check.h"

namespace keyspan::pager {
namespace {

using pages::kPageSize;

void splice_all(int from, off_t* from_offset, int to, off_t* to_offset, size_t size) {
  while (size > 0) {
    const ssize_t moved =
        os::must(splice(from, from_offset, to, to_offset, size, 0), "move a segment's pages");
    KS_CHECK(moved > 0);
    size -= moved;
  }
}

bool contains(pages::PageRange range, pages::PageIndex page) { return page - range.first < range.count; }

}  // namespace

bool Stash::Pipe::open(uint64_t pages) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return false;
  out = os::Fd(ends[0]);
  in = os::Fd(ends[1]);
  return fcntl(in.get(), F_SETPIPE_SZ, pages * kPageSize) >= 0;
}

std::optional<Stash> Stash::take(int file, pages::PageRange range) {
  Stash stash;
  stash.first_ = range.first;
  if (!stash.spare_.open(1)) return std::nullopt;
  for (pages::PageIndex first = range.first; first < range.end(); first += kPipePages) {
    const uint64_t count = std::min(kPipePages, range.end() - first);
    if (!stash.pipe_of(first).open(count)) return std::nullopt;
    off_t offset = first * kPageSize;
    // It stops short at a page that a hardware error has destroyed.
    if (splice(file, &offset, stash.pipe_of(first).in.get(), nullptr, count * kPageSize, 0) !=
        static_cast<ssize_t>(count * kPageSize))
      return std::nullopt;
  }
  // The pipes' references keep the folios from being moved.
  const std::span<const PageRefs> folios = count_refs(file, range);
  stash.folios_.assign(folios.begin(), folios.end());
  for (pages::PageIndex page = range.first; page < range.end(); ++page) stash.pages_.push_back({page});
  return stash;
}

void Stash::put_back(int file, pages::PageRange forced) {
  absl::flat_hash_map<uint64_t, int> own;  // references, by folio
  for (const PageRefs& refs : folios_) ++own[refs.folio];
  drain_this_core();
  const std::span<const PageRefs> counts = recount_refs(folios_);

  size_t kept = 0;
  for (size_t i = 0; i < pages_.size(); ++i) {
    const Page page = pages_[i];
    const Pipe& pipe = pipe_of(page.index);
    // A page that was allocated and never used is spliced as zeros, so the punch has freed its folio.
    const bool in_use = counts[i].extra != kUnknownRefs && counts[i].extra > own[counts[i].folio];
    if (page.cancelled) {
      std::array<char, kPageSize> unwanted;
      KS_CHECK(read(pipe.out.get(), unwanted.data(), kPageSize) == kPageSize);
    } else if (!in_use || contains(forced, page.index)) {
      off_t offset = page.index * kPageSize;
      splice_all(pipe.out.get(), nullptr, file, &offset, kPageSize);
    } else {
      splice_all(pipe.out.get(), nullptr, spare_.in.get(), nullptr, kPageSize);
      splice_all(spare_.out.get(), nullptr, pipe.in.get(), nullptr, kPageSize);
      pages_[kept] = page;
      folios_[kept++] = counts[i];
    }
  }
  pages_.resize(kept);
  folios_.resize(kept);
}

void Stash::cancel(pages::PageRange range) {
  for (Page& page : pages_) page.cancelled |= contains(range, page.index);
}

bool Stash::holds(pages::PageRange range) const {
  return std::ranges::any_of(
      pages_, [&](const Page& page) { return !page.cancelled && contains(range, page.index); });
}

}  // namespace keyspan::pager
