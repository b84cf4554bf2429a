#pragma once

// For a thread in a user namespace of its own. Objects are owned by the machine's ids, and it knows them by
// others. `status` is one of the three status structures, each of which starts with an ipc_perm.

#include <sys/types.h>

#include <string>

#include "base/bytes.h"

namespace keyspan::programs {

struct IdMaps {
  explicit IdMaps(pid_t host_tid);

  std::string users;
  std::string groups;
};

// For IPC_SET. An id that the namespace lacks becomes -1, which the home refuses.
Bytes with_machine_ids(pid_t host_tid, const Bytes& status);

// For IPC_STAT and its kin.
Bytes with_own_ids(pid_t host_tid, const Bytes& status);
Bytes with_own_ids(const IdMaps& maps, const Bytes& status);

}  // namespace keyspan::programs
