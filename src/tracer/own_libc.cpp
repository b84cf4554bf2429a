#include "tracer/own_libc.h"

#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "shim/ftok.h"
#include "shim/process.h"
#include "tracer/process.h"

namespace keyspan::tracer {
namespace {

// ftok keeps a struct stat at the bottom of its frame, and on return from stat, which has no frame, shifts
// the project left by 24 and the device by 16.
bool is_called_by_ftok(pid_t thread, uint64_t stack, uint64_t buffer) {
  uint64_t return_address = 0;
  std::array<uint8_t, 48> code{};
  if (buffer - stack > 32 || !peek(thread, stack, &return_address, sizeof(return_address)) ||
      !peek(thread, return_address, code.data(), code.size())) {
    return false;
  }
  const auto shifts_by = [&](uint8_t bits) {
    for (size_t at = 0; at + 3 <= code.size(); ++at) {
      if (code[at] == 0xc1 && (code[at + 1] & 0xf8) == 0xe0 && code[at + 2] == bits) return true;
    }
    return false;
  };
  return shifts_by(24) && shifts_by(16);
}

}  // namespace

bool steers_libc(long number) {
  return number == SYS_getppid || number == SYS_stat || number == SYS_newfstatat;
}

void steer_libc(pid_t thread, user_regs_struct registers) {
  if (registers.rax != 0) return;
  if (registers.orig_rax == SYS_getppid) {
    registers.rax = shim::kOutsideParent;
    ptrace(PTRACE_SETREGS, thread, 0, &registers);
    return;
  }
  const uint64_t buffer = registers.orig_rax == SYS_stat ? registers.rsi : registers.rdx;
  struct stat file{};
  if (!is_called_by_ftok(thread, registers.rsp, buffer) || !peek(thread, buffer, &file, sizeof(file))) return;
  file.st_dev = shim::ftok_device(file, fmt::format("/proc/{}/mountinfo", thread).c_str());
  poke(thread, buffer, &file, sizeof(file));
}

}  // namespace keyspan::tracer
