// A thread that dies as it zeroes pages wipes nothing that is written after its death.

#include "pages/directory/extent_record.h"
#include "pages/testing/test_cluster.h"
#include "pages/testing/test_executions.h"

namespace keyspan::pages {
namespace {

TEST(Zeroing, WipesNoStoreThatFollowsItsThreadsDeath) {
  constexpr PageIndex kPages = PageIndex{4} * kExtentPages;
  std::set<bool> outcomes;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    TestCluster cluster(3, {}, seed);
    cluster.stragglers = true;
    const SegmentId segment = cluster.add_segment(kPages);
    for (PageIndex page = 0; page < kPages; page += 100) cluster.store(cluster.below(3), segment, page, 9);

    bool alive = true;
    std::optional<bool> whole;
    cluster.nodes[0].cache.zero(segment, {0, kPages}, [&] { return alive; }, [&](bool all) { whole = all; });
    cluster.run_for(Duration(cluster.below(1'000'000)));
    alive = false;
    for (PageIndex page = 0; page < kPages; page += 200) cluster.store(cluster.below(3), segment, page, 42);
    ASSERT_TRUE(cluster.run_until([&] { return whole.has_value(); }));
    outcomes.insert(*whole);

    for (PageIndex page = 0; page < kPages; page += 100) {
      const std::optional<uint64_t> value = cluster.load(2, segment, page);
      ASSERT_TRUE(page % 200 == 0 ? value == 42 : value == 0 || (value == 9 && !*whole))
          << "seed " << seed << ", page " << page;
    }
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST(Zeroing, ARemoteExecWaitsForASummonedPage) {
  struct Notices : Step {
    void notify(const Origin&, Bytes bytes) override { all.push_back(*decode_notice(bytes)); }
    std::vector<Notice> all;
  } step;
  GrantNumber last_grant = 0;
  Heat heat;
  const ExtentRecord::StepContext context{{1, 0}, step, last_grant, heat};
  const Origin remover{1, 1};
  ExtentRecord record;
  record.clear(remover, 7, PageSet::of(0));
  record.advance(context);
  record.exec({2, 2}, {.segment = 1, .execution = fetch_and_add(0, 42), .heard = step.moment});
  record.advance(context);
  ASSERT_EQ(step.all.size(), 1);
  ASSERT_TRUE(std::holds_alternative<Summons>(step.all.back()));

  record.on_presence(remover, {context.extent, 7, PageSet::of(0), true}, context);
  record.advance(context);
  EXPECT_TRUE(std::get<RemoteExecResult>(step.all.back()).registers.has_value());
  EXPECT_EQ(record.resident(), PageSet::of(0));
}

}  // namespace
}  // namespace keyspan::pages
