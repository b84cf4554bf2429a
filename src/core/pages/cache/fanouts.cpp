#include "pages/cache/fanouts.h"

namespace keyspan::pages {

Token Fanouts::start(const std::vector<ShardId>& shards, Time deadline, std::function<void(Report)> done) {
  Fanout& fanout = fanouts_[++last_token_];
  for (ShardId shard : shards) fanout.awaited.emplace(shard, 1);
  fanout.deadline = deadline;
  fanout.done = std::move(done);
  return last_token_;
}

void Fanouts::after(Time deadline, std::function<void()> done) {
  constexpr ShardId kNoShard = std::numeric_limits<ShardId>::max();
  start({kNoShard}, deadline, [done = std::move(done)](const Report&) { done(); });
}

void Fanouts::on_answer(ShardId shard, Token token, uint64_t more, const Report& report) {
  auto found = fanouts_.find(token);
  if (found == fanouts_.end()) return;
  Fanout& fanout = found->second;
  merge(fanout.report, report);
  uint64_t& awaited = fanout.awaited.at(shard);
  awaited += more;
  if (--awaited == 0) fanout.awaited.erase(shard);
}

void Fanouts::on_shard_lost(ShardId shard) {
  for (auto& [token, fanout] : fanouts_) fanout.report.lost_shards += fanout.awaited.erase(shard);
}

Time Fanouts::next_deadline() const {
  Time next = kNever;
  for (const auto& [token, fanout] : fanouts_) next = std::min(next, fanout.due());
  return next;
}

std::function<void()> Fanouts::take_finished(Time now) {
  auto found = std::ranges::find_if(fanouts_, [&](const auto& entry) { return entry.second.due() <= now; });
  if (found == fanouts_.end()) return nullptr;
  Fanout fanout = std::move(fanouts_.extract(found).mapped());
  fanout.report.silent_shards = fanout.awaited.size();
  return [done = std::move(fanout.done), report = std::move(fanout.report)] { done(report); };
}

}  // namespace keyspan::pages
