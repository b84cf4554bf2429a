#include "programs/exit_bell.h"

#include <sys/sem.h>

#include "abi/slot.h"
#include "os/fd.h"

namespace keyspan::programs {

ExitBell::ExitBell() {
  semid_ds status{};
  os::must(semctl(kExitBellId, 0, IPC_STAT, &status), "find the node's exit bell");
  values_.resize(status.sem_nsems);
}

std::vector<uint16_t> ExitBell::take() {
  std::vector<uint16_t> rung;
  if (semctl(kExitBellId, 0, GETVAL) <= 0 || semctl(kExitBellId, 0, GETALL, values_.data()) < 0) return rung;
  for (size_t i = 0; i < values_.size(); ++i) {
    if (values_[i] == 0) continue;
    // SETVAL would erase the adjustments of the living.
    sembuf silence{static_cast<uint16_t>(i), static_cast<int16_t>(-values_[i]), IPC_NOWAIT};
    semop(kExitBellId, &silence, 1);
    rung.push_back(i);
  }
  return rung;
}

}  // namespace keyspan::programs
