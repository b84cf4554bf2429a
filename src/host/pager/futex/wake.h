#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "model/ids.h"

namespace keyspan::pager {

// A FUTEX_WAKE on its way to another node.
struct Wake {
  uint64_t segment = 0;
  uint64_t offset = 0;
  int32_t count = 0;
  uint32_t bits = 0;

  KS_FIELDS(segment, offset, count, bits)
};

// Takes a wake to these nodes, and calls `done` exactly once with how many threads woke, or -errno.
using WakeRouter = std::function<void(const Wake& wake, const std::vector<Origin>& nodes,
                                      std::function<void(int64_t)> done)>;

}  // namespace keyspan::pager
