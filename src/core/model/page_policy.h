#pragma once

#include <cstdint>

namespace keyspan {

// Which pages a crash may lose. By default: those that the dead node's programs wrote since its last release,
// those that their code was bound to write, and those that never held data. Each other choice lets one node's
// crash lose data that others rely on, so a cluster has one policy.
struct PagePolicy {
  // Every release saves all the node's pages, and no guess takes the right to write a page that holds data.
  // Without it a release saves its own process's pages but for private runs, and nodes take write rights from
  // habit, which makes stencils tens of times faster. Turn it off for jobs that restart from a checkpoint
  // after any crash. See journal/bugs/released-pages.md.
  bool strict_saves = true;

  // Written pages are saved before a release takes effect.
  bool save_before_release = true;

  // Sends every release together with its pages, which saves up to one and a half round trips. Off, since a
  // crash in that moment can deliver a message and lose the pages that it speaks of. Turn it on for jobs with
  // short steps that restart after any crash. See journal/decisions/saving-before-release.md.
  bool save_alongside = false;

  // Lets guesses take write rights to any page, which saves a round trip for each. Off, since a node's crash
  // then loses data that it never touched. Turn it on for jobs that pass long runs of pages between writers
  // and restart after any crash. See journal/decisions/guesses-and-other-nodes-data.md.
  bool risky_write_ahead = false;

  bool operator==(const PagePolicy&) const = default;

  // Format 1 of the council's log has one byte here, in which older agents wrote only the lowest bit.
  template <class Archive>
  uint8_t save_minimal(const Archive& /*archive*/) const {
    return (save_before_release ? 1 : 0) | (strict_saves ? 0 : 2) | (save_alongside ? 4 : 0) |
           (risky_write_ahead ? 8 : 0);
  }
  template <class Archive>
  void load_minimal(const Archive& /*archive*/, const uint8_t& bits) {
    *this = {.strict_saves = (bits & 2) == 0,
             .save_before_release = (bits & 1) != 0,
             .save_alongside = (bits & 4) != 0,
             .risky_write_ahead = (bits & 8) != 0};
  }
};

}  // namespace keyspan
