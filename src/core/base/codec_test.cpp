#include "base/codec.h"

#include <absl/strings/escaping.h>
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

struct Kinds {
  bool flag = true;
  Colour colour = Colour::Blue;
  int16_t negative = -2;
  double real = 1.5;
  Time time{300ns};
  std::string text = "ab";
  Bytes bytes{"cd"};
  std::vector<uint16_t> numbers{1, 300};
  std::vector<bool> bits{true, false};
  std::array<uint16_t, 2> row{2, 300};
  std::array<Colour, 2> colours{Colour::Blue, Colour::Red};
  absl::InlinedVector<uint16_t, 2> few{3, 300};
  std::deque<uint16_t> line{4, 300};
  std::list<std::pair<uint8_t, uint16_t>> pairs{{5, 300}};
  std::map<uint16_t, std::optional<uint8_t>> map{{6, 7}, {300, std::nullopt}};
  absl::btree_set<uint16_t> set{8, 300};
  std::variant<std::monostate, uint8_t> none;
  std::variant<Nothing, uint8_t> some{uint8_t{9}};
  bool operator==(const Kinds&) const = default;
  KS_FIELDS(flag, colour, negative, real, time, text, bytes, numbers, bits, row, colours, few, line, pairs,
            map, set, none, some)
};

TEST(Codec, WritesTheBytesOfReleasedFormats) {
  const std::pair<Format, std::string> released[] = {
      {Format::Fixed,
       "0101feff000000000000f83f2c01000000000000020000006162020000000000000063640200000001002c0102000000"
       "010002002c0101000200000003002c010200000004002c0101000000052c0102000000060000072c0101020000000800"
       "2c01000000000100000009"},
      {Format::Compact,
       "0101feff03000000000000f83fac020261620263640201002c0102010002002c0101000203ac020204ac020105ac0202"
       "060007ac02010208ac02000109"}};
  for (const auto& [format, hex] : released) {
    const Bytes bytes = encode(Kinds{}, format);
    EXPECT_EQ(absl::BytesToHexString(std::string(bytes)), hex);
    EXPECT_EQ(decode<Kinds>(bytes, format), Kinds{});
  }
}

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
