#include "pages/habits.h"

#include <limits>
#include <utility>

#include "base/probe.h"

namespace keyspan::pages {
namespace {

// A run that had to be fetched may have come from another writer, or only from the node's own last spell.
// Keeping one in this many finds out: if nobody recalls it, it is never fetched again.
constexpr uint64_t kKeepOneIn = 16;

}  // namespace

bool Habits::goes_on(const Spell& spell, bool open, const Fault& fault, Time now) const {
  if (now - spell.at >= pause_) return false;
  // Another thread's release may have taken the last page before this one could write it.
  if (!open)
    return spell.habit != 0 && spell.length == spell.habit && fault.page + 1 == spell.first + spell.length;
  if (!spell.interrupted || spell.written) return true;
  return fault.page + 1 >= spell.first + spell.length && fault.page < spell.first + spell.habit;
}

std::optional<PageRange> Habits::follow(const Fault& fault, bool held, Time now) {
  const Key key(fault.thread, fault.segment);
  Spell& spell = spells_[key];
  const bool open = !open_.insert(key).second;
  if (!goes_on(spell, open, fault, now)) {
    spell = {.habit = spell.lesson(), .first = fault.page, .fetched = !held};
  }
  spell.waiting = true;
  spell.at = now;

  const bool writes = fault.access == Access::Write;
  const uint64_t offset = fault.page - spell.first;  // huge for an earlier page
  spell.is_run &= offset < kLongest && (!writes || offset <= spell.mapped);
  if (!spell.is_run) return std::nullopt;
  if (!writes) {
    if (offset >= spell.habit) return std::nullopt;
    return PageRange{fault.page, spell.habit - offset};
  }

  if (offset >= spell.length) {
    spell.length = offset + 1;
    spell.interrupted = false;
  }
  if (spell.habit == 0) return std::nullopt;
  // A page asked for writing is lost if the node dies, so a guess takes two pages in a row.
  if (!spell.written || *spell.written + 1 != fault.page) return PageRange{fault.page, 1};
  return PageRange{fault.page, std::min(spell.habit - offset % spell.habit, kLongest - offset)};
}

PageIndex Habits::resume(const Fault& fault, Time now) {
  constexpr PageIndex kNoStop = std::numeric_limits<PageIndex>::max();
  auto found = spells_.find({fault.thread, fault.segment});
  if (found == spells_.end()) return kNoStop;
  Spell& spell = found->second;
  spell.waiting = false;
  spell.at = now;
  const uint64_t offset = fault.page - spell.first;
  if (fault.access == Access::Read || !spell.is_run || offset >= kLongest) return kNoStop;

  spell.written = fault.page;

  // A run that is expected needs only show that it reached the shortest habit's last page, and its own.
  uint64_t stop = offset + 1;
  if (offset > 0 && spell.habit != 0) stop = std::max(stop, (stop < kShortest ? kShortest : spell.habit) - 1);
  spell.mapped = std::max(spell.mapped, stop);
  return spell.first + stop;
}

std::vector<Habits::Run> Habits::release() {
  std::vector<Run> moving;
  for (auto key = open_.begin(); key != open_.end();) {
    Spell& spell = spells_.at(*key);
    spell.written.reset();
    const bool unfinished = spell.is_run && spell.length < spell.habit;
    if (spell.waiting || (unfinished && !std::exchange(spell.interrupted, true))) {
      spell.may_be_two |= !spell.waiting;
      ++key;
      continue;
    }
    if (spell.fetched && spell.lesson() != 0 && ++fetched_runs_ % kKeepOneIn != 0) {
      KS_PROBE("pages: a run is passed on with no copy kept");
      moving.push_back({key->second, {spell.first, spell.length}});
    }
    key = open_.erase(key);
  }
  return moving;
}

void Habits::forget_segment(SegmentId segment) {
  std::erase_if(spells_, [&](const auto& entry) { return entry.first.second == segment; });
  absl::erase_if(open_, [&](const Key& key) { return key.second == segment; });
}

void Habits::forget_thread(uint32_t thread) {
  for (auto spell = spells_.lower_bound({thread, 0}); spell != spells_.end() && spell->first.first == thread;
       spell = spells_.erase(spell)) {
    open_.erase(spell->first);
  }
}

}  // namespace keyspan::pages
