#pragma once

#include "abi/move.h"
#include "os/fd.h"
#include "spread/protocol.h"

namespace keyspan::spread {

// A waiting child's memory, as its mover reads it.
class ChildMemory {
 public:
  // Throws what cannot be carried.
  explicit ChildMemory(const Departure& departure);

  const Image& image() const { return image_; }

  // The first piece of the answer.
  Pages read(const Fetch& fetch);

 private:
  void list_areas();
  void describe_layout();
  uint64_t next_own_page(uint64_t address, uint64_t end);
  Chunk read_chunk(uint64_t start, const Area& area);

  const Departure& departure_;
  const os::Fd page_map_;
  Image image_;
  std::vector<uint64_t> entries_;  // of the page map, for the pages from `entries_start_` on
  uint64_t entries_start_ = 0;
};

}  // namespace keyspan::spread
