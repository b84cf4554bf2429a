#include "node/node.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "base/overloaded.h"
#include "base/probe.h"
#include "base/slice.h"
#include "council/timing.h"
#include "pages/directory/directory.h"
#include "sysv/home/table.h"

namespace keyspan::node {
namespace {

// Enough for a call that starts and ends on this node, without letting local traffic starve the network.
constexpr int kRoundsPerPoll = 8;

// A larger message of a page shard is bulk. This much delays what follows it by less than a hop.
constexpr size_t kLargestMiss = size_t{40} << 10;

std::unique_ptr<Machine> make_machine(const Birth& birth) {
  return birth.settings.holds_pages(birth.shard) ? pages::make_directory(birth) : sysv::make_table(birth);
}

}  // namespace

Node::Node(const Options& options, const Clock& clock, Network& network, council::Storage& storage,
           pages::Memory& memory, Host& host)
    : id_(options.identity.node),
      clock_(clock),
      host_(host),
      council_(options.identity, options.council, options.settings, clock, network, storage, *this,
               options.seed),
      links_(id_, map(), clock, network, *this, options.seed),
      shards_(id_, map(), clock, *this, make_machine,
              [this](ShardId shard, Epoch epoch) { council_.activate(shard, epoch); }),
      router_(map(), clock, *this),
      cache_(options.settings, clock, memory, options.cache) {
  shards_.admission().on_refusal = std::bind_front(&council::Participant::refuse_copy, &council_);
  shards_.steering().on_wish = std::bind_front(&council::Participant::ask_for_head, &council_);
  shards_.steering().round_trip = [this](NodeId peer) {
    const links::RoundTrips& times = links_.round_trips();
    return times.is_slow() ? times.recent(peer) : std::nullopt;
  };
  shards_.steering().is_busy = std::bind_front(&links::Links::is_busy, &links_);
  shards_.page_steering().on_wish = shards_.steering().on_wish;
}

bool Node::poll() {
  const Time now = clock_.now();
  bool worked = shards_.send_copies();
  cache_.limit_capacity(admission().budget().cache_capacity());
  if (council_.next_deadline() <= now) council_.tick();
  if (links_.next_deadline() <= now) links_.tick();
  if (shards_.next_deadline() <= now) shards_.tick();
  router_.set_paused(council_.is_cut_off());
  worked |= !backlog_.empty();
  open_until(now + Slice::kLength, backlog_);
  turn_ends_ = kNever;
  for (int round = 0; round < kRoundsPerPoll; ++round) {
    if (router_.next_deadline() <= now) router_.tick();
    if (cache_.next_deadline() <= now) cache_.tick();
    if (caller_ && caller_->next_deadline() <= now) {
      worked = true;
      caller_->tick();
    }
    if (to_self_.empty()) break;
    worked = true;
    open_until(now + 2 * Slice::kLength, to_self_);
  }
  worked |= links_.needs_flush();
  links_.flush();
  return worked;
}

Time Node::next_deadline() const {
  if (!to_self_.empty() || !backlog_.empty() || links_.needs_flush() || shards_.has_copies_to_send())
    return Time::min();
  return std::min({council_.next_deadline(), links_.next_deadline(), shards_.next_deadline(),
                   router_.next_deadline(), cache_.next_deadline(),
                   caller_ ? caller_->next_deadline() : kNever});
}

void Node::on_memory_reading(const replication::MemoryReading& reading) {
  shards_.admission().budget().on_reading(reading);
  shards_.admission().flush();
}

void Node::on_map_changed(const MapChange& change) {
  links_.on_map(change);
  for (NodeId id : change.members) {
    if (map().find(id) != nullptr) continue;
    page_order_.forget(id);
    std::erase_if(backlog_, [&](const auto& waiting) { return waiting.first == id; });
  }
  const PollPolicy::Cause cause(poll_policy_, PollHint::Calm);
  shards_.on_map(change);
  router_.on_map(change);
  host_.on_map_changed();
}

void Node::on_admitted(const Origin& origin, PidRange pids, Time deadline) {
  KS_CHECK(!caller_);
  caller_.emplace(map().settings, origin, clock_, router_, static_cast<sysv::PageHooks&>(*this));
  caller_->set_machine(map().find(origin.node)->address);
  caller_->keys().seek_contact = [this] { council_.renew_soon(); };
  origin_ = origin;
  router_.begin(origin, *caller_, cache_);
  cache_.begin(origin, router_);
  host_.on_admitted(pids, deadline);
  router_.catch_up();
}

// Only a leader that has just heard from most voters extends a lease.
void Node::on_lease_extended(Time deadline) {
  if (caller_) caller_->keys().vouch_until(clock_.now() + council::kWardSilence + council::kProbeTime);
  host_.on_lease_extended(deadline);
}

void Node::programs_gone() {
  KS_CHECK(caller_);
  cache_.end();
  router_.end();
  caller_.reset();
  council_.programs_gone(cache_.has_unsaved_writes());
}

void Node::send(NodeId to, Lane lane, replication::Message message) {
  if (lane == Lane::Calls && std::holds_alternative<replication::Submit>(message)) council_.note_call();
  const PollHint hint =
      std::visit(Overloaded{
                     [&](const replication::Submit&) { return poll_policy_.of_command(clock_.now()); },
                     [&](const replication::Preview&) { return poll_policy_.of_preview(clock_.now()); },
                     [&](const replication::Forward&) { return poll_policy_.of_forward(); },
                     [&](const replication::Delivery&) { return poll_policy_.of_answer(); },
                     [&](const replication::Receipt& receipt) {
                       return receipt.answer ? poll_policy_.of_answer() : PollHint::Calm;
                     },
                     [](const replication::Entrust&) { return PollHint::Claim; },
                     [](const auto&) { return PollHint::Calm; },
                 },
                 message);
  post(to, lane, {std::move(message), hint});
}

void Node::send_peer_message(NodeId to, Bytes peer_message) {
  post(to, Lane::Calls, {std::move(peer_message)});
}

void Node::post(NodeId to, Lane lane, Envelope envelope) {
  if (to == id_) {
    to_self_.emplace_back(id_, std::move(envelope));
    return;
  }
  if (lane == Lane::Pages) {
    poll_policy_.on_page_sent(clock_.now());
    envelope.number = page_order_.number_next(to, shard_of(std::get<replication::Message>(envelope.body)));
  }
  const Bytes bytes = encode(envelope, Format::Compact);
  if (lane == Lane::Pages && (bytes.size() > kLargestMiss || KS_BAD_LUCK("node: a small message is bulk")))
    lane = Lane::Bulk;
  links_.send(to, lane, bytes);
}

void Node::on_message(NodeId from, Bytes message) {
  std::optional<Envelope> envelope = decode<Envelope>(message, Format::Compact);
  if (!envelope) return;
  const auto* body = std::get_if<replication::Message>(&envelope->body);
  if (body == nullptr || envelope->number == 0) return open_in_turn(from, std::move(*envelope));
  const ShardId shard = shard_of(*body);
  const uint64_t number = envelope->number;
  page_order_.accept(from, shard, number, std::move(*envelope),
                     [&](Envelope next) { open_in_turn(from, std::move(next)); });
}

void Node::open_in_turn(NodeId from, Envelope envelope) {
  const Time now = clock_.now();
  turn_ends_ = std::min(turn_ends_, now + Slice::kLength);
  if (backlog_.empty() && now < turn_ends_ && !KS_BAD_LUCK("node: a turn has no time left"))
    return open(from, std::move(envelope));
  backlog_.emplace_back(from, std::move(envelope));
}

// Opens at least one, and none that are added meanwhile.
void Node::open_until(Time until, Envelopes& envelopes) {
  for (size_t left = envelopes.size(); left > 0 && !envelopes.empty(); --left) {
    auto [from, envelope] = std::move(envelopes.front());
    envelopes.pop_front();
    open(from, std::move(envelope));
    if (clock_.now() >= until || KS_BAD_LUCK("node: envelopes are left for the next turn")) return;
  }
}

void Node::open(NodeId from, Envelope envelope) {
  const Time now = clock_.now();
  auto* message = std::get_if<replication::Message>(&envelope.body);
  if (message == nullptr) return host_.on_peer_message(from, std::get<Bytes>(envelope.body));
  if (from != id_ && map().settings.holds_pages(shard_of(*message))) poll_policy_.on_page_received(now);
  // A claim's own node waits on, for the result.
  if (from != id_ || envelope.hint != PollHint::Claim ||
      std::holds_alternative<replication::Delivery>(*message)) {
    poll_policy_.note(envelope.hint, now);
  }
  if (auto* delivery = std::get_if<replication::Delivery>(message)) {
    poll_policy_.on_answer(now);
    council_.note_shard_answer();
    return router_.on_delivery(std::move(*delivery));
  }
  if (auto* receipt = std::get_if<replication::Receipt>(message)) {
    poll_policy_.on_answer(now);
    council_.note_shard_answer();
    return router_.on_receipt(std::move(*receipt));
  }
  const PollPolicy::Cause cause(poll_policy_, envelope.hint);
  if (const auto* preview = std::get_if<replication::Preview>(message)) {
    council_.note_shard_answer();
    router_.on_preview(*preview);
  } else {
    shards_.on_message(from, std::move(*message));
  }
}

void Node::on_frame(const Address& from, Lane lane, Bytes frame) {
  if (is_the_councils(lane)) {
    council_.on_frame(from, frame);
  } else {
    links_.on_frame(from, lane, std::move(frame));
  }
}

void Node::on_datagram(const Address& from, Topic topic, const Bytes& datagram) {
  if (topic == Topic::Council) {
    council_.on_datagram(from, datagram);
  } else {
    links_.on_datagram(from, topic, datagram);
  }
}

void Node::on_connection_lost(const Address& peer, Lane lane) {
  if (!is_the_councils(lane)) links_.on_connection_lost(peer, lane);
}

}  // namespace keyspan::node
