#pragma once

#include <map>

#include "pages/cache/map_ahead.h"
#include "pages/cache/prefetcher.h"
#include "pages/cache/saver.h"
#include "pages/policy/random_reads.h"
#include "pages/policy/scan.h"

namespace keyspan::pages {

// What a cache remembers of one thread's faults.
struct FaultingThread {
  uint32_t process = 0;
  Scans scans;
  Time last_fault;
  Time released;
  bool goes_back = false;      // to pages that were saved in the middle of its work
  bool waits_in_full = false;  // for its last miss, since nobody had asked for the page
  unsigned halo_misses = 0;    // since its last call
  bool at_random = false;      // its last fault was such a read
  bool in_rows = false;        // or part of a strided scan
  absl::btree_set<std::pair<SegmentId, PageIndex>> stops;  // usable pages that Trail has left unmapped
};

// Ends a fault whose page is here: chooses what to map with it, and records that the thread has been shown
// it.
class Mapper {
 public:
  Mapper(const CacheOptions& options, const Clock& clock, Memory& memory, Holdings& holdings, Holds& holds,
         const PrivateRuns& private_runs, Sharing& sharing, WorkingSets& working_sets,
         const Prefetcher& prefetcher, Releaser& releaser, RandomReads& random_reads,
         std::map<uint32_t, FaultingThread>& threads)
      : options_(options),
        clock_(clock),
        memory_(memory),
        holdings_(holdings),
        holds_(holds),
        private_runs_(private_runs),
        sharing_(sharing),
        working_sets_(working_sets),
        prefetcher_(prefetcher),
        releaser_(releaser),
        random_reads_(random_reads),
        threads_(threads) {}

  void resume(Holding& holding, const Fault& fault);

  // Whether working sets learn from the fault. A read of a page that never moves teaches nothing.
  bool is_followed(const Holding& holding, const Fault& fault) const;
  MapAhead& ahead() { return map_ahead_; }

 private:
  void expose(Holding& holding, const Fault& fault, const PageSet& pages, Access access);
  Trail::Shown choose(const Holding& holding, const Fault& fault, const Scan* scan);
  void resume_on_route(Holding& holding, const Fault& fault);
  void note_off_route(const Holding& holding, const Fault& fault, const PageSet& pages, Access access);
  void use_unasked(Holding& holding, const Fault& fault, const PageSet& pages, Access access);
  void add_neighbours(const Fault& fault, std::vector<PageRange>& ranges);
  void add_rows(const Fault& fault, const Scan& scan, std::vector<PageRange>& ranges);

  const CacheOptions& options_;
  const Clock& clock_;
  Memory& memory_;
  Holdings& holdings_;
  Holds& holds_;
  const PrivateRuns& private_runs_;
  Sharing& sharing_;
  WorkingSets& working_sets_;
  const Prefetcher& prefetcher_;
  Releaser& releaser_;
  RandomReads& random_reads_;
  std::map<uint32_t, FaultingThread>& threads_;
  MapAhead map_ahead_{memory_, holdings_, working_sets_, std::bind_front(&Mapper::use_unasked, this)};
};

}  // namespace keyspan::pages
