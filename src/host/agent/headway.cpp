#include "agent/headway.h"

#include <algorithm>

namespace keyspan::agent {
namespace {

constexpr Duration kWatchGap = 2s;
constexpr Duration kAskAfter = 5s;  // of standing still, and as long again between questions

template <class Test>
int count_copies(const ClusterMap& map, const Test& test) {
  int copies = 0;
  for (const Placement& shard : map.shards) copies += std::ranges::count_if(shard.chain, test);
  return copies;
}

}  // namespace

int copies_on(const ClusterMap& map, NodeId node) {
  return count_copies(map, [&](NodeId holder) { return holder == node; });
}

int copies_on_draining_nodes(const ClusterMap& map) {
  return count_copies(map, [&](NodeId holder) {
    const Member* member = map.find(holder);
    return member != nullptr && member->draining;
  });
}

bool Headway::stalled() {
  const Time now = clock_.now();
  if (now > std::exchange(watched_until_, now + kWatchGap)) note();
  if (const int copies = copies_on_draining_nodes(node_.map()); std::exchange(copies_, copies) != copies)
    note();
  if (now >= std::max(ask_at_, moved_at_ + kAskAfter)) {
    ask_at_ = now + kAskAfter;
    broadcast_.ask({{"command", "headway"}, {"user", 0}}, kAnswerPatience,
                   std::bind_front(&Headway::on_answers, this));
  }
  return now - moved_at_ > kPatience;
}

void Headway::on_answers(const Broadcast::Json& answers) {
  for (const Broadcast::Json& answer : answers) {
    const uint64_t pieces = answer.value("pieces_copied", uint64_t{0});
    const auto last = pieces_.try_emplace(answer.value("id", kNoNode), pieces).first;
    if (pieces <= last->second) continue;
    last->second = pieces;
    note();
  }
}

}  // namespace keyspan::agent
