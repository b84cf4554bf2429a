#include "pages/page_data.h"

#include <cstring>
#include <memory>

namespace keyspan::pages {
namespace {

using Block = std::unique_ptr<char[]>;

Block make_block(size_t size) { return std::make_unique_for_overwrite<char[]>(size); }

Bytes adopt(Block block, size_t size) {
  const absl::string_view view(block.get(), size);
  return absl::MakeCordFromExternal(view, [owned = std::move(block)] {});
}

bool is_zero(const char* page) { return page[0] == 0 && std::memcmp(page, page + 1, kPageSize - 1) == 0; }

}  // namespace

PageData PageData::gather(const PageSet& pages, absl::FunctionRef<void(unsigned, unsigned, char*)> read) {
  if (pages.none()) return {};
  const size_t size = pages.count() * kPageSize;
  Block block = make_block(size);
  char* next = block.get();
  PageSet zeros;
  pages.for_each_run([&](unsigned first, unsigned end) {
    read(first, end, next);
    for (unsigned page = first; page < end; ++page, next += kPageSize) {
      if (is_zero(next)) zeros |= PageSet::of(page);
    }
  });
  PageData data{pages, adopt(std::move(block), size)};
  if (zeros.none()) return data;
  data = data.select(pages - zeros);
  return data.bytes.size() < size / 2 ? data.packed() : data;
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
  if (pages.none()) return {};
  Block block = make_block(bytes.size());
  copy_out(bytes, block.get());
  return {pages, adopt(std::move(block), bytes.size())};
}

}  // namespace keyspan::pages
