#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "base/probe.h"
#include "sysv/objects/step_context.h"

namespace keyspan::sysv {

// Work that a shard cannot do itself and that must get done. Each job goes to the shard's keeper as a notice,
// and to the next keeper if that one is expelled first. So a job must be safe to repeat.
template <class Job>
class KeeperJobs {
 public:
  void add(Job job) { unassigned_.push_back(std::move(job)); }

  bool empty() const { return unassigned_.empty() && assigned_.empty(); }

  std::vector<uint64_t> ids() const {
    std::vector<uint64_t> all;
    all.reserve(unassigned_.size() + assigned_.size());
    for (const Job& job : unassigned_) all.push_back(job.id());
    for (const auto& [name, job] : assigned_) all.push_back(job.id());
    return all;
  }

  void assign(const StepContext& context) {
    const Origin& keeper = context.step.keeper;
    if (keeper.incarnation == kNoIncarnation) return;
    for (const Job& job : unassigned_) {
      assigned_[{keeper, job.id()}] = job;
      context.tell(keeper, 0, job);
    }
    unassigned_.clear();
  }

  // False if the keeper has no such job.
  bool finish(const Origin& keeper, uint64_t id) { return assigned_.erase({keeper, id}) > 0; }

  void take_back(const Origin& keeper) {
    for (auto at = assigned_.lower_bound({keeper, 0}); at != assigned_.end() && at->first.first == keeper;) {
      KS_PROBE("sysv: a keeper is expelled before its job is done");
      unassigned_.push_back(at->second);
      at = assigned_.erase(at);
    }
  }

  KS_FIELDS(unassigned_, assigned_)

 private:
  std::vector<Job> unassigned_;
  absl::btree_map<std::pair<Origin, uint64_t>, Job> assigned_;
};

}  // namespace keyspan::sysv
