#pragma once

// Finds this process's attachments. The kernel is asked each time, so no table can fall out of step with it.

#include <cstdint>
#include <optional>

namespace keyspan::shim {

// Widens the span of addresses in which attachments have ever been.
void note_attachment(uintptr_t start, uint64_t length);

// A quick test that is never wrongly false.
bool may_touch_segment(uintptr_t start, uint64_t length);
inline bool may_have_segments() { return may_touch_segment(0, UINT64_MAX); }

bool touches_segment(uintptr_t start, uint64_t length);

// The end of a range, short of wrapping around.
inline uintptr_t range_end(uintptr_t start, uint64_t length) {
  return start + length < start ? UINTPTR_MAX : start + length;
}

struct SegmentMapping {
  uintptr_t start = 0;
  uintptr_t end = 0;
  uint64_t offset = 0;
  uint64_t inode = 0;
  bool read_only = false;  // attached with SHM_RDONLY
};

class SegmentMaps {
 public:
  SegmentMaps();
  SegmentMaps(const SegmentMaps&) = delete;
  ~SegmentMaps();

  // The first mapping of a segment that overlaps [start, end).
  std::optional<SegmentMapping> first_in(uintptr_t start, uintptr_t end) const;

 private:
  long maps_;
};

}  // namespace keyspan::shim
