// The steps that use only general registers and memory.

#include "x86/rehearsal/machine.h"

#include <bit>
#include <cstring>

namespace keyspan::x86::rehearsal {
namespace {

enum : uint8_t { kFramePointer = 5, kStringSource, kStringTarget };

}  // namespace

Machine::Machine(const Step& step, ThreadState& state, Bus& bus)
    : step_(step),
      state_(state),
      registers_(state.registers),
      bus_(bus),
      address_(address_of(step.instruction, registers_) + (step.is_relative ? registers_.rip : 0) +
               (step.is_thread_local ? state.fs_base : 0)) {}

bool Machine::run() {
  using enum Action;
  const Action action = step_.action;
  const bool uses_floats =
      action >= CompareFloats || step_.instruction.operation == Operation::CombineVectors;
  if (uses_floats && (registers_.mxcsr & kMaskedExceptions) != kMaskedExceptions)
    return false;  // it may trap
  registers_.rip += step_.instruction.length;
  if (action == Plain) {
    run_plain();
  } else if (action <= Leave) {
    run_transfer();
  } else if (action <= FillString) {
    run_string();
  } else if (action >= ShiftLeft && action <= RotateRight) {
    run_shift();
  } else if (action == ShiftPairLeft || action == ShiftPairRight) {
    run_pair_shift();
  } else if (action >= ScanForward && action <= CountOnes) {
    run_count();
  } else if (action < Copy) {
    run_bits();
  } else {
    run_vector();
  }
  return !failed_;
}

void Machine::run_plain() {
  const Instruction& instruction = step_.instruction;
  const Operation operation = instruction.operation;
  if (operation == Operation::LoadAddress)
    return write({Argument::Kind::General, instruction.target.number, instruction.target.size}, address_);
  std::array<char, sizeof(Vector)> bytes;
  const Operand* memory = instruction.memory();
  const bool stores = memory != nullptr && instruction.stores();
  if (memory != nullptr) {
    failed_ = instruction.aligned && address_ % memory->size != 0;
    bytes.fill(0);
    if (!stores ||
        (operation != Operation::Move && operation != Operation::SetIf && operation != Operation::MoveVector))
      load(address_, bytes.data(), memory->size);
  }
  const Flow flow = execute(instruction, registers_, bytes.data());
  failed_ |= flow == Flow::Trap;
  if (flow == Flow::Jump) registers_.rip += immediate();
  if (stores) store(address_, bytes.data(), memory->size);
}

void Machine::run_transfer() {
  using enum Action;
  uint64_t& rip = registers_.rip;
  const auto destination = [&] { return step_.has_immediate ? rip + immediate() : read(target()); };
  switch (step_.action) {
    case Push:
      return push(step_.has_immediate ? immediate() : read(target()));
    case Pop:
      return write(target(), pop());
    case Call:
      return push(std::exchange(rip, destination()));
    case Return:
      rip = pop();
      return;
    case JumpTo:
      rip = destination();
      return;
    case JumpIfNoCount:
      if (registers_.general[kRcx] == 0) rip = destination();
      return;
    case Leave:
      registers_.general[kRsp] = registers_.general[kFramePointer];
      registers_.general[kFramePointer] = pop();
      return;
    default:
      return;
  }
}

void Machine::run_string() {
  std::array<uint64_t, 16>& general = registers_.general;
  const bool moves = step_.action == Action::MoveString;
  const uint64_t count = step_.repeats ? general[kRcx] : 1;
  const uint64_t size = count * step_.element;
  failed_ = (registers_.flags & kDirection) != 0 || count > kPageSize ||
            (moves && general[kStringTarget] - general[kStringSource] < size);
  if (failed_ || count == 0) return;
  std::vector<uint8_t> bytes(size);
  if (moves) {
    load(general[kStringSource], bytes.data(), size);
    general[kStringSource] += size;
  } else {
    for (size_t i = 0; i < size; ++i) bytes[i] = general[kRax] >> 8 * (i % step_.element);
  }
  store(general[kStringTarget], bytes.data(), size);
  general[kStringTarget] += size;
  if (step_.repeats) general[kRcx] = 0;
}

void Machine::run_shift() {
  using enum Action;
  const size_t size = target().size;
  const size_t width = 8 * size;
  const uint64_t value = read(step_.has_immediate ? last() : before_last());
  const uint64_t count = (step_.has_immediate ? immediate() : read(last())) % (size == 8 ? 64 : 32);
  const auto bit = [](uint64_t of, size_t place) { return place < 64 && (of >> place & 1) != 0; };
  const uint64_t flags = registers_.flags;
  uint64_t result = 0;
  if (step_.action == ShiftLeft) {
    result = value << count;
    set_flags(result, bit(value, width - count), bit(result ^ value, width - 1));
  } else if (step_.action == ShiftRight) {
    result = value >> count;
    set_flags(result, bit(value, count - 1), bit(value, width - 1));
  } else if (step_.action == ShiftRightSigned) {
    result = as_signed(value, size) >> count;
    set_flags(result, bit(as_signed(value, size), count - 1));
  } else {
    const bool left = step_.action == RotateLeft;
    const size_t turn = (left ? count : -count) % width;
    result = turn == 0 ? value : value << turn | value >> (width - turn);
    set(kCarry, bit(result, left ? 0 : width - 1));
    set(kOverflow, bit(result, width - 1) != bit(result, left ? 0 : width - 2));
  }
  if (count == 0 || step_.is_quiet) registers_.flags = flags;
  write(target(), result);
}

void Machine::run_pair_shift() {
  const size_t width = size_t{8} * target().size;
  const uint64_t value = read(target());
  const uint64_t other = read(step_.arguments[1]);
  const uint64_t count = (step_.has_immediate ? immediate() : read(last())) % width;
  if (count == 0) return write(target(), value);
  const bool left = step_.action == Action::ShiftPairLeft;
  const uint64_t result =
      left ? value << count | other >> (width - count) : value >> count | other << (width - count);
  set_flags(result, (value >> (left ? width - count : count - 1) & 1) != 0,
            as_signed(result ^ value, target().size) < 0);
  write(target(), result);
}

void Machine::run_count() {
  using enum Action;
  const int width = 8 * target().size;
  const uint64_t value = read(last());
  const auto length = static_cast<int>(std::bit_width(value));
  if (step_.action == ScanForward || step_.action == ScanBack) {
    set(kZero, value == 0);
    if (value != 0) return write(target(), step_.action == ScanBack ? length - 1 : std::countr_zero(value));
    // Every processor leaves the target as it is, but some clear its upper half.
    failed_ |= read(target()) != registers_.general[target().number];
    return;
  }
  int result = std::popcount(value);
  if (step_.action == CountTrailing) result = std::min(std::countr_zero(value), width);
  if (step_.action == CountLeading) result = width - length;
  registers_.flags &= ~kStatus;
  set(kZero, result == 0);
  set(kCarry, value == 0 && step_.action != CountOnes);
  write(target(), result);
}

void Machine::run_bits() {
  using enum Action;
  const auto finish = [&](uint64_t result, bool carry) {
    set_flags(result, carry);
    write(target(), result);
  };
  if (step_.action == Widen)
    return write({Argument::Kind::General, kRax, 4}, as_signed(registers_.general[kRax], 2));
  if (step_.action == StoreControlWord) return write(target(), state_.control_word);
  if (step_.action == StoreMxcsr) return write(target(), registers_.mxcsr);
  const size_t width = size_t{8} * target().size;
  const uint64_t value = read(last());
  switch (step_.action) {
    case SwapBytes:
      return write(target(), __builtin_bswap64(value) >> (64 - width));
    case ZeroHighBits:
      return finish(low_bits(read(before_last()), value & 0xff), (value & 0xff) >= width);
    case MaskToLowest:
      return finish(value ^ (value - 1), value == 0);
    case ResetLowest:
      return finish(value & (value - 1), value == 0);
    case AndNot:
      return finish(~read(before_last()) & value, false);
    default: {
      const __uint128_t product = static_cast<__uint128_t>(low_bits(registers_.general[kRdx], width)) * value;
      write(before_last(), product);
      write(target(), product >> width);
    }
  }
}

void Machine::load(uint64_t address, void* bytes, size_t size) {
  failed_ = failed_ || !bus_.load(address, {static_cast<uint8_t*>(bytes), size});
}

void Machine::store(uint64_t address, const void* bytes, size_t size) {
  failed_ = failed_ || !bus_.store(address, {static_cast<const uint8_t*>(bytes), size});
}

uint64_t Machine::read(const Argument& argument) {
  if (argument.kind == Argument::Kind::Mask) return state_.masks[argument.number];
  if (argument.kind == Argument::Kind::General)
    return low_bits(registers_.general[argument.number], size_t{8} * argument.size);
  uint64_t value = 0;
  load(address_, &value, std::min<size_t>(argument.size, sizeof(value)));
  return value;
}

void Machine::write(const Argument& argument, uint64_t value) {
  const size_t width = size_t{8} * argument.size;
  if (argument.kind == Argument::Kind::Mask) {
    state_.masks[argument.number] = value;
  } else if (argument.kind == Argument::Kind::General) {
    uint64_t& whole = registers_.general[argument.number];
    whole = (argument.size >= 4 ? 0 : whole >> width << width) | low_bits(value, width);
  } else {
    store(address_, &value, std::min<size_t>(argument.size, sizeof(value)));
  }
}

void Machine::push(uint64_t value) {
  store(registers_.general[kRsp] -= sizeof(value), &value, sizeof(value));
}

uint64_t Machine::pop() {
  uint64_t value = 0;
  load(registers_.general[kRsp], &value, sizeof(value));
  registers_.general[kRsp] += sizeof(value);
  return value;
}

void Machine::set(uint64_t flag, bool on) { registers_.flags = (registers_.flags & ~flag) | (on ? flag : 0); }

void Machine::set_flags(uint64_t result, bool carry, bool overflow) {
  const int64_t value = as_signed(result, target().size);
  registers_.flags &= ~kStatus;
  set(kCarry, carry);
  set(kOverflow, overflow);
  set(kParity, std::popcount(result & 0xff) % 2 == 0);
  set(kZero, value == 0);
  set(kSign, value < 0);
}

}  // namespace keyspan::x86::rehearsal
