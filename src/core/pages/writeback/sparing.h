#pragma once

#include <map>

#include "pages/writeback/rewrites.h"
#include "pages/writeback/sweeps.h"

namespace keyspan::pages {

// Chooses the strict pages that a release saves. It leaves out what its caller cannot be announcing: rights
// that others have not used yet, the pages of silent processes (see Writers), and pages that are written
// again meanwhile (see RewriteWatch).
class Sparing {
 public:
  Sparing(const Clock& clock, Memory& memory, Holdings& holdings, Saver& saver, Outbox& outbox)
      : clock_(clock),
        holdings_(holdings),
        saver_(saver),
        outbox_(outbox),
        rewrites_(clock, memory, holdings, saver, outbox),
        sweeps_(holdings, saver, outbox) {}

  // `right` is what the node has of the page.
  void on_fault(const Fault& fault, std::optional<Access> right);

  // Call before the holding exposes the pages.
  void on_mapped(const Fault& fault, const Holding& holding, const PageSet& pages, Access access);

  // Opens tickets for all that a release by `caller` must wait for. 0 is no process.
  void flush_space(KeySpaceId space, uint32_t caller);

  // The process no longer maps the segment.
  void leave(uint32_t process, SegmentId segment);

  // Those that have faulted.
  std::vector<uint32_t> threads_of(uint32_t process) const;

  Time next_deadline() const { return rewrites_.next_deadline(); }
  void tick() { rewrites_.tick(); }
  void forget_thread(uint32_t thread);
  void clear();

 private:
  static constexpr int kLeastReluctance = 1;

  struct Process {
    absl::btree_set<uint32_t> threads;
    bool has_left = false;              // a segment, since its last fault
    unsigned silences = 0;              // how many more to begin, unless one is of use
    unsigned restarting = 0;            // faults, whose pages are saved at once
    int reluctance = kLeastReluctance;  // to restart, which doubles until a silence lasts
    uint64_t most_waits_at_look = 0;

    // Since its own last release.
    uint64_t waits_at_look = 0;
    uint64_t regained_at_restart = 0;
    Duration awaited_at_restart{};
    Footprint isolated;  // dropped, to unmap them from others
  };

  bool is_restart_due(Process& process, const Regains::Account& account, uint64_t held) const;
  void restart(uint32_t id, Process& process);
  bool wait_for(uint32_t process, const Holding& holding, const PageSet& pages);
  void end_interval(uint32_t process);
  void forget_if_gone(uint32_t process);

  const Clock& clock_;
  Holdings& holdings_;
  Saver& saver_;
  Outbox& outbox_;
  Writers& writers_ = saver_.writers();
  Regains& regains_ = saver_.regains();
  RewriteWatch rewrites_;
  Sweeps sweeps_;
  std::map<uint32_t, Process> processes_;
  absl::flat_hash_map<uint32_t, uint32_t> process_of_;
  absl::btree_set<uint32_t> awaited_;  // by the last release
};

}  // namespace keyspan::pages
