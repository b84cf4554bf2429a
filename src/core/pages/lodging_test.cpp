// The races of lodging, one step at a time, between a home's record and a host's guests.

#include <gtest/gtest.h>

#include "pages/directory/extent_record.h"
#include "pages/directory/guests.h"
#include "pages/test_journeys.h"

namespace keyspan::pages {
namespace {

constexpr ExtentId kExtent{1, 0};
constexpr Origin kFirst{1, 1};
constexpr Origin kSecond{2, 2};

class HomeAndHost : public testing::Test, public Step {
 protected:
  void notify(const Origin& /*to*/, Bytes notice) override {
    notices_.push_back(decode_notice(notice).value());
  }

  template <class Kind>
  Kind last() const {
    return std::get<Kind>(notices_.back());
  }

  Lodge lodge() {
    home_.lodge(0, 7, context_);
    home_.exec(kFirst, {.segment = 1, .journey = fetch_and_add(0, 0)}, context_);
    return last<Redirect>().lodge;
  }

  // Adds 1 at the host, and returns what was there.
  std::optional<uint64_t> add(const Lodging& lodging) {
    RemoteExec exec{.segment = 1, .journey = fetch_and_add(0, 1), .lodging = lodging};
    const RemoteExecResult result = host_.exec(exec, kFirst, 0, host_heat_, wall);
    return result.registers ? std::optional(result.registers->general[0]) : std::nullopt;
  }

  void ask(const Origin& from) {
    home_.request(from, {.extent = kExtent, .needed = PageSet::of(0)}, {}, {}, context_);
    home_.advance(context_);
  }

  std::vector<Notice> notices_;
  GrantNumber last_grant_ = 0;
  Heat home_heat_;
  Heat host_heat_;
  ExtentRecord::StepContext context_{kExtent, *this, last_grant_, home_heat_};
  ExtentRecord home_;
  Guests host_;
};

TEST_F(HomeAndHost, APageThatANodeHasACopyOfStays) {
  ask(kFirst);
  home_.lodge(0, 7, context_);
  EXPECT_TRUE(home_.lodged().none());
}

TEST_F(HomeAndHost, ASecondCarrierDoesNotUndoTheFirstOnesRemoteExec) {
  const Lodge carried = lodge();
  for (uint64_t expected : {0, 1}) {
    host_.lodge(carried, 0, host_heat_, wall);
    EXPECT_EQ(add(carried.lodging), expected);
  }
}

TEST_F(HomeAndHost, OneRemoteExecCarriesThePageUnlessItIsLate) {
  const auto carries = [&](bool bounced) {
    home_.exec(kSecond, {.segment = 1, .journey = fetch_and_add(0, 0), .bounced = bounced}, context_);
    return !last<Redirect>().lodge.contents.empty();
  };
  EXPECT_FALSE(lodge().contents.empty());
  EXPECT_FALSE(carries(true));
  wall += 1s;
  EXPECT_FALSE(carries(false));
  EXPECT_TRUE(carries(true));
  EXPECT_FALSE(carries(true));
}

TEST_F(HomeAndHost, AnEvictionIsFinalEvenIfItComesFirst) {
  const Lodge carried = lodge();
  EXPECT_TRUE(host_.evict({carried.lodging}, 0, host_heat_).contents.empty());
  host_.lodge(carried, 0, host_heat_, wall);
  EXPECT_EQ(add(carried.lodging), std::nullopt);
}

TEST_F(HomeAndHost, EveryCourierGetsTheLastContentsAndOnlyTheFirstIsHeard) {
  const Lodge carried = lodge();
  host_.lodge(carried, 0, host_heat_, wall);
  add(carried.lodging);
  const Homecoming early = host_.evict({carried.lodging}, 0, host_heat_);
  EXPECT_EQ(add(carried.lodging), std::nullopt);
  const Homecoming late = host_.evict({carried.lodging}, 0, host_heat_);
  EXPECT_EQ(late.contents, early.contents);

  home_.come_home(early, context_);
  const Lodge again = lodge();
  EXPECT_EQ(again.contents[0], 1);
  home_.come_home(late, context_);
  EXPECT_TRUE(home_.lodged().has(0));
}

TEST_F(HomeAndHost, EachWaiterIsSentForThePage) {
  const Lodge carried = lodge();
  for (const Origin& waiter : {kFirst, kSecond}) {
    notices_.clear();
    ask(waiter);
    ASSERT_EQ(notices_.size(), 1);
    EXPECT_EQ(last<Evict>().lodging, carried.lodging);
  }
}

TEST_F(HomeAndHost, AHostThatWasLostDoesNotStartAgainFromTheOldContents) {
  const Lodge carried = lodge();
  const MapVersion lost_at = carried.lodging.version + 1;
  host_.lodge(carried, lost_at, host_heat_, wall);
  EXPECT_EQ(add(carried.lodging), std::nullopt);
  home_.come_home(host_.evict({carried.lodging}, lost_at, host_heat_), context_);
  ask(kFirst);
  EXPECT_TRUE(last<Refusal>().lost.has(0));
}

}  // namespace
}  // namespace keyspan::pages
