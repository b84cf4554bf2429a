#include "spread/ends/restorer.h"

#include <asm/prctl.h>
#include <fmt/format.h>
#include <linux/capability.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/rseq.h>
#include <sys/wait.h>

#include <algorithm>
#include <cstring>

#include "shim/runtime/kernel.h"
#include "spread/ends/likeness.h"
#include "spread/ends/parts.h"
#include "tracer/process.h"

// Makes each call of the list at rdi, and exits with the errno of any that fails. A step with the number -1
// ends the list, and has the stack, the code and rax.
extern "C" const char keyspan_script[], keyspan_script_called[], keyspan_script_end[];
asm(R"(
  .pushsection .rodata
keyspan_script:
  mov %rdi, %rbx
1:mov (%rbx), %rax
  mov 8(%rbx), %rdi
  mov 16(%rbx), %rsi
  mov 24(%rbx), %rdx
  mov 32(%rbx), %r10
  mov 40(%rbx), %r8
  mov 48(%rbx), %r9
  add $56, %rbx
  cmp $-1, %rax
  je 2f
  syscall
keyspan_script_called:
  cmp $-4096, %rax
  jbe 1b
  mov %eax, %edi
  neg %edi
  mov $231, %eax  # exit_group
  syscall
2:mov %rdi, %rsp
  mov %rdx, %rax
  jmp *%rsi
keyspan_script_end:
  .popsection
)");

namespace keyspan::spread {
namespace {

using shim::kPageSize;
using shim::marked;
using shim::raw;
using Capabilities = std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3>;

constexpr long kEndOfScript = -1;
constexpr uint64_t kMoveThere = MREMAP_MAYMOVE | MREMAP_FIXED;

// Either lets a process change /proc/self/exe.
constexpr uint64_t kToNameProgram = uint64_t{1} << CAP_CHECKPOINT_RESTORE | uint64_t{1} << CAP_SYS_ADMIN;

template <class T>
uint64_t address_of(const T& object) {
  return reinterpret_cast<uintptr_t>(&object);
}

long must_call(long result, std::string_view what) { return os::must(shim::to_libc(result), what); }

Capabilities only(uint64_t mask, const Capabilities& held) {
  Capabilities left{};
  for (size_t i = 0; i < left.size(); ++i)
    left[i].effective = left[i].permitted = held[i].permitted & static_cast<uint32_t>(mask >> 32 * i);
  return left;
}

void close_all_but(std::vector<int> kept) {
  std::ranges::sort(kept);
  unsigned first = 0;
  for (const unsigned number : kept) {
    if (number > first) raw(SYS_close_range, first, number - 1, 0);
    first = number + 1;
  }
  raw(SYS_close_range, first, ~0U, 0);
}

}  // namespace

struct Restorer::Script {
  std::array<char, kPageSize> code;
  prctl_mm_map layout;
  std::array<__u64, 128> auxiliary_vector;
  __user_cap_header_struct thread;
  Capabilities to_name_program;
  Capabilities users;
  std::array<std::array<uint64_t, 7>, 2 * kMostAreas + 16> steps;
};

void Restorer::keep_capabilities() { os::must(prctl(PR_SET_KEEPCAPS, 1), "cannot keep a capability"); }

// The script's calls come from no executable's addresses, and are marked besides, so the tracer hears of
// none.
Restorer::Restorer(const Launch& launch, Stage& stage, int report)
    : launch_(launch),
      stage_(stage),
      script_(
          *reinterpret_cast<Script*>(must_call(raw(SYS_mmap, kStage, sizeof(Script), PROT_READ | PROT_WRITE,
                                                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0),
                                               "cannot have its memory"))) {
  static_assert(sizeof(Script) <= Stage::kScriptSize);
  const Image& image = launch.image;
  std::vector<uint64_t> places;
  places.reserve(image.areas.size());
  for (size_t i = 0; i < image.areas.size(); ++i) places.push_back(place(image.areas[i], stage.place_of(i)));

  // The kernel would go on writing to the runner's area for restartable sequences.
  constexpr uint32_t kSmallestArea = 32;
  if (__rseq_size != 0) {
    add(SYS_rseq, {reinterpret_cast<uintptr_t>(__builtin_thread_pointer()) + __rseq_offset,
                   std::max(__rseq_size, kSmallestArea), RSEQ_FLAG_UNREGISTER, RSEQ_SIG});
  }
  add(SYS_munmap, {0, kStage});
  add(SYS_munmap, {kStage + kStageSize, kEndOfMemory - kStage - kStageSize});
  for (size_t i = 0; const Area& area : image.areas)
    add(SYS_mremap, {places[i++], area.size(), area.size(), kMoveThere, area.start});

  const int program =
      must_call(marked(SYS_open, launch.program.c_str(), O_RDONLY), "cannot open the program");
  name_program(program);
  add(SYS_prctl, {PR_SET_DUMPABLE, 1});
  add(SYS_arch_prctl, {ARCH_SET_FS, image.thread_pointer});
  add(kEndOfScript, {image.stack, image.code, static_cast<uint64_t>(report)});
  std::copy(keyspan_script, keyspan_script_end, script_.code.begin());
  must_call(marked(SYS_mprotect, kStage, kPageSize, PROT_READ | PROT_EXEC), "cannot make code");

  std::vector<int> kept{report, program};
  for (const OpenFile& file : launch.files) std::ranges::copy(file.descriptors, std::back_inserter(kept));
  close_all_but(kept);
}

// Returns where on the stage the area is, or will be once the script has begun.
uint64_t Restorer::place(const Area& area, const Stage::Place& pages) {
  if (area.kind == Area::Kind::Kernels) {
    const std::vector<tracer::Mapping> all = tracer::mappings_of(getpid());
    const auto own = std::ranges::find(all, area.path, &tracer::Mapping::name);
    if (!is_kernels(area.path) || own == all.end() || own->end - own->start != area.size())
      throw std::runtime_error("the kernel has another vDSO");
    const uint64_t start = stage_.reserve(area);
    add(SYS_mremap, {own->start, area.size(), area.size(), kMoveThere, start});
    return start;
  }
  const uint64_t start = area.kind == Area::Kind::File ? map_file(area, pages)
                         : pages.start != 0            ? pages.start
                                                       : stage_.map(area, area.access);
  must_call(marked(SYS_mprotect, start, area.size(), area.access), "cannot protect its memory");
  for (const int advice : area.advice)
    must_call(marked(SYS_madvise, start, area.size(), advice), "cannot have its advice on memory");
  return start;
}

// A file that the two machines do not share will do if the mapped part is the same.
uint64_t Restorer::map_file(const Area& area, const Stage::Place& pages) {
  const std::string failure = fmt::format("cannot map {:?}", area.path);
  const os::Fd file(
      must_call(marked(SYS_open, area.path.c_str(), O_RDONLY | O_NONBLOCK | O_NOCTTY), failure));
  const ProgramId found = program_id_of(file.get());
  if (found.file != area.file.file && (area.file.file.is_on_network || found.size != area.file.size ||
                                       digest_of(file.get(), area) != area.contents))
    throw std::runtime_error(fmt::format("the file {:?}, which it maps, is not the same", area.path));
  const int flags = (area.is_shared ? MAP_SHARED : MAP_PRIVATE) | (area.is_unreserved ? MAP_NORESERVE : 0) |
                    MAP_FIXED_NOREPLACE;
  const int access = pages.own_pages.empty() ? area.access : PROT_READ | PROT_WRITE;
  const uint64_t start = must_call(
      raw(SYS_mmap, stage_.reserve(area), area.size(), access, flags, file.get(), area.offset), failure);
  for (const uint64_t offset : pages.own_pages)
    memcpy(reinterpret_cast<char*>(start + offset), reinterpret_cast<char*>(pages.start + offset), kPageSize);
  return start;
}

// The kernel allows that only once the old program is unmapped. The process is left with the capabilities
// that an exec would give it.
void Restorer::name_program(int program) {
  const Image& image = launch_.image;
  prctl_mm_map& layout = script_.layout;
  static_assert(offsetof(prctl_mm_map, auxv) == sizeof image.layout);
  memcpy(&layout, image.layout.data(), sizeof image.layout);
  layout.auxv = script_.auxiliary_vector.data();
  layout.auxv_size =
      image.auxiliary_vector.copy(reinterpret_cast<char*>(layout.auxv), sizeof script_.auxiliary_vector);
  layout.exe_fd = program;

  Capabilities held{};
  script_.thread.version = _LINUX_CAPABILITY_VERSION_3;
  must_call(raw(SYS_capget, &script_.thread, held.data()), "cannot read its capabilities");
  const uint64_t users = launch_.rights.uid == 0 ? launch_.rights.capability_bound : 0;
  script_.to_name_program = only(users | kToNameProgram, held);
  script_.users = only(users, held);
  add(SYS_capset, {address_of(script_.thread), address_of(script_.to_name_program)});
  add(SYS_prctl, {PR_SET_MM, PR_SET_MM_MAP, address_of(layout), sizeof layout});
  add(SYS_capset, {address_of(script_.thread), address_of(script_.users)});
  add(SYS_prctl, {PR_SET_KEEPCAPS, 0});
  add(SYS_close, {static_cast<uint64_t>(program)});
}

void Restorer::add(long number, std::array<uint64_t, 5> arguments) {
  const auto& [a, b, c, d, e] = arguments;
  const uint64_t mark = warden::mark_of(kStage + (keyspan_script_called - keyspan_script));
  script_.steps.at(steps_++) = {static_cast<uint64_t>(number), a, b, c, d, e, mark};
}

void Restorer::run() const {
  reinterpret_cast<void (*)(const void*)>(script_.code.data())(script_.steps.data());
  __builtin_unreachable();
}

std::string Restorer::failure_of(int status) {
  if (WIFSIGNALED(status)) return "its copy was killed";
  return fmt::format("cannot put its memory in place: {}", strerror(WEXITSTATUS(status)));
}

}  // namespace keyspan::spread
