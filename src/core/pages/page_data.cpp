#include "pages/page_data.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstring>
#include <utility>

namespace keyspan::pages {

bool is_zero(const char* page) { return page[0] == 0 && std::memcmp(page, page + 1, kPageSize - 1) == 0; }

PageData PageData::blank(const PageSet& pages, Block& block) {
  if (pages.none()) return {};
  const size_t size = pages.count() * kPageSize;
  if (block == nullptr) block = allocate_block(size);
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

// Gaps take no bytes, so all that lies between two replaced runs is one slice, however scattered it is.
void PageData::replace(const PageSet& replaced, const PageData& source) {
  const auto between = [](const PageData& data, unsigned first, unsigned end) {
    const size_t start = data.pages.rank(first) * kPageSize;
    return data.bytes.Subcord(start, data.pages.rank(end) * kPageSize - start);
  };
  Bytes joined;
  unsigned done = 0;
  replaced.for_each_run([&](unsigned first, unsigned end) {
    joined.Append(between(*this, std::exchange(done, end), first));
    joined.Append(between(source, first, end));
  });
  joined.Append(between(*this, done, kExtentPages));
  pages = (pages - replaced) | (source.pages & replaced);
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
