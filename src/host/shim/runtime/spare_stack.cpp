#include "shim/runtime/spare_stack.h"

#include <sys/mman.h>

#include "shim/runtime/kernel.h"
#include "shim/runtime/own_area.h"

asm(R"(
  .pushsection .text
keyspan_call_on_stack:
  .cfi_startproc
  push %rbp
  .cfi_def_cfa_offset 16
  .cfi_offset %rbp, -16
  mov %rsp, %rbp
  .cfi_def_cfa_register %rbp
  mov %rdx, %rsp
  call *%rsi
  leave
  .cfi_def_cfa %rsp, 8
  ret
  .cfi_endproc
  .popsection
)");

extern "C" [[gnu::visibility("hidden")]] void keyspan_call_on_stack(const void* argument,
                                                                    void (*work)(const void*), long top);

namespace keyspan::shim {

void run_on_spare_stack(void (*work)(const void*), const void* argument) {
  constexpr long kSize = 1 << 16;
  const long start = map_own(kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK);
  if (failed(start)) {
    work(argument);
    return;
  }
  keyspan_call_on_stack(argument, work, start + kSize);
  raw(SYS_munmap, start, kSize);
}

}  // namespace keyspan::shim
