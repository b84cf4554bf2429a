#pragma once

// A short stretch of a thread's machine code, in a form that any node can run on one page. It means the same
// on every processor and with every version of the decoder, so the copies of a shard cannot disagree.

#include <array>
#include <bitset>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/fields.h"

namespace keyspan::x86 {

inline constexpr size_t kPageSize = 4096;
inline constexpr size_t kMaxInstructions = 48;
inline constexpr size_t kMaxVectors = 8;
inline constexpr size_t kMaxConstants = 8;

// In place of a register's number, or of an instruction's.
inline constexpr uint8_t kNone = 0xff;

// The first general registers, in the processor's own order.
enum : uint8_t { kRax, kRcx, kRdx, kRbx, kRsp };

enum class Operation : uint8_t {
  Nothing,
  Move,
  MoveSigned,
  MoveIf,
  SetIf,
  LoadAddress,
  Add,
  AddWithCarry,
  Subtract,
  SubtractWithBorrow,
  Compare,
  Increment,
  Decrement,
  Negate,
  And,
  Or,
  Xor,
  Test,
  Not,
  Multiply,
  MultiplyByImmediate,
  MultiplyWide,  // these four work on rdx and rax, and only read their target
  MultiplyWideSigned,
  Divide,
  DivideSigned,
  SpreadSign,
  ShiftLeft,
  ShiftRight,
  ShiftRightSigned,
  BitTest,
  BitSet,
  BitReset,
  BitFlip,
  Exchange,
  ExchangeAdd,
  CompareExchange,
  CompareExchangePair,
  Jump,
  JumpIf,
  MoveVector,
  CombineVectors,  // on 16 bytes at most
};

// The ways to combine two vectors. Floating point gives the same bits on every processor.
#define KS_COMBINATIONS(each)                                                                         \
  each(PADDD) each(PADDQ) each(PSUBD) each(PSUBQ) each(ADDSS) each(ADDSD) each(ADDPS) each(ADDPD)     \
      each(SUBSS) each(SUBSD) each(MULSS) each(MULSD) each(MAXSS) each(MAXSD) each(MINSS) each(MINSD) \
          each(MOVAPS) each(MOVAPD) each(MOVDQA) each(UNPCKHPD) each(PUNPCKLQDQ)
#define KS_COMBINATION_NAME(name) name,
enum class Combination : uint8_t { KS_COMBINATIONS(KS_COMBINATION_NAME) Count };

struct Operand {
  enum class Kind : uint8_t { None, Register, HighByte, Immediate, Memory, Vector };

  Kind kind = Kind::None;
  uint8_t number = 0;  // of a general register, or a place in Registers::vectors
  uint8_t size = 0;    // bytes

  KS_FIELDS(kind, number, size)
};

struct Instruction {
  Operation operation = Operation::Nothing;
  Operand target;
  Operand source;
  uint8_t condition = 0;  // as the processor encodes it; or a Combination
  uint8_t cleared = 0;    // a vector that is loaded is first zeroed up to this byte
  bool aligned = false;   // the address must be a multiple of the size
  uint8_t left = 0;       // the vector that the source is combined with

  uint8_t base = kNone;
  uint8_t index = kNone;
  uint8_t scale = 0;
  int64_t displacement = 0;  // with rip added in
  int64_t immediate = 0;     // also a jump's distance, and where in a vector a move starts

  uint8_t length = 0;
  uint8_t next = kNone;   // the instruction that follows, if the program has it
  uint8_t taken = kNone;  // the same for a jump's destination

  // Null unless it touches memory.
  const Operand* memory() const;
  bool stores() const;
  bool jumps_back() const { return taken != kNone && immediate < 0; }

  KS_FIELDS(operation, target, source, condition, cleared, aligned, left, base, index, scale, displacement,
            immediate, length, next, taken)
};

// It starts at its first instruction.
using Program = std::vector<Instruction>;

using Vector = std::array<uint8_t, 64>;

// Some of the thread's own memory, which nothing can change while the thread stands still.
struct Constant {
  uint64_t address = 0;
  std::vector<uint8_t> bytes;

  bool operator==(const Constant&) const = default;
  KS_FIELDS(address, bytes)
};

inline constexpr uint32_t kMaskedExceptions = 0x1f80;  // in MXCSR

struct Registers {
  std::array<uint64_t, 16> general{};
  uint64_t flags = 0;
  uint64_t rip = 0;
  std::vector<Vector> vectors;  // only those that the program uses
  uint32_t mxcsr = kMaskedExceptions;
  std::vector<Constant> constants;

  bool operator==(const Registers&) const = default;
  KS_FIELDS(general, flags, rip, vectors, mxcsr, constants)
};

// Whether run() may be given these.
bool well_formed(const Program& program, const Registers& registers);
bool stores(const Program& program);
bool has_loop(const Program& program);

uint64_t address_of(const Instruction& instruction, const Registers& registers);

// Where in the page at `page_address` an instruction's memory operand lies. Empty if any of it lies outside,
// or if the processor would refuse its alignment.
std::optional<size_t> place_in_page(const Instruction& instruction, const Registers& registers,
                                    uint64_t page_address);

enum class Flow : uint8_t { Next, Jump, Trap };

// Carries out one instruction, whose memory operand is at `memory`, but leaves rip. A trap changes nothing.
Flow execute(const Instruction& instruction, Registers& registers, char* memory);

struct Effect {
  bool stored = false;
  bool changed = false;  // the page differs from what it was
  bool looping = false;  // the thread would have gone on for long
  bool waiting = false;  // it would spin until another thread changed the page
  uint8_t next = 0;      // the instruction at which it stopped, if the program has it
  uint16_t steps = 0;

  KS_FIELDS(stored, changed, looping, waiting, next, steps)
};

// A bit for each 16 bytes of a page.
inline constexpr size_t kGrain = 16;
using Grains = std::bitset<kPageSize / kGrain>;
bool touches(const Grains& grains, size_t place, size_t size);

// Words of the thread's own memory as they were a moment ago. They serve as constants until the program
// touches a part of the page that has changed since, for until then all its loads could have been made at
// that moment. The program must have no fence.
struct EarlyLoads {
  std::span<const Constant> words;
  Grains changed;
};

// Runs the program until it leads to an instruction that it does not have, or to one that traps or touches
// anything but `page` and the constants, or until it has run long enough. The thread can go on from
// `registers`. If the page is `watched`, it also stops before a store that would take back a change, as a
// lock does after an unlock.
Effect run(const Program& program, Registers& registers, uint64_t page_address,
           std::span<char, kPageSize> page, uint8_t first = 0, bool watched = false, EarlyLoads early = {});

}  // namespace keyspan::x86
