#include "x86/foresee.h"

#include <gtest/gtest.h>

// The machine code of some lines of assembly, which never run.
#define ASSEMBLE(lines)                                                       \
  [] {                                                                        \
    const char* start = nullptr;                                              \
    const char* end = nullptr;                                                \
    asm(".pushsection .text.samples; .intel_syntax noprefix; 8:" lines        \
        "; 9: .att_syntax; .popsection; lea 8b(%%rip), %0; lea 9b(%%rip), %1" \
        : "=r"(start), "=r"(end));                                            \
    return std::string_view(start, end);                                      \
  }()

namespace keyspan::x86 {
namespace {

bool updates(std::string_view bytes) { return loads_to_update({4096, bytes}, 4096); }

TEST(Foresee, SeesAnUpdate) {
  EXPECT_TRUE(updates(ASSEMBLE("movdqa xmm0, [rdx+rax]; paddq xmm0, [rdi+rax]; movaps [rdx+rax], xmm0")));
  EXPECT_TRUE(updates(ASSEMBLE("addss xmm0, [rsi+rax*4]; movss [rsi+rax*4], xmm0")));
  EXPECT_TRUE(updates(ASSEMBLE("fld qword ptr [rbx]; faddp; fstp qword ptr [rbx]")));
}

TEST(Foresee, FollowsAStepOfThePointer) {
  EXPECT_TRUE(updates(ASSEMBLE("vaddpd ymm0, ymm1, [rax]; add rax, 32; vmovupd [rax-32], ymm0")));
  EXPECT_TRUE(updates(ASSEMBLE("mov ecx, [rsi+rax*4]; sub rax, 1; mov [rsi+rax*4+4], ecx")));
  EXPECT_FALSE(updates(ASSEMBLE("mov ecx, [rax]; add rax, 4; mov [rax], ecx")));
  EXPECT_FALSE(updates(ASSEMBLE("mov ecx, [rax]; add eax, 4; mov [rax-4], ecx")));
}

TEST(Foresee, IsNotFooledByAnotherPlace) {
  EXPECT_FALSE(updates(ASSEMBLE("mov rcx, [rax]; mov [rdx], rcx")));
  EXPECT_FALSE(updates(ASSEMBLE("mov rax, [rax]; mov [rax], rcx")));
  EXPECT_FALSE(updates(ASSEMBLE("mov rcx, [rax]; mul rcx; mov [rax], rcx")));
  EXPECT_FALSE(updates(ASSEMBLE("mov rcx, [rax]; mov al, 0; mov [rax], rcx")));
  EXPECT_FALSE(updates(ASSEMBLE("mov rcx, [rax]; mov fs:[rax], rcx")));
  EXPECT_FALSE(updates(ASSEMBLE("mov rcx, [rax]; mov [rax], cl")));
  EXPECT_FALSE(updates(ASSEMBLE("mov rcx, [rip+8]; mov [rip+8], rcx")));
}

TEST(Foresee, NeedsTheStoreToBeCertain) {
  EXPECT_FALSE(updates(ASSEMBLE("mov rcx, [rax]; test rcx, rcx; jz 9f; mov [rax], rcx")));
  EXPECT_FALSE(updates(ASSEMBLE("mov rcx, [rbx]; call rdx; mov [rbx], rcx")));
  EXPECT_FALSE(updates(ASSEMBLE("mov rdx, [rbx]; syscall; mov [rbx], rdx")));
  EXPECT_FALSE(updates(ASSEMBLE("mov rcx, [rax]; cmp [rax], rcx")));
  EXPECT_FALSE(updates(ASSEMBLE("vmovups ymm0, [rax]; vmaskmovps [rax], ymm1, ymm0")));
  EXPECT_FALSE(updates(ASSEMBLE("vmovups zmm0, [rax]; vmovups [rax]%{k1%}, zmm0")));
  EXPECT_FALSE(updates(ASSEMBLE("mov rcx, [rax]")));
}

}  // namespace
}  // namespace keyspan::x86
