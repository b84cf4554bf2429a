#pragma once

#include <optional>

#include "abi/marshal.h"
#include "abi/visit.h"

namespace keyspan::shim {

// Makes a call for which programs::is_marshalled holds. Returns its value or -errno. For a visit, see
// Exchange::run.
long perform(const programs::SystemCall& call, const Visit* visit = nullptr, bool is_handled = false);

// The same, for the shim's own calls: it takes any flag or key, and does not check RLIMIT_MEMLOCK.
long submit(const programs::SystemCall& call);

// IPC_STAT of a segment.
std::optional<shmid_ds> status_of(long id);

}  // namespace keyspan::shim
