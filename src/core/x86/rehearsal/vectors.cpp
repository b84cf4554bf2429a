// The steps that use vectors or masks.

#include <xmmintrin.h>

#include <algorithm>
#include <cstring>

#include "x86/rehearsal/machine.h"

namespace keyspan::x86::rehearsal {
namespace {

constexpr size_t kLane = 16;

uint64_t element_of(const Vector& vector, size_t index, size_t size) {
  uint64_t value = 0;
  std::memcpy(&value, &vector[index * size], size);
  return value;
}

void set_element(Vector& vector, size_t index, size_t size, uint64_t value) {
  std::memcpy(&vector[index * size], &value, size);
}

Vector vector_of(uint64_t value) {
  Vector vector{};
  set_element(vector, 0, sizeof(value), value);
  return vector;
}

// Bit n of `table` is the result where the three inputs spell n.
uint64_t look_up(uint64_t table, uint64_t first, uint64_t second, uint64_t third) {
  uint64_t result = 0;
  for (int row = 0; row < 8; ++row) {
    const auto is = [&](int bit, uint64_t input) { return (row & bit) != 0 ? input : ~input; };
    if ((table >> row & 1) != 0) result |= is(4, first) & is(2, second) & is(1, third);
  }
  return result;
}

}  // namespace

void ThreadState::load(const SavedVectors& saved) {
  registers.vectors.resize(32);
  for (unsigned i = 0; i < registers.vectors.size(); ++i) registers.vectors[i] = saved.get(i);
  for (unsigned i = 0; i < masks.size(); ++i) masks[i] = saved.mask(i);
  registers.mxcsr = saved.mxcsr();
  control_word = saved.control_word();
}

void ThreadState::save(SavedVectors& saved) const {
  for (unsigned i = 0; i < registers.vectors.size(); ++i) saved.set(i, registers.vectors[i]);
  for (unsigned i = 0; i < masks.size(); ++i) saved.set_mask(i, masks[i]);
  saved.set_mxcsr(registers.mxcsr);
}

// Calls `access` with the start and the size of each run of elements that the mask chooses.
template <class Access>
void Machine::for_each_chosen(size_t size, Access access) {
  if (step_.mask == 0) return access(0, size);
  const auto is_chosen = [&](size_t place) {
    return place < size && (state_.masks[step_.mask] >> place / step_.element & 1) != 0;
  };
  for (size_t start = 0, end = 0; start < size; start = end + step_.element) {
    for (end = start; is_chosen(end);) end += step_.element;
    if (end != start) access(start, end - start);
  }
}

Vector Machine::get(const Argument& argument) {
  if (argument.kind == Argument::Kind::Vector) return registers_.vectors[argument.number];
  if (argument.kind != Argument::Kind::Memory) return vector_of(read(argument));
  Vector value{};
  failed_ |= step_.instruction.aligned && argument.size >= kLane && address_ % argument.size != 0;
  const auto load_run = [&](size_t start, size_t size) { load(address_ + start, &value[start], size); };
  step_.action == Action::Copy ? for_each_chosen(argument.size, load_run) : load_run(0, argument.size);
  return value;
}

void Machine::put(const Vector& value) {
  const Argument& to = target();
  if (to.kind == Argument::Kind::Memory) {
    failed_ |= step_.instruction.aligned && to.size >= kLane && address_ % to.size != 0;
    for_each_chosen(to.size,
                    [&](size_t start, size_t size) { store(address_ + start, &value[start], size); });
  } else if (to.kind == Argument::Kind::Vector) {
    Vector& whole = registers_.vectors[to.number];
    if (!step_.is_legacy) std::fill(whole.begin() + (step_.zeroes ? 0 : to.size), whole.end(), 0);
    for_each_chosen(to.size,
                    [&](size_t start, size_t size) { std::copy_n(&value[start], size, &whole[start]); });
  } else {
    write(to, element_of(value, 0, std::min<size_t>(step_.element, 8)));
  }
}

void Machine::run_vector() {
  using enum Action;
  const Action action = step_.action;
  const size_t element = step_.element;
  if (action == ZeroUppers) {
    for (Vector& vector : std::span(registers_.vectors).first(16))
      std::fill(vector.begin() + kLane, vector.end(), 0);
  } else if (action >= VectorAnd && action <= Greatest) {
    put(combined());
  } else if (action >= Equal && action <= GatherSigns) {
    run_comparison();
  } else if (action == JoinMasks) {
    write(target(),
          low_bits(read(before_last()), 8 * element) << 8 * element | low_bits(read(last()), 8 * element));
  } else if (action == TestMasksOr || action == TestMasksAnd) {
    const uint64_t left = read(target());
    const uint64_t right = read(last());
    registers_.flags &= ~kStatus;
    set(kZero, low_bits(action == TestMasksOr ? left | right : left & right, 8 * element) == 0);
    set(kCarry, low_bits(action == TestMasksOr ? ~(left | right) : ~left & right, 8 * element) == 0);
  } else if (action >= CompareFloats) {
    run_float();
  } else {
    put(shuffled());
  }
}

Vector Machine::combined() {
  using enum Action;
  const size_t size = step_.action <= VectorTernary ? 8 : step_.element;
  const Vector left = get(before_last());
  const Vector right = get(last());
  Vector result = get(target());
  const auto combine = [&](uint64_t old, uint64_t a, uint64_t b) {
    switch (step_.action) {
      case VectorAnd:
        return a & b;
      case VectorAndNot:
        return ~a & b;
      case VectorOr:
        return a | b;
      case VectorXor:
        return a ^ b;
      case VectorTernary:
        return look_up(immediate(), old, a, b);
      case VectorAdd:
        return a + b;
      case VectorSubtract:
        return a - b;
      case Least:
        return std::min(a, b);
      default:
        return std::max(a, b);
    }
  };
  for (size_t i = 0; i < target().size / size; ++i) {
    set_element(result, i, size,
                combine(element_of(result, i, size), element_of(left, i, size), element_of(right, i, size)));
  }
  return result;
}

void Machine::run_comparison() {
  using enum Action;
  const size_t size = step_.element;
  const Vector left = get(before_last());
  const Vector right = get(last());
  const auto holds = [&](uint64_t a, uint64_t b) {
    const bool less = step_.action == CompareUnsigned ? a < b : as_signed(a, size) < as_signed(b, size);
    switch (step_.action) {
      case Equal:
        return a == b;
      case Greater:
        return !less && a != b;
      case TestAny:
        return (a & b) != 0;
      case TestNone:
        return (a & b) == 0;
      case GatherSigns:
        return as_signed(b, size) < 0;
      default:
        return std::array{a == b, less, less || a == b, false}[immediate() % 4] != ((immediate() & 4) != 0);
    }
  };
  uint64_t bits = 0;
  Vector result{};
  for (size_t i = 0; i < last().size / size; ++i) {
    if (!holds(element_of(left, i, size), element_of(right, i, size))) continue;
    bits |= uint64_t{1} << i;
    set_element(result, i, size, UINT64_MAX);
  }
  if (target().kind == Argument::Kind::Vector) return put(result);
  write(target(), step_.mask == 0 ? bits : bits & state_.masks[step_.mask]);
}

// Each byte of the result is a byte of an argument, or 0.
Vector Machine::shuffled() {
  using enum Action;
  const Action action = step_.action;
  const Vector right = get(last());
  if (action == Copy) return right;
  const size_t size = step_.element;
  const size_t choice = immediate() & 0xff;
  const bool has_left = step_.count >= 2 && before_last().kind == Argument::Kind::Vector;
  const Vector left = has_left ? get(before_last()) : Vector{};
  const auto byte_at = [&](size_t place) -> uint8_t {
    const size_t lane = place / kLane * kLane;
    const size_t within = place % kLane;
    switch (action) {
      case CopyLow:
        return place < size ? right[place] : 0;
      case MergeLow:
        return place < size ? right[place] : left[place];
      case HighToLow:
        return place < 8 ? right[place + 8] : left[place];
      case Broadcast:
        return right[place % size];
      case UnpackLow:
      case UnpackHigh: {
        const size_t from = lane + (action == UnpackHigh ? 8 : 0) + within / size / 2 * size + within % size;
        return within / size % 2 == 0 ? left[from] : right[from];
      }
      case ShuffleBytes:
        return right[place] >= 0x80 ? 0 : left[lane + right[place] % kLane];
      case ShuffleWords:
        return within >= 4 * size ? right[place]
                                  : right[lane + (choice >> within / size * 2) % 4 * size + within % size];
      case ShiftBytesLeft:
        return within >= choice ? right[place - choice] : 0;
      case ShiftBytesRight:
        return within + choice < kLane ? right[place + choice] : 0;
      case AlignBytes:
        if (within + choice < kLane) return right[place + choice];
        return within + choice < 2 * kLane ? left[place + choice - kLane] : 0;
      case Insert:
        return place / size == choice % (target().size / size) ? right[place % size] : left[place];
      default:
        return place < size ? right[choice % (last().size / size) * size + place] : 0;
    }
  };
  Vector result{};
  for (size_t place = 0; place < target().size; ++place) result[place] = byte_at(place);
  return result;
}

// Runs `text` on the processor, with the thread's MXCSR.
#define KS_FLOAT(text)                                                                                     \
  asm volatile("ldmxcsr %[mxcsr]; " text "; stmxcsr %[mxcsr]; ldmxcsr %[usual]"                            \
               : [left] "+x"(left), [number] "+r"(number), [mxcsr] "+m"(registers_.mxcsr), "=@ccc"(carry), \
                 "=@ccz"(zero), "=@ccp"(parity)                                                            \
               : [right] "x"(right), [usual] "m"(usual))
#define KS_EITHER(single, twice) \
  if (step_.element == 4) {      \
    KS_FLOAT(single);            \
  } else {                       \
    KS_FLOAT(twice);             \
  }

// NOLINTBEGIN(bugprone-branch-clone): it does not compare the assembly
void Machine::run_float() {
  using enum Action;
  const uint32_t usual = _mm_getcsr();
  Vector result = get(before_last());
  const Vector source = get(last());
  __m128 left;
  __m128 right;
  std::memcpy(&left, result.data(), kLane);
  std::memcpy(&right, source.data(), kLane);
  int64_t number = as_signed(element_of(source, 0, 8), std::min<size_t>(last().size, 8));
  bool carry = false;
  bool zero = false;
  bool parity = false;
  if (step_.action == CompareFloats && step_.is_quiet) {
    KS_EITHER("ucomiss %[right], %[left]", "ucomisd %[right], %[left]")
  } else if (step_.action == CompareFloats) {
    KS_EITHER("comiss %[right], %[left]", "comisd %[right], %[left]")
  } else if (step_.action == DivideFloats) {
    KS_EITHER("divss %[right], %[left]", "divsd %[right], %[left]")
  } else if (step_.action == FloatToFloat) {
    KS_EITHER("cvtsd2ss %[right], %[left]", "cvtss2sd %[right], %[left]")
  } else if (step_.action == IntegerToFloat) {
    KS_EITHER("cvtsi2ssq %[number], %[left]", "cvtsi2sdq %[number], %[left]")
  } else if (target().size == 4) {
    KS_EITHER("cvttss2si %[right], %k[number]", "cvttsd2si %[right], %k[number]")
  } else {
    KS_EITHER("cvttss2si %[right], %[number]", "cvttsd2si %[right], %[number]")
  }
  if (step_.action == FloatToInteger) return write(target(), number);
  std::memcpy(result.data(), &left, kLane);
  if (step_.action != CompareFloats) return put(result);
  registers_.flags &= ~kStatus;
  set(kCarry, carry);
  set(kZero, zero);
  set(kParity, parity);
}
// NOLINTEND(bugprone-branch-clone)

}  // namespace keyspan::x86::rehearsal
