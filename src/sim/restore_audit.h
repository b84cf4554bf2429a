#pragma once

#include <map>

#include "sim/cluster.h"

namespace keyspan::sim {

// Checks that a restore which counts as exact undoes no store that a release has announced, or that came
// before one of the same node that survives.
class RestoreAudit {
 public:
  // No value but zero is stored twice.
  void on_store(const Process& process, pages::PageIndex page, size_t offset, uint64_t value, Instant now);
  void on_count(const Process& process, pages::PageIndex page, size_t offset, uint64_t reached,
                Instant began);

  // A release has covered the process's stores up to then.
  void on_announced(const Process& process, Instant until);

  // Rehearses a crash of these programs.
  void check(Cluster& cluster, const Programs& programs, const SegmentInfo& segment) const;

 private:
  using Word = std::pair<pages::PageIndex, size_t>;

  struct Store {
    const Process* process = nullptr;
    uint64_t value = 0;
    Instant at;
  };

  std::map<Word, Store> last_stores_;
  std::map<std::pair<Word, Incarnation>, Store> last_counts_;
  std::map<const Process*, Instant> announced_;
};

}  // namespace keyspan::sim
