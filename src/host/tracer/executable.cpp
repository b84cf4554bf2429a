#include "tracer/executable.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "shim/locks/segment_locks.h"
#include "tracer/concerns.h"

namespace keyspan::tracer {
namespace {

using namespace std::string_view_literals;

// The starts or the middles of glibc's functions.
constexpr auto kSyscallCode = "\x48\x89\xf8\x48\x89\xf7\x48\x89\xd6\x48\x89\xca"sv;
constexpr auto kFtokCode = "\xc1\xe3\x18\xc1\xe0\x10"sv;
constexpr auto kRobustTestCode = "\x83\xfe\x01\x75"sv;  // then a distance, then one of these:
constexpr std::array kSetRobustCodes = {"\x8b\x07\x0d\x00\x00\x00\x40\x89\x07\x31\xc0"sv,  // Debian's
                                        "\x81\x0f\x00\x00\x00\x40\x31\xc0"sv};             // Red Hat's

// As GCC and Clang compile that function with any options, it masks bit 30 of the attribute and loads EINVAL.
constexpr auto kRobustMask = "\xff\xff\xff\xbf"sv;
constexpr auto kBeforeRobustMask =
    "\x25\x27\xe1\xe2\xe6\xb8\xb9\xba"sv;  // an `and`, or a `mov` to a register
constexpr std::array kInvalidCodes = {"\x16\x00\x00\x00"sv, "\x6a\x16"sv};

// musl passes wait4's number to a function.
constexpr auto kWaitNumberCode = "\xbf\x3d\x00\x00\x00"sv;

constexpr char kMoveToEax = '\xb8';
constexpr char kNoOperation = '\x90';
constexpr char kMoveToEdi = '\xbf';

size_t find(std::string_view code, std::string_view part, size_t from = 0) {
  const void* found = memmem(code.data() + from, code.size() - from, part.data(), part.size());
  return found == nullptr ? code.npos : static_cast<const char*>(found) - code.data();
}

int32_t operand(std::string_view code, size_t instruction) {
  int32_t value = 0;
  std::memcpy(&value, &code[instruction + 1], sizeof(value));
  return value;
}

bool is_wait(long number) { return number == SYS_wait4 || number == SYS_waitid; }

// Whether the number of a wanted call is loaded shortly before `at`.
bool loads_number(std::string_view code, size_t at, char opcode, bool wanted(long)) {
  constexpr size_t kReach = 48;
  for (size_t move = at - std::min(at, kReach); move + 5 <= at; ++move) {
    if (code[move] == opcode && wanted(operand(code, move))) return true;
  }
  return false;
}

bool has_inline_call(std::string_view code, bool wanted(long)) {
  constexpr auto kSystemCall = "\x0f\x05"sv;
  for (size_t at = code.find(kSystemCall); at != code.npos; at = code.find(kSystemCall, at + 1)) {
    if (loads_number(code, at, kMoveToEax, wanted)) return true;
  }
  return false;
}

bool has_call_through_syscall(std::string_view code) {
  constexpr size_t kLandingPad = 4;  // endbr64
  const size_t function = find(code, kSyscallCode);
  if (function == code.npos) return false;
  for (const char call_or_jump : {'\xe8', '\xe9'}) {
    for (size_t at = code.find(call_or_jump); at < code.size() - 5; at = code.find(call_or_jump, at + 1)) {
      const size_t target = at + 5 + operand(code, at);
      if (function - target <= kLandingPad && loads_number(code, at, kMoveToEdi, is_system_v)) return true;
    }
  }
  return false;
}

// Turns the branch that sets the flag into a call for the shim. False if it finds none.
bool divert_set_robust(pid_t thread, const Code& code) {
  bool diverted = false;
  for (const std::string_view known : kSetRobustCodes) {
    std::string call{kMoveToEax, static_cast<char>(shim::kSetRobustCall), 0, 0, 0, '\x0f', '\x05'};
    call.resize(known.size(), kNoOperation);
    for (size_t at = 0; (at = find(code.bytes, known, at + 1)) != code.bytes.npos;) {
      const size_t test = at - std::min(at, kRobustTestCode.size() + 1);
      if (code.bytes.compare(test, kRobustTestCode.size(), kRobustTestCode) == 0)
        diverted |= poke(thread, code.start + at, call.data(), call.size());
    }
  }
  return diverted;
}

bool may_have_set_robust(std::string_view code) {
  constexpr size_t kReach = 96;
  for (size_t at = 0; (at = find(code, kRobustMask, at + 1)) != code.npos;) {
    if (kBeforeRobustMask.find(code[at - 1]) == code.npos) continue;
    const std::string_view near = code.substr(at - std::min(at, kReach), 2 * kReach);
    if (std::ranges::any_of(kInvalidCodes, [&](auto part) { return find(near, part) != near.npos; }))
      return true;
  }
  return false;
}

}  // namespace

Traits prepare_program(pid_t thread) {
  const bool dynamic = has_loader(thread);
  Traits traits{.uses_system_v = dynamic, .has_ftok = dynamic};  // it can always load more code
  bool diverted = false;
  for (const Code& mapping : code_of(thread)) {
    const std::string_view code = mapping.bytes;
    diverted |= divert_set_robust(thread, mapping);
    traits.may_set_robust_unseen = !diverted && (traits.may_set_robust_unseen || may_have_set_robust(code));
    traits.has_ftok = traits.has_ftok || find(code, kFtokCode) != code.npos;
    traits.uses_system_v = traits.uses_system_v || traits.has_ftok || has_inline_call(code, is_system_v) ||
                           has_call_through_syscall(code);
    traits.waits = traits.waits || traits.uses_system_v || has_inline_call(code, is_wait) ||
                   find(code, kWaitNumberCode) != code.npos;
  }
  return traits;
}

}  // namespace keyspan::tracer
