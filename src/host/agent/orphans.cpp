#include "agent/orphans.h"

#include "sysv/address.h"

namespace keyspan::agent {
namespace {

constexpr Duration kBetweenLooks = 3s;

// The ids that each shard gave out before its present birth.
std::vector<pages::IdSpan> orphaned_ids(const ClusterMap& map) {
  std::vector<pages::IdSpan> spans;
  for (ShardId shard = 0; shard < map.settings.object_shards && shard < map.shards.size(); ++shard) {
    const Placement& placement = map.shards[shard];
    if (placement.lost_at != 0)
      spans.emplace_back(sysv::storage_id(shard, 0, 0), sysv::storage_id(shard, placement.birth, 0));
  }
  return spans;
}

}  // namespace

void Orphans::on_map_changed() {
  for (const Placement& placement : node_.map().shards) {
    if (placement.lost_at <= last_loss_) continue;
    last_loss_ = placement.lost_at;
    look_at_ = Time::min();
  }
}

bool Orphans::is_in_charge() const {
  const auto& members = node_.map().members;
  const auto first = std::ranges::find_if(members, [](const auto& entry) { return entry.second.stays(); });
  return first != members.end() && first->first == node_.id();
}

void Orphans::poll(Time now) {
  if (now < look_at_) return;
  look_at_ = now + kBetweenLooks;
  if (!is_in_charge() || !round_.expired()) return;
  const auto round = std::make_shared<Round>(Round{last_loss_, orphaned_ids(node_.map())});
  round_ = round;
  broadcast_.ask({{"command", "orphans"}, {"user", 0}}, kBetweenLooks,
                 std::bind_front(&Orphans::on_answers, this, round));
}

Orphans::Json Orphans::attached_here() {
  return {{"id", node_.id()},
          {"last_loss", last_loss_},
          {"attached", node_.cache().attached_in(orphaned_ids(node_.map()))}};
}

// A node that knows of the loss will not attach what it has not named. Every node that may run programs must
// say.
void Orphans::on_answers(const std::shared_ptr<Round>& round, const Json& answers) {
  std::set<NodeId> heard;
  for (const Json& answer : answers) {
    if (answer.at("last_loss") >= round->loss) heard.insert(answer.at("id").get<NodeId>());
    round->attached.merge(answer.at("attached").get<std::set<pages::SegmentId>>());
  }
  const auto is_unheard = [&](const auto& entry) {
    return entry.second.incarnation != kNoIncarnation && !heard.contains(entry.first);
  };
  if (node_.caller() == nullptr || std::ranges::any_of(node_.map().members, is_unheard)) return;
  node_.cache().find_segments(round->spans, [this, round](const std::vector<SegmentInfo>& found) {
    if (found.empty() && round->attached.empty() && round->loss == last_loss_) look_at_ = kNever;
    for (const SegmentInfo& segment : found) {
      if (!round->attached.contains(segment.id)) node_.cache().free_segment(segment, [round] {});
    }
  });
}

}  // namespace keyspan::agent
