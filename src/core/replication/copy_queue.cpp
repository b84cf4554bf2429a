#include "replication/copy_queue.h"

#include <algorithm>

#include "base/probe.h"

namespace keyspan::replication {
namespace {

// Fills a link with a round trip of a few milliseconds, yet drains in 70 ms at 60 MB/s.
constexpr size_t kWindow = size_t{4} << 20;

// Object shards seldom reach this, so they wait neither for pages nor for one slow target.
constexpr size_t kObjectWindow = size_t{32} << 20;

// The first nodes of a large cluster hand shards to all the others. Doing that at once would bury their
// renewals, and the council's messages if one of them leads.
constexpr size_t kMostTargets = 32;

}  // namespace

void CopyQueue::add(ShardId shard, Epoch epoch, bool holds_pages) {
  if (auto found = jobs_.find(shard); found != jobs_.end()) {
    if (found->second.epoch == epoch) return;
    KS_PROBE("replication: a move was replaced by another from the same source");
    remove(shard);
  }
  enqueue(shard, jobs_[shard] = {.epoch = epoch}, holds_pages ? Urgency::Idle : Urgency::Objects);
}

void CopyQueue::remove(ShardId shard) {
  auto job = jobs_.extract(shard);
  if (!job) return;
  if (job.mapped().place) line_.erase(*job.mapped().place);
  bytes_in_flight_ -= job.mapped().bytes;
  for (NodeId target : job.mapped().targets) stop_awaiting(target);
}

void CopyQueue::stop_awaiting(NodeId target) {
  if (--owed_by_.at(target) == 0) owed_by_.erase(target);
}

void CopyQueue::hurry(ShardId shard, Epoch epoch) {
  auto found = jobs_.find(shard);
  if (found == jobs_.end()) return;
  Job& job = found->second;
  if (job.epoch != epoch || !job.place || std::get<Urgency>(*job.place) != Urgency::Idle) return;
  line_.erase(*job.place);
  enqueue(shard, job, Urgency::Awaited);
}

std::optional<ShardId> CopyQueue::next() const {
  if (line_.empty() || owed_by_.size() >= kMostTargets) return std::nullopt;
  const auto& [urgency, ticket, shard] = *line_.begin();
  if (bytes_in_flight_ >= (urgency == Urgency::Objects ? kObjectWindow : kWindow)) return std::nullopt;
  return shard;
}

void CopyQueue::started(ShardId shard, size_t bytes, Chain targets) {
  Job& job = jobs_.at(shard);
  line_.erase(*job.place);
  job.place.reset();
  job.bytes = bytes * targets.size();
  for (NodeId target : targets) ++owed_by_[target];
  job.targets = std::move(targets);
  bytes_in_flight_ += job.bytes;
}

bool CopyQueue::copied(ShardId shard, Epoch epoch, NodeId target) {
  auto found = jobs_.find(shard);
  if (found == jobs_.end() || found->second.epoch != epoch) return false;
  Job& job = found->second;
  auto* waiting = std::find(job.targets.begin(), job.targets.end(), target);
  if (waiting == job.targets.end()) return false;
  job.targets.erase(waiting);
  stop_awaiting(target);
  if (!job.targets.empty()) return false;
  bytes_in_flight_ -= std::exchange(job.bytes, 0);
  return true;
}

void CopyQueue::enqueue(ShardId shard, Job& job, Urgency urgency) {
  job.place = {urgency, ++tickets_, shard};
  line_.insert(*job.place);
}

}  // namespace keyspan::replication
