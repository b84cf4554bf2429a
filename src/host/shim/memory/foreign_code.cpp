#include "shim/memory/foreign_code.h"

#include <gnu/libc-version.h>
#include <link.h>
#include <sys/mman.h>

#include <atomic>
#include <utility>

#include "abi/executable_addresses.h"
#include "shim/locks/libc_waits.h"
#include "shim/memory/segment_door.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/kernel.h"
#include "shim/signals/guards.h"
#include "shim/signals/latches.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

// Above the heaps of executables, and AddressSanitizer's.
constexpr uintptr_t kCodeArea = 0x6580'0000'0000;
constexpr uintptr_t kSpread = uintptr_t{1} << 39;
constexpr uint64_t kLargestCode = uint64_t{2} << 30;
constexpr uint64_t kHugePage = 2 << 20;
static_assert(tracer::is_in_executable(kCodeArea) && tracer::is_in_executable(kCodeArea + 2 * kSpread));

constinit std::atomic<bool> inspected = false;
constinit std::atomic<bool> sought_stats = false;
constinit std::atomic<bool> followed = false;
constinit std::atomic<bool> detoured = false;
constinit std::atomic<uint64_t> placed = 0;

// Under a debugger this fails, but then there are no proofs.
void ask_for_detours() {
  if (first_guard() == 0 || detoured || persist(kFollowCall, kSetsHandlers, door_sign()) != kFollowed) return;
  detoured = true;
  ring(pager::Bell::Detoured);
}

void act_on(long verdict) {
  if (verdict > kHarmless) ask_for_detours();
  if (verdict == kSetsHandlers) return;
  if (verdict > kSetsHandlers) verdict = persist(kFollowCall, verdict);
  if (verdict == -ENOTSUP) die("so this program cannot use shared memory under a debugger");
  if (failed(verdict)) warn("keyspan-tracer does not answer; inline system calls on segments will be missed");
  if (verdict != kHarmless) followed = true;
}

void inspect(uintptr_t start, uint64_t length, void (*hook)() = nullptr) {
  if (followed) return;
  const SignalsBlocked blocked;
  act_on(persist(kInspectCall, start, length, &gnu_get_libc_version, _r_debug.r_brk, hook,
                 Sought::SegmentCalls));
}

// The loader calls it, under its lock, as a change starts and ends. A new library has not run by then.
void on_libraries_changed() {
  // A program that names _r_debug has a copy whose state never changes, and dlmopen's changes show elsewhere.
  static constinit int last = -1;
  const int state = _r_debug.r_state;
  const int before = std::exchange(last, state);
  const bool starts = before == r_debug::RT_CONSISTENT && state != before;
  const bool has_removed = before == r_debug::RT_DELETE && state == r_debug::RT_CONSISTENT;
  if (!starts && !has_removed) inspect(0, kAllMemory);
  reinterpret_cast<void (*)()>(_r_debug.r_brk)();  // a debugger has a breakpoint there
}

}  // namespace

bool may_have_unseen_stats(Sought sought) {
  // The resident shim has no loader to ask, and runs only where the tracer has seen every stat.
  if (_r_debug.r_brk == 0 || sought_stats.exchange(true)) return false;
  return persist(kInspectCall, 0, kAllMemory, &gnu_get_libc_version, _r_debug.r_brk, 0, sought) > kFollowed;
}

void note_new_library() { sought_stats = false; }

void inspect_all_code() {
  if (inspected) return;
  inspect(0, kAllMemory, on_libraries_changed);
  if (_r_debug.r_brk != 0) {  // the resident shim has no loader, and the tracer sees its program's waits
    const SignalsBlocked blocked;
    act_on(persist(kInspectCall, &keyspan_wait_detours, 0, &gnu_get_libc_version, 0, 0, Sought::LibcWaits));
  }
  inspected = true;
}

void inspect_new_code(uintptr_t start, uint64_t length) {
  if (is_guarded() && !tracer::are_in_executable(start, start + length)) inspect(start, length);
}

// Java's compiler reserves its memory first, and makes it executable later.
uintptr_t place_for(uint64_t length, int access, int flags) {
  const bool may_be_code = (access & PROT_EXEC) != 0 || (access == PROT_NONE && (flags & MAP_NORESERVE) != 0);
  if (!may_be_code || (flags & (MAP_FIXED | MAP_FIXED_NOREPLACE | MAP_32BIT)) != 0 || length > kLargestCode)
    return 0;
  const uint64_t alignment = length < kHugePage ? kPageSize : kHugePage;
  const uint64_t offset = placed.fetch_add(length + 2 * alignment) % kSpread;
  const uint64_t random = reinterpret_cast<uintptr_t>(&placed) % kSpread;
  return (kCodeArea + random + offset + alignment) / alignment * alignment;
}

bool is_placed_code(uintptr_t address) { return address - kCodeArea < 2 * kSpread; }

}  // namespace keyspan::shim
