#include "tracer/guest.h"

#include <sys/mman.h>

#include <algorithm>
#include <new>

namespace keyspan::tracer {
namespace {

Guest* the_guest = nullptr;

}  // namespace

std::vector<int> Guest::pipe_calls() const {
  std::vector<int> calls;
  if (holds_writes) calls.insert(calls.end(), {SYS_write, SYS_writev, SYS_pwritev2});
  if (holds_reads) calls.insert(calls.end(), {SYS_read, SYS_readv, SYS_preadv2});
  return calls;
}

bool Guest::holds(const programs::SystemCall& call) const {
  if (call.number == SYS_rt_sigaction) return watches_handlers();
  return std::ranges::count(pipe_calls(), call.number) != 0 ||
         (std::ranges::count(kOffsetCalls, call.number) != 0 &&
          regular_files.contains(static_cast<int>(call.arguments[0])));
}

Guest& make_guest() {
  void* memory = mmap(nullptr, sizeof(Guest), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  the_guest = new (memory) Guest();
  return *the_guest;
}

const Guest* own_guest() { return the_guest; }

}  // namespace keyspan::tracer
