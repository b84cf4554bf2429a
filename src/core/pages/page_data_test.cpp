#include "pages/page_data.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace keyspan::pages {
namespace {

TEST(PageData, ReplacesAnyPagesAndKeepsTheRest) {
  std::mt19937 random(1);
  const auto some = [&] {
    const unsigned percent = std::array{0U, 1U, 50U, 99U, 100U}[random() % 5];
    return PageSet::all().where([&](unsigned) { return random() % 100 < percent; });
  };
  PageData data;
  std::map<unsigned, std::string> model;
  for (int round = 0; round < 100; ++round) {
    const PageSet replaced = some();
    PageData source{some()};
    replaced.for_each([&](unsigned page) { model.erase(page); });
    source.pages.for_each([&](unsigned page) {
      const std::string contents(kPageSize, static_cast<char>(random()));
      source.bytes.Append(contents);
      if (replaced.has(page)) model[page] = contents;
    });
    data.replace(replaced, source);
    ASSERT_TRUE(data.well_formed());
    ASSERT_EQ(data.pages.count(), model.size());
    for (const auto& [page, contents] : model)
      ASSERT_TRUE(data.pages.has(page) && data.run(page, page + 1) == contents);
  }
}

}  // namespace
}  // namespace keyspan::pages
