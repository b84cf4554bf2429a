#pragma once

#include <cstdint>

namespace keyspan::shim {

// A mapping in the shim's own area for the length of one call. A handler may jump out of that call, and then
// the mapping goes when another is made at the same place on the stack.
class BriefMapping {
 public:
  BriefMapping() = default;
  BriefMapping(const BriefMapping&) = delete;
  ~BriefMapping();

  // Once only. Returns the address, or -errno.
  long map(uint64_t size, int access, int flags, long fd = -1, long offset = 0);

 private:
  long start_ = 0;
  uint64_t size_ = 0;
};

}  // namespace keyspan::shim
