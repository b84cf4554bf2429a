#include "abi/marshal.h"

#include <gtest/gtest.h>

#include <cstring>
#include <random>
#include <vector>

#include "programs/request.h"

namespace keyspan::programs {
namespace {

constexpr long kGood = 0x10000;
constexpr long kBad = 8;

// 128 KB at kGood, and nothing else.
struct FakeMemory {
  bool holds(uintptr_t address, size_t size) const {
    return size == 0 || (address >= kGood && address - kGood + size <= bytes.size());
  }
  bool read(uintptr_t address, void* to, size_t size) {
    if (size != 0 && holds(address, size)) std::memcpy(to, &bytes[address - kGood], size);
    return holds(address, size);
  }
  bool write(uintptr_t address, const void* from, size_t size) {
    if (size != 0 && holds(address, size)) std::memcpy(&bytes[address - kGood], from, size);
    return holds(address, size);
  }

  std::vector<char> bytes = std::vector<char>(128 << 10);
};

class MarshalTest : public testing::Test {
 protected:
  long pack(const SystemCall& call) {
    call_ = call;
    return marshal_.pack();
  }
  template <class T>
  long put(long offset, const T& value) {
    memory_.write(kGood + offset, &value, sizeof(value));
    return kGood + offset;
  }

  const CallLimits limits_ = call_limits({});
  SystemCall call_;
  FakeMemory memory_;
  Frame frame_;
  std::vector<std::byte> data_{limits_.capacity};
  Marshal<FakeMemory> marshal_{call_, limits_, memory_, frame_, data_.data()};
};

TEST_F(MarshalTest, SemopChecksInTheKernelsOrder) {
  const long invalid = put(64, timespec{0, -1});
  EXPECT_EQ(pack({SYS_semtimedop, {-1, kBad, 501, kBad}}), -EFAULT);
  EXPECT_EQ(pack({SYS_semtimedop, {-1, kBad, 501, invalid}}), -E2BIG);
  EXPECT_EQ(pack({SYS_semtimedop, {1, kBad, 0, 0}}), -EINVAL);
  EXPECT_EQ(pack({SYS_semtimedop, {-1, kBad, 1, invalid}}), -EFAULT);
  EXPECT_EQ(pack({SYS_semtimedop, {1, kGood, 1, invalid}}), -EINVAL);
}

TEST_F(MarshalTest, TheLongestTimeoutDoesNotWrap) {
  ASSERT_EQ(pack({SYS_semtimedop, {1, kGood, 1, put(64, timespec{INT64_MAX, 999'999'999})}}), 0);
  EXPECT_GT(Duration(frame_.timeout), 24h * 365);
}

TEST_F(MarshalTest, MsgsndChecksInTheKernelsOrder) {
  const long at_the_edge = put(memory_.bytes.size() - 8, 1L);
  EXPECT_EQ(pack({SYS_msgsnd, {-1, kBad, 8193, 0}}), -EFAULT);
  EXPECT_EQ(pack({SYS_msgsnd, {1, at_the_edge, 8193, 0}}), -EINVAL);
  EXPECT_EQ(pack({SYS_msgsnd, {1, at_the_edge, 1, 0}}), -EFAULT);
  EXPECT_EQ(pack({SYS_msgsnd, {1, at_the_edge, 0, 0}}), 0);
}

TEST_F(MarshalTest, SetallReadsAsManyValuesAsTheSetHas) {
  ASSERT_EQ(pack({SYS_semctl, {1, 0, SETALL, put(0, std::array<uint16_t, 3>{1, 2, 3})}}), 0);
  EXPECT_EQ(frame_.length, 0);
  ASSERT_EQ(marshal_.pack(3), 0);
  EXPECT_EQ(std::get<sysv::Control>(*to_request(frame_, data_, limits_)).input,
            absl::string_view("\1\0\2\0\3\0", 6));
}

TEST_F(MarshalTest, AReceiveBufferIsExaminedOnlyForAMessage) {
  ASSERT_EQ(pack({SYS_msgrcv, {1, kBad, 8, 0, 0}}), 0);
  EXPECT_EQ(marshal_.output().address, kBad);
  EXPECT_EQ(marshal_.output().size, 16);
}

TEST_F(MarshalTest, TheAgentAcceptsWhateverPackAccepts) {
  const long numbers[] = {SYS_semget, SYS_semop,  SYS_semtimedop, SYS_semctl, SYS_msgget,
                          SYS_msgsnd, SYS_msgrcv, SYS_msgctl,     SYS_shmget, SYS_shmctl};
  const long words[] = {0,          1,         2,        -1, 500, 8192, SETALL, MSG_COPY | IPC_NOWAIT,
                        put(0, 5L), INT64_MAX, INT64_MIN};
  std::mt19937 random(1);
  int accepted = 0;
  for (int i = 0; i < 50000; ++i) {
    SystemCall call{numbers[random() % std::size(numbers)]};
    for (long& argument : call.arguments) argument = words[random() % std::size(words)];
    if (pack(call) != 0) continue;
    ++accepted;
    ASSERT_TRUE(to_request(frame_, data_, limits_)) << "call " << i;
  }
  EXPECT_GT(accepted, 10000);
}

}  // namespace
}  // namespace keyspan::programs
