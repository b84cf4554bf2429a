#include "pages/cache/fanouts.h"

namespace keyspan::pages {

Token Fanouts::start(const std::vector<ShardId>& shards, Time deadline, std::function<void(Report)> done) {
  Fanout& fanout = fanouts_[++last_token_];
  for (ShardId shard : shards) fanout.awaited.emplace(shard, 1);
  fanout.deadline = deadline;
  fanout.done = std::move(done);
  by_due_.emplace(fanout.due(), last_token_);
  return last_token_;
}

void Fanouts::on_answer(ShardId shard, Token token, uint64_t more, const Report& report) {
  auto found = fanouts_.find(token);
  if (found == fanouts_.end()) return;
  Fanout& fanout = found->second;
  merge(fanout.report, report);
  uint64_t& awaited = fanout.awaited.at(shard);
  awaited += more;
  if (--awaited == 0) strike(token, fanout, shard);
}

void Fanouts::on_shard_lost(ShardId shard) {
  for (auto& [token, fanout] : fanouts_) {
    if (!fanout.awaited.contains(shard)) continue;
    ++fanout.report.lost_shards;
    strike(token, fanout, shard);
  }
}

void Fanouts::strike(Token token, Fanout& fanout, ShardId shard) {
  by_due_.erase({fanout.due(), token});
  fanout.awaited.erase(shard);
  by_due_.emplace(fanout.due(), token);
}

void Fanouts::clear() {
  fanouts_.clear();
  by_due_.clear();
}

std::function<void()> Fanouts::take_finished(Time now) {
  if (next_deadline() > now) return nullptr;
  Fanout fanout = std::move(fanouts_.extract(by_due_.extract(by_due_.begin()).value().second).mapped());
  fanout.report.silent_shards = fanout.awaited.size();
  return [done = std::move(fanout.done), report = std::move(fanout.report)] { done(report); };
}

}  // namespace keyspan::pages
