#include "shim/lock_limit.h"

#include <linux/capability.h>
#include <sys/resource.h>

#include "shim/calls.h"

namespace keyspan::shim {
namespace {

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

}  // namespace

bool exceeds_lock_limit(const programs::SystemCall& call, SignalHold& signals) {
  if (call.number != SYS_shmctl || static_cast<int>(call.arguments[1]) != SHM_LOCK) return false;
  const uint64_t limit = lock_limit();
  if (limit == UINT64_MAX) return false;

  shmid_ds status{};  // larger than the limits
  const auto control = [&](long id, long command) {
    return perform_blocked({SYS_shmctl, {id, command, reinterpret_cast<long>(&status)}}, signals);
  };
  const uid_t user = raw(SYS_geteuid);
  const auto is_own = [&] { return status.shm_perm.uid == user || status.shm_perm.cuid == user; };
  const auto is_locked = [&] { return (status.shm_perm.mode & SHM_LOCKED) != 0; };
  const auto size = [&] { return (status.shm_segsz + kPageSize - 1) / kPageSize; };

  const int id = call.arguments[0];
  if (id < 0 || control(id, SHM_STAT_ANY) != id || !is_own() || is_locked()) return false;
  uint64_t pages = size();
  for (long slot = control(0, IPC_INFO); slot >= 0 && pages <= limit; --slot) {
    if (control(slot, SHM_STAT_ANY) >= 0 && is_own() && is_locked()) pages += size();
  }
  return pages > limit;
}

}  // namespace keyspan::shim
