#include "spread/plan.h"

#include <gmock/gmock.h>

namespace keyspan::spread {
namespace {

using testing::ElementsAre;
using testing::Optional;

TEST(HostList, ExpandsRangesAndKeepsTheirWidth) {
  EXPECT_THAT(expand_host_list("io,n[08-10,7]"), Optional(ElementsAre("io", "n08", "n09", "n10", "n7")));
  EXPECT_THAT(expand_host_list("r[1-2]n[9-10]x"),
              Optional(ElementsAre("r1n9x", "r1n10x", "r2n9x", "r2n10x")));
}

TEST(HostList, RefusesWhatIsMalformedOrEndless) {
  for (const char* list :
       {"", "a,", ",a", "n[", "n]", "n[]", "n[2-1]", "n[1-2-3]", "n[a]", "n[0-4294967295]", "n[0-99][0-99]"})
    EXPECT_EQ(expand_host_list(list), std::nullopt) << list;
}

TEST(Plan, SurvivesItsText) {
  for (const Plan& plan :
       {Plan{7, 6, true, "n[1-2],m", {3, 4}, {"a b", "c,d"}}, Plan{.programs = {"worker"}}})
    EXPECT_EQ(Plan::parse(plan.text()).value_or(Plan{}).text(), plan.text());
  EXPECT_FALSE(Plan::parse("worker"));
}

TEST(Plan, TellsMastersFromPrograms) {
  for (const Plan& plan :
       {Plan{.programs = {"a", "b"}, .masters = {"m", "n"}}, Plan{.masters = {"m", "n"}}}) {
    const Plan parsed = Plan::parse(plan.text()).value_or(Plan{});
    EXPECT_EQ(parsed.programs, plan.programs);
    EXPECT_EQ(parsed.masters, plan.masters);
    EXPECT_TRUE(names_master(plan.text(), "m") && names_master(plan.text(), "n"));
    for (const char* other : {"a", "b", "", "0", "mn"})
      EXPECT_FALSE(names_master(plan.text(), other)) << other;
  }
  EXPECT_FALSE(names_master(Plan{.programs = {"a"}}.text(), "a"));
}

}  // namespace
}  // namespace keyspan::spread
