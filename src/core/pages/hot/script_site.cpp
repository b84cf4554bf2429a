#include "pages/hot/script_site.h"

#include <algorithm>
#include <bit>

namespace keyspan::pages {
namespace {

constexpr uint64_t kTriesToExplore = 256;

// A first guess is wrong for lack of knowledge, so it costs no rest. Each further failure doubles the rest.
constexpr unsigned kWrongGuess = 2;
constexpr unsigned kUselessScript = 3;
constexpr unsigned kMostFailures = 12;

}  // namespace

bool ScriptSite::take_turn() {
  const bool rehearses = rest_ == 0;
  if (rehearses) {
    ++tries_;
  } else {
    --rest_;
  }
  return rehearses;
}

bool ScriptSite::explores() const {
  return failures_ > kWrongGuess || tries_ % kTriesToExplore == 0 ||
         (tries_ < kTriesToExplore && std::has_single_bit(tries_));
}

unsigned ScriptSite::expected_steps() const { return explores() ? UINT_MAX : most_steps_ + most_steps_ / 8; }

bool ScriptSite::accept(const x86::rehearsal::Rehearsal& rehearsal, bool sweeps) {
  // A thread that only waits can be parked with a program. Long loops want the page.
  if ((rehearsal.waits && !x86::stores(rehearsal.script)) || rehearsal.is_endless ||
      (sweeps && rehearsal.ends_soon) || !beats_program(rehearsal, rehearsal.script.size())) {
    fail(kUselessScript);
    return false;
  }
  most_steps_ = std::max(most_steps_, rehearsal.stages.back().steps);
  return true;
}

void ScriptSite::on_played(const x86::rehearsal::Rehearsal& rehearsal, size_t parts) {
  if (!beats_program(rehearsal, parts)) return fail(kWrongGuess);
  if (failures_ > 0) --failures_;
}

bool ScriptSite::beats_program(const x86::rehearsal::Rehearsal& rehearsal, size_t parts) const {
  return parts > 0 && rehearsal.stages.at(parts - 1).steps > program_steps_;
}

void ScriptSite::fail(unsigned weight) {
  failures_ = std::min(failures_ + weight, kMostFailures);
  rest_ = (1U << (failures_ - kWrongGuess)) - 1;
}

}  // namespace keyspan::pages
