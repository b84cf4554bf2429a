#include "council/map/publisher.h"

#include "base/probe.h"
#include "council/leases/tree.h"
#include "model/pace.h"

namespace keyspan::council {
namespace {

// Repairs take at most 20 MB/s of the leader's link, in bursts of at most this long.
constexpr Duration kLinkTimePerByte = 50ns;
constexpr Duration kMaxBurst = 100ms;

constexpr int kMaxDoublings = 3;

// A member is out of reach after both.
constexpr int kMostAttempts = 4;
constexpr Duration kPatience = 10s;

constexpr Duration kWelcome = 150ms;
constexpr Duration kCrowdedWelcome = 2s;

// How long news may be on its way before it counts as missed.
Duration travel_time(size_t bytes) { return 50ms + 2us * static_cast<int64_t>(bytes); }

}  // namespace

Publisher::Publisher(Context& context, Ledger& ledger)
    : context_(context), ledger_(ledger), started_(context.now()), published_(ledger.map().version) {
  for (const auto& [node, member] : ledger.map().members) readers_[node];
}

void Publisher::publish() {
  const ClusterMap& map = ledger_.map();
  if (map.version == published_) return;
  const auto recent = ledger_.since(std::exchange(published_, map.version));
  absl::erase_if(readers_, [&](const auto& reader) { return map.find(reader.first) == nullptr; });

  std::vector<Address> need_deltas;
  std::vector<Address> need_whole;
  MapNews news{.cluster = map.cluster};
  if (recent) {
    for (const Ledger::Recent& each : *recent) news.deltas.push_back(each.delta);
  }
  // In a crowd a lease relay sends the whole map, to several at once and on new connections.
  const Duration welcome_time = map.members.size() > kCrowd ? kCrowdedWelcome : kWelcome;
  for (const NodeId node : by_seniority(map)) {
    const Member& member = *map.find(node);
    const auto [reader, is_new] = readers_.try_emplace(node);
    if (member.suspected) continue;  // it would be a poor relay, and will ask if it is alive
    if (!recent || is_new) {
      need_whole.push_back(member.address);
      reader->second.retry_at = context_.now() + welcome_time;
    } else if (node == context_.self.node) {
      context_.post.send(member.address, news);
    } else {
      need_deltas.push_back(member.address);
    }
  }
  need_whole = context_.post.spread(std::move(news), need_deltas, std::move(need_whole));
  if (!need_whole.empty()) context_.post.spread({map.cluster, ledger_.encoded_map()}, need_whole);
}

void Publisher::catch_up(const Address& address, NodeId node, MapVersion version) {
  const Time now = context_.now();
  const auto found = readers_.find(node);
  if (found == readers_.end()) return;
  Reader& reader = found->second;
  if (std::exchange(reader.stuck_at, version) != version) reader = {.stuck_at = version};
  if (version >= ledger_.map().version || now < reader.retry_at || link_free_at_ > now + kMaxBurst) return;

  MapNews news{.cluster = ledger_.map().cluster};
  if (const auto recent = version == 0 ? std::nullopt : ledger_.since(version)) {
    const Ledger::Recent& missing = recent->front();
    if (missing.applied_at > started_ && now < missing.applied_at + travel_time(missing.delta.size())) return;
    KS_PROBE("council: missed deltas sent again");
    for (const Ledger::Recent& each : *recent) news.deltas.push_back(each.delta);
  } else {
    KS_PROBE("council: whole map sent again");
    news.whole = ledger_.encoded_map();
  }
  const auto send = reader.attempts > 0 ? &Post::resend : &Post::send;
  const size_t bytes = (context_.post.*send)(address, std::move(news));
  link_free_at_ = std::max(link_free_at_, now) + kLinkTimePerByte * static_cast<int64_t>(bytes);
  reader.retry_at = now + 2 * travel_time(bytes) * (1 << std::min(reader.attempts++, kMaxDoublings));
  reader.first_attempt_at = std::min(reader.first_attempt_at, now);
}

bool Publisher::cannot_reach(NodeId node) const {
  const auto found = readers_.find(node);
  return found != readers_.end() && found->second.attempts > kMostAttempts &&
         context_.now() - found->second.first_attempt_at > paced(kPatience, ledger_.map());
}

}  // namespace keyspan::council
