#include "council/health/outliers.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "base/probe.h"

namespace keyspan::council {
namespace {

using Reports = std::span<const std::optional<CheckReport>>;
using Rounds = std::array<Timings, kCheckRounds>;

constexpr int kFewestGaps = 5;

// A stall that spoils all rounds but one is longer than this.
constexpr Duration kLongestWait = 750ms;

// These are for each second. An agent that makes a tenth of its answers late has twice that lateness, and if
// its own work is the cause, it does more than that work.
constexpr Duration kStalledAbove = 15ms;
constexpr Duration kBusyAbove = 80ms;

// An idle agent that is less late answers many echoes at once, so its stalls cannot make the quickest slow.
constexpr Duration kMostlyAwakeBelow = 250ms;

// Less traffic explains no queue, and less than the second no loss or standing delay.
constexpr uint64_t kBytesThatQueue = 1 << 20;
constexpr uint64_t kBytesThatOverflow = 8 << 20;

template <class T>
T upper_median(std::vector<T> values) {
  if (values.empty() || KS_PLANTED_BUG("lone-yardstick")) return {};
  std::ranges::sort(values);
  return values[values.size() / 2];
}

int gaps_in(const Rounds& rounds) {
  int gaps = 0;
  for (const Timings& round : rounds) gaps += round.gaps;
  return gaps;
}

// Otherwise the node is down, paused or cut off, which suspicion and relays are for.
bool is_reached(const Rounds& rounds) {
  return std::ranges::all_of(
      rounds, [](const Timings& round) { return round.answered > round.lost && round.most < kLongestWait; });
}

// What one witness holds against the node at `place`.
Relief blame(const CheckReport& witness, size_t place) {
  const Rounds& seen = witness.peers[place];
  std::vector<const Rounds*> others;
  for (const Rounds& rounds : witness.peers) {
    if (&rounds != &seen && is_reached(rounds)) others.push_back(&rounds);
  }
  if (!is_reached(seen) || others.size() < kFewestToCompare - 2) return Relief::None;

  const auto usual = [&](auto measure) {
    std::vector<decltype(measure(seen))> values;
    values.reserve(others.size());
    for (const Rounds* rounds : others) values.push_back(measure(*rounds));
    return upper_median(std::move(values));
  };
  const auto persists = [](auto is_bad) {
    size_t bad = 0;
    for (size_t round = 0; round < kCheckRounds; ++round) bad += is_bad(round) ? 1 : 0;
    return bad >= kCheckRounds - 1;
  };
  const auto exceeds = [&](Duration Timings::* time, int factor, Duration margin) {
    return persists([&](size_t round) {
      return seen[round].*time >
             margin + factor * usual([&](const Rounds& each) { return each[round].*time; });
    });
  };
  if (gaps_in(seen) >= kFewestGaps + 4 * usual(gaps_in) &&
      persists([&](size_t round) { return seen[round].gaps > 0; }))
    return Relief::Lossy;
  if (exceeds(&Timings::least, 2, kLongerBy)) return Relief::Distant;
  return exceeds(&Timings::p90, 3, kLateBy) ? Relief::Congested : Relief::None;
}

// The commonest, if most of the panel's others have one.
Relief common_blame(Reports reports, size_t place) {
  std::vector<Relief> blames;
  for (const std::optional<CheckReport>& witness : reports) {
    if (const Relief cause = witness ? blame(*witness, place) : Relief::None; cause != Relief::None)
      blames.push_back(cause);
  }
  if (2 * blames.size() < reports.size()) return Relief::None;
  return std::ranges::max(blames, {}, [&](Relief cause) { return std::ranges::count(blames, cause); });
}

// `healthy` are the reports of the nodes that are not blamed.
Relief diagnose(Relief blamed, const CheckReport& own, Reports all,
                const std::vector<const CheckReport*>& healthy) {
  std::vector<Duration> lateness;
  for (const std::optional<CheckReport>& other : all) {
    if (other && other->from != own.from) lateness.push_back(other->lateness);
  }
  const bool stalls = own.lateness > kStalledAbove + 2 * upper_median(lateness);
  // Where all agents stall, one seems slow to those whose stalls fall between its own.
  const bool is_path_at_fault =
      blamed == Relief::Lossy || (blamed == Relief::Distant && own.lateness < kMostlyAwakeBelow &&
                                  own.work <= kBusyAbove && !KS_PLANTED_BUG("excused-distance"));
  if (!stalls && own.lateness > kStalledAbove && !is_path_at_fault) return Relief::None;

  Duration most_work{};
  uint64_t most_bytes = 0;
  for (const CheckReport* other : healthy) {
    most_work = std::max(most_work, other->work);
    most_bytes = std::max(most_bytes, other->bytes);
  }
  const uint64_t harmless = blamed == Relief::Congested ? kBytesThatQueue : kBytesThatOverflow;
  const bool is_busy = stalls ? own.work > std::min(kBusyAbove, 2 * most_work)
                              : own.bytes > std::max(harmless, most_bytes / 4 * 5);
  if (!is_busy || KS_PLANTED_BUG("blamed-for-work")) return stalls ? Relief::Starved : blamed;
  KS_PROBE("council: a slow node is only busy");
  return Relief::None;
}

}  // namespace

std::vector<Relief> find_outliers(Reports reports) {
  std::vector<Relief> found;
  std::vector<const CheckReport*> healthy;
  for (size_t place = 0; place < reports.size(); ++place) {
    const std::optional<CheckReport>& own = reports[place];
    found.push_back(own ? common_blame(reports, place) : Relief::None);
    if (own && found.back() == Relief::None) healthy.push_back(&*own);
  }
  for (size_t place = 0; place < reports.size(); ++place) {
    const std::optional<CheckReport>& own = reports[place];
    if (own && found[place] != Relief::None) found[place] = diagnose(found[place], *own, reports, healthy);
  }
  return found;
}

}  // namespace keyspan::council
