#pragma once

#include <map>

#include "base/overloaded.h"
#include "model/cluster_map.h"
#include "sysv/snapshots/records.h"

namespace keyspan::agent {

// Finds the pids in a snapshot that a young node would soon give out again. A message's type may be one.
class NamedPids {
 public:
  explicit NamedPids(const ClusterMap& map) {
    for (const auto& [node, member] : map.members)
      halves_[member.pids.first + member.pids.count / 2].first = member.pids.first;
  }

  void add(const snapshot::Record& record) {
    std::visit(Overloaded{[&](const snapshot::Set& set) {
                            for (const int32_t pid : set.pids) note(pid);
                          },
                          [&](const snapshot::Queue& queue) {
                            for (const int32_t pid : {queue.lspid, queue.lrpid}) note(pid);
                          },
                          [&](const snapshot::Segment& segment) {
                            for (const int32_t pid : {segment.cpid, segment.lpid}) note(pid);
                          },
                          [&](const snapshot::Messages& batch) {
                            for (const auto& [type, text] : batch.messages) note(type);
                          },
                          [](const auto&) {}},
               record);
  }

  // The highest in the lower half of each node's range.
  std::vector<uint32_t> highest() const {
    std::vector<uint32_t> pids;
    for (const auto& [end, half] : halves_) {
      if (half.highest != 0) pids.push_back(half.highest);
    }
    return pids;
  }

 private:
  struct Half {
    uint32_t first = 0;
    uint32_t highest = 0;
  };

  void note(int64_t pid) {
    const auto half = halves_.upper_bound(pid);
    if (half != halves_.end() && pid >= int64_t{half->second.first})
      half->second.highest = std::max(half->second.highest, static_cast<uint32_t>(pid));
  }

  std::map<int64_t, Half> halves_;  // by their ends
};

}  // namespace keyspan::agent
