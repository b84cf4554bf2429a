#include "council/participant.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/check.h"
#include "base/overloaded.h"
#include "base/probe.h"
#include "council/health/health_check.h"
#include "council/health/health_watch.h"
#include "council/leader.h"
#include "council/leases/lease_client.h"
#include "council/leases/lease_relay.h"
#include "council/membership/reachability_probe.h"

namespace keyspan::council {
namespace {

// An operator's word is sent this many times, a beat apart, since nothing answers it.
constexpr int kForceRepeats = 5;

constexpr Duration kRelayGap = 20ms;

// Outlasts the gap between an applicant's Hellos.
constexpr Duration kHearsayMemory = 3s;

// Bounds one call's work. What is left makes the next deadline immediate.
constexpr int kMaxLocalMessages = 64;

}  // namespace

// Routes messages among the parts, and runs them in order.
class Participant::Impl {
 public:
  Impl(const Identity& identity, std::vector<Address> council, const Settings& settings, const Clock& clock,
       Network& network, Storage& storage, Listener& listener, uint64_t seed)
      : context_{identity,
                 std::move(council),
                 settings,
                 AwakeClock(clock),
                 Post(identity.address, clock, network),
                 std::mt19937_64(seed)},
        listener_(listener),
        raft_(context_, storage),
        lease_client_(context_, listener),
        lease_relay_(context_, lease_client_.map()) {
    KS_CHECK(!context_.configured.empty() && settings.copies > 0);
    context_.post.set_carriers(std::bind_front(&Impl::next_carrier, this));
  }

  void receive(const Address& from, const Bytes& bytes) {
    auto letter = context_.post.open(from, bytes);
    if (!letter) return;
    context_.clock.advance();
    route(letter->first, std::move(letter->second));
    settle();
  }

  void tick() {
    context_.clock.advance();
    settle();
  }

  void order_shutdown(const ShutdownOrder& order) {
    if (const Member* member = lease_client_.map().find(order.to)) context_.post.send(member->address, order);
  }

  Time next_deadline() const {
    Time next = std::min({raft_.next_deadline(), lease_client_.next_deadline(), lease_relay_.next_deadline(),
                          health_check_.next_deadline()});
    if (leader_) next = std::min(next, leader_->next_deadline());
    if (forces_left_ > 0) next = std::min(next, force_at_);
    return context_.clock.to_real(context_.post.has_local() ? context_.now() : next);
  }

  Status status() const {
    Status status{lease_client_.leader(), lease_client_.voters(), lease_client_.obstacle()};
    // A voter's log is ahead of the leader's answers. That of a former voter is behind them.
    if (has_voter(status.voters, context_.self.node) && has_voter(raft_.log().voters(), context_.self.node)) {
      status.voters = raft_.log().voters();
    }
    if (status.leader) return status;
    const bool is_told = context_.now() < unfounded_until_ && !context_.is_configured(context_.self.address);
    status.awaits_founding = is_told || raft_.awaits_founding();
    status.waiting_for = is_told ? kUnfounded : raft_.obstacle();
    if (!status.awaits_founding && !raft_.knows_obstacle() && context_.now() < heard_until_)
      status.waiting_for = heard_.words;
    if (status.waiting_for.empty()) {
      std::vector<std::string> addresses;
      for (const Address& address : lease_client_.council_addresses())
        addresses.push_back(to_string(address));
      status.waiting_for = fmt::format("no council answers at {}", fmt::join(addresses, ", "));
    }
    return status;
  }

  void found() {
    for (const Address& address : context_.configured) context_.post.send(address, Found{});
  }

  void force_recovery(bool even_in_a_minority) {
    const bool is_voter = has_voter(lease_client_.voters(), context_.self.node) ||
                          context_.is_configured(context_.self.address);
    word_ = even_in_a_minority || is_voter ? Word::OfAnyNode : Word::OfTheCouncil;
    forces_left_ = kForceRepeats;
  }

  void move_listed_address(const Address& from, const Address& to) {
    KS_CHECK(context_.is_configured(from) && !context_.is_configured(to));
    std::ranges::replace(context_.configured, from, to);
  }

  LeaseClient& lease_client() { return lease_client_; }

 private:
  void route(const Address& from, Message message) {
    std::visit(Overloaded{
                   [&](const VoteRequest& request) {
                     if (raft_.should_stand_instead(request)) force_election(request.word);
                     raft_.receive(from, request);
                   },
                   [&](const VoteReply& reply) {
                     raft_.receive(from, reply);
                     if (raft_.knows_obstacle()) context_.post.send(from, Obstacle{raft_.obstacle(), true});
                   },
                   [&](Append& append) { raft_.receive(from, std::move(append)); },
                   [&](AppendPiece& piece) { raft_.receive(from, std::move(piece)); },
                   [&](const AppendReply& reply) { raft_.receive(from, reply); },
                   [&](const Hello& hello) { on_hello(from, hello); },
                   [&](const Answer& answer) {
                     note_leader(from, answer);
                     lease_client_.receive(from, answer);
                   },
                   [&](const RelayedRenewal& relayed) { lease_relay_.receive(relayed); },
                   [&](const Renewals& renewals) {
                     if (leader_) leader_->receive(from, renewals);
                   },
                   [&](const Grants& grants) { lease_relay_.receive(from, grants); },
                   [&](const RelayedAnswer& receipt) {
                     note_leader(receipt.leader, receipt.answer);
                     lease_client_.receive(receipt);
                   },
                   [&](const Redirect& redirect) { lease_client_.receive(redirect); },
                   [&](const Beat& beat) {
                     lease_client_.receive(beat);
                     health_watch_.receive(beat);
                   },
                   [&](const Complaint& complaint) {
                     if (leader_) leader_->reliefs().receive(complaint);
                   },
                   [&](const CheckOrder& order) { health_check_.receive(from, order); },
                   [&](const Echo& echo) { on_echo(from, echo); },
                   [&](CheckReport& report) {
                     if (leader_) leader_->reliefs().receive(std::move(report));
                   },
                   [&](const Hail& hail) { lease_client_.receive(from, hail); },
                   [&](const MapNews& news) { lease_client_.receive(news); },
                   [&](const Requests& requests) { on_requests(from, requests); },
                   [&](SurvivingMap& survivor) {
                     if (leader_) leader_->receive(std::move(survivor));
                   },
                   [&](const Force& force) { leader_ ? leader_->force() : force_election(force.word); },
                   [&](const Found&) { raft_.allow_founding(); },
                   [&](const Unfounded&) { unfounded_until_ = context_.now() + kHearsayMemory; },
                   [&](const Sounding& sounding) {
                     reachability_probe_.receive(from, sounding, lease_client_.map());
                   },
                   [&](const Knock& knock) { reachability_probe_.receive(from, knock); },
                   [&](const Reach& reach) {
                     if (leader_) leader_->receive(reach);
                   },
                   [&](const RollCall&) {
                     if (lease_client_.runs_on())
                       context_.post.send(from, Present{context_.self.node, lease_client_.refusal()});
                   },
                   [&](const Present& present) { lease_client_.outsiders().receive(from, present); },
                   [&](const Obstacle& obstacle) { hear(obstacle); },
                   [&](const ShutdownOrder& order) {
                     if (order.to == context_.self.node) listener_.on_shutdown_ordered(order.is_saved);
                   },
                   [](const Relayed&) {},
               },
               message);
  }

  void on_echo(const Address& from, Echo echo) {
    if (!std::exchange(echo.is_answer, true)) {
      context_.post.send(from, echo);
    } else if (echo.check == 0) {
      health_watch_.receive(echo);
    } else {
      health_check_.receive(echo);
    }
  }

  void force_election(Word word) {
    std::vector<Address> addresses;
    for (const auto& [node, member] : lease_client_.map().members) {
      if (member.incarnation != kNoIncarnation) addresses.push_back(member.address);
    }
    raft_.force(std::move(addresses), word);
  }

  // Each unsuspected member in turn.
  std::optional<Address> next_carrier(const Address& to) {
    for (int tries = 0; tries < 3; ++tries) {
      carrier_ = watcher_of(lease_client_.map(), carrier_);
      const Member* member = lease_client_.map().find(carrier_);
      if (member != nullptr && member->address != to && carrier_ != context_.self.node)
        return member->address;
    }
    return std::nullopt;
  }

  void note_leader(const Address& leader, const Answer& answer) {
    if (has_voter(answer.voters, context_.self.node)) return;
    raft_.note_other_leader(leader);
    if (raft_.follows(leader)) return;
    // Its log has forked from that leader's. Only a new agent is safe from the messages of both.
    if (ledger_.state().recovering() && answer.version > ledger_.map().version &&
        lease_client_.map().version == 0 && has_voter(raft_.log().voters(), context_.self.node)) {
      KS_PROBE("council: a recovery yields to a running council");
      lease_client_.leave("it was recovering a council from old logs, and has found the running one");
    }
  }

  void hear(const Obstacle& obstacle) {
    if (context_.now() < heard_until_ && heard_.is_first_hand && !obstacle.is_first_hand) return;
    heard_ = obstacle;
    heard_until_ = context_.now() + kHearsayMemory;
  }

  void tell_obstacle(const Address& to) {
    if (raft_.knows_obstacle()) {
      context_.post.send(to, Obstacle{raft_.obstacle()});
    } else if (context_.now() < heard_until_ && heard_.is_first_hand) {
      context_.post.send(to, Obstacle{heard_.words});
    }
  }

  void on_hello(const Address& from, const Hello& hello) {
    if (hello.application) lease_client_.outsiders().note(from);
    if (leader_) return leader_->receive(from, hello);
    if (hello.cluster != 0) raft_.note_survivor();
    if (raft_.awaits_founding()) context_.post.send(from, Unfounded{});
    const std::optional<Address> leader = lease_client_.leader();
    if (!leader) return tell_obstacle(from);
    if (leader == context_.self.address || leader == from) return;
    context_.post.send(from, Redirect{*leader, context_.post.detour(*leader)});
    if (!hello.stranded || from == context_.self.address || context_.now() < relay_at_) return;
    context_.post.relay(from, *leader, hello);
    // When a whole crowd goes unanswered, the leader needs fewer messages, not another path.
    if (lease_client_.is_in_crowd()) relay_at_ = context_.now() + kRelayGap;
  }

  void on_requests(const Address& from, const Requests& requests) {
    if (leader_) return leader_->receive(requests);
    const std::optional<Address> leader = lease_client_.leader();
    const Address& self = context_.self.address;
    if (leader && leader != self && leader != from && from != self)
      context_.post.relay(from, *leader, requests);
  }

  void settle() {
    step();
    for (int taken = 0; taken < kMaxLocalMessages && context_.post.has_local(); ++taken) {
      route(context_.self.address, context_.post.take_local());
      step();
    }
  }

  void step() {
    const uint64_t round = raft_.next_round();
    step_raft();
    if (raft_.next_round() != round) lease_client_.beat_now();  // a leader's two rhythms share their wake-ups
    if (leader_) {
      const Index before = raft_.log().last();
      leader_->step();
      if (raft_.log().last() != before || !raft_.leads()) step_raft();
      // Without a working disk, a lone voter commits at once.
      if (leader_ && raft_.log().last() != before && raft_.idle()) leader_->step();
    }
    lease_client_.step();
    lease_relay_.step();
    health_watch_.step();
    health_check_.step();
    if (forces_left_ > 0 && context_.now() >= force_at_) send_force();
    if (context_.now() >= detours_at_) offer_detours();
  }

  // Voters that are cut from each other can still elect a leader through the other members.
  void offer_detours() {
    detours_at_ = context_.now() + kElectionTimeout;
    const Voters& voters = raft_.log().voters();
    if (lease_client_.leader() || !has_voter(voters, context_.self.node)) return;
    go_between_ = watcher_of(lease_client_.map(), go_between_);
    const Member* via = lease_client_.map().find(go_between_);
    if (via == nullptr) return;
    for (const Voter& voter : voters) context_.post.offer_detour(voter.address, via->address);
  }

  void step_raft() {
    raft_.step();
    if (ledger_.catch_up(raft_, context_.now()))
      context_.configured_have_retired =
          have_retired(context_.configured, raft_.log().voters(), ledger_.state());
    if (leader_ && (!raft_.leads() || leader_->term() != raft_.term())) leader_.reset();
    if (!leader_ && raft_.leads()) leader_.emplace(context_, raft_, ledger_);
  }

  void send_force() {
    --forces_left_;
    force_at_ = context_.now() + kBeat;
    std::vector<Address> addresses = lease_client_.council_addresses();
    addresses.push_back(context_.self.address);
    for (const Voter& voter : raft_.log().voters()) addresses.push_back(voter.address);
    for (const Address& address : addresses) context_.post.send(address, Force{word_});
  }

  Context context_;
  Listener& listener_;
  Raft raft_;
  Ledger ledger_;
  std::optional<Leader> leader_;
  LeaseClient lease_client_;
  ReachabilityProbe reachability_probe_{context_};
  LeaseRelay lease_relay_;
  HealthWatch health_watch_{context_, lease_client_, listener_};
  HealthCheck health_check_{context_, lease_client_.map(), listener_};
  Word word_ = Word::None;
  int forces_left_ = 0;
  Time force_at_ = kLongAgo;
  Time unfounded_until_ = kLongAgo;
  Obstacle heard_;
  Time heard_until_ = kLongAgo;
  Time relay_at_ = kLongAgo;
  Time detours_at_ = kLongAgo;
  NodeId carrier_ = context_.self.node;
  NodeId go_between_ = context_.self.node;
};

Participant::Participant(const Identity& identity, std::vector<Address> council, const Settings& settings,
                         const Clock& clock, Network& network, Storage& storage, Listener& listener,
                         uint64_t seed)
    : impl_(std::make_unique<Impl>(identity, std::move(council), settings, clock, network, storage, listener,
                                   seed)) {}

Participant::~Participant() = default;

void Participant::move_listed_address(const Address& from, const Address& to) {
  impl_->move_listed_address(from, to);
}
void Participant::on_frame(const Address& from, const Bytes& frame) { impl_->receive(from, frame); }
void Participant::on_datagram(const Address& from, const Bytes& datagram) { impl_->receive(from, datagram); }
Time Participant::next_deadline() const { return impl_->next_deadline(); }
void Participant::tick() { impl_->tick(); }
const ClusterMap& Participant::map() const { return impl_->lease_client().map(); }
void Participant::when_map_is_current(std::function<void()> done) {
  impl_->lease_client().when_map_is_current(std::move(done));
}
Status Participant::status() const { return impl_->status(); }
void Participant::found() { impl_->found(); }
void Participant::refuse_copy(ShardId shard, Epoch epoch) {
  impl_->lease_client().request({.kind = Request::Kind::NoRoom, .shard = {shard, epoch}});
}

void Participant::ask_for_head(ShardId shard, Epoch epoch, std::optional<ShardId> spare) {
  impl_->lease_client().request(
      {.kind = Request::Kind::Head, .shard = {shard, epoch}, .spare = spare.value_or(shard)});
}

void Participant::programs_gone(bool has_unsaved_pages) {
  impl_->lease_client().programs_gone(has_unsaved_pages);
}
void Participant::renew_soon() { impl_->lease_client().renew_soon(); }
void Participant::note_call() { impl_->lease_client().note_call(); }
bool Participant::is_cut_off() const { return impl_->lease_client().is_cut_off(); }
void Participant::note_stop() { impl_->lease_client().note_stop(); }
void Participant::call_roll() { impl_->lease_client().outsiders().call_roll(); }
std::vector<Address> Participant::outsiders() const { return impl_->lease_client().outsiders().present(); }
void Participant::note_shard_answer() { impl_->lease_client().note_shard_answer(); }
void Participant::order_shutdown(NodeId node, bool is_saved) { impl_->order_shutdown({node, is_saved}); }
void Participant::force_recovery(bool even_in_a_minority) { impl_->force_recovery(even_in_a_minority); }

void Participant::activate(ShardId shard, Epoch epoch) {
  impl_->lease_client().request({.kind = Request::Kind::Activate, .shard = {shard, epoch}});
}

void Participant::report_unreachable(NodeId peer) {
  impl_->lease_client().request({.kind = Request::Kind::Unreachable, .node = peer});
}

void Participant::drain(NodeId node) {
  impl_->lease_client().withdraw({.kind = Request::Kind::CancelDrain, .node = node});
  impl_->lease_client().request({.kind = Request::Kind::Drain, .node = node});
}

void Participant::drain_in_turn(NodeId node) {
  impl_->lease_client().request({.kind = Request::Kind::Stop, .node = node});
}

void Participant::stop_asking_to_drain(NodeId node) {
  for (const Request::Kind kind : {Request::Kind::Drain, Request::Kind::Stop})
    impl_->lease_client().withdraw({.kind = kind, .node = node});
}

void Participant::cancel_drain(NodeId node) {
  stop_asking_to_drain(node);
  impl_->lease_client().request({.kind = Request::Kind::CancelDrain, .node = node});
}

void Participant::set_relieved(NodeId node, bool is_relieved) {
  impl_->lease_client().request(
      {.kind = is_relieved ? Request::Kind::Relieve : Request::Kind::CancelRelief, .node = node});
}

void Participant::forget(NodeId node) {
  impl_->lease_client().request({.kind = Request::Kind::Forget, .node = node});
}

std::vector<ShardId> Participant::accept_loss() {
  std::vector<ShardId> lost;
  for (size_t shard = 0; shard < map().shards.size(); ++shard) {
    const Placement& placement = map().shards[shard];
    if (!placement.lost) continue;
    impl_->lease_client().request(
        {.kind = Request::Kind::AcceptLoss, .shard = {static_cast<ShardId>(shard), placement.epoch}});
    lost.push_back(shard);
  }
  return lost;
}

}  // namespace keyspan::council
