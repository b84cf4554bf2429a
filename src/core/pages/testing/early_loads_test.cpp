// When a remote execution may use the copies of its thread's variables.

#include <gtest/gtest.h>

#include "pages/hot/recent_changes.h"

namespace keyspan::pages {
namespace {

using Kind = x86::Operand::Kind;

constexpr uint64_t kVariable = 1 << 20;

struct EarlyLoads : testing::Test {
  static Moment at(Duration time, Epoch epoch = 1) { return {epoch, Time(time)}; }

  void change(size_t place, const Moment& now) {
    const std::array before = page;
    ++page[place];
    changes.add(before, page, now);
  }

  // Whether a thread that loads the word at `place` gets past its next load, of a variable.
  bool passes(int64_t place, const Moment& read) {
    const x86::Operand word{Kind::Memory, 0, 8};
    const x86::Operand first{Kind::Register, x86::kRax, 8};
    const x86::Program program{
        {.operation = x86::Operation::Move,
         .target = first,
         .source = word,
         .displacement = place,
         .next = 1},
        {.operation = x86::Operation::Move, .target = first, .source = word, .displacement = kVariable}};
    const std::array variables{x86::Constant{kVariable, {77, 0, 0, 0, 0, 0, 0, 0}}};
    x86::Registers registers;
    x86::run(program, registers, 0, page, 0, false, {variables, changes.since(read)});
    return registers.general[x86::kRax] == 77;
  }

  std::array<char, kPageSize> page{};
  RecentChanges changes{at(1s)};
};

TEST_F(EarlyLoads, EndAtAWordThatHasChangedSince) {
  change(64, at(2s));
  change(128, at(4s));
  EXPECT_TRUE(passes(64, at(3s)));
  EXPECT_FALSE(passes(128, at(3s)));
  EXPECT_FALSE(passes(121, at(3s)));
  EXPECT_FALSE(passes(128, at(4s)));
  EXPECT_TRUE(passes(128, at(5s)));
}

TEST_F(EarlyLoads, NeedAWholeRecordByOneClock) {
  EXPECT_FALSE(passes(0, at(500ms)));
  change(0, at(3s));
  for (int i = 0; i < 100; ++i) change(64, at(4s));
  EXPECT_FALSE(passes(0, at(2s)));
  EXPECT_FALSE(passes(0, at(9s, 2)));
  change(0, at(1s, 2));
  EXPECT_FALSE(passes(0, at(9s)));
}

}  // namespace
}  // namespace keyspan::pages
