#include "programs/output_copier.h"

#include <sys/uio.h>

#include <algorithm>

namespace keyspan::programs {
namespace {

constexpr ptrdiff_t kMostLatePerUser = 256;  // each costs a thread

}  // namespace

void OutputCopier::copy(uint32_t user, pid_t host_tid, uintptr_t address, Bytes data,
                        std::function<void(bool)> done) {
  if (std::ranges::count(late_, user, &Copy::user) >= kMostLatePerUser) return done(false);
  Copy copy{.user = user, .done = std::move(done)};
  copy.caller([host_tid, address, data = std::move(data), is_whole = copy.is_whole]() mutable {
    const absl::string_view flat = data.Flatten();
    const iovec from{const_cast<char*>(flat.data()), flat.size()};
    const iovec to{reinterpret_cast<void*>(address), flat.size()};
    return *is_whole = process_vm_writev(host_tid, &from, 1, &to, 1, 0) == std::ssize(flat);
  });
  if (copy.caller.is_late()) return late_.push_back(std::move(copy));
  copy.done(*copy.is_whole);
}

void OutputCopier::poll() {
  for (Copy& copy : std::exchange(late_, {}))
    copy.caller.is_late() ? late_.push_back(std::move(copy)) : copy.done(*copy.is_whole);
}

}  // namespace keyspan::programs
