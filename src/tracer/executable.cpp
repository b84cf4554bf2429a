#include "tracer/executable.h"

#include <elf.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "os/proc.h"
#include "tracer/concerns.h"

namespace keyspan::tracer {
namespace {

using namespace std::string_view_literals;

// The starts or the middles of glibc's functions.
constexpr auto kSyscallCode = "\x48\x89\xf8\x48\x89\xf7\x48\x89\xd6\x48\x89\xca"sv;
constexpr auto kFtokCode = "\xc1\xe3\x18\xc1\xe0\x10\x25\x00\x00\xff\x00"sv;
constexpr auto kSetRobustCode = "\x8b\x07\x0d\x00\x00\x00\x40\x89\x07"sv;

constexpr char kMoveToEax = '\xb8';
constexpr char kMoveToEdi = '\xbf';

size_t find(std::string_view code, std::string_view part) {
  const void* found = memmem(code.data(), code.size(), part.data(), part.size());
  return found == nullptr ? code.npos : static_cast<const char*>(found) - code.data();
}

int32_t operand(std::string_view code, size_t instruction) {
  int32_t value = 0;
  std::memcpy(&value, &code[instruction + 1], sizeof(value));
  return value;
}

// Whether the number of a System V call is loaded shortly before `at`.
bool loads_number(std::string_view code, size_t at, char opcode) {
  constexpr size_t kReach = 48;
  for (size_t move = at - std::min(at, kReach); move + 5 <= at; ++move) {
    if (code[move] == opcode && is_system_v(operand(code, move))) return true;
  }
  return false;
}

bool has_inline_call(std::string_view code) {
  constexpr auto kSystemCall = "\x0f\x05"sv;
  for (size_t at = code.find(kSystemCall); at != code.npos; at = code.find(kSystemCall, at + 1)) {
    if (loads_number(code, at, kMoveToEax)) return true;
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
      if (function - target <= kLandingPad && loads_number(code, at, kMoveToEdi)) return true;
    }
  }
  return false;
}

// Nothing if root may not read the file, as on NFS.
std::optional<bool> examine(pid_t thread, bool test(std::string_view)) {
  const os::Fd file = os::open_proc(thread, "exe");
  struct stat status{};
  if (fstat(file.get(), &status) != 0) return std::nullopt;
  void* start = mmap(nullptr, status.st_size, PROT_READ, MAP_PRIVATE, file.get(), 0);
  if (start == MAP_FAILED) return std::nullopt;
  const bool holds = test(std::string_view(static_cast<const char*>(start), status.st_size));
  munmap(start, status.st_size);
  return holds;
}

}  // namespace

bool may_use_system_v(pid_t thread) {
  const auto uses = [](std::string_view code) {
    return has_inline_call(code) || has_call_through_syscall(code) || find(code, kFtokCode) != code.npos;
  };
  const bool has_loader = os::auxiliary_value(thread, AT_BASE).value_or(0) != 0;
  return has_loader || examine(thread, uses).value_or(true);
}

bool may_make_robust_mutexes(pid_t thread) {
  const auto makes = [](std::string_view code) {
    return find(code, kSetRobustCode) != code.npos || find(code, "pthread_mutexattr_setrobust") != code.npos;
  };
  return examine(thread, makes).value_or(false);
}

}  // namespace keyspan::tracer
