// The interpreter. Flags that the processor's manual leaves undefined get some fixed value.

#include <xmmintrin.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <tuple>
#include <utility>

#include "x86/program.h"

namespace keyspan::x86 {
namespace {

using Kind = Operand::Kind;
using enum Operation;

// Past the first limit a loop is left at its start, where it holds no lock. Past the second, anywhere.
// One that has only loaded gets the second, which is enough to search a table that fills the page.
constexpr unsigned kEnoughSteps = 1024;
constexpr unsigned kMostSteps = 4096;

constexpr uint64_t kCarry = 1 << 0;
constexpr uint64_t kParity = 1 << 2;
constexpr uint64_t kAdjust = 1 << 4;
constexpr uint64_t kZero = 1 << 6;
constexpr uint64_t kSign = 1 << 7;
constexpr uint64_t kOverflow = 1 << 11;

uint64_t truncate(uint64_t value, size_t size) { return value & (UINT64_MAX >> (64 - 8 * size)); }

int64_t extend_sign(uint64_t value, size_t size) {
  return static_cast<int64_t>(value << (64 - 8 * size)) >> (64 - 8 * size);
}

bool is_negative(uint64_t value, size_t size) { return extend_sign(value, size) < 0; }

#define KS_COMBINE(name)                                                \
  case Combination::name:                                               \
    asm volatile("ldmxcsr %1; " #name " %2, %0; stmxcsr %1; ldmxcsr %3" \
                 : "+x"(left), "+m"(mxcsr)                              \
                 : "x"(right), "m"(usual));                             \
    return left;

__m128 combine(Combination how, __m128 left, __m128 right, uint32_t& mxcsr) {
  const uint32_t usual = _mm_getcsr();
  switch (how) {
    KS_COMBINATIONS(KS_COMBINE)  // NOLINT(bugprone-branch-clone): it does not compare the assembly
    default:
      return left;
  }
}

// The result is only read.
char* find_constant(const Instruction& instruction, const Registers& registers,
                    std::span<const Constant> words) {
  const Operand& memory = *instruction.memory();
  const uint64_t address = address_of(instruction, registers);
  if (instruction.stores() || instruction.operation == BitTest ||
      (instruction.aligned && address % memory.size != 0))
    return nullptr;
  const auto found = std::ranges::find_if(words, [&](const Constant& constant) {
    return constant.address == address && constant.bytes.size() >= memory.size;
  });
  return found == words.end() ? nullptr : reinterpret_cast<char*>(const_cast<uint8_t*>(found->bytes.data()));
}

// Carries out one instruction, whose memory operand is at `memory`.
class Executor {
 public:
  Executor(const Instruction& instruction, Registers& registers, char* memory)
      : instruction_(instruction),
        target_(instruction.target),
        source_(instruction.source),
        size_(instruction.target.size),
        registers_(registers),
        memory_(memory) {}

  Flow execute() {
    switch (instruction_.operation) {
      case Nothing:
        break;
      case Jump:
        return Flow::Jump;
      case JumpIf:
        return condition_holds() ? Flow::Jump : Flow::Next;
      case MoveVector:
        move_vector();
        break;
      case CombineVectors:
        combine_vectors();
        break;
      case CompareExchangePair:
        compare_exchange_pair();
        break;
      case MultiplyWide:
      case MultiplyWideSigned:
        multiply_wide(instruction_.operation == MultiplyWideSigned);
        break;
      case Divide:
      case DivideSigned:
        return divide(instruction_.operation == DivideSigned);
      default:
        if (const std::optional<uint64_t> result = compute(read(target_), read(source_)))
          write(target_, *result);
    }
    return Flow::Next;
  }

 private:
  // The target's new value, if it gets one.
  std::optional<uint64_t> compute(uint64_t left, uint64_t right) {
    const uint64_t carry = flag(kCarry) ? 1 : 0;
    const uint64_t bit = uint64_t{1} << (right % (8 * size_));
    switch (instruction_.operation) {
      case Move:
        return right;
      case MoveSigned:
        return extend_sign(right, source_.size);
      case SpreadSign:
        return is_negative(right, size_) ? UINT64_MAX : 0;
      case MoveIf:
        return condition_holds() ? right : left;
      case SetIf:
        return condition_holds() ? 1 : 0;
      case LoadAddress:
        return address_of(instruction_, registers_);
      case Add:
        return add(left, right, 0);
      case AddWithCarry:
        return add(left, right, carry);
      case Subtract:
        return subtract(left, right, 0);
      case SubtractWithBorrow:
        return subtract(left, right, carry);
      case Compare:
        subtract(left, right, 0);
        return std::nullopt;
      case Increment:
        return with_carry(add(left, 1, 0), carry != 0);
      case Decrement:
        return with_carry(subtract(left, 1, 0), carry != 0);
      case Negate:
        return subtract(0, left, 0);
      case And:
        return set_flags(left & right);
      case Or:
        return set_flags(left | right);
      case Xor:
        return set_flags(left ^ right);
      case Test:
        set_flags(left & right);
        return std::nullopt;
      case Not:
        return ~left;
      case Multiply:
        return multiply(left, right);
      case MultiplyByImmediate:
        return multiply(right, instruction_.immediate);
      case ShiftLeft:
      case ShiftRight:
      case ShiftRightSigned:
        return shift(left, right % (8 * size_));
      case BitTest:
        set(kCarry, (left & bit) != 0);
        return std::nullopt;
      case BitSet:
        return with_carry(left | bit, (left & bit) != 0);
      case BitReset:
        return with_carry(left & ~bit, (left & bit) != 0);
      case BitFlip:
        return with_carry(left ^ bit, (left & bit) != 0);
      case Exchange:
        write(source_, left);
        return right;
      case ExchangeAdd:
        write(source_, left);
        return add(left, right, 0);
      case CompareExchange:
        return compare_exchange(left, right);
      default:
        return std::nullopt;
    }
  }

  uint64_t read(const Operand& operand) const {
    uint64_t value = 0;
    if (operand.kind == Kind::None) return value;
    if (operand.kind == Kind::Memory) {
      std::memcpy(&value, memory_, operand.size);
    } else if (operand.kind == Kind::Immediate) {
      value = instruction_.immediate;
    } else {
      value = registers_.general[operand.number] >> (operand.kind == Kind::HighByte ? 8 : 0);
    }
    return truncate(value, operand.size);
  }

  void write(const Operand& operand, uint64_t value) {
    if (operand.kind == Kind::Memory) std::memcpy(memory_, &value, operand.size);
    if (operand.kind != Kind::Register && operand.kind != Kind::HighByte) return;
    const int shift = operand.kind == Kind::HighByte ? 8 : 0;
    const uint64_t kept = operand.size >= 4 ? 0 : ~(truncate(UINT64_MAX, operand.size) << shift);
    uint64_t& whole = registers_.general[operand.number];
    whole = (whole & kept) | truncate(value, operand.size) << shift;
  }

  bool flag(uint64_t mask) const { return (registers_.flags & mask) != 0; }
  void set(uint64_t mask, bool on) { registers_.flags = (registers_.flags & ~mask) | (on ? mask : 0); }

  uint64_t with_carry(uint64_t result, bool carry) {
    set(kCarry, carry);
    return result;
  }

  // As a logical operation does.
  uint64_t set_flags(uint64_t result) {
    result = truncate(result, size_);
    set(kCarry | kAdjust | kOverflow, false);
    set(kParity, std::popcount(result & 0xff) % 2 == 0);
    set(kZero, result == 0);
    set(kSign, is_negative(result, size_));
    return result;
  }

  // `carries` has a bit for each place that carried or borrowed.
  uint64_t set_arithmetic_flags(uint64_t result, uint64_t carries) {
    set_flags(result);
    set(kCarry, is_negative(carries, size_));
    set(kAdjust, (carries & 8) != 0);
    set(kOverflow, is_negative(carries ^ carries << 1, size_));
    return result;
  }

  uint64_t add(uint64_t left, uint64_t right, uint64_t carry) {
    const uint64_t sum = left + right + carry;
    return set_arithmetic_flags(sum, (left & right) | ((left | right) & ~sum));
  }

  uint64_t subtract(uint64_t left, uint64_t right, uint64_t borrow) {
    const uint64_t difference = left - right - borrow;
    return set_arithmetic_flags(difference, (~left & right) | ((~left | right) & difference));
  }

  uint64_t multiply(uint64_t left, uint64_t right) {
    int64_t product = 0;
    const bool overflow =
        __builtin_mul_overflow(extend_sign(left, size_), extend_sign(right, size_), &product);
    set(kCarry | kOverflow, overflow || product != extend_sign(product, size_));
    return product;
  }

  Operand general(uint8_t number) const { return {Kind::Register, number, target_.size}; }

  __uint128_t widen(uint64_t value, bool is_signed) const {
    return is_signed ? static_cast<__uint128_t>(extend_sign(value, size_)) : truncate(value, size_);
  }

  void multiply_wide(bool is_signed) {
    const __uint128_t product = widen(read(general(kRax)), is_signed) * widen(read(target_), is_signed);
    write(general(kRax), product);
    write(general(kRdx), product >> 8 * size_);
    set(kCarry | kOverflow, product != widen(product, is_signed));
  }

  Flow divide(bool is_signed) {
    const __uint128_t dividend = widen(read(general(kRdx)), is_signed) << 8 * size_ | read(general(kRax));
    const __uint128_t divisor = widen(read(target_), is_signed);
    if (divisor == 0 || (is_signed && dividend == __uint128_t{1} << 127)) return Flow::Trap;
    const __uint128_t quotient =
        is_signed ? static_cast<__int128_t>(dividend) / static_cast<__int128_t>(divisor) : dividend / divisor;
    if (quotient != widen(quotient, is_signed)) return Flow::Trap;
    write(general(kRax), quotient);
    write(general(kRdx), dividend - quotient * divisor);
    return Flow::Next;
  }

  uint64_t shift(uint64_t value, uint64_t count) {
    if (count == 0) return value;
    if (instruction_.operation == ShiftLeft) {
      const bool last_out = is_negative(value << (count - 1), size_);
      const uint64_t result = set_flags(value << count);
      set(kOverflow, last_out != flag(kSign));
      return with_carry(result, last_out);
    }
    const bool is_signed = instruction_.operation == ShiftRightSigned;
    const uint64_t result =
        set_flags(is_signed ? static_cast<uint64_t>(extend_sign(value, size_) >> count) : value >> count);
    set(kOverflow, !is_signed && is_negative(value, size_));
    return with_carry(result, (value >> (count - 1) & 1) != 0);
  }

  uint64_t compare_exchange(uint64_t found, uint64_t wanted) {
    const Operand accumulator = general(kRax);
    subtract(read(accumulator), found, 0);
    if (flag(kZero)) return wanted;
    write(accumulator, found);
    return found;
  }

  void compare_exchange_pair() {
    const auto half = static_cast<uint8_t>(size_ / 2);
    const auto general = [&](uint8_t number) { return Operand{Kind::Register, number, half}; };
    uint64_t low = 0;
    uint64_t high = 0;
    std::memcpy(&low, memory_, half);
    std::memcpy(&high, memory_ + half, half);
    set(kZero, low == read(general(kRax)) && high == read(general(kRdx)));
    if (flag(kZero)) {
      std::memcpy(memory_, &registers_.general[kRbx], half);
      std::memcpy(memory_ + half, &registers_.general[kRcx], half);
    } else {
      write(general(kRax), low);
      write(general(kRdx), high);
    }
  }

  void move_vector() {
    const auto start = static_cast<size_t>(instruction_.immediate);
    if (target_.kind == Kind::Memory) {
      std::memcpy(memory_, &registers_.vectors[source_.number][start], size_);
    } else {
      Vector& vector = registers_.vectors[target_.number];
      std::fill_n(vector.begin(), instruction_.cleared, 0);
      std::memcpy(&vector[start], memory_, source_.size);
    }
  }

  void combine_vectors() {
    __m128 left{};
    __m128 right{};
    std::memcpy(&left, registers_.vectors[instruction_.left].data(), sizeof(left));
    if (source_.kind == Kind::Memory) {
      std::memcpy(&right, memory_, source_.size);
    } else {
      std::memcpy(&right, registers_.vectors[source_.number].data(), sizeof(right));
    }
    left = combine(static_cast<Combination>(instruction_.condition), left, right, registers_.mxcsr);
    Vector& vector = registers_.vectors[target_.number];
    std::fill_n(vector.begin(), instruction_.cleared, 0);
    std::memcpy(vector.data(), &left, sizeof(left));
  }

  bool condition_holds() const {
    const bool less = flag(kSign) != flag(kOverflow);
    const std::array<bool, 8> conditions = {flag(kOverflow), flag(kCarry),  flag(kZero), flag(kCarry | kZero),
                                            flag(kSign),     flag(kParity), less,        less || flag(kZero)};
    return conditions[instruction_.condition / 2 % 8] != (instruction_.condition % 2 != 0);
  }

  const Instruction& instruction_;
  const Operand& target_;
  const Operand& source_;
  const size_t size_;
  Registers& registers_;
  char* memory_;
};

}  // namespace

uint64_t address_of(const Instruction& instruction, const Registers& registers) {
  auto address = static_cast<uint64_t>(instruction.displacement);
  if (instruction.base != kNone) address += registers.general[instruction.base];
  if (instruction.index != kNone) address += registers.general[instruction.index] * instruction.scale;
  return address;
}

std::optional<size_t> place_in_page(const Instruction& instruction, const Registers& registers,
                                    uint64_t page_address) {
  const Operand* memory = instruction.memory();
  if (memory == nullptr) return std::nullopt;
  uint64_t address = address_of(instruction, registers);
  // A bit's number in a register reaches beyond the operand, either way.
  if (instruction.operation >= BitTest && instruction.operation <= BitFlip &&
      instruction.source.kind == Kind::Register) {
    const int64_t byte = extend_sign(registers.general[instruction.source.number], memory->size) >> 3;
    address += static_cast<uint64_t>(byte) & ~uint64_t{memory->size - 1U};
  }
  const uint64_t place = address - page_address;
  if (place > kPageSize - memory->size || (instruction.aligned && place % memory->size != 0))
    return std::nullopt;
  return place;
}

Flow execute(const Instruction& instruction, Registers& registers, char* memory) {
  return Executor(instruction, registers, memory).execute();
}

bool touches(const Grains& grains, size_t place, size_t size) {
  for (size_t grain = place / kGrain; grain * kGrain < place + size; ++grain) {
    if (grains[grain]) return true;
  }
  return false;
}

// Whether a store would put `original` back at a place that has changed.
static bool would_restore(const Instruction& store, const Registers& registers, const char* memory,
                          const char* original) {
  const size_t size = store.memory()->size;
  if (std::memcmp(memory, original, size) == 0) return false;
  Registers scratch = registers;
  std::array<char, sizeof(Vector)> result{};
  std::memcpy(result.data(), memory, size);
  execute(store, scratch, result.data());
  return std::memcmp(result.data(), original, size) == 0;
}

Effect run(const Program& program, Registers& registers, uint64_t page_address,
           std::span<char, kPageSize> page, uint8_t first, bool watched, EarlyLoads early) {
  Effect effect;
  std::array<char, kPageSize> before;
  // Where the thread has been since the page last changed. It is noted ever more rarely, to find loops of any
  // length.
  std::optional<std::tuple<uint8_t, std::array<uint64_t, 16>, uint64_t>> been;
  unsigned laps = 0;
  uint8_t& next = effect.next = first;
  while (next != kNone) {
    const Instruction& instruction = program[next];
    const std::optional<size_t> place = place_in_page(instruction, registers, page_address);
    char* memory = &page[place.value_or(0)];
    if (instruction.memory() != nullptr && !place)
      memory = find_constant(instruction, registers, registers.constants);
    if (memory == nullptr) memory = find_constant(instruction, registers, early.words);
    if (place && !early.words.empty() && touches(early.changed, *place, instruction.memory()->size))
      early.words = {};
    if (memory == nullptr) break;
    const size_t stored = instruction.stores() ? instruction.memory()->size : 0;
    if (stored != 0 && !std::exchange(effect.stored, true)) std::ranges::copy(page, before.begin());
    Vector old;
    std::memcpy(old.data(), memory, stored);

    if (watched && stored != 0 && place && would_restore(instruction, registers, memory, &before[*place]))
      break;
    const Flow flow = execute(instruction, registers, memory);
    if (flow == Flow::Trap) break;
    const bool jumps = flow == Flow::Jump;
    registers.rip += instruction.length + (jumps ? static_cast<uint64_t>(instruction.immediate) : 0);
    next = jumps ? instruction.taken : instruction.next;
    if (std::memcmp(old.data(), memory, stored) != 0) been.reset();

    effect.looping = ++effect.steps >= (next == 0 && effect.stored ? kEnoughSteps : kMostSteps);
    if (effect.looping) break;
    if (!jumps || !instruction.jumps_back()) continue;
    // A lap that changed nothing is a wait for another thread, which cannot come while this one is here.
    const std::tuple here(next, registers.general, registers.flags);
    effect.waiting = been == here;
    if (effect.waiting) break;
    if (!been) laps = 0;
    if (std::has_single_bit(++laps)) been = here;
  }
  effect.changed = effect.stored && !std::ranges::equal(page, before);
  return effect;
}

}  // namespace keyspan::x86
