#pragma once

#include "x86/rehearsal/rehearsal.h"

namespace keyspan::pages {

// Learns whether the visits that start at one place in a thread's code should take a Script or a Program. No
// answer is wrong.
//
// A script can follow much more code. But it needs the contents that it expects, so a program does better on
// words that others keep changing. It also takes time to rehearse, most of which is wasted after the last
// access.
class ScriptSite {
 public:
  // A place that a program can serve must first show that it recurs.
  explicit ScriptSite(bool has_program) : rest_(has_program ? 1 : 0) {}

  // For each visit: whether to rehearse.
  bool take_turn();
  bool rests() const { return rest_ > 0; }

  // Now and then a rehearsal goes much further than it has lately needed to, and is compared with the
  // program.
  bool explores() const;
  unsigned expected_steps() const;
  void set_program_steps(unsigned steps) { program_steps_ = steps; }

  // Returns whether to send its script. A place that `sweeps` is in a loop along an array.
  bool accept(const x86::rehearsal::Rehearsal& rehearsal, bool sweeps);
  void on_played(const x86::rehearsal::Rehearsal& rehearsal, size_t parts);

 private:
  bool beats_program(const x86::rehearsal::Rehearsal& rehearsal, size_t parts) const;
  void fail(unsigned weight);

  unsigned rest_;  // visits without a rehearsal
  unsigned failures_ = 0;
  uint64_t tries_ = 0;
  unsigned most_steps_ = 0;
  unsigned program_steps_ = 0;
};

}  // namespace keyspan::pages
