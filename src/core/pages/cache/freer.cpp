#include "pages/cache/freer.h"

namespace keyspan::pages {
namespace {

// All at once, a node could be made to free its whole share of the segments in one turn of its loop.
constexpr size_t kMostAwaited = 32;
constexpr size_t kSegmentsInRound = 64;

// A shard that waits for memory must not hold up the frees that would make some.
constexpr Duration kPatience = 250ms;

}  // namespace

void Freer::add(const SegmentInfo& segment, std::function<void()> done) {
  waiting_.push_back({segment, std::move(done)});
}

void Freer::clear() {
  waiting_.clear();
  unasked_.clear();
  awaited_.clear();
}

Time Freer::next_deadline() const {
  if (waiting_.empty() && unasked_.empty()) return kNever;
  return awaited_.size() < kMostAwaited ? Time() : awaited_.begin()->second;
}

void Freer::tick() {
  if (next_deadline() > clock_.now()) return;
  std::erase_if(awaited_, [&](const auto& entry) { return entry.second <= clock_.now(); });
  if (unasked_.empty()) begin_round();
  while (awaited_.size() < kMostAwaited && !unasked_.empty()) {
    auto next = unasked_.extract(unasked_.begin());
    ask(next.key(), std::move(next.mapped()));
  }
}

void Freer::begin_round() {
  for (size_t taken = 0; taken < kSegmentsInRound && !waiting_.empty(); ++taken) {
    const auto job = std::make_shared<Job>(std::move(waiting_.front()));
    waiting_.pop_front();
    for (const ShardId shard : shards_of(settings_, job->segment.id, {0, page_count(job->segment)})) {
      unasked_[shard].push_back(job);
      ++job->unanswered;
    }
    if (job->unanswered == 0) job->done();
  }
}

void Freer::ask(ShardId shard, Jobs jobs) {
  Free free{fanouts_.next_token()};
  for (const auto& job : jobs) free.segments.push_back(job->segment.id);
  fanouts_.start({shard}, kNever, [this, token = free.token, jobs = std::move(jobs)](const Report&) {
    awaited_.erase(token);
    for (const auto& job : jobs) {
      if (--job->unanswered == 0) job->done();
    }
  });
  awaited_[free.token] = clock_.now() + kPatience;
  outbox_.send(shard, free);
}

}  // namespace keyspan::pages
