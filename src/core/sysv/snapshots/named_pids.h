#pragma once

#include <algorithm>
#include <map>

#include "base/overloaded.h"
#include "model/cluster_map.h"
#include "sysv/snapshots/records.h"

namespace keyspan::sysv {

// The pids in snapshots, which a young node would soon give out again. A message's type may be one.
// It keeps only the highest of each block, so its size is bounded whatever a user restores.
class NamedPids {
 public:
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
                          [&](const snapshot::LastPids& last) {
                            for (const uint32_t pid : last.pids) note(pid);
                          },
                          [](const auto&) {}},
               record);
  }

  void note(int64_t pid) {
    if (pid <= 0 || pid >= kPidLimit) return;
    uint32_t& highest = highest_[pid / kBlock];
    highest = std::max(highest, static_cast<uint32_t>(pid));
  }

  std::vector<uint32_t> highest() const {
    std::vector<uint32_t> pids;
    pids.reserve(highest_.size());
    for (const auto& [block, pid] : highest_) pids.push_back(pid);
    return pids;
  }

  // Of what highest() gave, the one that a node should go on behind, or 0. It skips half of its range at
  // most, or its own pids would come back soon.
  static uint32_t to_pass(const std::vector<uint32_t>& highest, const PidRange& range) {
    const uint32_t middle = range.first + range.count / 2;
    uint32_t last = 0;
    for (const uint32_t pid : highest) {
      if (pid >= range.first && pid / kBlock * kBlock < middle) last = std::min(pid, middle - 1);
    }
    return last;
  }

  KS_FIELDS(highest_)

 private:
  static constexpr int64_t kPidLimit = 1 << 22;
  static constexpr uint32_t kBlock = 500;

  std::map<uint32_t, uint32_t> highest_;
};

}  // namespace keyspan::sysv
