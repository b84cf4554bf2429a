#include "council/membership/pid_ranges.h"

#include <algorithm>

namespace keyspan::council {
namespace {

constexpr uint32_t kFirstPid = 1000;
constexpr uint32_t kPidLimit = 4194304;

// Every grade is a multiple of the smallest, which can therefore fill any gap.
constexpr uint32_t kSmallest = 1000;
constexpr uint32_t kGradedSpace = (kPidLimit - kFirstPid) / kSmallest * kSmallest;

struct Grade {
  uint32_t pids;
  int most_nodes;
};

// The first goes round in more than Linux's 32,768 forks.
constexpr Grade kGrades[] = {{37'000, 16}, {14'000, 144}, {4000, 230}, {kSmallest, kGradedSpace / kSmallest}};

uint32_t stride_of(const Settings& settings) {
  return settings.pids_per_node == kGradedPids ? kGrades[0].pids : settings.pids_per_node;
}

// The offset beyond the newest member, and beyond any later ones that have gone.
uint32_t end_of_rotation(const ClusterMap& map, Incarnation last_incarnation) {
  Incarnation newest = kNoIncarnation;
  uint64_t end = 0;
  for (const auto& [node, member] : map.members) {
    if (member.incarnation <= newest) continue;
    newest = member.incarnation;
    end = member.pids.first + member.pids.count - kFirstPid;
  }
  return (end + uint64_t{last_incarnation - newest} * stride_of(map.settings)) % kGradedSpace;
}

}  // namespace

bool suits(Settings node, const Settings& cluster) {
  if (node.pids_per_node == kGradedPids && cluster.pids_per_node != kGradedPids)
    node.pids_per_node = Settings{}.pids_per_node;
  return node == cluster;
}

Incarnation resume_rotation(const ClusterMap& old, const Settings& settings) {
  return (end_of_rotation(old, old.last_incarnation) + stride_of(settings) - 1) / stride_of(settings);
}

void PidRanges::begin(const ClusterMap& map, Incarnation last_incarnation) {
  taken_.clear();
  if (!cursor_) cursor_ = end_of_rotation(map, last_incarnation);
}

std::optional<PidRange> PidRanges::take(const ClusterMap& map, Incarnation last_incarnation) {
  if (taken_.empty()) {
    for (const auto& [node, member] : map.members) {
      if (member.pids.count > 0) taken_.emplace(member.pids.first, member.pids.count);
    }
  }
  if (const uint32_t count = map.settings.pids_per_node; count != kGradedPids)
    return take_next(last_incarnation % ((kPidLimit - kFirstPid) / count) * count, count);
  for (const Grade& grade : kGrades) {
    const auto has_grade = [&](const auto& range) { return range.second == grade.pids; };
    if (std::ranges::count_if(taken_, has_grade) >= grade.most_nodes) continue;
    if (const std::optional<PidRange> range = take_next(cursor_.value_or(0), grade.pids)) return range;
  }
  return std::nullopt;
}

std::optional<PidRange> PidRanges::take_next(uint32_t offset, uint32_t count) {
  for (uint32_t first : {kFirstPid + offset, kFirstPid}) {
    for (const auto& [other, other_count] : taken_) {
      if (other >= first + count) break;
      first = std::max(first, other + other_count);
    }
    if (first + count > kPidLimit) continue;
    taken_.emplace(first, count);
    cursor_ = first + count - kFirstPid;
    return PidRange{first, count};
  }
  return std::nullopt;
}

}  // namespace keyspan::council
