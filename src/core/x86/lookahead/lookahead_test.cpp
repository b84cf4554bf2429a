// The processor is the judge: real code runs on protected pages, and what is foreseen at each fault is
// compared with the pages that it then writes.

#include "x86/lookahead/lookahead.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <ucontext.h>

#include <csignal>
#include <cstring>
#include <functional>
#include <random>
#include <set>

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

namespace keyspan::x86::ahead {
namespace {

constexpr size_t kPages = 512;
constexpr size_t kBytes = kPages * kPageSize;

struct Write {
  size_t page = 0;
  ThreadStart registers;
  std::array<char, 1024> stack{};
};

char* area = nullptr;
std::array<Write, kPages> stops;
size_t stop_count = 0;

void on_write(int /*signal*/, siginfo_t* info, void* context) {
  const greg_t* saved = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  Write& stop = stops.at(stop_count++);
  stop.page = (static_cast<char*>(info->si_addr) - area) / kPageSize;
  size_t number = 0;
  for (const int name : {REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP, REG_RSI, REG_RDI, REG_R8,
                         REG_R9, REG_R10, REG_R11, REG_R12, REG_R13, REG_R14, REG_R15})
    stop.registers.general[number++] = saved[name];
  stop.registers.flags = saved[REG_EFL];
  stop.registers.rip = saved[REG_RIP];
  const auto* stack = reinterpret_cast<const volatile char*>(saved[REG_RSP] - 128);
  [&]() __attribute__((no_sanitize_address)) {
    for (size_t i = 0; i < stop.stack.size(); ++i) stop.stack[i] = stack[i];
  }();
  if (stop.page >= kPages || mprotect(area + stop.page * kPageSize, kPageSize, PROT_READ | PROT_WRITE) != 0)
    abort();
}

// The process as it was at a write: the code around it, the top of the stack, and the area as a segment.
class Snapshot final : public Process {
 public:
  explicit Snapshot(const Write& write) : write_(write) {}

  Region region(uint64_t address) override {
    const auto base = reinterpret_cast<uint64_t>(area);
    const uint64_t rip = write_.registers.rip;
    for (const Region& one : {Region{base, base + kBytes, Region::Kind::Segment, true},
                              {top(), top() + write_.stack.size(), Region::Kind::Steady, true},
                              {(rip - 1024) / kPageSize * kPageSize,
                               (rip + 1024) / kPageSize * kPageSize + kPageSize, Region::Kind::Steady}}) {
      if (address >= one.start && address < one.end) return one;
    }
    return {};
  }

  bool read_page(uint64_t address, char* out) override {
    if (address + kPageSize <= top() || address >= top() + write_.stack.size()) {
      std::memcpy(out, reinterpret_cast<const char*>(address), kPageSize);
    } else {
      const uint64_t from = std::max(address, top());
      std::string_view(write_.stack.data(), write_.stack.size())
          .copy(out + (from - address), address + kPageSize - from, from - top());
    }
    return true;
  }

 private:
  uint64_t top() const { return write_.registers.general[kRsp] - 128; }

  const Write& write_;
};

class Foresee : public testing::Test {
 protected:
  Foresee() {
    area = static_cast<char*>(mmap(nullptr, kBytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    struct sigaction action{};
    action.sa_sigaction = on_write;
    action.sa_flags = SA_SIGINFO;
    sigaction(SIGSEGV, &action, &usual_);
  }
  ~Foresee() override {
    sigaction(SIGSEGV, &usual_, nullptr);
    munmap(area, kBytes);
    munmap(code_, 3 * kPageSize);
  }

  // Fails if a page is foreseen and not written. Returns how many faults met a page that was not foreseen.
  size_t surprises(const std::function<void()>& work) {
    mprotect(area, kBytes, PROT_READ);
    stop_count = 0;
    work();
    std::set<size_t> written;
    for (const Write& stop : std::span(stops.data(), stop_count)) written.insert(stop.page);
    std::set<size_t> foreseen;
    size_t count = 0;
    for (const Write& write : std::span(stops.data(), stop_count)) {
      const size_t page = write.page;
      if (foreseen.contains(page) && below(16) != 0) continue;
      count += foreseen.contains(page) ? 0 : 1;
      Snapshot process(write);
      for (const Span span : ahead_.prove(process, write.registers, page * kPageSize, {5000}).writes) {
        const auto base = reinterpret_cast<uint64_t>(area);
        if (span.end <= base || span.start >= base + kBytes) continue;
        for (size_t next = (span.start - base) / kPageSize; next * kPageSize < span.end - base; ++next) {
          foreseen.insert(next);
          if (written.contains(next)) continue;
          ADD_FAILURE() << "page " << next << " was foreseen at page " << page << " and never written";
          return count;
        }
      }
    }
    return count;
  }

  // Calls the code with a place in the area in rdi, and numbers in rsi and rdx.
  size_t surprises(std::string_view code, size_t offset, int64_t first, int64_t second = 0) {
    code_[kPageSize + code.copy(code_ + kPageSize, code.size())] = '\xc3';
    const auto function = reinterpret_cast<void (*)(char*, int64_t, int64_t)>(code_ + kPageSize);
    return surprises(
        [&]() __attribute__((no_sanitize("undefined"))) { function(area + offset, first, second); });
  }

  size_t below(size_t bound) { return random_() % bound; }

  // Often within a few bytes of a page's edge.
  size_t length_below(size_t bound) {
    return below(2) == 0 ? 64 + below(bound - 64)
                         : (1 + below(bound / kPageSize - 1)) * kPageSize + below(64) - 32;
  }

  std::mt19937_64 random_{static_cast<uint64_t>(testing::UnitTest::GetInstance()->random_seed())};
  LookAhead ahead_;  // whose code keeps changing under it
  struct sigaction usual_{};
  char* code_ = static_cast<char*>(
      mmap(nullptr, 3 * kPageSize, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
};

// Each writes about `n` bytes from `out`, and is compiled in several ways.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define LOOPS(attributes)                                                                         \
  std::vector<void (*)(char*, int)> {                                                             \
    [](char* out, int n) attributes {                                                             \
      for (int i = 0; i < n / 4; ++i) reinterpret_cast<float*>(out)[i] = 0.5F * i;                \
    },                                                                                            \
        [](char* out, int n) attributes {                                                         \
          for (long i = n / 8 - 1; i >= 0; --i) reinterpret_cast<double*>(out)[i] += 1.5;         \
        },                                                                                        \
        [](char* out, int n) attributes {                                                         \
          for (char* end = out + n; out < end; out += 24) *out = static_cast<char>(n);            \
        },                                                                                        \
        [](char* out, int n) attributes {                                                         \
          for (unsigned i = 0; i < static_cast<unsigned>(n); i += 9001) out[i] = 1;               \
        },                                                                                        \
        [](char* out, int n) attributes {                                                         \
          for (int row = 0; row < n / 40000; ++row) {                                             \
            for (int i = 0; i < n % 5000; ++i) reinterpret_cast<int*>(out)[row * 10000 + i] ^= i; \
          }                                                                                       \
        },                                                                                        \
  }

// NOLINTEND(bugprone-macro-parentheses)

#pragma GCC diagnostic ignored "-Wattributes"  // only gcc has `optimize`
#define BUILT(...) __attribute__((noinline, no_sanitize("address", "undefined"), __VA_ARGS__))

TEST_F(Foresee, SeesCompiledLoopsWhole) {
  std::vector builds = {LOOPS(BUILT(optimize("O0"))), LOOPS(BUILT(optimize("O1"))),
                        LOOPS(BUILT(optimize("O3"))), LOOPS(BUILT(optimize("O3", "unroll-loops")))};
  if (__builtin_cpu_supports("avx2")) builds.push_back(LOOPS(BUILT(optimize("O3"), target("avx2"))));
  for (size_t build = 0; build < builds.size(); ++build) {
    for (size_t loop = 0; loop < builds[build].size(); ++loop) {
      SCOPED_TRACE(testing::Message() << "build " << build << ", loop " << loop);
      for (int trial = 0; trial < 20; ++trial) {
        char* out = area + below(kPageSize) * 8;
        const auto n = static_cast<int>(length_below(kBytes / 2));
        EXPECT_LE(surprises([&] { builds[build][loop](out, n); }), 3U) << n;
      }
    }
  }
}

TEST_F(Foresee, SeesTheLibrarysCopiesAndFills) {
  const std::vector<char> source(kBytes);
  const volatile auto copy = &memmove;
  const volatile auto fill = &memset;
  for (int trial = 0; trial < 100; ++trial) {
    char* out = area + kPageSize + length_below(kBytes / 4);
    const size_t size = length_below(trial % 2 == 0 ? kBytes / 2 : 8 * kPageSize);
    EXPECT_LE(surprises([&] { copy(out, &source[below(kPageSize)], size); }), 3U) << size;
    EXPECT_LE(surprises([&] { copy(out, out - 1 - below(kPageSize), size); }), 3U) << size;
    EXPECT_LE(surprises([&] { fill(out, 1, size); }), 3U) << size;
  }
}

TEST_F(Foresee, SeesAnUpdateAndAStringInstruction) {
  const auto stores = [](std::string_view code, uint64_t address) {
    return stores_soon(
        code, {.general = {0x10000, 0x1000, 0, 0, 0, 0, 0, 0x20000}, .rip = 8190, .fs_base = 0x70000},
        address);
  };
  EXPECT_TRUE(stores(ASSEMBLE("vaddpd ymm0, ymm1, [rax]; add rax, 32; vmovupd [rax-32], ymm0"), 0x10000));
  EXPECT_TRUE(stores(ASSEMBLE("fld qword ptr [rax]; faddp; fstp qword ptr [rax]"), 0x10000));
  EXPECT_FALSE(stores(ASSEMBLE("fld qword ptr [rax]; faddp; fstp qword ptr [rax]"), 0x11000));
  EXPECT_TRUE(stores(ASSEMBLE("rep stosq"), 0x27fff));
  EXPECT_FALSE(stores(ASSEMBLE("rep stosq"), 0x28000));
  for (const std::string_view code :
       {ASSEMBLE("mov rax, [rax]; mov [rax], rcx"), ASSEMBLE("mov rcx, [rax]; mov fs:[rax], rcx"),
        ASSEMBLE("mov rcx, [rax]; test rcx, rcx; jz 9f; mov [rax], rcx"),
        ASSEMBLE("call rdx; mov [rax], rcx"), ASSEMBLE("syscall; mov [rdi], rdx"),
        ASSEMBLE("ud2; mov [rdi], rdx"), ASSEMBLE("cmp [rax], rcx"), ASSEMBLE("vmaskmovps [rax], ymm1, ymm0"),
        ASSEMBLE("vmovups [rax]%{k1%}, zmm0"), ASSEMBLE("std; rep stosb"), ASSEMBLE("bts [rax], rcx"),
        ASSEMBLE("repne scasb"), ASSEMBLE("lodsb; mov [rsi], ecx"), ASSEMBLE("xor ecx, ecx; rep movsb"),
        ASSEMBLE("prefetchw [rax]"), ASSEMBLE("clflush [rax]")})
    for (const uint64_t address : {0, 0x10000, 0x20000})
      EXPECT_FALSE(stores(code, address)) << testing::PrintToString(code);
}

// Its laps differ, so each is run, and the proof is worth keeping.
TEST(KeptProofs, ServeAgainUnlessAnInputThatMattersHasChanged) {
  area = reinterpret_cast<char*>(0x1000'0000);
  const std::string_view code = ASSEMBLE(
      "xor ecx, ecx; 1: mov rax, rcx; imul rax, rax; mov [rdi+rax], dl; add rdx, [rsp+8]; inc rcx; cmp rcx, "
      "[rsp]; jl 1b; syscall");
  Write write{.registers = {.rip = reinterpret_cast<uint64_t>(code.data())}};
  write.registers.general[kRsp] = 0x2000'0800;
  write.registers.general[7] = 0x1000'0000;
  LookAhead ahead;
  const auto prove = [&](uint64_t step, uint64_t laps) {
    write.registers.general[kRdx] = step;
    std::memcpy(&write.stack[128], &laps, 8);
    std::memcpy(&write.stack[136], &step, 8);
    Snapshot process(write);
    return ahead.prove(process, write.registers, 0x1000'0000, {60'000});
  };
  const Proof first = prove(1, 1025);
  EXPECT_EQ(first.writes, std::vector<Span>({{0x1000'0000, 0x1010'1000}}));
  prove(2, 1025);
  const Proof third = prove(3, 1025);
  EXPECT_EQ(third.writes, first.writes);
  EXPECT_LT(third.steps, first.steps / 10);
  EXPECT_EQ(prove(4, 513).writes, std::vector<Span>({{0x1000'0000, 0x1004'1000}}));
  write.registers.general[7] += kPageSize;
  EXPECT_EQ(prove(4, 513).writes, std::vector<Span>({{0x1000'1000, 0x1004'2000}}));
}

TEST(DecodedCode, FollowsAChangeToTheEndOfAnInstructionInTheNextPage) {
  area = reinterpret_cast<char*>(0x1000'0000);
  const std::string_view code = ASSEMBLE("mov [rdi], al; mov [rdi+0x2000], al; syscall");
  alignas(kPageSize) static std::array<char, 2 * kPageSize> text;
  char* const start = &text[kPageSize - 100];
  code.copy(start, code.size());
  Write write;
  write.registers.general[kRsp] = 0x2000'0800;
  write.registers.general[7] = 0x1000'0000;
  LookAhead ahead;
  const auto count_runs = [&](const char* from) {
    write.registers.rip = reinterpret_cast<uint64_t>(from);
    Snapshot process(write);
    return ahead.prove(process, write.registers, 0x1000'0000, {60'000}).writes.size();
  };
  EXPECT_EQ(count_runs(start), 2);

  // A short jump, whose distance is the only byte of the second page that runs.
  text[kPageSize - 1] = '\xeb';
  text[kPageSize] = -101;
  EXPECT_EQ(count_runs(start), 2);
  EXPECT_EQ(count_runs(&text[kPageSize - 1]), 2);
  text[kPageSize] = -99;
  EXPECT_EQ(count_runs(&text[kPageSize - 1]), 1);
}

TEST_F(Foresee, IsNotFooledByALoopThatEndsEarly) {
  // On data; as a narrow counter wraps; as its step grows; as it overwrites its own bound; on parity.
  for (const std::string_view code :
       {ASSEMBLE("1: mov [rdi], rsi; add rdi, 512; movq xmm0, rsi; movq rax, xmm0; cmp rax, 900; je 9f; dec "
                 "rsi; jnz 1b"),
        ASSEMBLE("xor eax, eax; 1: mov [rdi], rsi; add rdi, 512; inc al; jz 9f; dec rsi; jnz 1b"),
        ASSEMBLE("mov eax, 0x7fffff00; 1: mov [rdi], rsi; add rdi, 512; inc eax; jo 9f; dec rsi; jnz 1b"),
        ASSEMBLE("xor eax, eax; 1: mov [rdi], rsi; add rdi, 512; inc rax; sub rsi, rax; jg 1b"),
        ASSEMBLE("mov [rsp-8], rsi; lea rax, [rsp-8]; movq xmm0, rax; xor ecx, ecx;"
                 "1: mov [rdi], rsi; add rdi, 512; movq rax, xmm0; sub qword ptr [rax], 3; inc rcx; cmp rcx, "
                 "[rsp-8]; jl 1b"),
        ASSEMBLE("1: mov [rdi], rsi; add rdi, 512; sub rsi, 3; jnp 2f; cmp rsi, 800; jl 9f; 2: test rsi, "
                 "rsi; jg 1b")}) {
    surprises(code, 0, 1000);
    EXPECT_GT(stop_count, 2U);
    EXPECT_LT(stop_count, 100U);
  }
}

// Each lap takes a lock in the stack and gives it back. A lock that is held ends the loop.
TEST_F(Foresee, SeesPastAPrivateLock) {
  const std::string_view code = ASSEMBLE(
      "mov [rsp-8], rdx; mov ecx, 1; 1: mov [rdi], rsi; add rdi, 4096;"
      "xor eax, eax; lock cmpxchg [rsp-8], ecx; jne 2f;"
      "xor eax, eax; xchg [rsp-8], eax; cmp eax, 1; jne 2f; dec rsi; jne 1b; 2:");
  EXPECT_EQ(surprises(code, 0, 20, 0), 1U);
  EXPECT_EQ(stop_count, 20U);
  EXPECT_EQ(surprises(code, 0, 20, 1), 1U);
  EXPECT_EQ(stop_count, 1U);
}

TEST_F(Foresee, IsNotFooledByRandomAtomics) {
  const std::array parts = {ASSEMBLE("lock cmpxchg [rsp-8], edx"),
                            ASSEMBLE("lock cmpxchg [rsp-8], rdx"),
                            ASSEMBLE("lock cmpxchg [rsp-8], dl"),
                            ASSEMBLE("xchg [rsp-8], eax"),
                            ASSEMBLE("xchg [rsp-8], rdx"),
                            ASSEMBLE("lock add [rsp-8], edx"),
                            ASSEMBLE("lock dec dword ptr [rsp-8]"),
                            ASSEMBLE("lock xadd [rsp-8], eax"),
                            ASSEMBLE("lock and qword ptr [rsp-8], 5"),
                            ASSEMBLE("mov eax, [rsp-8]"),
                            ASSEMBLE("inc edx"),
                            ASSEMBLE("bts rax, 40"),
                            ASSEMBLE("cmp rax, rdx")};
  size_t seen_whole = 0;
  for (int trial = 0; trial < 2000 && !HasFailure(); ++trial) {
    std::string lap(ASSEMBLE("mov [rdi], rsi; lea rdi, [rdi+2048]"));
    for (size_t count = 1 + below(4); count > 0; --count) lap += parts[below(parts.size())];
    lap += {static_cast<char>(0x70 + below(16)), 5};
    lap += ASSEMBLE("dec rsi");
    lap += {'\x75', static_cast<char>(-lap.size() - 2)};
    const std::string code = std::string(ASSEMBLE("mov eax, 7; mov [rsp-8], rax")) + lap;
    SCOPED_TRACE(testing::PrintToString(code));
    const size_t count = surprises(code, 0, 32, static_cast<int64_t>(below(32) - 16));
    seen_whole += stop_count > 2 && count == 1 ? 1 : 0;
  }
  EXPECT_GT(seen_whole, 200U);
}

// Loops of random arithmetic, with a store, a random second exit and a count that ends them in any case.
TEST_F(Foresee, IsNotFooledByRandomLoops) {
  const std::array parts = {
      ASSEMBLE("add rdx, 3"),       ASSEMBLE("sub edx, 5"),           ASSEMBLE("inc eax"),
      ASSEMBLE("dec rax"),          ASSEMBLE("lea ecx, [rax+rdx*2]"), ASSEMBLE("movsxd rcx, edx"),
      ASSEMBLE("mov ecx, edx"),     ASSEMBLE("add rcx, rax"),         ASSEMBLE("imul ecx, edx, -7"),
      ASSEMBLE("imul rcx, rax"),    ASSEMBLE("shl ecx, 20"),          ASSEMBLE("sar rcx, 3"),
      ASSEMBLE("cmp ecx, eax"),     ASSEMBLE("cmp rdx, rax"),         ASSEMBLE("cmp rcx, 300"),
      ASSEMBLE("test edx, edx"),    ASSEMBLE("test dl, 64"),          ASSEMBLE("cmovl rcx, rax"),
      ASSEMBLE("xchg rax, rdx"),    ASSEMBLE("mov [rsp-8], rdx"),     ASSEMBLE("add dword ptr [rsp-8], 9"),
      ASSEMBLE("mov ecx, [rsp-8]"), ASSEMBLE("cmp rax, [rsp-8]"),     ASSEMBLE("mov [rsp-7], al"),
      ASSEMBLE("neg rdx"),          ASSEMBLE("adc rax, 0"),           ASSEMBLE("movzx ecx, dl"),
      ASSEMBLE("cmp edx, -400"),    ASSEMBLE("add eax, 0x7ffff0"),    ASSEMBLE("sub rcx, rdx")};
  size_t early = 0;
  size_t seen_whole = 0;
  for (int trial = 0; trial < 10000 && !HasFailure(); ++trial) {
    std::string lap(ASSEMBLE("mov [rdi], rsi; lea rdi, [rdi+128]"));
    for (size_t count = 1 + below(5); count > 0; --count) lap += parts[below(parts.size())];
    lap += {static_cast<char>(0x70 + below(16)), 5};
    lap += ASSEMBLE("dec rsi");
    lap += {'\x75', static_cast<char>(-lap.size() - 2)};
    const std::string code = std::string(ASSEMBLE("mov eax, 77; xor ecx, ecx; mov [rsp-8], rcx")) + lap;
    const std::array<int64_t, 4> edges = {0, INT32_MAX, UINT32_MAX, INT64_MAX};
    SCOPED_TRACE(testing::PrintToString(code));
    const size_t count = surprises(code, 0, 1024, static_cast<int64_t>(below(2000) - 1000 + edges[below(4)]));
    early += stop_count > 2 && stop_count < 32 ? 1 : 0;
    seen_whole += stop_count > 2 && count == 1 ? 1 : 0;
  }
  EXPECT_GT(early, 100U);
  EXPECT_GT(seen_whole, 1000U);
}

}  // namespace
}  // namespace keyspan::x86::ahead
