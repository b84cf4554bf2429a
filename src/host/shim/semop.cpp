// semop and semtimedop. They keep their caller's registers in a CallerState and return through it, so a lock
// can return from its unlock.

#include "shim/semop.h"

#include <xmmintrin.h>

#include <cstring>

#include "shim/calls.h"

static_assert(offsetof(keyspan::programs::CallerState, frame) == 48 &&
              sizeof(keyspan::programs::CallerState) + keyspan::programs::kStackForSection <= 600);

// The escapes let an unwinder find the frame and the registers in the CallerState, wherever those now lead.
asm(R"(
  .section .text.semop, "ax", @progbits
  .globl semop, semtimedop, keyspan_semop
  .hidden keyspan_semop
  .type semop, @function
  .type semtimedop, @function
semop:
keyspan_semop:
  .cfi_startproc
  endbr64
  xor %ecx, %ecx
  .size semop, . - semop
semtimedop:
  endbr64
  lea -8(%rsp), %rax
  sub $600, %rsp
  .cfi_adjust_cfa_offset 600
  .set place, 0
  .irp name, rbx, rbp, r12, r13, r14, r15, rax
  mov %\name, place(%rsp)
  .set place, place + 8
  .endr
  .cfi_escape 0x0f, 5, 0x77, 48, 0x06, 0x23, 16
  .set place, 0
  .irp number, 3, 6, 12, 13, 14, 15
  .cfi_escape 0x10, \number, 2, 0x77, place
  .set place, place + 8
  .endr
  mov %rsp, %r8
  call keyspan_operate
  .set place, 0
  .irp name, rbx, rbp, r12, r13, r14, r15, rsp
  mov place(%rsp), %\name
  .set place, place + 8
  .endr
  .cfi_def_cfa %rsp, 16
  .cfi_restore %rbx, %rbp, %r12, %r13, %r14, %r15
  add $8, %rsp
  .cfi_adjust_cfa_offset -8
  ret
  .cfi_endproc
  .size semtimedop, . - semtimedop
  .text
)");

namespace keyspan::shim {
namespace {

// It would refuse a return to another place. Without one, the instruction does nothing.
bool has_shadow_stack() {
  uint64_t top = 0;
  asm volatile("rdsspq %0" : "+r"(top));
  return top != 0;
}

}  // namespace

extern "C" [[gnu::visibility("hidden")]] void keyspan_semop();

extern "C" [[gnu::visibility("hidden")]] int keyspan_operate(int id, sembuf* ops, size_t count,
                                                             const timespec* timeout,
                                                             programs::CallerState* caller) noexcept {
  caller->semop = has_shadow_stack() ? 0 : reinterpret_cast<uintptr_t>(keyspan_semop);
  caller->thread_pointer = reinterpret_cast<uintptr_t>(__builtin_thread_pointer());
  caller->mxcsr = _mm_getcsr();
  const auto word = [](const void* pointer) { return reinterpret_cast<long>(pointer); };
  long result = 0;
  {
    SignalHold signals;
    result =
        submit({SYS_semtimedop, {id, word(ops), static_cast<long>(count), word(timeout)}}, signals, caller);
  }
  return static_cast<int>(to_libc(result));
}

void adopt_section(programs::Slot& slot, programs::CallerState& caller) {
  for (const std::byte *at = slot.data(), *end = at + slot.frame.length; at < end;) {
    programs::Patch patch;
    std::memcpy(&patch, at, sizeof(patch));
    at += sizeof(patch);
    auto* own = reinterpret_cast<std::byte*>(patch.address);
    for (const std::byte* last = at + patch.size; at < last; ++at, ++own) {
      if (*at != std::byte{}) *own ^= *at;
    }
  }
  caller = slot.caller;
  _mm_setcsr(caller.mxcsr);
}

}  // namespace keyspan::shim
