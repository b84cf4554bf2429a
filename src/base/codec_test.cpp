#include "base/codec.h"

#include <gtest/gtest.h>

#include "base/probe.h"
#include "base/time.h"

namespace keyspan {
namespace {

enum class Colour : uint8_t { Red, Blue };
struct Nothing {
  bool operator==(const Nothing&) const = default;
  KS_NO_FIELDS
};
struct Sample {
  bool flag = false;
  Colour colour = Colour::Red;
  Time time;
  std::string text;
  std::vector<Bytes> blobs;
  absl::btree_map<int, std::optional<uint64_t>> map;
  absl::btree_set<int> set;
  absl::InlinedVector<int, 2> few;
  std::variant<Nothing, int> choice;
  bool operator==(const Sample&) const = default;
  KS_FIELDS(flag, colour, time, text, blobs, map, set, few, choice)
};

Sample sample() {
  return {true,
          Colour::Blue,
          Time(5s),
          std::string(3000, 't'),
          {Bytes("small"), Bytes(std::string(9000, 'x')), Bytes(), Bytes(std::string(511, 'y'))},
          {{1, 2}, {3, std::nullopt}},
          {4, 5},
          {6, 7, 8},
          9};
}

TEST(Codec, RoundTrips) { EXPECT_EQ(decode<Sample>(encode(sample())), sample()); }

TEST(Codec, RefusesEveryTruncationAndTrailingBytes) {
  Bytes whole = encode(sample());
  for (size_t size = 0; size < whole.size(); ++size) ASSERT_FALSE(decode<Sample>(whole.Subcord(0, size)));
  whole.Append("!");
  EXPECT_FALSE(decode<Sample>(whole));
}

TEST(Codec, RefusesACountLargerThanTheInput) {
  EXPECT_FALSE(decode<std::vector<std::string>>(encode(uint32_t{1} << 31)));
}

TEST(Codec, RefusesAnUnknownAlternative) {
  EXPECT_FALSE((decode<std::variant<Nothing, int>>(encode(int32_t{2}))));
  EXPECT_FALSE((decode<std::variant<Nothing, int>>(encode(int32_t{-1}))));
}

TEST(Probe, IsListedBeforeItIsReached) {
  ASSERT_EQ(Probe::all().size(), 1U);
  EXPECT_EQ(Probe::all()[0]->hits, 0U);
  KS_PROBE("test");
  EXPECT_EQ(Probe::all()[0]->hits, 1U);
}

}  // namespace
}  // namespace keyspan
