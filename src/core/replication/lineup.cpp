#include "replication/lineup.h"

#include <algorithm>

namespace keyspan::replication {
namespace {

constexpr Duration kLongestWait = 250ms;  // a node that is silent for longer is suspected

// A command's age leaves out its time on the way. The two wall clocks add that, but only if what they say can
// be such a time. So neither a delay nor a wrong clock misplaces it by more than the longest wait.
Duration age_of(const Made& made, WallTime now) {
  const Duration ago = std::clamp<Duration>(made.ago, 0s, 24h);
  const bool clocks_agree = made.at <= now - ago && made.at >= now - ago - kLongestWait;
  return clocks_agree ? now - made.at : ago;
}

}  // namespace

void Lineup::open(ShardId shard, const Replica::Sessions& sessions) {
  Line& line = lines_[shard] = {clock_.now() + kLongestWait};
  for (const auto& [node, member] : map_.members) {
    const bool may_call = member.incarnation != kNoIncarnation && !member.suspected;
    if (may_call && (awaits_all(map_) || sessions.contains({member.incarnation, node})))
      line.awaited.insert(node);
  }
  if (line.awaited.empty()) close(shard);
}

bool Lineup::hold(Submit& submit) {
  const auto found = lines_.find(submit.shard);
  if (found == lines_.end()) return false;
  const Time made = clock_.now() - (submit.made ? age_of(*submit.made, clock_.wall()) : Duration());
  Time& place = found->second.latest.try_emplace(submit.origin.node, made).first->second;
  place = std::max(place, made);
  found->second.commands.emplace(place, std::move(submit));
  return true;
}

void Lineup::on_resent(NodeId from, ShardId shard) {
  const auto found = lines_.find(shard);
  if (found == lines_.end()) return;
  found->second.awaited.erase(from);
  if (found->second.awaited.empty()) found->second.until = Time::min();
}

std::optional<Submit> Lineup::take() {
  const Time now = clock_.now();
  for (auto at = lines_.begin(); at != lines_.end();) {
    Line& line = at->second;
    if (now < line.until) {
      ++at;
    } else if (line.commands.empty()) {
      at = lines_.erase(at);
    } else {
      return std::move(line.commands.extract(line.commands.begin()).mapped());
    }
  }
  return std::nullopt;
}

Time Lineup::next_deadline() const {
  Time next = kNever;
  for (const auto& [shard, line] : lines_) next = std::min(next, line.until);
  return next;
}

}  // namespace keyspan::replication
