#include "shim/foreign_code.h"

#include <gnu/libc-version.h>
#include <link.h>

#include <atomic>

#include "shim/agent.h"
#include "shim/kernel.h"
#include "shim/segment_door.h"
#include "tracer/routes.h"

namespace keyspan::shim {
namespace {

// Above the heaps of executables, and AddressSanitizer's.
constexpr uintptr_t kCodeArea = 0x6580'0000'0000;
constexpr uintptr_t kSpread = uintptr_t{1} << 39;
static_assert(tracer::is_in_executable(kCodeArea) && tracer::is_in_executable(kCodeArea + 2 * kSpread));

constinit std::atomic<bool> inspected = false;
constinit std::atomic<bool> followed = false;
constinit std::atomic<uint64_t> placed = 0;

void inspect(uintptr_t start, uint64_t length, void (*hook)() = nullptr) {
  if (followed) return;
  const SignalsBlocked blocked;
  long verdict = raw(kInspectCall, start, length, &gnu_get_libc_version, _r_debug.r_brk, hook);
  if (verdict > kFollowed) verdict = raw(kFollowCall, verdict);
  if (verdict == -ENOTSUP) die("so this program cannot use shared memory under a debugger");
  if (failed(verdict)) warn("keyspan-tracer does not answer; inline system calls on segments will be missed");
  if (verdict != kHarmless) followed = true;
}

// The loader calls it after it has mapped a library, and before any of that runs.
void on_libraries_changed() {
  inspect(0, kAllMemory);
  reinterpret_cast<void (*)()>(_r_debug.r_brk)();  // a debugger has a breakpoint there
}

}  // namespace

void inspect_all_code() {
  if (inspected) return;
  inspect(0, kAllMemory, on_libraries_changed);
  inspected = true;
}

void inspect_new_code(uintptr_t start, uint64_t length) {
  if (is_guarded() && !tracer::are_in_executable(start, start + length)) inspect(start, length);
}

// The shim's own address is random, as this one should be.
uintptr_t place_for_code(uint64_t length) {
  const uint64_t offset = placed.fetch_add(length + kPageSize) % kSpread;
  return (kCodeArea + reinterpret_cast<uintptr_t>(&placed) % kSpread + offset) / kPageSize * kPageSize;
}

bool is_placed_code(uintptr_t address) { return address - kCodeArea < 2 * kSpread; }

}  // namespace keyspan::shim
