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

TEST(Codec, CompactIntegersKeepTheirValuesAndRefuseBadInput) {
  using Numbers = std::pair<int32_t, std::pair<uint64_t, int16_t>>;
  for (int bit = 0; bit < 64; ++bit) {
    for (const uint64_t value : {uint64_t{1} << bit, (uint64_t{1} << bit) - 1, ~(uint64_t{1} << bit)}) {
      const Numbers numbers{static_cast<int32_t>(value), {value, static_cast<int16_t>(value)}};
      const Bytes bytes = encode(numbers, Format::Compact);
      EXPECT_EQ(decode<Numbers>(bytes, Format::Compact), numbers);
      EXPECT_FALSE(decode<Numbers>(bytes.Subcord(0, bytes.size() - 1), Format::Compact));
    }
  }
  EXPECT_EQ(encode(Numbers{1, {127, 0}}, Format::Compact).size(), 3);
  EXPECT_FALSE(decode<uint64_t>(Bytes(std::string(10, '\x80') + '\1'), Format::Compact));
  const std::vector<std::pair<uint64_t, uint8_t>> many(1000, {UINT64_MAX, 1});
  EXPECT_EQ(decode<std::decay_t<decltype(many)>>(encode(many, Format::Compact), Format::Compact), many);
}

}  // namespace
}  // namespace keyspan
