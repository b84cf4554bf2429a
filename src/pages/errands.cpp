#include "pages/errands.h"

namespace keyspan::pages {

Token Errands::start(const std::vector<ShardId>& shards, Time deadline, std::function<void(Report)> done) {
  Errand& errand = errands_[++last_token_];
  for (ShardId shard : shards) errand.awaited.emplace(shard, 1);
  errand.deadline = deadline;
  errand.done = std::move(done);
  return last_token_;
}

void Errands::on_answer(ShardId shard, Token token, uint64_t more, const Report& report) {
  auto found = errands_.find(token);
  if (found == errands_.end()) return;
  Errand& errand = found->second;
  merge(errand.report, report);
  uint64_t& awaited = errand.awaited.at(shard);
  awaited += more;
  if (--awaited == 0) errand.awaited.erase(shard);
}

void Errands::on_shard_lost(ShardId shard) {
  for (auto& [token, errand] : errands_) errand.report.lost_shards += errand.awaited.erase(shard);
}

Time Errands::next_deadline() const {
  Time next = kNever;
  for (const auto& [token, errand] : errands_) next = std::min(next, errand.due());
  return next;
}

std::function<void()> Errands::take_finished(Time now) {
  auto found = std::ranges::find_if(errands_, [&](const auto& entry) { return entry.second.due() <= now; });
  if (found == errands_.end()) return nullptr;
  Errand errand = std::move(errands_.extract(found).mapped());
  errand.report.silent_shards = errand.awaited.size();
  return [done = std::move(errand.done), report = std::move(errand.report)] { done(report); };
}

}  // namespace keyspan::pages
