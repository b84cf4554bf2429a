#pragma once

// A value is `now + step[0] * k0 + ... + step[3] * k3 + something in [0, width]`, where each k counts the
// laps of one loop that is on trial.

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdlib>

namespace keyspan::x86::ahead {

using Wide = __int128;

inline constexpr int kDepths = 4;
inline constexpr uint64_t kAnything = UINT64_MAX;
inline constexpr uint64_t kWidest = uint64_t{1} << 44;
inline constexpr uint64_t kRoomy = uint64_t{1} << 62;
inline constexpr int64_t kLongestStep = int64_t{1} << 32;

using Steps = std::array<int64_t, kDepths>;
inline bool moves(const Steps& s) { return (s[0] | s[1] | s[2] | s[3]) != 0; }

struct Value {
  uint64_t now = 0;
  uint64_t width = 0;
  Steps step{};

  bool unknown() const { return width == kAnything; }
  bool moving() const { return moves(step); }
  bool constant() const { return width == 0 && !moving(); }
  bool operator==(const Value&) const = default;
};
inline constexpr Value kUnknown{0, kAnything};

inline uint64_t mask_of(unsigned size) { return size >= 8 ? UINT64_MAX : (uint64_t{1} << 8 * size) - 1; }
inline int64_t extend(uint64_t bits, unsigned size) {
  return static_cast<int64_t>(bits << (64 - 8 * size)) >> (64 - 8 * size);
}

inline Value tamed(const Value& v) {
  for (const int64_t step : v.step) {
    if (step > kLongestStep || step < -kLongestStep) return kUnknown;
  }
  return v.width > kWidest ? kUnknown : v;
}

inline Value operator+(const Value& a, const Value& b) {
  if (a.unknown() || b.unknown()) return kUnknown;
  Value sum{a.now + b.now, a.width + b.width};
  for (int d = 0; d < kDepths; ++d) sum.step[d] = a.step[d] + b.step[d];
  return tamed(sum);
}

inline Value times(const Value& a, int64_t factor) {
  if (a.constant() || factor == 0) return {a.now * factor};
  if (a.unknown() || factor > kLongestStep / 4 || factor < -kLongestStep / 4 ||
      Wide{a.width} * std::abs(factor) > kWidest)
    return kUnknown;
  Value product{(a.now + (factor < 0 ? a.width : 0)) * factor, a.width * std::abs(factor)};
  for (int d = 0; d < kDepths; ++d) product.step[d] = a.step[d] * factor;
  return tamed(product);
}

inline Value operator-(const Value& a, const Value& b) { return a + times(b, -1); }

inline Value either(const Value& a, const Value& b) {
  if (a.unknown() || b.unknown() || a.step != b.step) return kUnknown;
  const bool a_first = static_cast<int64_t>(b.now - a.now) >= 0;
  const Value& low = a_first ? a : b;
  const Value& high = a_first ? b : a;
  if (high.now - low.now > kWidest) return kUnknown;
  return tamed({low.now, std::max(low.width, high.now - low.now + high.width), a.step});
}

inline bool covers(const Value& outer, const Value& inner) {
  return outer.unknown() ||
         (!inner.unknown() && outer.step == inner.step && inner.now - outer.now <= outer.width &&
          inner.now - outer.now + inner.width <= outer.width);
}

// The same as a Value, but a true integer that does not wrap.
struct Integer {
  Wide low = 0, high = 0;
  Steps step{};

  Integer plus(const Integer& other, int sign) const {
    Integer sum{low + (sign > 0 ? other.low : -other.high), high + (sign > 0 ? other.high : -other.low)};
    for (int d = 0; d < kDepths; ++d) sum.step[d] = step[d] + sign * other.step[d];
    return sum;
  }
  Integer plus(Wide constant) const { return {low + constant, high + constant, step}; }
};

}  // namespace keyspan::x86::ahead
