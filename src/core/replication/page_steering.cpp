#include "replication/page_steering.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <tuple>

#include "base/probe.h"

namespace keyspan::replication {
namespace {

// No smaller command or answer holds a page.
constexpr int64_t kPage = 4096;

// A link carries about this much in the time of a hop, whether it is fast or slow.
constexpr int64_t kHop = 64 << 10;

// A move stalls its shard for about 12 hops, and takes two of the council's commits.
constexpr int64_t kStall = 32 * kHop;

// Where shards are larger than this, the spare is seldom empty, so its copies count too.
constexpr int64_t kLargestCheapShard = 5 << 20;

// A burst moves nothing. Small saves must go on for longer, since they gain only hops, and on a fast network
// the council's disks take as long as hundreds of those.
constexpr Duration shortest_spell(int64_t save) { return save >= kHop ? 200ms : 800ms; }

constexpr Duration kHalfLife = 10s;
constexpr Duration kPromise = 1s;

// Scores also fade once they would pay for this many moves, so that a new writer can catch up.
constexpr int64_t kMovesRemembered = 8;

}  // namespace

int64_t PageSteering::Traffic::saves_of(NodeId node) const {
  const auto found = saves.find(node);
  return found == saves.end() ? 0 : found->second;
}

void PageSteering::Traffic::add_saves(NodeId node, int64_t score, Time now) {
  if (all_saves == 0) busy_since = now;
  saves[node] += score;
  all_saves += score;
}

void PageSteering::Traffic::fade(int64_t halvings) {
  halvings = std::min<int64_t>(halvings, 62);
  fetches >>= halvings;
  absl::erase_if(saves, [&](const auto& entry) { return entry.second >> halvings < kHop; });
  all_saves = 0;
  for (auto& [node, score] : saves) all_saves += score >>= halvings;
}

PageSteering::Traffic& PageSteering::traffic(ShardId shard, Time now) {
  traffic_.resize(map_.settings.page_shards);
  Traffic& seen = traffic_[shard - map_.settings.object_shards];
  if (const int64_t halvings = (now - seen.faded_at) / kHalfLife; halvings > 0) {
    seen.fade(halvings);
    seen.faded_at = now;
  }
  return seen;
}

void PageSteering::count(ShardId shard, NodeId caller, int64_t sent, int64_t answered) {
  if (sent < kPage && answered < kPage) return;
  const Time now = clock_.now();
  Traffic& seen = traffic(shard, now);
  seen.fetches += answered;
  if (sent < kPage) return;

  // Faults and saves stall while their shard is copied, but for less time than the saves that paid for it
  // took.
  const int64_t size = size_of_(shard);
  const int64_t price =
      kStall + map_.settings.copies * (size + std::max<int64_t>(size - kLargestCheapShard, 0));
  if (seen.all_saves > kMovesRemembered * price) seen.fade(1);
  seen.add_saves(caller, sent + 2 * kHop, now);
  if (caller == self_ || now < seen.promised_until || map_.shards[shard].move) return;

  // One of two equal writers gets the head, and keeps it. Pages with many readers stay spread over all nodes.
  const int64_t score = seen.saves_of(caller);
  const int64_t lead = score - (seen.all_saves - score) / 2 - seen.saves_of(self_) - seen.fetches / 4;
  if ((lead < price || now < seen.busy_since + shortest_spell(sent)) &&
      !KS_BAD_LUCK("replication: a head invites any writer"))
    return;
  seen.promised_until = now + kPromise;
  post_.send(caller, Lane::Calls, Invitation{shard, map_.shards[shard].epoch, score});
}

// Or draining. Copies for that must not wait behind these, and only they may count as its headway.
bool PageSteering::is_repairing() const {
  return std::ranges::any_of(map_.shards, [&](const Placement& placement) {
    return placement.move && std::ranges::any_of(placement.chain, [&](NodeId node) {
             const Member* member = map_.find(node);
             return member == nullptr || !member->stays();
           });
  });
}

// The best is one that this node does not write, that is cheap to move, and whose chain has the same nodes,
// so that none of them gains memory. Ties are scattered, which keeps every run of shards evenly spread.
std::optional<ShardId> PageSteering::choose_spare(ShardId wanted, int64_t score, Time now) {
  std::optional<std::tuple<int64_t, int64_t, int64_t, uint32_t, ShardId>> best;
  for (ShardId shard = map_.settings.object_shards; shard < map_.settings.shard_count(); ++shard) {
    const Chain& chain = map_.shards[shard].chain;
    if (chain.empty() || chain.front() != self_ || map_.shards[shard].move) continue;
    if (size_of_(shard) > std::max(kLargestCheapShard, score / map_.settings.copies)) continue;
    const Traffic& seen = traffic(shard, now);
    if (now < seen.promised_until || 8 * seen.saves_of(self_) > score) continue;
    const int64_t newcomers = std::ranges::count_if(
        chain, [&](NodeId node) { return !absl::c_linear_search(map_.shards[wanted].chain, node); });
    const std::tuple use(seen.saves_of(self_), size_of_(shard) + seen.all_saves + seen.fetches, newcomers,
                         (shard ^ wanted) * 0x9e3779b9U, shard);
    best = std::min(best.value_or(use), use);
  }
  return best ? std::optional(std::get<4>(*best)) : std::nullopt;
}

void PageSteering::on_invitation(const Invitation& invitation) {
  const ShardId wanted = invitation.shard;
  if (map_.shards[wanted].epoch != invitation.epoch || is_repairing()) return;
  const Time now = clock_.now();
  const int64_t score = std::clamp<int64_t>(invitation.score, 0, INT32_MAX);
  const std::optional<ShardId> spare = choose_spare(wanted, score, now);
  if (!spare) return;
  KS_PROBE("replication: a writer asks for a page shard");
  traffic(*spare, now) = {.faded_at = now, .promised_until = now + kPromise};
  (traffic(wanted, now) = {.faded_at = now}).add_saves(self_, score, now);
  on_wish(wanted, invitation.epoch, *spare);
}

}  // namespace keyspan::replication
