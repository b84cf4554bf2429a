#pragma once

#include <cstdint>

namespace keyspan {

struct PagePolicy {
  // For segments whose creator does not choose: see lazy_segments.h. Lazy saves make stencils several times
  // faster, but a crash can then lose released pages. Turn it off only if most jobs restart from a checkpoint
  // after any crash. See journal/bugs/released-pages.md.
  bool strict_saves = true;

  bool operator==(const PagePolicy&) const = default;

  // Format 1 of the council's log has one byte here. Bits 1, 4 and 8 held settings that are gone: they are
  // written with their safe values, and ignored when read.
  template <class Archive>
  void save(Archive& out) const {
    out(static_cast<uint8_t>(strict_saves ? 1 : 3));
  }
  template <class Archive>
  void load(Archive& in) {
    uint8_t bits = 0;
    in(bits);
    strict_saves = (bits & 2) == 0;
  }
};

}  // namespace keyspan
