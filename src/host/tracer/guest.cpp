#include "tracer/guest.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <new>

namespace keyspan::tracer {
namespace {

Guest* the_guest = nullptr;

}  // namespace

std::vector<std::pair<int, const std::set<int>*>> Guest::held_calls() const {
  return {{SYS_lseek, &seeks}, {SYS_write, &writes}, {SYS_writev, &writes}, {SYS_pwritev2, &writes},
          {SYS_read, &reads},  {SYS_readv, &reads},  {SYS_preadv2, &reads}};
}

bool Guest::holds(const programs::SystemCall& call) const {
  if (call.number == SYS_rt_sigaction) return watches_handlers();
  return std::ranges::any_of(held_calls(), [&](const auto& held) {
    return held.first == call.number && held.second->contains(static_cast<int>(call.arguments[0]));
  });
}

Guest& make_guest() {
  void* memory = mmap(nullptr, sizeof(Guest), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  the_guest = new (memory) Guest();
  return *the_guest;
}

const Guest* own_guest() { return the_guest; }

}  // namespace keyspan::tracer
