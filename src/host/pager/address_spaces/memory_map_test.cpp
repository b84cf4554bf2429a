#include "pager/address_spaces/memory_map.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>
#include <set>

#include "pager/range_set.h"

namespace keyspan::pager {
namespace {

using pages::kPageSize;
using testing::ElementsAre;
using testing::IsEmpty;
using Change = MemoryMap::Change;

constexpr uint64_t at(uint64_t page) { return (1000 + page) * kPageSize; }

Mapping mapping(uint64_t from, uint64_t to, pages::PageIndex first = 0) {
  return {.start = at(from), .end = at(to), .segment = 7, .first = first, .segment_pages = 64};
}

struct FakeKernel : Surveyor {
  std::optional<bool> is_one_mapping(uint64_t start, uint64_t end) override {
    return ask([&](const Mapping& one) { return one.start <= start && end <= one.end; });
  }
  std::optional<bool> has_any_mapping(uint64_t start, uint64_t end) override {
    return ask([&](const Mapping& one) { return one.start < end && start < one.end; });
  }
  std::optional<bool> ask(const std::function<bool(const Mapping&)>& test) {
    if (answers_left-- <= 0) return std::nullopt;
    return std::ranges::any_of(mappings, test);
  }

  std::vector<Mapping> mappings;
  int answers_left = 10000;
};

std::vector<Mapping> all(const MemoryMap& layout) {
  std::vector<Mapping> found;
  layout.for_each(7, [&](const Mapping& one) { found.push_back(one); });
  return found;
}

MemoryMap whole_segment() {
  MemoryMap layout;
  layout.add(mapping(0, 64));
  layout.take_changes();
  return layout;
}

TEST(MemoryMap, AHoleSplitsTwiceAndRemovesOnce) {
  MemoryMap layout = whole_segment();
  layout.unmap(at(3), at(5));
  EXPECT_THAT(all(layout), ElementsAre(mapping(0, 3), mapping(5, 64, 5)));
  EXPECT_THAT(layout.take_changes(), ElementsAre(Change{7, 2}, Change{7, -1}));
  EXPECT_EQ(layout.find(at(4)), nullptr);
  EXPECT_EQ(layout.find(at(9) + 1)->page_at(at(9) + 1), 9);
}

TEST(MemoryMap, AnAdoptedSurveyIsCountedAfterEarlierChanges) {
  MemoryMap layout = whole_segment();
  layout.unmap(at(60), at(64));
  MemoryMap copy = layout;
  copy.take_changes();
  FakeKernel kernel;
  kernel.mappings = {mapping(0, 3), mapping(3, 5, 3), mapping(5, 60, 5)};
  ASSERT_TRUE(copy.survey(kernel));
  layout.adopt(copy);
  EXPECT_EQ(all(layout), kernel.mappings);
  EXPECT_THAT(layout.take_changes(), ElementsAre(Change{7, 1}, Change{7, -1}, Change{7, 2}));
}

TEST(MemoryMap, AMovedPartKeepsItsPages) {
  MemoryMap layout = whole_segment();
  layout.follow(std::vector<Shift>{{at(60), at(64), at(100)}, {at(60), at(64)}});
  EXPECT_THAT(all(layout), ElementsAre(mapping(0, 60), mapping(100, 104, 60)));
}

// One thread moves the first piece away, and another then moves the second into its place.
TEST(MemoryMap, TwoThreadsEventsMayComeInAnyOrder) {
  std::array threads = {0, 0, 1, 1};
  do {
    std::array<std::deque<Shift>, 2> events = {
        {{{at(0), at(4), at(200)}, {at(0), at(4)}}, {{at(100), at(104), at(0)}, {at(100), at(104)}}}};
    std::vector<Shift> shifts;
    for (const int thread : threads) {
      shifts.push_back(events[thread].front());
      events[thread].pop_front();
    }
    MemoryMap layout;
    layout.add(mapping(0, 4));
    layout.add(mapping(100, 104, 10));
    layout.follow(shifts);
    EXPECT_THAT(all(layout), ElementsAre(mapping(0, 4, 10), mapping(200, 204)));
  } while (std::ranges::next_permutation(threads).found);
}

TEST(MemoryMap, AMappingMayMoveTwice) {
  MemoryMap layout = whole_segment();
  layout.follow(std::vector<Shift>{
      {at(0), at(64), at(100)}, {at(0), at(64)}, {at(100), at(164), at(200)}, {at(100), at(164)}});
  FakeKernel kernel;
  kernel.mappings = {mapping(200, 264)};
  EXPECT_TRUE(layout.survey(kernel));
  EXPECT_EQ(all(layout), kernel.mappings);
}

TEST(MemoryMap, AChildHasTheMovesThatCameBeforeItsFork) {
  const std::vector<Move> moves = {{at(0), mapping(200, 204)}, {at(100), mapping(0, 4, 10)}};
  for (const std::vector<Mapping>& at_fork : {std::vector{mapping(0, 4), mapping(100, 104, 10)},
                                              {mapping(100, 104, 10), mapping(200, 204)},
                                              {mapping(0, 4, 10), mapping(200, 204)}}) {
    MemoryMap child;
    child.add(mapping(0, 4));
    child.add(mapping(100, 104, 10));
    FakeKernel kernel;
    kernel.mappings = at_fork;
    child.survey(kernel);
    child.inherit(moves);
    child.survey(kernel);
    EXPECT_EQ(all(child), at_fork);
  }
}

TEST(MemoryMap, AChildCountsEveryMapping) {
  MemoryMap layout = whole_segment();
  layout.unmap(at(3), at(5));
  EXPECT_THAT(layout.fork().take_changes(), ElementsAre(Change{7, 2}));
}

TEST(MemoryMap, AnInterruptedSurveyChangesNothing) {
  MemoryMap layout = whole_segment();
  FakeKernel kernel;
  kernel.mappings = {mapping(0, 10), mapping(10, 64, 10)};
  kernel.answers_left = 5;
  EXPECT_FALSE(layout.survey(kernel));
  EXPECT_THAT(all(layout), ElementsAre(mapping(0, 64)));
  EXPECT_THAT(layout.take_changes(), IsEmpty());
}

TEST(MemoryMap, ASurveyFindsGrowthAndKeepsMergedPiecesApart) {
  MemoryMap layout;
  layout.add(mapping(0, 10));
  layout.add(mapping(10, 20, 10));
  layout.take_changes();
  FakeKernel kernel;
  kernel.mappings = {mapping(0, 90)};
  EXPECT_TRUE(layout.survey(kernel));
  EXPECT_THAT(all(layout), ElementsAre(mapping(0, 10), mapping(10, 90, 10)));
  EXPECT_THAT(layout.take_changes(), IsEmpty());
}

TEST(MemoryMap, ASurveyFindsAnySplitsAndHoles) {
  std::mt19937 random(1);
  for (int round = 0; round < 500; ++round) {
    FakeKernel kernel;
    for (uint64_t page = 0, end = 0; page < 64; page = end) {
      end = std::min<uint64_t>(64, page + 1 + random() % 30);
      if (random() % 3 != 0) kernel.mappings.push_back(mapping(page, end, page));
    }
    MemoryMap layout = whole_segment();
    ASSERT_TRUE(layout.survey(kernel));
    ASSERT_EQ(all(layout), kernel.mappings);
    int count = 1;
    for (const Change& change : layout.take_changes()) count += change.count;
    ASSERT_EQ(count, kernel.mappings.size());
  }
}

TEST(RangeSet, AgreesWithASetOfPages) {
  std::mt19937 random(2);
  RangeSet runs;
  std::set<pages::PageIndex> members;
  for (int round = 0; round < 5000; ++round) {
    const pages::PageRange range{random() % 100, random() % 12};
    if (random() % 2 == 0) {
      runs.insert(range);
      for (pages::PageIndex page = range.first; page < range.end(); ++page) members.insert(page);
    } else {
      const auto from = members.lower_bound(range.first);
      const auto to = members.lower_bound(range.end());
      const auto removed =
          from == to ? pages::PageRange{} : pages::PageRange{*from, *std::prev(to) + 1 - *from};
      ASSERT_EQ(runs.erase(range), removed);
      members.erase(from, to);
    }
    const pages::PageIndex page = random() % 120;
    const auto next = members.lower_bound(page);
    ASSERT_EQ(runs.next(page), next == members.end() ? std::nullopt : std::optional(*next));
  }
}

}  // namespace
}  // namespace keyspan::pager
