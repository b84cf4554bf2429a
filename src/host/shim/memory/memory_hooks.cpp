#include "shim/memory/memory_hooks.h"

#include <gnu/libc-version.h>
#include <sys/mman.h>

#include <atomic>
#include <bit>
#include <utility>

#include "shim/loader/loaded_object.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/own_code.h"

namespace keyspan::shim {
namespace {

struct Pair {
  void* own = nullptr;
  void* landing = nullptr;                 // of libc's jump
  std::atomic<void*> successor = nullptr;  // libc's, until it jumps
};

constinit Pair pairs[4];
constinit std::atomic<bool> is_patched = false;  // perhaps by a constructor that ran before the shim's

Pair& pair_of(Hookable function) { return pairs[static_cast<size_t>(function)]; }

// Of libc's own mappings, only those that replace memory concern a hook, and none concerns the shim.
void* map_for_libc(void* start, size_t length, int access, int flags, int fd, off_t offset) {
  auto* own = reinterpret_cast<decltype(&map_for_libc)>(pair_of(Hookable::Map).own);
  if ((flags & MAP_FIXED) != 0) return own(start, length, access, flags, fd, offset);
  return reinterpret_cast<void*>(to_libc(raw(SYS_mmap, start, length, access, flags, fd, offset)));
}

void find_pair(Hookable function, const char* name, void* landing = nullptr) {
  Pair& pair = pair_of(function);
  pair.own = LoadedObject::around(&find_pair).default_version_of(name);
  pair.landing = landing != nullptr ? landing : pair.own;
  pair.successor = LoadedObject::around(&gnu_get_libc_version).default_version_of(name);
}

struct [[gnu::packed]] NearJump {
  uint8_t code = 0xe9;
  int32_t distance;
  uint8_t kept[3];
};

struct [[gnu::packed]] FarJump {
  uint8_t code[6] = {0xff, 0x25};  // jmp *0(%rip)
  void* target;
};

// A near jump takes one store, and ends before the place where a thread in the system call will return.
void write_jump(void* from, void* to) {
  const auto start = reinterpret_cast<uintptr_t>(from);
  const uintptr_t page = start / kPageSize * kPageSize;
  const size_t size = start + sizeof(FarJump) - page;
  if (marked(SYS_mprotect, page, size, PROT_READ | PROT_WRITE | PROT_EXEC) != 0)
    die("a library is hooking munmap or its kin, and libc's calls of them cannot be led to it");
  const auto distance =
      static_cast<int64_t>(reinterpret_cast<uintptr_t>(to) - start - offsetof(NearJump, kept));
  if (std::in_range<int32_t>(distance)) {
    const auto* old = static_cast<const NearJump*>(from);
    const NearJump jump{.distance = static_cast<int32_t>(distance),
                        .kept = {old->kept[0], old->kept[1], old->kept[2]}};
    *static_cast<volatile uint64_t*>(from) = std::bit_cast<uint64_t>(jump);
  } else {
    *static_cast<FarJump*>(from) = {.target = to};
  }
  marked(SYS_mprotect, page, size, PROT_READ | PROT_EXEC);
}

void turn_round() {
  for (Pair& pair : pairs) {
    if (void* libcs = pair.successor.exchange(nullptr)) write_jump(libcs, pair.landing);
  }
}

// Before libc's table is pointed at the shim. Until now, allocators' calls have gone straight to the kernel.
__attribute__((constructor(101))) void find_pairs() {
  find_pair(Hookable::Unmap, "munmap");
  find_pair(Hookable::Remap, "mremap");
  find_pair(Hookable::Advise, "madvise");
  find_pair(Hookable::Map, "mmap", reinterpret_cast<void*>(&map_for_libc));
  if (is_patched) turn_round();
}

}  // namespace

void* successor_of(Hookable function) { return pair_of(function).successor; }

void expect_patches(uintptr_t start, size_t length) {
  if (!touches_own_code(start, length)) return;
  is_patched = true;
  turn_round();
}

}  // namespace keyspan::shim
