#include "tracer/shortcuts.h"

#include <elf.h>
#include <sys/user.h>

#include <utility>
#include <vector>

#include "os/proc.h"
#include "tracer/process.h"

namespace keyspan::tracer {
namespace {

constexpr uint8_t kMoveToEax = 0xb8;
constexpr uint8_t kJump = 0xe9;
constexpr uint64_t kSiteSize = 7;
constexpr size_t kMaxSites = 256;

struct [[gnu::packed]] Jump {
  uint8_t opcode = kJump;
  int32_t distance = 0;
};

// The program may have data just below its stack pointer.
struct [[gnu::packed]] Detour {
  uint8_t lower_stack[5] = {0x48, 0x8d, 0x64, 0x24, 0x80};  // lea -128(%rsp), %rsp
  std::array<uint8_t, 5> move_number{};
  uint8_t move_to_rcx[2] = {0x48, 0xb9};
  uint64_t entry = 0;
  uint8_t call_rcx[2] = {0xff, 0xd1};
  uint8_t raise_stack[8] = {0x48, 0x8d, 0xa4, 0x24, 0x80, 0, 0, 0};  // lea 128(%rsp), %rsp
  Jump back;
};

Jump jump(uint64_t end_of_jump, uint64_t target) {
  return {.distance = static_cast<int32_t>(target - end_of_jump)};
}

// Of the executable's segment that has this address; 0 if none has, or it is out of a jump's reach.
uint64_t end_of_code(pid_t thread, uint64_t address) {
  std::vector<Elf64_Phdr> segments(os::auxiliary_value(thread, AT_PHNUM).value_or(0) % 65536);
  const uint64_t table = os::auxiliary_value(thread, AT_PHDR).value_or(0);
  if (!peek(thread, table, segments.data(), segments.size() * sizeof(Elf64_Phdr))) return 0;
  for (const Elf64_Phdr& segment : segments) {
    const uint64_t end = segment.p_vaddr + segment.p_memsz;
    if (segment.p_type == PT_LOAD && address >= segment.p_vaddr && address < end)
      return end < INT32_MAX ? end : 0;
  }
  return 0;
}

}  // namespace

void Shortcuts::open(pid_t thread, uint64_t address, uint32_t number, uint64_t entry) {
  const uint64_t move = address - kSiteSize;
  if (sites_.size() >= kMaxSites && !sites_.contains(move)) return;
  const auto [found, is_new] = sites_.try_emplace(move);
  Site& site = found->second;
  if (is_new) {
    site.original = {kMoveToEax, static_cast<uint8_t>(number), static_cast<uint8_t>(number >> 8)};
    struct {
      uint8_t prefix;
      Instruction instruction;
    } code{};
    const bool fits = peek(thread, move - 1, &code, sizeof(code)) && code.instruction == site.original &&
                      (code.prefix & 0xf1) != 0x41;  // which would name another register
    if (fits) site.detour = make_detour(thread, address, site.original, entry);
  }
  if (site.detour == 0 || site.is_open) return;
  const Jump out = jump(move + sizeof(Jump), site.detour);
  site.is_open = poke(thread, move, &out, sizeof(out));
}

uint64_t Shortcuts::make_detour(pid_t thread, uint64_t address, const Instruction& original, uint64_t entry) {
  const uint64_t end = end_of_code(thread, address);
  if (end == 0) return 0;
  if (next_detour_ == 0) {
    next_detour_ = end;
    end_of_room_ = (end + PAGE_SIZE - 1) & PAGE_MASK;
  }
  const uint64_t start = next_detour_;
  const Detour detour{.move_number = original, .entry = entry, .back = jump(start + sizeof(Detour), address)};
  if (start + sizeof(detour) > end_of_room_ || !poke(thread, start, &detour, sizeof(detour))) return 0;
  next_detour_ += sizeof(detour);
  return start;
}

void Shortcuts::close_all(pid_t thread) {
  for (auto& [move, site] : sites_) {
    if (std::exchange(site.is_open, false)) poke(thread, move, site.original.data(), site.original.size());
  }
}

}  // namespace keyspan::tracer
