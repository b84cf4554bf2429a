// Where a patched call site enters the resident shim; see tracer/shortcuts.h. It keeps what a system call
// keeps: every register but rax, rcx and r11.

#include "abi/visit.h"
#include "shim/ipc/calls.h"

asm(R"(
  .pushsection .text.keyspan_shortcut, "ax"
  .globl keyspan_shortcut
  .hidden keyspan_shortcut
keyspan_shortcut:
  push %rbp
  mov %rsp, %rbp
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
  cld
  call keyspan_take_shortcut
  .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  movaps \n * 16(%rsp), %xmm\n
  .endr
  lea -56(%rbp), %rsp
  .irp word, rdi, rsi, rdx, r10, r8, r9
  pop %\word
  .endr
  popfq
  pop %rbp
  ret
  .popsection
)");

namespace keyspan::shim {

// It keeps the program's thread pointer, for the sake of handlers. So nothing on its way may use thread-local
// storage.
extern "C" [[gnu::used]] long keyspan_take_shortcut(const programs::SystemCall& call) {
  return perform(call);
}

}  // namespace keyspan::shim
