#pragma once

// Instructions, decoded once into what the look-ahead needs. One that it cannot run only makes its outputs
// unknown.

#include <cstdint>
#include <optional>
#include <string_view>

namespace keyspan::x86::ahead {

enum : uint8_t { kRbp = 5, kRsi, kRdi };
inline constexpr uint8_t kNoRegister = 0xff;

// clang-format off
enum class Do : uint8_t {
  Other, Nothing, Refuse, SystemCall, Atomic,
  Move, MoveSigned, Lea, Add, Sub, Cmp, Inc, Dec, Neg, Not, And, Or, Xor, Test, Zero, Exchange,
  Mul, MulWide, MulWideSigned, Div, DivSigned, SpreadSign, Shl, Shr, Sar, Adc, Sbb, AndNot,
  MoveIf, SetIf, Jump, JumpIf, Call, Return, Push, Pop, Leave, RepStore, RepMove,
  LaneMove, VectorMove, VectorPair, VectorAdd, LaneInsert, LaneExtract, VectorZero, FloatCompare,
};
// clang-format on

// What a function of glibc is known to do.
enum class Import : uint8_t {
  None,
  Pure,
  SinCos,
  SinCosFloat,
  Copy,
  Fill,
  Harmless,  // this and the rest end a proof
  SetsHandler,
  Unreached,  // in a sound program
  Leaves      // makes any other system call, or never returns
};

struct Arg {
  enum Type : uint8_t { None, General, High, Immediate, Memory, Vector, Else };
  Type type = None;
  uint8_t number = 0;
  uint8_t size = 0;
};

inline bool names(const Arg& arg, uint8_t number) { return arg.type == Arg::General && arg.number == number; }

struct CodePage;
struct FlowGraph;

struct Op {
  Do what = Do::Refuse;
  Do plain = Do::Refuse;  // what an Atomic one does
  bool compares = false;  // it is cmpxchg
  Arg to, left, right;    // `left` is `to` in an instruction with two operands
  uint8_t condition = 0;
  uint8_t length = 0;
  uint8_t base = kNoRegister, index = kNoRegister, scale = 0;
  bool fs = false;
  bool loads = false, stores = false, surely_stores = false, sets_flags = false;
  uint8_t bytes = 0;  // of its memory operand
  uint16_t generals_written = 0;
  uint32_t vectors_written = 0;
  int64_t displacement = 0;
  int64_t immediate = 0;  // or where a jump leads
  uint64_t rip = 0;

  CodePage* page = nullptr;
  FlowGraph* graph = nullptr;  // of its function, once that has been needed
  int node = -1;               // there
  bool is_head = false;        // of a loop there
  Op* next = nullptr;
  Op* taken = nullptr;
  uint32_t last_read = 0;  // a hint
  Import import = Import::None;
  uint64_t import_target = 0;
  uint64_t mark = 0, mark_context = 0;  // of the last walk that came here
  std::optional<bool> own_slot;         // see uses_own_slot
};

Op decode_op(std::string_view bytes, uint64_t rip);

}  // namespace keyspan::x86::ahead
