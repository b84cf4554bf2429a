#include "tracer/own_libc.h"

#include <sys/syscall.h>

#include <array>

#include "tracer/process.h"

namespace keyspan::tracer {

namespace {

// ftok keeps a struct stat at the bottom of its frame, and on return from stat shifts the project left by 24
// and the device by 16.
bool is_frame_of_ftok(pid_t thread, uint64_t bottom) {
  uint64_t return_address = 0;
  std::array<uint8_t, 48> code{};
  if (!peek(thread, bottom - sizeof(return_address), &return_address, sizeof(return_address)) ||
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

// glibc's stat has no frame. musl's has a buffer of its own there, and keeps its caller's in rbx.
bool is_called_by_ftok(pid_t thread, const user_regs_struct& call) {
  const uint64_t buffer = call.orig_rax == SYS_stat ? call.rsi : call.rdx;
  if (buffer - call.rsp > 32) return false;
  return is_frame_of_ftok(thread, call.rsp + sizeof(uint64_t)) ||
         (call.rbx - call.rsp < 512 && is_frame_of_ftok(thread, call.rbx));
}

}  // namespace keyspan::tracer
