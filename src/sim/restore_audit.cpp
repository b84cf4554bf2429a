#include "sim/restore_audit.h"

#include <cstring>

#include "base/probe.h"
#include "sim/crash_rehearsal.h"

namespace keyspan::sim {

void RestoreAudit::on_store(const Process& process, pages::PageIndex page, size_t offset, uint64_t value,
                            Instant now) {
  last_stores_[{page, offset}] = {&process, value, now};
}

void RestoreAudit::on_count(const Process& process, pages::PageIndex page, size_t offset, uint64_t reached,
                            Instant began) {
  last_counts_[{{page, offset}, process.programs().incarnation()}] = {&process, reached, began};
}

void RestoreAudit::on_announced(const Process& process, Instant until) {
  announced_[&process] = std::max(announced_[&process], until);
}

void RestoreAudit::check(Cluster& cluster, const Programs& programs, const SegmentInfo& segment) const {
  const auto is_own = [&](const Store& store) { return &store.process->programs() == &programs; };
  std::set<pages::PageIndex> written;
  for (const auto& [word, store] : last_stores_) {
    if (is_own(store)) written.insert(word.first);
  }
  for (const auto& [key, count] : last_counts_) {
    if (is_own(count)) written.insert(key.first.first);
  }
  const auto saved =
      rehearse_exact_restore(cluster, {programs.incarnation(), programs.agent().id()}, segment, written);
  if (!saved) return;
  KS_PROBE("sim: a restore would be exact");
  const auto read = [&](const Word& word) {
    uint64_t value = 0;
    std::memcpy(&value, &saved->at(word.first)[word.second], sizeof(value));
    return value;
  };

  Instant last_kept = Instant::min();
  for (const auto& [word, store] : last_stores_) {
    if (is_own(store) && store.value != 0 && read(word) == store.value)
      last_kept = std::max(last_kept, store.at);
  }
  for (const auto& [key, count] : last_counts_) {
    if (is_own(count) && read(key.first) >= count.value) last_kept = std::max(last_kept, count.at);
  }
  for (const auto& [word, store] : last_stores_) {
    if (!is_own(store) || read(word) == store.value) continue;
    const auto announced = announced_.find(store.process);
    cluster.sim().require(
        store.at >= last_kept && (announced == announced_.end() || store.at > announced->second),
        "pages: an exact restore after a crash of node{} would undo the store of {} to page {}, but not what "
        "followed it",
        programs.agent().machine(), store.process->name(), word.first);
  }
}

}  // namespace keyspan::sim
