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
                            for (const uint32_t pid : last.pids) note(pid, kLast);
                          },
                          [](const auto&) {}},
               record);
  }

  void add(const std::vector<uint32_t>& highest) {
    for (const uint32_t pid : highest) note(pid & ~kLast, pid & kLast);
  }

  std::vector<uint32_t> highest() const {
    std::vector<uint32_t> pids;
    pids.reserve(highest_.size());
    for (const auto& [block, pid] : highest_) pids.push_back(pid);
    return pids;
  }

  // Of what highest() gave, the one that a node should go on behind, or 0. It skips half of its range at
  // most, or its own pids would come back soon. One that has used none can go on from any saved node's last
  // pid. `own_last` is then 0.
  static uint32_t to_pass(const std::vector<uint32_t>& highest, const PidRange& range, uint32_t own_last,
                          bool has_skipped) {
    const uint32_t middle = range.first + range.count / 2;
    const auto is_in_reach = [&](uint32_t pid) {
      return own_last == 0 || (!has_skipped && pid > own_last && pid - own_last < range.count / 2);
    };
    uint32_t last = 0;
    for (const uint32_t marked : highest) {
      const uint32_t pid = marked & ~kLast;
      if (!range.contains(pid)) continue;
      if (is_in_reach(pid) && (marked & kLast) != 0 &&
          pid + range.count / 32 + kReserve < range.first + range.count)
        last = std::max(last, pid);
      if (pid / kBlock * kBlock < middle) last = std::max(last, std::min(pid, middle - 1));
    }
    return last;
  }

  KS_FIELDS(highest_)

 private:
  static constexpr int64_t kPidLimit = 1 << 22;
  static constexpr uint32_t kBlock = 500;
  static constexpr uint32_t kLast = 1U << 31;  // marks a node's last pid
  static constexpr uint32_t kReserve =
      4000;  // the most that warden::PidCursor keeps, beyond its gap of a 32nd

  void note(int64_t pid, uint32_t mark = 0) {
    if (pid <= 0 || pid >= kPidLimit) return;
    uint32_t& highest = highest_[pid / kBlock | mark];
    highest = std::max(highest, static_cast<uint32_t>(pid) | mark);
  }

  std::map<uint32_t, uint32_t> highest_;
};

}  // namespace keyspan::sysv
