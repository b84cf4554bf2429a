#pragma once

#include <cstdint>

namespace keyspan {

// Which pages a crash may lose. By default: those that the dead node's programs wrote since its last release,
// those that their code was bound to write, and those that never held data. The other choice lets one node's
// crash lose data that others rely on, so a cluster has one policy.
struct PagePolicy {
  // Every release saves its key space's pages, and no guess takes the right to write a page that holds data.
  // Without it a release saves its own process's pages but for private runs, and nodes take write rights from
  // habit, which makes stencils tens of times faster. Turn it off for jobs that restart from a checkpoint
  // after any crash. See journal/bugs/released-pages.md.
  bool strict_saves = true;

  bool operator==(const PagePolicy&) const = default;

  // Format 1 of the council's log has one byte here. Bits 1, 4 and 8 held settings that are gone: they are
  // written with their safe values, and ignored when read.
  template <class Archive>
  uint8_t save_minimal(const Archive& /*archive*/) const {
    return strict_saves ? 1 : 3;
  }
  template <class Archive>
  void load_minimal(const Archive& /*archive*/, const uint8_t& bits) {
    strict_saves = (bits & 2) == 0;
  }
};

}  // namespace keyspan
