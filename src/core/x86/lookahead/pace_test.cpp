#include "x86/lookahead/pace.h"

#include <gtest/gtest.h>

namespace keyspan::x86::ahead {
namespace {

constexpr uint64_t kLoad = 0x100, kOtherLoad = 0x200, kStore = 0x300;

struct ProofPace : testing::Test {
  // Returns whether the miss got a proof, which then spares that many more.
  bool miss(uint64_t rip, uint64_t spared = 0) {
    address += 100 * kPageSize;
    if (!pace.on_miss(rip, 0x7000, address, rip == kStore)) return false;
    pace.on_proof({.writes = {{address, address + (1 + spared) * kPageSize}}, .steps = 1000}, spared, took);
    return true;
  }

  Pace pace;
  uint64_t address = 0;
  Duration took{};
};

TEST_F(ProofPace, AReaderGetsNoProofBesideLoneWrites) {
  for (int turn = 0; turn < 100; ++turn) {
    EXPECT_FALSE(miss(kLoad));
    miss(kStore);
  }
}

TEST_F(ProofPace, OnlyTheReadsThatLedToAProvenRunGetProofs) {
  miss(kOtherLoad);
  miss(kStore);
  miss(kLoad);
  ASSERT_TRUE(miss(kStore, 50));
  EXPECT_TRUE(miss(kLoad, 50));
  EXPECT_FALSE(miss(kOtherLoad));
}

TEST_F(ProofPace, AWriterOfLonePagesSoonRests) {
  int proofs = 0;
  for (int turn = 0; turn < 100; ++turn) proofs += miss(kStore) ? 1 : 0;
  EXPECT_LE(proofs, 4);
}

TEST_F(ProofPace, AFewLonePagesCostARunNoProof) {
  for (int turn = 0; turn < 100; ++turn) EXPECT_TRUE(miss(kStore, turn % 4 == 0 ? 50 : 0));
}

TEST_F(ProofPace, ProofsThatTakeLongerThanTheMissesThatTheySpareBecomeRare) {
  took = 3ms;
  int proofs = 0;
  for (int turn = 0; turn < 1000; ++turn) proofs += miss(kStore, 2) ? 1 : 0;
  EXPECT_LE(proofs, 12);
}

TEST_F(ProofPace, TheFirstProofsOfAPlaceMayBeSlow) {
  for (int turn = 0; turn < 100; ++turn) {
    took = turn < 3 ? 20ms : 100us;
    EXPECT_TRUE(miss(kStore, 10));
  }
}

}  // namespace
}  // namespace keyspan::x86::ahead
