#pragma once

// The lines of /proc/sysvipc's files, as Linux writes them.

#include <string>
#include <string_view>

#include "sysv/call.h"

namespace keyspan::listings {

std::string_view heading(sysv::Kind kind);

// `status` is what IPC_STAT gives.
std::string line(sysv::Kind kind, int32_t id, const Bytes& status, uint64_t resident_pages);

bool was_attached(const Bytes& segment_status);

}  // namespace keyspan::listings
