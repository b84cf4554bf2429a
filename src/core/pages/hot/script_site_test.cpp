#include "pages/hot/script_site.h"

#include <gtest/gtest.h>

namespace keyspan::pages {
namespace {

// Of two parts, which end after 10 and 800 steps.
x86::rehearsal::Rehearsal two_stores() {
  const x86::Part part{.stores = {{0, {1}}}};
  return {.script = {part, part}, .stages = {{.steps = 10}, {.steps = 800}}};
}

struct Tally {
  int rehearsed = 0;
  int explored = 0;
  int sent = 0;
};

Tally visit_often(ScriptSite& site, const x86::rehearsal::Rehearsal& rehearsal, size_t played) {
  Tally tally;
  for (int visit = 0; visit < 10'000; ++visit) {
    if (!site.take_turn()) continue;
    ++tally.rehearsed;
    tally.explored += site.explores() ? 1 : 0;
    if (!site.accept(rehearsal, false)) continue;
    ++tally.sent;
    site.on_played(rehearsal, played);
  }
  return tally;
}

TEST(ScriptSites, KeepToScriptsThatGoFurtherAndSeldomLookBeyondThem) {
  ScriptSite site(true);
  site.set_program_steps(20);
  const Tally tally = visit_often(site, two_stores(), 2);
  EXPECT_EQ(tally.sent, 9'999);
  EXPECT_LT(tally.explored, 50);
  EXPECT_EQ(site.expected_steps(), 900);
}

TEST(ScriptSites, LeaveWordsThatKeepChangingToAProgramUntilTheySettle) {
  ScriptSite site(true);
  site.set_program_steps(20);
  EXPECT_LT(visit_often(site, two_stores(), 1).sent, 20);
  EXPECT_GT(visit_often(site, two_stores(), 2).sent, 8'900);
}

TEST(ScriptSites, SeldomRehearseWhatAProgramDoesAsWell) {
  ScriptSite site(true);
  site.set_program_steps(800);
  const Tally tally = visit_often(site, two_stores(), 2);
  EXPECT_EQ(tally.sent, 0);
  EXPECT_LT(tally.rehearsed, 20);
}

}  // namespace
}  // namespace keyspan::pages
