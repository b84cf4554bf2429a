#include "links/greeter.h"

#include "base/codec.h"
#include "base/probe.h"

namespace keyspan::links {
namespace {

// Among so few, a job's first calls meet everyone in a moment.
constexpr size_t kMostUngreeted = 16;
// And so few paths open again without a rush.
constexpr size_t kMostLeftIdle = 200;

constexpr Duration kTurn = 250ms;
constexpr Duration kRound = 12s;  // of all the members
constexpr Duration kIdle = 13s;   // with a round, this stays under the 30 s for which a path is remembered

// While nodes are joining or failing, the council needs new paths more.
constexpr Duration kCalm = 2s;

// A network that is slow to open paths is asked for fewer.
constexpr size_t kMostUnanswered = 32;
constexpr Duration kPatience = 4s;

}  // namespace

void Greeter::on_members_changed(Time now) {
  calm_at_ = now + kCalm;
  needless_visits_ = 0;
  if (next_turn_ != kNever) return;
  if (map_.members.size() > kMostUngreeted || KS_BAD_LUCK("links: a small cluster has greetings"))
    next_turn_ = calm_at_ + Duration(random_() % kTurn.count());
}

void Greeter::take_turn(Time now) {
  std::erase_if(unanswered_, [&](const auto& greeting) {
    const Peer* peer = peers_.find(greeting.first);
    return peer == nullptr || peer->met || now - greeting.second >= kPatience;
  });
  constexpr size_t kTurns = kRound / kTurn;
  auto next = map_.members.upper_bound(visited_);
  for (size_t left = (map_.members.size() + kTurns - 1) / kTurns; left > 0; --left, ++next) {
    if (next == map_.members.end()) next = map_.members.begin();
    visited_ = next->first;
    needless_visits_ = visit(visited_, next->second, now) ? 0 : needless_visits_ + 1;
  }
  next_turn_ = needless_visits_ < map_.members.size() ? now + kTurn : kNever;
}

bool Greeter::visit(NodeId id, const Member& member, Time now) {
  Peer* peer = id == self_ || member.suspected ? nullptr : peers_.find_or_add(id);
  if (peer == nullptr) return false;
  if (!peer->met) {
    if (now < calm_at_ || unanswered_.size() >= kMostUnanswered) return true;
    KS_PROBE("links: a peer was greeted");
    unanswered_.emplace_back(id, now);
    peers_.send_ping({self_, id, kNoNode, Ping::Kind::Question, now});
    return true;
  }
  // The greeting's round trip included the opening of the path.
  if (peer->pinged_at == Time()) {
    peer->pinged_at = now;
    peers_.send_ping({self_, id, kNoNode, Ping::Kind::Question, now});
  }
  const bool keeps_open = map_.members.size() > kMostLeftIdle;
  // The first also has both ends work out their key for data packets.
  if (!peer->data_packet_sent_at || (keeps_open && now - *peer->data_packet_sent_at >= kIdle))
    peers_.send_bundle(*peer, {}, now);
  return keeps_open;
}

}  // namespace keyspan::links
