#include "pager/address_spaces/writable_pages.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

namespace keyspan::pager {
namespace {

using pages::kExtentPages;

TEST(WriterIndex, NamesExactlyTheSpacesWithAWritablePageInEachExtent) {
  struct Writer {
    std::optional<WritablePages> pages;
    std::set<std::pair<pages::SegmentId, uint64_t>> plain;
    Space* name() { return reinterpret_cast<Space*>(this); }
  };
  WriterIndex index;
  std::array<Writer, 3> writers;
  for (Writer& writer : writers) writer.pages.emplace(index, writer.name());

  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int step = 0; step < 3000; ++step) {
    const size_t place = random() % writers.size();
    Writer& writer = writers.at(place);
    const pages::SegmentId segment = random() % 2;
    const pages::PageRange range{random() % 16 * kExtentPages / 4, random() % 7 * kExtentPages / 4};
    if (const auto action = random() % 12; action == 0) {
      const Writer& parent = writers.at((place + 1) % writers.size());
      writer.pages.emplace(index, writer.name()).inherit(*parent.pages);
      writer.plain = parent.plain;
    } else if (action == 1) {
      writer.pages->erase_segments([&](pages::SegmentId each) { return each == segment; });
      std::erase_if(writer.plain, [&](const auto& page) { return page.first == segment; });
    } else if (action < 5) {
      writer.pages->insert(segment, range);
      for (uint64_t page = range.first; page < range.end(); ++page) writer.plain.emplace(segment, page);
    } else {
      writer.pages->erase(segment, range);
      for (uint64_t page = range.first; page < range.end(); ++page) writer.plain.erase({segment, page});
    }

    for (uint64_t extent = 0; extent < 6; ++extent) {
      std::vector<Space*> expected;
      for (Writer& each : writers) {
        if (each.plain.lower_bound({segment, extent * kExtentPages}) !=
            each.plain.lower_bound({segment, (extent + 1) * kExtentPages}))
          expected.push_back(each.name());
      }
      ASSERT_THAT(index.near(segment, extent * kExtentPages + 1),
                  testing::UnorderedElementsAreArray(expected));
    }
  }
}

}  // namespace
}  // namespace keyspan::pager
