#include "spread/agent/orphaned_guests.h"

#include "agent/peer_messages.h"
#include "base/codec.h"
#include "spread/agent/spreader.h"

namespace keyspan::agent {
namespace {

struct RoundMessage {
  uint64_t round = 0;
  int32_t target = 0;
  MapVersion version = 0;  // the asker's
  bool is_answer = false;
  bool has_others = false;

  KS_FIELDS(round, target, version, is_answer, has_others)
};

}  // namespace

void OrphanedGuests::when_gone(int32_t target, std::function<void()> done) {
  const ClusterMap& map = node_.map();
  std::vector<Origin> living;
  for (const auto& [id, member] : map.members) {
    if (member.incarnation != kNoIncarnation) living.push_back({member.incarnation, id});
  }
  const uint64_t ended = map.last_incarnation - living.size();
  if (std::exchange(ended_, ended) != ended) possible_hosts_ = living;
  if (!spreader_ || possible_hosts_.empty()) return done();
  const auto [entry, is_new] = rounds_.try_emplace({ended, target}, Round{possible_hosts_});
  entry->second.waiters.push_back(std::move(done));
  if (!is_new) return;
  for (const Origin& each : std::vector(possible_hosts_))
    send_peer_message(node_, each.node, Subject::OrphanedGuests,
                      encode(RoundMessage{ended, target, map.version}));
}

void OrphanedGuests::on_peer_message(NodeId from, const Bytes& peer_message) {
  const std::optional<RoundMessage> message = decode<RoundMessage>(peer_message);
  if (!message) return;
  if (message->is_answer) {
    const auto is_sender = [&](const Origin& each) { return each.node == from; };
    if (message->round == ended_ && !message->has_others) std::erase_if(possible_hosts_, is_sender);
    if (const auto found = rounds_.find({message->round, message->target}); found != rounds_.end())
      std::erase_if(found->second.awaited, is_sender);
    return on_map_changed();
  }
  const auto answer = [this, from, asked = *message](bool has_others) {
    if (node_.map().find(from) == nullptr) return;
    send_peer_message(
        node_, from, Subject::OrphanedGuests,
        encode(RoundMessage{
            .round = asked.round, .target = asked.target, .is_answer = true, .has_others = has_others}));
  };
  const auto look = [this, answer, target = message->target] {
    spreader_ ? spreader_->when_orphans_are_gone(target, answer) : answer(false);
  };
  !spreader_ || node_.map().version >= message->version ? look() : node_.council().when_map_is_current(look);
}

void OrphanedGuests::on_map_changed() {
  const ClusterMap& map = node_.map();
  std::vector<std::function<void()>> due;
  for (auto next = rounds_.begin(); next != rounds_.end();) {
    const auto entry = next++;
    Round& round = entry->second;
    std::erase_if(round.awaited,
                  [&](const Origin& each) { return map.standing(each) == Standing::Expelled; });
    if (!round.awaited.empty()) continue;
    std::ranges::move(round.waiters, std::back_inserter(due));
    rounds_.erase(entry);
  }
  for (const std::function<void()>& done : due) done();
}

}  // namespace keyspan::agent
