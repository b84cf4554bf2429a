#include "agent/spread/orphaned_guests.h"

#include "agent/peer_messages.h"
#include "agent/spread/spreader.h"
#include "base/codec.h"

namespace keyspan::agent {
namespace {

struct RoundMessage {
  uint64_t round = 0;
  MapVersion version = 0;  // the asker's
  bool is_answer = false;

  KS_FIELDS(round, version, is_answer)
};

}  // namespace

void OrphanedGuests::when_gone(std::function<void()> done) {
  const ClusterMap& map = node_.map();
  std::vector<Origin> living;
  for (const auto& [id, member] : map.members) {
    if (member.incarnation != kNoIncarnation) living.push_back({member.incarnation, id});
  }
  const uint64_t ended = map.last_incarnation - living.size();
  if (!spreader_ || ended == last_finished_) return done();
  const auto [entry, is_new] = rounds_.try_emplace(ended, Round{living});
  entry->second.waiters.push_back(std::move(done));
  if (!is_new) return;
  for (const Origin& each : living)
    send_peer_message(node_, each.node, Subject::OrphanedGuests, encode(RoundMessage{ended, map.version}));
}

void OrphanedGuests::on_peer_message(NodeId from, const Bytes& peer_message) {
  const std::optional<RoundMessage> message = decode<RoundMessage>(peer_message);
  if (!message) return;
  if (message->is_answer) {
    if (const auto found = rounds_.find(message->round); found != rounds_.end())
      std::erase_if(found->second.awaited, [&](const Origin& each) { return each.node == from; });
    return on_map_changed();
  }
  const auto answer = [this, from, round = message->round] {
    if (node_.map().find(from) == nullptr) return;
    send_peer_message(node_, from, Subject::OrphanedGuests,
                      encode(RoundMessage{.round = round, .is_answer = true}));
  };
  const auto look = [this, answer] { spreader_ ? spreader_->when_orphans_are_gone(answer) : answer(); };
  !spreader_ || node_.map().version >= message->version ? look() : node_.council().when_map_is_current(look);
}

void OrphanedGuests::on_map_changed() {
  const ClusterMap& map = node_.map();
  std::vector<std::function<void()>> due;
  for (auto next = rounds_.begin(); next != rounds_.end();) {
    auto& [number, round] = *next++;
    std::erase_if(round.awaited,
                  [&](const Origin& each) { return map.standing(each) == Standing::Expelled; });
    if (!round.awaited.empty()) continue;
    last_finished_ = number;
    std::ranges::move(round.waiters, std::back_inserter(due));
    rounds_.erase(last_finished_);
  }
  for (const std::function<void()>& done : due) done();
}

}  // namespace keyspan::agent
