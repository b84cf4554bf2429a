#include "pages/page_data.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstring>

namespace keyspan::pages {

bool is_zero(const char* page) { return page[0] == 0 && std::memcmp(page, page + 1, kPageSize - 1) == 0; }

PageData PageData::blank(const PageSet& pages, Block& block) {
  if (pages.none()) return {};
  const size_t size = pages.count() * kPageSize;
  block = allocate_block(size);
  return {pages, share(block, size)};
}

PageData PageData::without_zeros() const {
  if (pages.none()) return {};
  const char* next = bytes.chunk_begin()->data();
  PageSet zeros;
  for (unsigned page = pages.next(0); page < kExtentPages; page = pages.next(page + 1), next += kPageSize) {
    if (is_zero(next)) zeros |= PageSet::of(page);
  }
  const PageData rest = select(pages - zeros);
  return rest.bytes.size() < bytes.size() / 2 ? rest.packed() : rest;
}

Bytes PageData::run(unsigned first, unsigned end) const {
  return bytes.Subcord(pages.rank(first) * kPageSize, (end - first) * kPageSize);
}

PageData PageData::select(const PageSet& wanted) const {
  if (wanted.covers(pages)) return *this;
  PageData chosen{pages & wanted, {}};
  chosen.pages.for_each_run([&](unsigned first, unsigned end) { chosen.bytes.Append(run(first, end)); });
  return chosen;
}

void PageData::replace(const PageSet& replaced, const PageData& source) {
  const PageSet kept = pages - replaced;
  const PageSet taken = source.pages & replaced;
  const PageSet merged = kept | taken;
  Bytes joined;
  for (unsigned first = merged.next(0); first < kExtentPages;) {
    const bool is_kept = kept.has(first);
    const unsigned end = (is_kept ? kept : taken).run_end(first);
    joined.Append((is_kept ? *this : source).run(first, end));
    first = merged.next(end);
  }
  pages = merged;
  bytes = std::move(joined);
}

PageData PageData::packed() const {
  Block block;
  PageData copy = blank(pages, block);
  copy_out(bytes, block.get());
  return copy;
}

uint64_t hash_of(std::string_view page) { return XXH3_64bits(page.data(), page.size()); }

}  // namespace keyspan::pages
