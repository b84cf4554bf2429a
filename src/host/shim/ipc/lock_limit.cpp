#include "shim/ipc/lock_limit.h"

#include <linux/capability.h>
#include <sys/resource.h>

#include "shim/ipc/calls.h"
#include "shim/runtime/agent.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

constexpr int kTries = 12;

// In pages.
uint64_t lock_limit() {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  __user_cap_data_struct capabilities[2] = {};
  raw(SYS_capget, &header, capabilities);
  rlimit limit{};
  raw(SYS_getrlimit, RLIMIT_MEMLOCK, &limit);
  // The home refuses a limit of zero with EPERM.
  const bool applies = (capabilities[0].effective >> CAP_IPC_LOCK & 1) == 0 && limit.rlim_cur != 0 &&
                       limit.rlim_cur != RLIM_INFINITY;
  return applies ? limit.rlim_cur / kPageSize : UINT64_MAX;
}

// For a random time, whose bound doubles from about a millisecond.
void back_off(int tries) {
  const uint64_t nanoseconds = __builtin_ia32_rdtsc() * 0x9e3779b97f4a7c15 >> (44 - tries);
  const timespec pause{static_cast<time_t>(nanoseconds / 1'000'000'000),
                       static_cast<long>(nanoseconds % 1'000'000'000)};
  raw(SYS_nanosleep, &pause, nullptr);
}

}  // namespace

std::optional<long> lock_within_limit(const programs::SystemCall& call) {
  if (call.number != SYS_shmctl || static_cast<int>(call.arguments[1]) != SHM_LOCK) return std::nullopt;
  const uint64_t limit = lock_limit();
  if (limit == UINT64_MAX) return std::nullopt;

  const SignalsBlocked blocked{SignalsBlocked::OnlyHandled()};
  shmid_ds status{};  // larger than the limits
  const auto control = [&](long id, long command) {
    return submit({SYS_shmctl, {id, command, reinterpret_cast<long>(&status)}});
  };
  const uid_t user = raw(SYS_geteuid);
  const auto is_own = [&] { return status.shm_perm.uid == user || status.shm_perm.cuid == user; };
  const auto is_locked = [&] { return (status.shm_perm.mode & SHM_LOCKED) != 0; };
  const auto size = [&] { return (status.shm_segsz + kPageSize - 1) / kPageSize; };

  const int id = call.arguments[0];
  if (id < 0 || control(id, SHM_STAT_ANY) != id || !is_own()) return std::nullopt;
  if (is_locked()) return 0;
  const auto fits = [&, own_pages = size()] {
    uint64_t pages = own_pages;
    for (long slot = control(0, IPC_INFO); slot >= 0 && pages <= limit; --slot) {
      const long other = control(slot, SHM_STAT_ANY);
      if (other >= 0 && other != id && is_own() && is_locked()) pages += size();
    }
    return pages <= limit;
  };

  // Of two calls at once, at least one finds the other's flag in its second count.
  int tries = 0;
  for (; tries < kTries && fits(); ++tries) {
    if (const long error = control(id, SHM_LOCK); error != 0) return error;
    if (fits()) return 0;
    control(id, SHM_UNLOCK);
    back_off(tries);
  }
  if (tries > 0)
    warn("SHM_LOCK lost a race for RLIMIT_MEMLOCK. The segment was shown as locked for a moment, and is not");
  return -ENOMEM;
}

}  // namespace keyspan::shim
