#include "x86/rehearsal/rehearsal.h"

#include <gtest/gtest.h>

#include <map>

namespace keyspan::x86::rehearsal {
namespace {

using namespace std::string_view_literals;

constexpr uint64_t kCodeAt = 0x1000;
constexpr uint64_t kStackAt = 0x2000;
constexpr uint64_t kHotAt = 0x8000;
constexpr uint64_t kStackTop = kStackAt + 0x800;

class Rehearsing : public testing::Test, public OwnMemory {
 protected:
  Page* page(uint64_t address) override { return own_.contains(address) ? &own_[address] : nullptr; }

  // rdi points at the hot page, and rsi at the start of the stack's.
  Rehearsal rehearsed(std::string_view code) {
    own_[kCodeAt].bytes.fill(0xcc);
    std::ranges::copy(code, own_[kCodeAt].bytes.begin());
    ThreadState state{.registers = {.rip = kCodeAt, .vectors = std::vector<Vector>(32)}, .fs_base = kStackAt};
    state.registers.general = {0, 0, 0, 0, kStackTop, 0, kStackAt, kHotAt};
    return rehearse(state, guess_, setting_, *this, steps_);
  }

  static uint64_t end_of(const Rehearsal& rehearsal) {
    return rehearsal.stages.back().state.registers.rip - kCodeAt;
  }

  std::map<uint64_t, Page> own_{{kCodeAt, {.bytes = {}, .may_run = true}},
                                {kStackAt, {.bytes = {}, .may_store = true}}};
  PageBytes guess_{};
  Setting setting_{.page_address = kHotAt};
  Steps steps_;
};

// inc byte [rdi]; call add; add [rdi+8], al; inc byte [rsi]; int3; add: inc eax; add al, fs:[0]; ret
constexpr std::string_view kTally =
    "\xfe\x07\xe8\6\0\0\0\0\x47\x08\xfe\x06\xcc\xff\xc0\x64\x02\x04\x25\0\0\0\0\xc3"sv;

TEST_F(Rehearsing, FollowsACallAndEndsAtItsLastAccess) {
  own_[kStackAt].bytes[0] = 4;
  guess_[8] = 10;
  const Rehearsal rehearsal = rehearsed(kTally);
  ASSERT_EQ(rehearsal.script.size(), 2);
  EXPECT_EQ(rehearsal.script[1].loads, std::vector<Piece>({{8, {10}}}));
  EXPECT_EQ(rehearsal.script[1].stores, std::vector<Piece>({{8, {15}}}));
  EXPECT_EQ(end_of(rehearsal), 10);
  EXPECT_EQ(rehearsal.stages[1].state.registers.general[kRsp], kStackTop);
  EXPECT_TRUE(rehearsal.stored_by(1).empty());
  EXPECT_EQ(rehearsal.stored_by(2), std::vector<Constant>({{kStackTop - 8, {7, 0x10, 0, 0, 0, 0, 0, 0}}}));
}

TEST_F(Rehearsing, AShardPlaysOnlyThePartsThatFindWhatTheyExpect) {
  const Script script = rehearsed(kTally).script;
  const auto played = [&](size_t differs, size_t changed) {
    std::array<char, kPageSize> page{};
    page[differs] = 9;
    Registers registers;
    play(script, registers, page, Grains().set(changed / kGrain));
    EXPECT_EQ(page[0], registers.rip > 0 ? 1 : differs == 0 ? 9 : 0);
    EXPECT_TRUE(registers.rip == 2 || registers.constants.at(0).bytes.at(differs) == 9);
    return registers.rip;
  };
  EXPECT_EQ(played(100, 100), 2);
  EXPECT_EQ(played(8, 100), 1);
  EXPECT_EQ(played(0, 100), 0);
  EXPECT_EQ(played(100, 0), 0);
}

TEST_F(Rehearsing, FollowsJumpsThroughPointers) {
  // mov [rdi], al; jrcxz +1; int3; lea rax, [rip+3]; call rax; int3; push 0x1018; jmp [rsp]; int3;
  // mov [rdi], al; pop rax; ret
  const Rehearsal rehearsal = rehearsed(
      "\x88\x07\xe3\1\xcc\x48\x8d\5\3\0\0\0\xff\xd0\xcc\x68\x18\x10\0\0\xff\x24\x24\xcc\x88\x07\x58\xc3"sv);
  EXPECT_EQ(end_of(rehearsal), 14);
  EXPECT_EQ(rehearsal.script.at(0).stores, std::vector<Piece>({{0, {0x0f}}}));
}

TEST_F(Rehearsing, LeavesToTheThreadWhatCouldFaultOrBeSeen) {
  setting_.foreign_start = kStackAt + 64;
  setting_.foreign_end = kStackAt + 96;
  const auto around = [](std::string_view step) { return "\x88\x07" + std::string(step) + "\x88\x47\1"; };
  EXPECT_EQ(end_of(rehearsed(around("\x8a\x06"))), 7);
  own_[kStackAt].bytes[0] = 0x88;  // as code: mov [rdi], al
  own_[kStackAt].bytes[1] = 0x07;
  for (const std::string_view step : {
           "\x8a\x01"sv,              // mov al, [rcx], which is not its own
           "\x88\x05\0\0\0\0"sv,      // mov [rip], al
           "\x8b\x86\xfe\x0f\0\0"sv,  // mov eax, [rsi+4094]
           "\x89\x87\xfe\x0f\0\0"sv,  // mov [rdi+4094], eax
           "\x8b\x46\x3e"sv,          // mov eax, [rsi+62], which the kernel uses
           "\x0f\x28\x46\x08"sv,      // movaps xmm0, [rsi+8]
           "\x66\x0f\x74\x46\x08"sv,  // pcmpeqb xmm0, [rsi+8]
           "\xf7\xf1"sv,              // div ecx
           "\xff\xe6"sv,              // jmp rsi
           "\x0f\xae\xf0"sv,          // mfence
           "\xf0\xff\x07"sv,          // lock inc dword [rdi]
           "\xf0\x83\x0c\x24\0"sv,    // lock or dword [rsp], 0
           "\x0f\x05"sv,              // syscall
       }) {
    const Rehearsal rehearsal = rehearsed(around(step));
    EXPECT_EQ(end_of(rehearsal), 2) << testing::PrintToString(step);
    EXPECT_EQ(rehearsal.script.at(0).stores, std::vector<Piece>({{0, {0}}}));
    EXPECT_TRUE(rehearsal.stored_by(1).empty() && rehearsal.ends_soon);
  }
}

TEST_F(Rehearsing, NoStoreToThePagePassesOneToMemoryThatIsStillInUse) {
  const auto around = [](std::string_view step) { return "\x88\x07" + std::string(step) + "\x88\x47\1"; };
  for (const std::string_view steps : {
           "\x88\x06"sv,                  // mov [rsi], al
           "\x88\x04\x24"sv,              // mov [rsp], al
           "\x88\x44\x24\xf0"sv,          // mov [rsp-16], al
           "\x50\x48\x8d\x64\x24\x08"sv,  // push rax; lea rsp, [rsp+8]
       }) {
    const Rehearsal rehearsal = rehearsed(around(steps));
    EXPECT_EQ(end_of(rehearsal), 2) << testing::PrintToString(steps);
    EXPECT_EQ(rehearsal.script.at(0).stores, std::vector<Piece>({{0, {0}}}));
    EXPECT_TRUE(rehearsal.stored_by(1).empty());
  }
}

TEST_F(Rehearsing, APartEndsOnlyOnceTheFramesThatItChangedHaveReturned) {
  // mov [rdi], al; call post; int3; post: inc byte [rdi+1]; inc byte [rdi+2]; inc byte [rdi]
  const std::string post("\x88\x07\xe8\1\0\0\0\xcc\xfe\x47\1\xfe\x47\2\xfe\x07"sv);
  const Rehearsal whole = rehearsed(post + "\xc3");
  ASSERT_EQ(whole.script.size(), 2);
  EXPECT_EQ(whole.script[0].stores, std::vector<Piece>({{0, {0}}}));
  EXPECT_EQ(whole.script[1].loads, std::vector<Piece>({{1, {0, 0}}}));
  EXPECT_EQ(whole.script[1].stores, std::vector<Piece>({{0, {1, 1, 1}}}));
  EXPECT_EQ(end_of(whole), 7);
  // The second goes to another stack: lea rsp, [rsi+0xf00]; ret
  for (const std::string_view ending : {""sv, "\x48\x8d\xa6\0\x0f\0\0\xc3"sv}) {
    const Rehearsal cut = rehearsed(post + std::string(ending));
    EXPECT_EQ(end_of(cut), 2);
    EXPECT_EQ(cut.script.at(0).stores, std::vector<Piece>({{0, {0}}}));
  }
}

TEST_F(Rehearsing, GivesUpOnLoops) {
  EXPECT_TRUE(rehearsed("\xfe\x07\xeb\xfc").is_endless);  // again: inc byte [rdi]; jmp again
  EXPECT_EQ(end_of(rehearsed("\xfe\x07\xeb\xfe")), 2);
  // inc byte [rdi]; wait: cmp [rdi+1], al; jz wait
  const Rehearsal wait = rehearsed("\xfe\x07\x38\x47\1\x74\xfb");
  EXPECT_TRUE(wait.waits && !wait.is_endless && wait.stages.back().steps < 100);
}

}  // namespace
}  // namespace keyspan::x86::rehearsal
