// Comparisons and divisions of values. Each answer notes, as a Limit, for how many laps it stays the same.

#include "x86/lookahead/runner.h"

namespace keyspan::x86::ahead {

void Runner::limit(const Steps& step, Wide down, Wide up) {
  if (!moves(step)) return;
  const Limit added{step, static_cast<uint64_t>(std::min<Wide>(down, kRoomy)),
                    static_cast<uint64_t>(std::min<Wide>(up, kRoomy))};
  for (size_t i = limits_.size(), window = 8; i > limits_floor_ && window-- > 0; --i) {
    Limit& old = limits_[i - 1];
    if (old.step != step) continue;
    old.down = std::min(old.down, added.down), old.up = std::min(old.up, added.up);
    return;
  }
  limits_.push_back(added);
}

Integer Runner::integer(const Value& value, unsigned size, bool is_signed) {
  const Wide least = is_signed ? -(Wide{1} << (8 * size - 1)) : 0;
  const Wide most = least + mask_of(size);
  const Wide low = is_signed ? Wide{extend(value.now, size)} : Wide{value.now & mask_of(size)};
  if (value.unknown() || low + value.width > most) return {least, most};
  if (value.moving()) {
    // A hash would wrap within a few laps.
    for (const int64_t step : value.step) {
      if (static_cast<uint64_t>(std::abs(step)) > mask_of(size) >> 8) return {least, most};
    }
    limit(value.step, low - least, most - low - value.width);
  }
  return {low, low + value.width, value.step};
}

Value Runner::fit(const Value& value, unsigned size, bool is_signed) {
  if (size >= 8) return value;
  if (value.constant()) return {is_signed ? extend(value.now, size) : value.now & mask_of(size)};
  const Integer number = integer(value, size, is_signed);
  return {static_cast<uint64_t>(number.low), static_cast<uint64_t>(number.high - number.low), number.step};
}

std::optional<bool> Runner::is_negative(const Integer& number) {
  if (number.high < 0) return limit(number.step, kRoomy, -1 - number.high), true;
  if (number.low >= 0) return limit(number.step, number.low, kRoomy), false;
  return std::nullopt;
}

std::optional<bool> Runner::is_zero(const Integer& number) {
  if (number.high < 0) return limit(number.step, kRoomy, -1 - number.high), false;
  if (number.low > 0) return limit(number.step, number.low - 1, kRoomy), false;
  if (number.low != number.high) return std::nullopt;
  if (depth_ > trials_outside_scout_ && number.step[depth_ - 1] != 0)
    stop(Stop::DataLoop);  // no second lap goes so
  return limit(number.step, 0, 0), true;
}

std::optional<bool> Runner::holds(const Flags& flags, unsigned condition) {
  const std::optional<bool> plain = holds_plainly(flags, condition / 2);
  return plain ? std::optional(*plain != ((condition & 1) != 0)) : std::nullopt;
}

std::optional<bool> Runner::holds_plainly(const Flags& flags, unsigned test) {
  enum { Overflow, Below, Equal, BelowOrEqual, Sign, Parity, Less, LessOrEqual };
  if (flags.from == Flags::Nothing) return std::nullopt;
  if (flags.from == Flags::Bits) {
    const auto bit = [&](int number) { return (flags.a.now >> number & 1) != 0; };
    const bool less = bit(7) != bit(11);
    return std::array{bit(11), bit(0), bit(6), bit(0) || bit(6), bit(7), bit(2), less, less || bit(6)}[test];
  }
  const bool sum = flags.from != Flags::Difference;
  if (test == Equal || test == Sign) {
    const Integer result = integer(sum ? flags.a + flags.b : flags.a - flags.b, flags.size, true);
    return test == Equal ? is_zero(result) : is_negative(result);
  }
  const bool is_signed = test >= Less;
  if (flags.from == Flags::Result || test == Overflow || test == Parity || (!is_signed && !flags.carry_known))
    return std::nullopt;
  const Integer result =
      integer(flags.a, flags.size, is_signed).plus(integer(flags.b, flags.size, is_signed), sum ? 1 : -1);
  if (is_signed || !sum) return is_negative(result.plus(test == Less || test == Below ? 0 : -1));
  if (test == BelowOrEqual) return std::nullopt;
  const std::optional<bool> fits = is_negative(result.plus(-Wide{mask_of(flags.size)} - 1));
  return fits ? std::optional(!*fits) : std::nullopt;
}

std::pair<Value, Value> Runner::divide(const Integer& number, uint64_t divisor, bool may_pin) {
  const auto floor = [&](Wide x) { return x >= 0 ? x / divisor : -((-x + divisor - 1) / divisor); };
  const Wide low = floor(number.low), high = floor(number.high);
  const Value any_rest = tamed({0, divisor - 1});
  if (high - low > kWidest) return {kUnknown, any_rest};
  Value quotient{static_cast<uint64_t>(low), static_cast<uint64_t>(high - low)};
  Value rest{static_cast<uint64_t>(number.low - low * divisor)};
  for (int d = 0; d < kDepths; ++d) {
    if (number.step[d] == 0) continue;
    if (number.step[d] % Wide{divisor} == 0)
      quotient.step[d] = static_cast<int64_t>(number.step[d] / Wide{divisor});
    else
      rest.step[d] = number.step[d];
  }
  if (number.low != number.high) return {rest.moving() ? kUnknown : quotient, any_rest};
  if (rest.moving() && !may_pin) return {kUnknown, any_rest};
  limit(rest.step, rest.now, divisor - 1 - rest.now);
  return {quotient, rest};
}

Value Runner::bit_and(const Value& a, const Value& b, unsigned size) {
  if (a.constant() && b.constant()) return {a.now & b.now};
  if (!b.constant()) return a.constant() ? bit_and(b, a, size) : kUnknown;
  const uint64_t mask = b.now & mask_of(size), cleared = ~mask & mask_of(size);
  if (cleared == 0) return a;
  const uint64_t small = std::min(mask, cleared);
  if (small < kWidest && a.width == 0) {
    const uint64_t period = std::bit_ceil(small + 1);
    const Value rest = divide(integer(a, size, false), period, small + 1 == period && period >= 64).second;
    if (rest.constant()) return small == mask ? Value{rest.now & mask} : a - Value{rest.now & cleared};
    if (rest.width == 0) return small == mask ? rest : a - rest;
  }
  return tamed({0, mask});
}

}  // namespace keyspan::x86::ahead
