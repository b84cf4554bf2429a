#include "tracer/call_sites.h"

#include <Zydis/Zydis.h>
#include <linux/futex.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <set>
#include <utility>

#include "tracer/routes.h"

namespace keyspan::tracer {
namespace {

constexpr size_t kMoveSize = 5;
constexpr size_t kJumpSize = 5;
constexpr size_t kShortJumpSize = 2;

// The lower halves of the general registers, in the processor's order, where they are known.
using Values = std::array<std::optional<uint32_t>, 16>;
constexpr size_t kNumberRegister = 0;
constexpr std::array<size_t, 6> kArgumentRegisters{7, 6, 2, 10, 8, 9};

// Routed calls that have nothing to do with segments. A home finds out by itself about an exec or an exit.
constexpr int kUnrelated[] = {
    SYS_execve, SYS_execveat, SYS_wait4,      SYS_waitid,          SYS_read,  SYS_stat,    SYS_fstat,
    SYS_lstat,  SYS_statx,    SYS_newfstatat, SYS_get_robust_list, SYS_ioctl, SYS_getpgrp, SYS_setpgid};

constexpr int kStats[] = {SYS_stat, SYS_fstat, SYS_lstat, SYS_statx, SYS_newfstatat};

bool may_matter(const Values& values, Sought sought = Sought::SegmentCalls) {
  const std::optional<uint32_t> number = values[kNumberRegister];
  if (sought == Sought::SignalActions) return number == SYS_rt_sigaction;
  if (!number) return sought != Sought::Stats;
  if (sought != Sought::SegmentCalls) return std::ranges::count(kStats, static_cast<int>(*number)) != 0;
  const auto may_hold = [&](const Route::Test& test) {
    return (values[kArgumentRegisters[test.argument]].value_or(test.value) & test.mask) == test.value;
  };
  return std::ranges::count(kUnrelated, static_cast<int>(*number)) == 0 &&
         std::ranges::any_of(routes_from_executables(), [&](const Route& route) {
           return route.call == static_cast<int>(*number) && std::ranges::all_of(route.tests, may_hold);
         });
}

// The constant, if `mov $CONSTANT, %eax` is at that offset.
std::optional<uint32_t> number_moved_at(std::string_view code, size_t offset) {
  if (code[offset] != '\xb8') return std::nullopt;
  uint32_t number = 0;
  std::memcpy(&number, &code[offset + 1], sizeof(number));
  return number;
}

struct Instruction {
  ZydisDecodedInstruction decoded;
  std::array<ZydisDecodedOperand, ZYDIS_MAX_OPERAND_COUNT> operands;
};

// Calls visit(offset, instruction) for each. Returns the offset at which the code is no longer valid.
template <class Visit>
size_t decode(std::string_view code, Visit visit) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  size_t offset = 0;
  for (Instruction next{}; ZYAN_SUCCESS(ZydisDecoderDecodeFull(
           &decoder, code.data() + offset, code.size() - offset, &next.decoded, next.operands.data()));
       offset += next.decoded.length) {
    visit(offset, next);
  }
  return offset;
}

std::optional<size_t> register_of(const ZydisDecodedOperand& operand) {
  if (operand.type != ZYDIS_OPERAND_TYPE_REGISTER) return std::nullopt;
  const ZydisRegister whole = ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, operand.reg.value);
  if (ZydisRegisterGetClass(whole) != ZYDIS_REGCLASS_GPR64) return std::nullopt;
  return whole - ZYDIS_REGISTER_RAX;
}

std::optional<uint32_t> result_of(const Instruction& instruction, const Values& values) {
  const ZydisDecodedOperand& to = instruction.operands[0];
  const ZydisDecodedOperand& from = instruction.operands[1];
  const ZydisMnemonic operation = instruction.decoded.mnemonic;
  if (to.size < 32) return std::nullopt;
  if (operation == ZYDIS_MNEMONIC_XOR && register_of(from) == register_of(to)) return 0;
  if (operation != ZYDIS_MNEMONIC_MOV) return std::nullopt;
  if (from.type == ZYDIS_OPERAND_TYPE_IMMEDIATE) return from.imm.value.u;
  const std::optional<size_t> source = register_of(from);
  return source ? values[*source] : std::nullopt;
}

void apply(const Instruction& instruction, Values& values) {
  const ZydisInstructionCategory kind = instruction.decoded.meta.category;
  if (kind == ZYDIS_CATEGORY_CALL || kind == ZYDIS_CATEGORY_RET || kind == ZYDIS_CATEGORY_UNCOND_BR) {
    values = {};
    return;
  }
  if (kind == ZYDIS_CATEGORY_SYSCALL) values[kNumberRegister].reset();
  for (size_t i = 0; i < instruction.decoded.operand_count; ++i) {
    const ZydisDecodedOperand& operand = instruction.operands[i];
    const std::optional<size_t> written = register_of(operand);
    if (written && (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0)
      values[*written] = i == 0 ? result_of(instruction, values) : std::nullopt;
  }
}

// After data, there may be assembly code that the unwind table does not list. Tables of constants often have
// the instruction's two bytes, so it counts only soon after the loading of a number that matters, or of an
// argument.
std::optional<size_t> find_call_after_data(std::string_view code, size_t from) {
  constexpr size_t kReach = 48;
  constexpr std::string_view kMoveArgumentToRax = "\x48\x89\xf8";
  for (size_t at = find_system_call_code(code, from); at != code.npos;
       at = find_system_call_code(code, at + 1)) {
    for (size_t move = at - std::min(at, kReach); move + kMoveSize <= at; ++move) {
      const std::optional<uint32_t> number = number_moved_at(code, move);
      if ((number && may_matter({number})) || code.substr(move).starts_with(kMoveArgumentToRax)) return at;
    }
  }
  return std::nullopt;
}

// What one pass over a function shows.
struct Outline {
  size_t end = 0;                                   // of the valid code
  std::set<size_t> targets;                         // of its jumps
  std::set<size_t> paddings;                        // each has room for a jump, and never runs
  std::set<std::optional<size_t>> futex_registers;  // which are given that call's number
  std::optional<size_t> last_call;
  bool has_call = false;        // of the system
  bool has_breakpoint = false;  // a debugger's, after which the instructions are not the true ones
};

Outline outline_of(std::string_view code, const std::function<bool(size_t)>& never_returns = nullptr) {
  Outline outline;
  std::vector<std::pair<size_t, size_t>> gaps;
  outline.end = decode(code, [&](size_t offset, const Instruction& instruction) {
    const ZydisDecodedInstruction& decoded = instruction.decoded;
    const size_t next = offset + decoded.length;
    const size_t target = next + decoded.raw.imm[0].value.s;
    const bool has_target = decoded.raw.imm[0].is_relative != 0;
    if (has_target) outline.targets.insert(target);
    const bool calls = has_target && decoded.mnemonic == ZYDIS_MNEMONIC_CALL;
    if (decoded.mnemonic != ZYDIS_MNEMONIC_NOP)
      outline.last_call = calls ? std::optional(target) : std::nullopt;
    outline.has_call |= decoded.mnemonic == ZYDIS_MNEMONIC_SYSCALL;
    outline.has_breakpoint |= decoded.mnemonic == ZYDIS_MNEMONIC_INT3;
    if (register_of(instruction.operands[0]) && result_of(instruction, {}) == SYS_futex)
      outline.futex_registers.insert(register_of(instruction.operands[0]));
    if (decoded.mnemonic == ZYDIS_MNEMONIC_NOP && !gaps.empty() && gaps.back().second == offset)
      gaps.back().second = next;
    if (decoded.meta.category == ZYDIS_CATEGORY_RET || decoded.meta.category == ZYDIS_CATEGORY_UNCOND_BR ||
        (calls && never_returns && never_returns(target)))
      gaps.emplace_back(next, next);
  });
  for (auto [start, end] : gaps) {
    if (const auto target = outline.targets.lower_bound(start); target != outline.targets.end())
      end = std::min(end, *target);
    for (; start + kJumpSize <= end; start += kJumpSize) outline.paddings.insert(start);
  }
  return outline;
}

// For a short jump at that offset.
std::optional<size_t> take_padding(Outline& outline, size_t offset) {
  const size_t next = offset + kShortJumpSize;
  const auto found = outline.paddings.lower_bound(next - std::min<size_t>(next, -INT8_MIN));
  if (found == outline.paddings.end() || *found > next + INT8_MAX) return std::nullopt;
  return outline.paddings.extract(found).value();
}

bool may_wait_or_wake(const Values& values) {
  const uint32_t operation = values[kArgumentRegisters[1]].value_or(FUTEX_WAIT) & ~FUTEX_CLOCK_REALTIME;
  return values[kNumberRegister] == SYS_futex &&
         (operation == FUTEX_WAIT || operation == FUTEX_WAIT_BITSET || operation == FUTEX_WAKE);
}

// Whether it does the same at another address, and goes on to the next.
bool is_movable(const Instruction& instruction) {
  return (instruction.decoded.attributes & ZYDIS_ATTRIB_IS_RELATIVE) == 0 &&
         instruction.decoded.meta.branch_type == ZYDIS_BRANCH_TYPE_NONE &&
         instruction.decoded.mnemonic != ZYDIS_MNEMONIC_SYSCALL;
}

}  // namespace

// Vector code is full of the first byte, so a search for that alone would stop too often.
size_t find_system_call_code(std::string_view code, size_t from) {
  constexpr size_t kBlock = 64;
  const auto is_at = [&](size_t at) { return char{code[at] == '\x0f'} & char{code[at + 1] == '\x05'}; };
  for (; from + kBlock < code.size(); from += kBlock) {
    char any = 0;
    for (size_t i = 0; i < kBlock; ++i) any |= is_at(from + i);
    if (any != 0) break;
  }
  return code.find("\x0f\x05", from);
}

// Constants are followed from the last place that a jump leads to.
std::optional<size_t> find_call_in_function(std::string_view code, Sought sought) {
  const Outline outline = outline_of(code);
  std::optional<size_t> found;
  Values values;
  decode(outline.has_call ? code : code.substr(0, 0), [&](size_t offset, const Instruction& instruction) {
    if (outline.targets.contains(offset)) values = {};
    if (!found && instruction.decoded.mnemonic == ZYDIS_MNEMONIC_SYSCALL && may_matter(values, sought))
      found = offset;
    apply(instruction, values);
  });
  return found || sought == Sought::Stats || sought == Sought::SignalActions
             ? found
             : find_call_after_data(code, outline.end);
}

std::vector<WaitSite> find_waits_in_function(std::string_view code, bool has_one_thread,
                                             const std::function<bool(size_t)>& never_returns) {
  Outline outline = outline_of(code, never_returns);
  if (outline.has_breakpoint) return {};
  std::vector<WaitSite> sites;
  Values values;
  size_t straight = 0;             // from where there is only one way here, by movable instructions
  std::optional<size_t> roomy;     // the last instruction that is as long as a jump
  bool has_pushed_number = false;  // as the last argument of the next function
  decode(code, [&](size_t offset, const Instruction& instruction) {
    if (outline.targets.contains(offset)) {
      values = {};
      straight = offset;
    }
    if (instruction.decoded.mnemonic == ZYDIS_MNEMONIC_SYSCALL && may_wait_or_wake(values)) {
      if (roomy && *roomy >= straight) {
        sites.push_back({*roomy, offset});
      } else if (const std::optional<size_t> padding = take_padding(outline, offset)) {
        sites.push_back({offset, offset, padding});
      } else if (has_one_thread && offset - straight >= kJumpSize) {
        sites.push_back({straight, offset});
      }
    }
    const ZydisDecodedInstruction& decoded = instruction.decoded;
    if (decoded.mnemonic == ZYDIS_MNEMONIC_PUSH) has_pushed_number = decoded.raw.imm[0].value.u == SYS_futex;
    if (decoded.mnemonic == ZYDIS_MNEMONIC_CALL && std::exchange(has_pushed_number, false) &&
        decoded.raw.imm[0].is_relative != 0 && values[kArgumentRegisters[5]] == FUTEX_BITSET_MATCH_ANY)
      sites.push_back({offset, offset, std::nullopt, offset + decoded.length + decoded.raw.imm[0].value.s});
    if (!is_movable(instruction)) {
      straight = offset + instruction.decoded.length;
    } else if (instruction.decoded.length >= kJumpSize) {
      roomy = offset;
    }
    apply(instruction, values);
    // A loop keeps the call's number in a register.
    if (instruction.decoded.mnemonic == ZYDIS_MNEMONIC_MOV &&
        register_of(instruction.operands[0]) == kNumberRegister && !values[kNumberRegister] &&
        outline.futex_registers.contains(register_of(instruction.operands[1])))
      values[kNumberRegister] = SYS_futex;
  });
  return sites;
}

std::optional<size_t> find_last_call(std::string_view code) { return outline_of(code).last_call; }

std::optional<size_t> find_call_in_bytes(std::string_view code, Sought sought) {
  for (size_t at = find_system_call_code(code, 0); at != code.npos;
       at = find_system_call_code(code, at + 1)) {
    if (may_matter({at < kMoveSize ? std::nullopt : number_moved_at(code, at - kMoveSize)}, sought))
      return at;
  }
  return std::nullopt;
}

}  // namespace keyspan::tracer
