#pragma once

#include <cstdint>

#include "shim/memory/segment_door.h"

namespace keyspan::shim {

// A moving child's segments, which its copy attaches at the same addresses. Those attaches show nowhere; see
// sysv::kTwinAttach. It starts as zeros. Both functions return why the child must stay, or null.
class Attachments {
 public:
  const char* save();
  const char* restore() const;

  uint32_t count() const { return count_; }
  uint32_t count_read_only() const;

 private:
  struct Attachment {
    Piece piece;
    int id;
  };

  bool was_guarded_;
  uint32_t count_;
  Attachment all_[pager::kMaxPieces];
};

}  // namespace keyspan::shim
