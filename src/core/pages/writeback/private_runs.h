#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "pages/cache/holdings.h"
#include "pages/prefetch/sharing.h"

namespace keyspan::pages {

// Large runs of pages that this node keeps rewriting, and no other node uses. They stay writable: saving them
// would hold the program to the network's speed, and a crash would most likely find them unsaved all the
// same. Only lazy segments have them.
//
// To learn when the rewriting stops, one page of each extent is protected, another each time. Checksums of
// all would cost a pass over memory, and would miss a write that changes nothing. Those of a few only tell
// where to look first, so that a finished run is found beside pages that are still written.
class PrivateRuns {
 public:
  static constexpr unsigned kShortest = 16;

  PrivateRuns(const CacheOptions& options, Memory& memory, Holdings& holdings, Sharing& sharing)
      : options_(options), memory_(memory), holdings_(holdings), sharing_(sharing) {}

  // Returns those of the open `pages` that are private, having been written `times` before, and keeps them.
  PageSet keep(Holding& holding, const PageSet& pages, unsigned times, Time now);

  // Lifting the protection of pages that have none would make the kernel fault on each of them.
  bool is_probe(const Holding& holding, unsigned place) const;

  // A thread has faulted to write a kept page.
  void on_write(const Holding& holding, Time now);

  // Call after the holding has given up write rights.
  void gave_up(const Holding& holding);

  Time next_deadline() const { return schedule_.empty() ? kNever : schedule_.begin()->first; }
  const ExtentId& next_extent() const { return schedule_.begin()->second; }

  // Whether the rewriting has stopped. Schedules the next check.
  bool check(const Holding& holding, Time now);

 private:
  struct Watched {
    Duration patience{};
    Duration slowest{};             // answer to a probe
    std::optional<Time> probed_at;  // while it has had none
    unsigned probe = 0;
    unsigned walk = 0;                                      // visits every kept page in turn
    std::array<uint64_t, kExtentPages / kShortest> sums{};  // of pages that no run can avoid
    PageSet acquitted;                                      // of those: probed since they last changed
    Time due;
  };

  bool is_long(const Holding& holding, unsigned first, unsigned end) const;
  unsigned choose_probe(const Holding& holding, Watched& watched);
  Duration period(const Watched& watched) const;

  const CacheOptions& options_;
  Memory& memory_;
  Holdings& holdings_;
  Sharing& sharing_;
  std::map<ExtentId, Watched> watched_;
  absl::btree_set<std::pair<Time, ExtentId>> schedule_;
};

}  // namespace keyspan::pages
