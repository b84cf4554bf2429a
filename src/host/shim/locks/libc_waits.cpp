#include "shim/locks/libc_waits.h"

#include "shim/locks/futexes.h"

static_assert(keyspan::shim::kDetourSize == 128 && keyspan::shim::kDetourRoom == 32768);

// The second entry keeps what a system call keeps: the red zone, and every register but rax, rcx and r11. To
// an unwinder it looks like a call from libc, so a waiting thread can be cancelled.
asm(R"(
  .pushsection .text.keyspan_wait_detours, "ax"
  .globl keyspan_wait_detours
  .hidden keyspan_wait_detours
  .balign 128
keyspan_wait_detours:
  .cfi_startproc
  .cfi_def_cfa_offset 0
  .cfi_escape 0x10, 16, 7, 0x80, 0, 0x08, 127, 0x21, 0x37, 0x1c  # the caller's rip is at (rip | 127) - 7
  .skip 32768, 0xcc
  .cfi_register %rip, %r11
  mov %r10, (%rsp)
  push %r11
  .cfi_adjust_cfa_offset 8
  jmp keyspan_make_cancellable_futex
  .cfi_endproc
  .balign 128, 0xcc
keyspan_libc_futex:
  .cfi_startproc
  .cfi_def_cfa_offset 0
  .cfi_register %rip, %rcx
  lea -128(%rsp), %rsp
  .cfi_adjust_cfa_offset 128
  push %rcx
  .cfi_adjust_cfa_offset 8
  .cfi_rel_offset %rip, 0
  push %rbp
  .cfi_adjust_cfa_offset 8
  .cfi_rel_offset %rbp, 0
  mov %rsp, %rbp
  .cfi_def_cfa_register %rbp
  pushfq
  .irp word, r9, r8, r10, rdx, rsi, rdi, rax
  push %\word
  .endr
  mov %rsp, %rdi
  and $-16, %rsp
  sub $256, %rsp
  .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  movaps %xmm\n, \n * 16(%rsp)
  .endr
  call keyspan_make_libc_futex
  .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  movaps \n * 16(%rsp), %xmm\n
  .endr
  lea -56(%rbp), %rsp
  .irp word, rdi, rsi, rdx, r10, r8, r9
  pop %\word
  .endr
  popfq
  pop %rbp
  .cfi_def_cfa %rsp, 136
  .cfi_restore %rbp
  pop %rcx
  .cfi_adjust_cfa_offset -8
  .cfi_register %rip, %rcx
  lea 128(%rsp), %rsp
  .cfi_adjust_cfa_offset -128
  jmp *%rcx
  .cfi_endproc
  .popsection
)");

namespace keyspan::shim {

extern "C" [[gnu::used]] long keyspan_make_libc_futex(const programs::SystemCall& call) {
  return libc_futex(call, make_plainly);
}

extern "C" [[gnu::used]] long keyspan_make_cancellable_futex(long a, long b, long c, long d, long e, long f,
                                                             CallMaker make) {
  return libc_futex({SYS_futex, {a, b, c, d, e, f}}, make);
}

}  // namespace keyspan::shim
