// The processor is the judge: random instructions run on it and in the interpreter, from the same state.

#include <Zydis/Zydis.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <xmmintrin.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <random>

#include "x86/rehearsal/machine.h"
#include "x86/saved_vectors.h"
#include "x86/translate.h"

// Loads every register from `state`, jumps to `code`, and stores them again when that jumps to come_back.
extern "C" void run_natively(uint64_t* state, uint8_t* vectors, const void* code);
extern "C" void come_back();
asm(R"(
  .intel_syntax noprefix
  .lcomm saved, 160
  .text
run_natively:
  .irp name, rbx, rbp, r12, r13, r14, r15, rdi, rsi
  push \name
  .endr
  mov [rip + saved + 136], rsp
  mov [rip + saved + 144], rdx
  mov eax, 0xe6
  xor edx, edx
  xrstor [rsi]
  push [rdi + 128]
  popfq
  .set place, 0
  .irp name, rax, rcx, rdx, rbx, rsp, rbp, rsi, rax, r8, r9, r10, r11, r12, r13, r14, r15
  mov \name, [rdi + place]
  .set place, place + 8
  .endr
  mov rax, [rdi]
  mov rdi, [rdi + 56]
  jmp [rip + saved + 144]
come_back:
  .set place, 0
  .irp name, rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15
  mov [rip + saved + place], \name
  .set place, place + 8
  .endr
  mov rsp, [rip + saved + 136]
  pushfq
  pop qword ptr [rip + saved + 128]
  pop rsi
  mov eax, 0xe6
  xor edx, edx
  xsave [rsi]
  pop rdi
  lea rsi, [rip + saved]
  mov ecx, 17
  rep movsq
  .irp name, r15, r14, r13, r12, rbp, rbx
  pop \name
  .endr
  ret
  .att_syntax
)");

namespace keyspan::x86 {
namespace {

constexpr uint64_t kStatusFlags = 0x8d5;

class Processor : public testing::Test {
 protected:
  Processor() { ZydisDecoderInit(&decoder_, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64); }
  ~Processor() override {
    munmap(code_, kPageSize);
    munmap(page_, kPageSize);
  }

  static char* map_page(int protection) {
    return static_cast<char*>(mmap(nullptr, kPageSize, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  }

  uint64_t below(uint64_t bound) { return random_() % bound; }
  uint64_t page_address() const { return reinterpret_cast<uint64_t>(page_); }

  // Edge cases are as likely as the rest.
  uint64_t value() {
    if (below(2) == 0) return random_();
    return (below(2) == 0 ? 0 : uint64_t{1} << (8 * (1 + below(8)) - 1 - below(2) * 7)) + below(5) - 2;
  }

  std::string random_bytes() {
    const auto any = [&] { return static_cast<char>(random_()); };
    const auto one_of = [&](std::string_view bytes) { return bytes[below(bytes.size())]; };
    std::string bytes;
    const uint64_t encoding = below(8);
    if (encoding == 0) bytes = {'\xc5', static_cast<char>(any() | (below(2) * 0x78))};
    if (encoding == 1)
      bytes = {'\xc4', static_cast<char>((any() & 0xe0) | 1), static_cast<char>(any() | 0x78)};
    if (encoding == 2) {
      bytes = {'\x62', static_cast<char>((any() & 0xf0) | 1), static_cast<char>(any() | 0x7c),
               static_cast<char>((any() & 0x61) | 8)};
    }
    if (encoding > 2) {
      while (below(3) == 0) bytes += one_of("\x66\x66\x66\xf0\xf0\xf2\xf3\x2e\x64\x67");
      if (below(2) == 0) bytes += static_cast<char>(0x40 + below(16));
      if (below(2) == 0) bytes += '\x0f';
    }
    if (encoding <= 2)
      bytes += one_of(
          "\x10\x11\x12\x13\x15\x16\x17\x28\x29\x58\x59\x5c\x5d\x5f\x6c\x6e\x6f\x7e\x7f\xd4\xd6\xfa\xfb\xfe");
    while (bytes.size() < ZYDIS_MAX_INSTRUCTION_LENGTH)
      bytes += below(4) == 0 ? one_of({"\0\1\xff", 3}) : any();
    return bytes;
  }

  // Bends a register so that the instruction's operand lies in the page.
  void aim(const Instruction& instruction, Registers& registers) {
    const size_t size = instruction.memory()->size;
    if (instruction.source.kind == Operand::Kind::Register && instruction.operation >= Operation::BitTest &&
        instruction.operation <= Operation::BitFlip) {
      registers.general[instruction.source.number] = below(2000) - 1000;
    }
    const uint64_t place = below(2) == 0 ? below(kPageSize) : below(kPageSize / size) * size;
    uint64_t rest = page_address() + place - instruction.displacement;
    if (instruction.base == kNone || instruction.base == instruction.index) {
      if (instruction.index == kNone) return;
      registers.general[instruction.index] = rest / (instruction.scale + (instruction.base == kNone ? 0 : 1));
    } else {
      if (instruction.index != kNone) rest -= registers.general[instruction.index] * instruction.scale;
      registers.general[instruction.base] = rest;
    }
  }

  void fill_operand(const Instruction& instruction, const Registers& registers, size_t place) {
    const size_t size = instruction.memory()->size;
    std::array<uint64_t, 8> words{};
    std::ranges::generate(words, [&] { return value(); });
    if (below(2) == 0) {  // so that a compare-and-exchange succeeds
      std::memcpy(words.data(), &registers.general[kRax], 8);
      if (instruction.operation == Operation::CompareExchangePair)
        std::memcpy(reinterpret_cast<char*>(words.data()) + size / 2, &registers.general[kRdx], size / 2);
    }
    std::memcpy(page_ + place, words.data(), size);
  }

  void append_jump_back(std::string& code) const {
    const auto destination = reinterpret_cast<uint64_t>(&come_back);
    code.append("\xff\x25\0\0\0\0", 6).append(reinterpret_cast<const char*>(&destination), 8);
  }

  Registers natively(std::string code, Registers registers) {
    append_jump_back(code);
    code.copy(code_, code.size());
    std::array<uint64_t, 17> state{};
    std::ranges::copy(registers.general, state.begin());
    state[16] = registers.flags;
    run_natively(state.data(), area_.data(), code_);
    std::copy_n(state.begin(), 16, registers.general.begin());
    registers.flags = state[16];
    return registers;
  }

  Registers random_registers() {
    Registers registers{.flags = (random_() & kStatusFlags) | 0x202};
    std::ranges::generate(registers.general, [&] { return value(); });
    return registers;
  }

  // False if the bytes are no use.
  bool check(std::string bytes) {
    std::vector<uint8_t> numbers;
    const auto rip = reinterpret_cast<uint64_t>(code_);
    const std::optional<Instruction> instruction = translate_one({rip, bytes}, rip, numbers);
    if (!instruction || instruction->operation == Operation::Jump ||
        instruction->operation == Operation::JumpIf)
      return false;
    bytes.resize(instruction->length);
    ZydisDecodedInstruction head;
    ZydisDecoderDecodeInstruction(&decoder_, nullptr, bytes.data(), bytes.size(), &head);

    Registers registers = random_registers();
    if (const Operand* memory = instruction->memory()) {
      aim(*instruction, registers);
      const std::optional<size_t> place = place_in_page(*instruction, registers, page_address());
      // A locked access across two cache lines may be slowed to one in 10 ms.
      const bool locked =
          (head.attributes & ZYDIS_ATTRIB_HAS_LOCK) != 0 || head.mnemonic == ZYDIS_MNEMONIC_XCHG;
      if (!place || (locked && *place % 64 + memory->size > 64)) return false;
      fill_operand(*instruction, registers, *place);
    }
    std::ranges::fill(area_, 0);
    SavedVectors vectors(area_);
    registers.mxcsr |= below(1 << 16);
    vectors.set_mxcsr(registers.mxcsr);
    for (uint8_t number : numbers) {
      const bool extended = head.encoding == ZYDIS_INSTRUCTION_ENCODING_EVEX;
      if (!(extended ? __builtin_cpu_supports("avx512bw") : __builtin_cpu_supports("avx"))) return false;
      Vector vector;
      std::ranges::generate(vector, std::ref(random_));
      vectors.set(number, vector);
      registers.vectors.push_back(vectors.get(number));
    }

    SCOPED_TRACE(fmt::format("{}: {:02x}", ZydisMnemonicGetString(head.mnemonic),
                             fmt::join(std::vector<uint8_t>(bytes.begin(), bytes.end()), " ")));
    EXPECT_TRUE(well_formed({*instruction}, registers));
    std::string page(page_, kPageSize);
    const std::string before = page;
    const Registers start = registers;
    const Effect effect = run({*instruction}, registers, page_address(), std::span<char, kPageSize>(page));
    if (registers == start) return false;  // a division that traps
    const uint32_t usual = _mm_getcsr();
    const Registers real = natively(bytes, start);
    _mm_setcsr(usual);
    EXPECT_EQ(registers.mxcsr, vectors.mxcsr());

    EXPECT_EQ(registers.general, real.general);
    const uint64_t defined = ~uint64_t{head.cpu_flags == nullptr ? 0 : head.cpu_flags->undefined};
    EXPECT_EQ(registers.flags & defined, real.flags & defined);
    EXPECT_EQ(registers.rip, bytes.size());
    EXPECT_TRUE(page == std::string_view(page_, kPageSize));
    EXPECT_EQ(effect.changed, page != before);
    for (size_t i = 0; i < numbers.size(); ++i) EXPECT_EQ(registers.vectors[i], vectors.get(numbers[i]));
    ++checked_[instruction->operation];
    return true;
  }

  // Runs code that starts with an access to the page, and returns where it left off.
  uint64_t interpret(std::string_view code, Registers& registers, bool may_store = true) {
    const Translation translation = translate({0, code}, 0, may_store);
    registers.general[7] = page_address();  // rdi
    registers.rip = 0;
    effect_ =
        run(translation.program, registers, page_address(), std::span<char, kPageSize>(page_, kPageSize));
    return registers.rip;
  }

  std::mt19937_64 random_{static_cast<uint64_t>(testing::UnitTest::GetInstance()->random_seed())};
  ZydisDecoder decoder_{};
  char* code_ = map_page(PROT_READ | PROT_WRITE | PROT_EXEC);
  char* page_ = map_page(PROT_READ | PROT_WRITE);
  alignas(64) std::array<uint8_t, 4096> area_{};
  std::map<Operation, int> checked_;
  Effect effect_;
};

// --gtest_shuffle --gtest_repeat=N draws other instructions.
TEST_F(Processor, AgreesOnRandomInstructions) {
  for (int count = 0; count < 300'000 && !HasFailure();) count += check(random_bytes()) ? 1 : 0;
  for (int operation = 0; operation <= static_cast<int>(Operation::CombineVectors); ++operation) {
    const auto known = static_cast<Operation>(operation);
    if (known != Operation::Jump && known != Operation::JumpIf) {
      EXPECT_GT(checked_[known], 20) << "operation " << operation;
    }
  }
}

// The same for the further instructions that a rehearsal knows.
class RehearsingProcessor : public Processor, rehearsal::Bus {
 protected:
  using Action = rehearsal::Action;

  std::string random_step() {
    const auto any = [&](unsigned kept = 0xff, unsigned set = 0) {
      return static_cast<char>((random_() & kept) | set);
    };
    const auto mostly = [&](unsigned bits) { return below(3) == 0 ? 0 : bits; };
    const unsigned map = 1 + below(3);
    const uint64_t encoding = below(4);
    std::string bytes;
    if (encoding == 0) bytes = {'\xc4', any(0xe0, map), any(0xff, mostly(0x78))};
    if (encoding == 1) bytes = {'\x62', any(0xf0, map), any(0xff, mostly(0x78) | 4), any(0xef, mostly(8))};
    if (encoding > 1) {
      while (below(2) == 0) bytes += "\x66\x66\x66\xf2\xf3\xf3"[below(6)];
      if (below(2) == 0) bytes += any(0x0f, 0x40);
      if (encoding == 2) bytes += std::array{"\x0f", "\x0f\x38", "\x0f\x3a"}[map - 1];
    }
    bytes += {any(), any(0xff, below(2) * 0xc0)};
    while (bytes.size() < ZYDIS_MAX_INSTRUCTION_LENGTH) bytes += any(below(2) == 0 ? 0x0f : 0xff);
    return bytes;
  }

  // Elements are often equal, or zero.
  void fill(std::span<uint8_t> bytes) {
    for (size_t place = 0; place < bytes.size(); place += 8) {
      const uint64_t word = below(2) == 0 ? value() : random_() & 0x8000'0001'0000'0100;
      std::memcpy(&bytes[place], &word, 8);
    }
  }

  void check_step(std::string bytes) {
    const std::optional<rehearsal::Step> step = rehearsal::decode_step(bytes);
    if (!step || step->is_relative || step->is_thread_local || is_jump(*step)) return;
    if (step->is_locked && step->instruction.memory() != nullptr)
      return;  // as a Program's, which may be slow
    bytes.resize(step->instruction.length);
    ZydisDecodedInstruction head;
    ZydisDecoderDecodeInstruction(&decoder_, nullptr, bytes.data(), bytes.size(), &head);
    if (by_mnemonic_[head.mnemonic] >= 400) return;

    rehearsal::ThreadState state{.registers = random_registers()};
    aim_all(*step, state.registers);
    area_.fill(0);
    SavedVectors saved(area_);
    saved.set_mxcsr(kMaskedExceptions | below(1 << 16));
    Vector vector;
    for (unsigned i = 0; i < 32; ++i) {
      fill(vector);
      saved.set(i, vector);
      saved.set_mask(i % 8, value());
    }
    state.load(saved);
    asm("fnstcw %0" : "=m"(state.control_word));
    fill(copy_);
    std::ranges::copy(copy_, page_);
    const Registers start = state.registers;
    if (!rehearsal::Machine(*step, state, *this).run()) return;

    SCOPED_TRACE(fmt::format("{}: {:02x}", ZydisMnemonicGetString(head.mnemonic),
                             fmt::join(std::vector<uint8_t>(bytes.begin(), bytes.end()), " ")));
    const uint32_t usual = _mm_getcsr();
    rehearsal::ThreadState real{.registers = natively(bytes, start)};
    _mm_setcsr(usual);
    real.load(saved);
    uint64_t undefined = head.cpu_flags == nullptr ? 0 : head.cpu_flags->undefined;
    const uint64_t count = (step->has_immediate ? step->instruction.immediate : start.general[kRcx]) % 32;
    if ((step->action == Action::ShiftLeft || step->action == Action::ShiftRight) &&
        count >= head.operand_width)
      undefined |= 1;
    EXPECT_EQ(state.registers.flags & ~undefined, real.registers.flags & ~undefined);
    EXPECT_EQ(state.registers.general, real.registers.general);
    EXPECT_TRUE(state.registers.vectors == real.registers.vectors);
    EXPECT_EQ(state.registers.mxcsr, real.registers.mxcsr);
    EXPECT_EQ(state.masks, real.masks);
    EXPECT_EQ(state.registers.rip, bytes.size());
    EXPECT_EQ(std::memcmp(copy_.data(), page_, kPageSize), 0);
    ++by_mnemonic_[head.mnemonic];
    ++by_action_[step->action];
  }

  // rehearsal_test.cpp has those.
  static bool is_jump(const rehearsal::Step& step) {
    return (step.action >= Action::Call && step.action <= Action::JumpIfNoCount) ||
           step.instruction.operation == Operation::Jump || step.instruction.operation == Operation::JumpIf;
  }

  std::map<Action, int> by_action_;

 private:
  void aim_all(const rehearsal::Step& step, Registers& registers) {
    if (step.action >= Action::Push && step.action <= Action::FillString) {
      for (size_t pointer = kRsp; pointer < 8; ++pointer)
        registers.general[pointer] = page_address() + below(kPageSize);
      registers.general[kRcx] = below(100);
    }
    Instruction access = step.instruction;
    if (access.memory() == nullptr) access.source = {Operand::Kind::Memory, 0, sizeof(Vector)};
    aim(access, registers);
  }

  bool holds(uint64_t address, size_t size) const {
    return address - page_address() < kPageSize && address - page_address() + size <= kPageSize;
  }

  bool load(uint64_t address, std::span<uint8_t> bytes) override {
    if (holds(address, bytes.size()))
      std::copy_n(&copy_[address - page_address()], bytes.size(), bytes.begin());
    return holds(address, bytes.size());
  }

  bool store(uint64_t address, std::span<const uint8_t> bytes) override {
    if (holds(address, bytes.size())) std::ranges::copy(bytes, &copy_[address - page_address()]);
    return holds(address, bytes.size());
  }

  std::array<uint8_t, kPageSize> copy_{};
  std::map<ZydisMnemonic, int> by_mnemonic_;
};

TEST_F(RehearsingProcessor, AgreesOnRandomInstructions) {
  for (int count = 0; count < 6'000'000 && !HasFailure(); ++count) check_step(random_step());
  if (!__builtin_cpu_supports("avx512bw")) return;
  for (int number = 0; number < static_cast<int>(Action::Count); ++number) {
    const auto action = static_cast<Action>(number);
    if (!is_jump({.action = action})) {
      EXPECT_GT(by_action_[action], 20) << "action " << number;
    }
  }
}

TEST_F(Processor, AgreesOnEveryJump) {
  for (int trial = 0; trial < 5000; ++trial) {
    // mov rbx, [rdi]; a jump over the next; not rbx; add rbx, [rdi]
    const char condition = static_cast<char>(below(16));
    const std::array<std::string, 3> jumps = {
        std::string{static_cast<char>(0x70 + condition), 3},
        std::string{'\x0f', static_cast<char>(0x80 + condition), 3, 0, 0, 0}, std::string{'\xeb', 3}};
    const std::string code = "\x48\x8b\x1f" + jumps[below(3)] + "\x48\xf7\xd3\x48\x03\x1f";
    Registers registers = random_registers();
    registers.general[7] = page_address();
    const Registers real = natively(code, registers);
    ASSERT_EQ(interpret(code, registers), code.size());
    ASSERT_EQ(registers.general, real.general);
  }
}

// again: xchg [rdi], eax; test eax, eax; jnz again; inc qword [rdi+8]; mov [rdi], eax; add [rsi], eax
constexpr std::string_view kCriticalSection = "\x87\x07\x85\xc0\x75\xfa\x48\xff\x47\x08\x89\x07\x01\x06";

TEST_F(Processor, RunsACriticalSectionWholeAndStopsBeforeOtherMemory) {
  Registers registers{.general = {1}};
  EXPECT_EQ(interpret(kCriticalSection, registers), kCriticalSection.size() - 2);
  EXPECT_EQ(page_[0], 0);
  EXPECT_EQ(page_[8], 1);
}

TEST_F(Processor, GivesUpAWaitForAnotherThread) {
  page_[0] = 1;
  Registers registers{.general = {1}};
  EXPECT_EQ(interpret(kCriticalSection, registers), 0);
  EXPECT_FALSE(effect_.changed || effect_.looping);
  EXPECT_TRUE(effect_.waiting);
}

TEST_F(Processor, GoesOnFromTheInnerLoopInWhichItWaits) {
  // again: lock bts dword [rdi], 0; jnc done; wait: pause; test byte [rdi], 1; jnz wait; jmp again
  const Program program =
      translate({0, {"\xf0\x0f\xba\x2f\0\x73\x09\xf3\x90\xf6\x07\1\x75\xf9\xeb\xf0", 16}}, 0, true).program;
  const std::span<char, kPageSize> page(page_, kPageSize);
  Registers registers;
  page_[0] = 1;
  const Effect wait = run(program, registers, 0, page);
  EXPECT_TRUE(wait.waiting && registers.rip == 7);
  page_[0] = 0;
  EXPECT_FALSE(run(program, registers, 0, page, wait.next).waiting);
  EXPECT_TRUE(page_[0] == 1 && registers.rip == 16);
}

TEST_F(Processor, LeavesALoopOverTwoArraysToTheThread) {
  // again: add rax, [rdi+rcx*8]; (mov [rsi+rcx*8], rax;) inc rcx; cmp rcx, rdx; jne again
  EXPECT_EQ(translate({0, "\x48\x03\x04\xcf\x48\xff\xc1\x48\x39\xd1\x75\xf4"}, 0, true).program.size(), 4);
  EXPECT_TRUE(translate({0, "\x48\x03\x04\xcf\x48\x89\x04\xce\x48\xff\xc1\x48\x39\xd1\x75\xf0"}, 0, true)
                  .program.empty());
}

TEST_F(Processor, LeavesAnEndlessLoopAtItsStart) {
  Registers registers;  // again: inc qword [rdi]; inc qword [rdi+8]; jmp again
  EXPECT_EQ(interpret("\x48\xff\x07\x48\xff\x47\x08\xeb\xf7", registers), 0);
  EXPECT_TRUE(effect_.looping);
  EXPECT_EQ(std::memcmp(page_, page_ + 8, 8), 0);
}

TEST_F(Processor, FinishesTheSearchOfATableThatFillsThePage) {
  Registers registers;  // again: cmp [rdi+rcx*8], eax; jb done; inc rcx; cmp rcx, rdx; jne again; done: inc
                        // byte [rdi]
  registers.general[kRdx] = kPageSize / 8;
  EXPECT_EQ(interpret("\x39\x04\xcf\x72\x08\x48\xff\xc1\x48\x39\xd1\x75\xf3\xfe\x07", registers), 15);
  EXPECT_FALSE(effect_.looping);
}

TEST_F(Processor, StopsBeforeAStoreThatItMayNotMake) {
  Registers registers;  // mov eax, [rdi]; inc dword [rdi]
  EXPECT_EQ(interpret("\x8b\x07\xff\x07", registers, false), 2);
  EXPECT_FALSE(effect_.stored);
}

TEST_F(Processor, RunsARingsCriticalSectionWithItsConstants) {
  // mov rax, [rdi]; inc qword [rdi]; cqo; idiv qword [rip+0x100]; mov ecx, [rsp+8]; mov [rdi+rdx*4+8], ecx
  const std::string_view code(
      "\x48\x8b\x07\x48\xff\x07\x48\x99\x48\xf7\x3d\0\1\0\0\x8b\x4c\x24\x08\x89\x4c\x97\x08", 23);
  EXPECT_EQ(translate({0, code}, 0, true).fixed_loads, std::vector<uint8_t>({1 + 2, 1 + 3}));
  const auto with_size = [](uint8_t size) {
    return Registers{.constants = {{0x10f, {size, 0, 0, 0, 0, 0, 0, 0}}, {8, {42, 0, 0, 0}}}};
  };
  page_[0] = 7;
  Registers registers = with_size(5);
  EXPECT_EQ(interpret(code, registers), code.size());
  EXPECT_EQ(page_[8 + 2 * 4], 42);
  for (Registers stuck : {with_size(0), Registers()}) EXPECT_EQ(interpret(code, stuck), 8);
}

// What another node sends is checked before it is run.
TEST_F(Processor, SurvivesEveryProgramThatIsWellFormed) {
  int accepted = 0;
  for (int trial = 0; trial < 500'000; ++trial) {
    const auto small = [&](uint64_t bound) { return static_cast<uint8_t>(below(bound)); };
    const auto operand = [&] {
      return Operand{static_cast<Operand::Kind>(small(7)), small(below(2) == 0 ? 2 : 18),
                     static_cast<uint8_t>(1U << small(9))};
    };
    const Program program{{.operation = static_cast<Operation>(small(43)),
                           .target = operand(),
                           .source = operand(),
                           .condition = small(256),
                           .cleared = small(70),
                           .left = small(2),
                           .displacement = static_cast<int32_t>(kPageSize - below(70)),
                           .immediate = static_cast<int64_t>(below(2) == 0 ? below(3) * 8 : value()),
                           .next = below(50) == 0 ? small(2) : kNone}};
    Registers registers = random_registers();
    registers.vectors.resize(1);
    if (!well_formed(program, registers)) continue;
    std::vector<char> page(kPageSize);
    const Effect effect = run(program, registers, 0, std::span<char, kPageSize>(page));
    ASSERT_TRUE(stores(program) || std::ranges::count(page, 0) == kPageSize);
    accepted += effect.stored ? 1 : 0;
  }
  EXPECT_GT(accepted, 1000);
}

}  // namespace
}  // namespace keyspan::x86
