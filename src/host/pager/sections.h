#pragma once

#include "pager/code_reader.h"
#include "pager/spaces.h"
#include "x86/explore.h"

namespace keyspan::pager {

// Reads the critical section of a thread that is in a lock's call, so that it can run at its pages.
class Sections {
 public:
  Sections(Wiring& wiring, Segments& segments, Spaces& spaces, CodeReader& code)
      : wiring_(wiring), segments_(segments), spaces_(spaces), code_(code) {}

  // A programs::SectionFinder.
  programs::FoundSection find(const programs::Locker& locker);

 private:
  Wiring& wiring_;
  Segments& segments_;
  Spaces& spaces_;
  CodeReader& code_;
  x86::SearchNotes notes_;
};

}  // namespace keyspan::pager
