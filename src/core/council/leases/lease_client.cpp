#include "council/leases/lease_client.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "council/leases/tree.h"
#include "council/membership/membership.h"
#include "council/membership/roster.h"

namespace keyspan::council {
namespace {

constexpr Duration kHelloGap = 10ms;  // between Hellos, at the very least
constexpr Duration kLongestSearchGap = 1s;
constexpr Duration kLongestCrowdedGap = 2s;  // its relayed renewals go on meanwhile
constexpr Duration kApplicantPatience = 3s;

// A renewal that its lease relay has not answered by then goes directly too.
constexpr Duration kRelayPatience = 250ms;
// Probes and reports take the direct path, and firewalls and tunnels forget one that is idle for 30 s.
constexpr Duration kDirectEvery = 20s;

constexpr Duration kFirstBeat = 5s;
constexpr Duration kLeaderMemory = 1s;
constexpr Duration kRequestResend = 200ms;
constexpr size_t kRequestsPerDatagram = 62;

bool is_reversible(const Request& request) {
  using enum Request::Kind;
  return request.kind == Drain || request.kind == Stop || request.kind == CancelDrain;
}

}  // namespace

LeaseClient::LeaseClient(Context& context, Listener& listener)
    : context_(context),
      listener_(listener),
      copy_(context.self.node),
      started_(context.now()),
      hello_at_(context.now()),
      relayed_at_(context.now()),
      beat_at_(context.now()) {}

std::optional<Address> LeaseClient::leader() const {
  return context_.now() - answered_at_ < kLeaderMemory ? leader_ : std::nullopt;
}

std::vector<Address> LeaseClient::council_addresses() const {
  std::vector<Address> addresses = context_.configured;
  for (const Voter& voter : voters_) {
    if (!context_.is_configured(voter.address)) addresses.push_back(voter.address);
  }
  return addresses;
}

std::string LeaseClient::obstacle() const {
  if (running_ != kNoIncarnation) return expelled_ ? "its expelled programs have yet to end" : "";
  if (!refusal_.empty()) return refusal_;
  return retired_ ? "it is draining" : "the council has yet to admit it";
}

// Between Hellos while one is unanswered or the node wants something.
Duration LeaseClient::retry() const {
  const Duration interval = retry_interval(nodes_, context_.settings.lease);
  if (map().version != 0) return interval;
  // While they are all still outside, nobody knows how many are asking.
  return std::max(interval,
                  std::min((context_.now() - started_) / 2, leader() ? renewal() : kLongestSearchGap));
}

Duration LeaseClient::relay_patience() const { return std::min(retry(), kRelayPatience); }

// Hearing from the leader.

bool LeaseClient::adopt_leader(const Address& from, const Answer& answer) {
  if (answer.stamp.tenure == stamp_.tenure) {
    stamp_.at = std::max(stamp_.at, answer.stamp.at);
  } else {
    // Terms start again when a council is founded anew, so a lower one wins once the higher is silent.
    // One whose map is older than this node's was recovered from old logs, and must wait likewise.
    if ((answer.term <= leader_term_ || answer.version < map().version) && leader()) return false;
    stamp_ = answer.stamp;
    leader_term_ = answer.term;
    unanswered_since_.reset();
    resend_at_ = context_.now();
    hurry();
  }
  leader_ = from;
  leader_version_ = answer.version;
  nodes_ = std::max<size_t>(answer.nodes, 1);
  voters_ = answer.voters;
  answered_at_ = context_.now();
  return true;
}

// Takes the grant, if any. True if the rest is to be heeded.
bool LeaseClient::accept(const Address& from, const Answer& answer) {
  if (removed_ || (answer.to != kNoNode && answer.to != context_.self.node)) return false;
  // Another cluster's leader is worth hearing only when this one's is lost.
  const bool foreign = map().version != 0 && answer.cluster != map().cluster;
  if (foreign && answer.stamp.tenure != stamp_.tenure && leader()) {
    if (answer.cluster != 0 && std::exchange(rival_, answer.cluster) != answer.cluster) {
      spdlog::error("council: {} leads another cluster with the same addresses and key; stop one of the two",
                    to_string(from));
    }
    return false;
  }
  if (answer.grant && !foreign) take_grant(*answer.grant, answer.version);
  return adopt_leader(from, answer);
}

void LeaseClient::receive(const Address& from, const Answer& answer) {
  if (!accept(from, answer)) return;
  switch (answer.kind) {
    case Answer::Kind::Probe:
      return hurry();
    case Answer::Kind::SendMap:
      context_.post.send(from, SurvivingMap{map()});
      return;
    case Answer::Kind::Removed:
      return leave(answer.reason);
    case Answer::Kind::Refused:
      if (std::exchange(refusal_, answer.reason) != answer.reason) listener_.on_refused(answer.reason);
      break;
    case Answer::Kind::Expelled:
      // Its incarnation is from no later map than its own, so a later one without any has ended it.
      if (answer.cluster != map().cluster || answer.version <= map().version || running_ == kNoIncarnation)
        break;
      expelled_by_ = answer.version;
      if (!std::exchange(expelled_, true)) listener_.on_expelled(answer.reason);
      break;
    case Answer::Kind::Plain:
      refusal_.clear();
      break;
  }
  const bool was_waiting = std::exchange(unanswered_since_, std::nullopt).has_value();
  if (was_waiting && is_content() && !hurried_) {
    hello_at_ =
        hello_sent_at_ + std::max(renewal(), kQuickRetry) + (has_lease_relay() ? relay_patience() : 0ns);
  }
  if (!is_content()) hello_at_ = std::min(hello_at_, hello_sent_at_ + retry());
}

// Even a late receipt puts off the next Hello. Otherwise a leader that fell behind would get everyone's, and
// stay behind.
void LeaseClient::receive(const RelayedAnswer& receipt) {
  // News of the map is often a little slower than the receipt that mentions it.
  const bool keeps_up = leader_version_ <= map().version;
  if (!accept(receipt.leader, receipt.answer)) return;
  const Time now = context_.now();
  receipt_at_ = now;
  relayed_at_ = now + std::min(receipt.next_in, renewal());
  const bool at_ease = running_ != kNoIncarnation && keeps_up && !hurried_ && requests_.empty() &&
                       deadline_ - context_.clock.real() > context_.settings.lease / 2;
  if (at_ease) hello_at_ = std::max(hello_at_, std::min(direct_at_, relayed_at_ + relay_patience()));
}

void LeaseClient::receive(const Redirect& redirect) {
  if (redirect.via && redirect.via != context_.self.address) suggested_ = redirect.via;
  if (removed_ || leader_ == redirect.leader || context_.now() - answered_at_ < kQuickRetry) return;
  leader_ = redirect.leader;
  hurry();
}

void LeaseClient::take_grant(const Grant& grant, MapVersion version) {
  if (grant.incarnation == kNoIncarnation || grant.incarnation != lease_wanted()) return;
  if (grant.from > context_.clock.real()) return;
  hailer_.confirm();
  // The leader made sure of its office after the request arrived, so its map is as new as any was then.
  for (Doubt& doubt : doubts_) {
    if (!doubt.needed && doubt.since < grant.from) doubt.needed = version;
  }
  const Time deadline = grant.from + map().settings.lease;
  if (running_ == kNoIncarnation) {
    running_ = grant.incarnation;
    deadline_ = deadline;
    listener_.on_admitted({running_, context_.self.node}, map().find(context_.self.node)->pids, deadline);
  } else if (deadline > deadline_) {
    deadline_ = deadline;
    listener_.on_lease_extended(deadline);
  }
}

// Following the map.

void LeaseClient::receive(const MapNews& news) {
  if (!news.pass_on.empty()) context_.post.spread(news, news.pass_on);
  if (removed_) return;
  const std::optional<MapChange> change = copy_.take(news);
  if (!news.welcome.empty() && change) context_.post.spread({map().cluster, encode(map())}, news.welcome);
  if (copy_.has_gap()) hello_at_ = std::min(hello_at_, context_.now() + retry() / 3);
  if (!change) return;
  for (const NodeId node : change->members) {
    const Member* member = map().find(node);
    if (member == nullptr) continue;
    outsiders_.note(member->address);
    // Its expulsion waits only for the leader to hear that this map is here.
    if (member->incarnation != kNoIncarnation && member->expulsion == Expulsion::ProgramsGone) renew_soon();
  }
  if (!change->members.empty()) {
    // Another node may reverse what a request has done, and a resend would then do it again.
    for (const Request& request : std::vector(requests_.begin(), requests_.end())) {
      if (is_reversible(request) && is_settled(request)) withdraw(request);
    }
    context_.returning_domains.on_map(map(), context_.now());
    watcher_ = watcher_of(map(), context_.self.node);
    const NodeId ward = ward_of(map(), context_.self.node);
    // A new ward may get this map later, and in a crowd its first beat may be slow. Its renewals still tell.
    if (std::exchange(ward_, ward) != ward)
      ward_heard_at_ = context_.now() + (is_in_crowd() ? kFirstBeat : kBeat);
  }
  witness_ = witness_ || std::ranges::any_of(change->shards, [&](ShardId shard) {
               return std::ranges::count(map().shards[shard].chain, context_.self.node) > 0;
             });
  listener_.on_map_changed(*change);
  follow_own_record();
}

void LeaseClient::follow_own_record() {
  const Member* self = map().find(context_.self.node);
  if (self == nullptr) return leave(kOffTheMap);
  if (!self->draining && std::exchange(retired_, false)) hurry();

  if (running_ != kNoIncarnation && self->incarnation != running_ && !std::exchange(expelled_, true)) {
    listener_.on_expelled(describe(self->expulsion));
  }
  if (running_ == kNoIncarnation && lease_wanted() != kNoIncarnation) hurry();
}

void LeaseClient::leave(const std::string& reason) {
  if (std::exchange(removed_, true)) return;
  watcher_ = ward_ = kNoNode;

  if (running_ != kNoIncarnation && !std::exchange(expelled_, true)) listener_.on_expelled(reason);
  listener_.on_removed(retired_ ? "it has drained" : reason, retired_);
}

void LeaseClient::programs_gone(bool has_unsaved_pages) {
  if (running_ == kNoIncarnation) return;
  // Handing pages back takes another incarnation.
  retired_ = !expelled_ && !has_unsaved_pages && map().find(context_.self.node)->draining;
  ended_ = std::exchange(running_, kNoIncarnation);
  expelled_ = false;
  hurry();
}

void LeaseClient::when_map_is_current(std::function<void()> done) {
  doubts_.push_back({context_.clock.real_now(), std::nullopt, std::move(done)});
  if (doubts_.size() == 1) hurry();
}

void LeaseClient::settle_doubts() {
  const auto is_settled = [&](const Doubt& doubt) {
    return running_ == kNoIncarnation || (doubt.needed && *doubt.needed <= map().version);
  };
  while (!doubts_.empty() && is_settled(doubts_.front())) {
    const std::function<void()> done = std::move(doubts_.front().done);
    doubts_.pop_front();
    if (!doubts_.empty() && !doubts_.front().needed) hurry();
    done();
  }
}

// Speaking to the leader.

Incarnation LeaseClient::lease_wanted() const {
  if (running_ != kNoIncarnation) return expelled_ ? kNoIncarnation : running_;
  if (retired_) return kNoIncarnation;
  const Member* self = map().find(context_.self.node);
  return self != nullptr && self->incarnation > ended_ ? self->incarnation : kNoIncarnation;
}

bool LeaseClient::is_content() const {
  if (!refusal_.empty()) return true;
  return running_ != kNoIncarnation && leader_version_ <= map().version && !copy_.has_gap();
}

void LeaseClient::hurry() {
  hurried_ = true;
  hello_at_ = std::min(hello_at_, std::max(context_.now(), hello_sent_at_ + kHelloGap));
}

bool LeaseClient::has_lease_relay() const { return context_.now() - receipt_at_ < kLeaderMemory; }

void LeaseClient::renew_soon() {
  if (has_lease_relay()) {
    relayed_at_ = context_.now();
  } else if (!is_in_crowd() || leader_ == context_.self.address) {
    hurry();
  }
}

void LeaseClient::send_relayed() {
  relayed_at_ = context_.now() + renewal();
  if (!leader_ || running_ == kNoIncarnation || expelled_) return;
  if (const std::optional<Address> lease_relay = lease_relay_of(map(), *leader_, context_.self.address)) {
    const Renewal wish{
        context_.self.node, map().version, stamp_.at, {running_, context_.clock.real()}, witness_};
    context_.post.send(*lease_relay, RelayedRenewal{*leader_, map().cluster, stamp_.tenure, wish});
  }
}

void LeaseClient::say_hello() {
  const Time now = context_.now();
  Hello hello{.node = context_.self.node,
              .cluster = map().cluster,
              .version = map().version,
              .sent = context_.clock.real(),
              .echo = stamp_,
              .renew = lease_wanted(),
              .ended = ended_,
              .vacant = running_ == kNoIncarnation && !retired_,
              .retired = retired_,
              .witness = witness_,
              .stopping = stopping_,
              .silent_ward = ward_is_silent() ? ward_ : kNoNode};
  // Asking for the old lease keeps it suspected, as it must be while it cannot follow the map.
  if (map().version < expelled_by_) hello.renew = std::max(running_, ended_);
  if (map().version == 0) {
    hello.application =
        Application{context_.self.name, context_.self.domain, context_.settings, context_.self.shut_down_as};
  }
  if (leader_) context_.post.send(*leader_, hello);
  unanswered_since_ = unanswered_since_.value_or(now);
  const Duration waited = now - *unanswered_since_;
  const bool lost = !leader_ || waited > kQuickRetry + kBeat;
  // An applicant has no lease at stake, and its leader is most likely busy with the others.
  hello.stranded = leader_ && lost && (map().version != 0 || waited > kApplicantPatience);
  if (hello.stranded) stranded_at_ = now;
  if (lost) {
    for (const Address& address : go_betweens()) context_.post.send(address, hello);
  }

  hello_sent_at_ = now;
  hello_at_ = now + std::max(retry(), is_in_crowd() ? std::min(waited, kLongestCrowdedGap) : 0ns);
  hurried_ = false;
  direct_at_ = now + kDirectEvery - Duration(context_.random() % (kDirectEvery / 4).count());
}

// Those who may know of a leader, or have a path to it.
std::vector<Address> LeaseClient::go_betweens() {
  std::vector<Address> addresses = council_addresses();
  // The voters that it knows of may all have been replaced, or be cut from the leader too.
  tried_member_ = watcher_of(map(), tried_member_ != kNoNode ? tried_member_ : context_.self.node);
  if (const Member* any = map().find(tried_member_)) addresses.push_back(any->address);
  if (suggested_) addresses.push_back(*suggested_);
  std::erase(addresses, leader_);
  if (!is_in_crowd() || addresses.empty()) return addresses;
  // Each passes its copy on, which multiplies the load just when the leader is behind.
  return {addresses[(context_.self.node + detours_tried_++) % addresses.size()]};
}

void LeaseClient::receive(const Beat& beat) {
  if (beat.node == ward_) ward_heard_at_ = context_.now();
}

void LeaseClient::receive(const Address& from, const Hail& hail) {
  if (hail.is_answer) return hailer_.on_answer(from, voters_);
  context_.post.send(from, Hail{true});
}

// A node that makes no calls, or is one of a crowd, hails only once a renewal is overdue.
void LeaseClient::keep_contact() {
  const Duration overdue = std::max(renewal(), kQuickRetry) + (has_lease_relay() ? relay_patience() : kBeat);
  if (is_in_crowd()) return static_cast<void>(hailer_.step(voters_, renewal() + retry(), retry()));
  const bool is_calling = context_.now() - called_at_ < kWardSilence;
  // A Hello finds its way round a broken path.
  if (hailer_.step(voters_, is_calling ? kWardSilence : overdue, kBeat) && !unanswered_since_) hurry();
}

bool LeaseClient::ward_is_silent() const {
  return ward_ != kNoNode && context_.now() - ward_heard_at_ > kWardSilence;
}

void LeaseClient::watch() {
  const Time now = context_.now();
  beat_at_ = now + kBeat;
  if (watcher_ != kNoNode)
    context_.post.send(map().find(watcher_)->address,
                       Beat{context_.self.node, ++beats_, context_.clock.real()});
  const Duration silence = now - ward_heard_at_;
  if (!ward_is_silent()) return;
  // Once the leader has had time to look, the ward is evidently alive, and only the path here is broken.
  const Duration gap = silence < kLeaderMemory ? retry() - kQuickRetry : retry();
  if (now - ward_reported_at_ < gap && ward_reported_at_ > ward_heard_at_) return;
  ward_reported_at_ = now;
  hurry();
}

void LeaseClient::request(const Request& request) {
  if (requests_.insert(request).second) unsent_.push_back(request);
}

void LeaseClient::withdraw(const Request& request) {
  requests_.erase(request);
  std::erase(unsent_, request);
}

bool LeaseClient::is_settled(const Request& request) const {
  if (map().version == 0) return request.node != context_.self.node;
  const Member* member = map().find(request.node);
  const auto [shard, epoch] = request.shard;
  if (shard >= map().shards.size()) return true;
  const Placement& placement = map().shards[shard];
  switch (request.kind) {
    case Request::Kind::Activate:
    case Request::Kind::NoRoom:
      return placement.epoch >= epoch || (placement.move && placement.move->epoch > epoch);
    case Request::Kind::AcceptLoss:
      return placement.epoch != epoch;
    case Request::Kind::Drain:
    case Request::Kind::Stop:
      return member == nullptr || member->draining;
    case Request::Kind::CancelDrain:
      return member == nullptr || !member->draining;
    case Request::Kind::Forget:
      return member == nullptr || member->forgotten;
    case Request::Kind::Unreachable:
    case Request::Kind::Head:
    case Request::Kind::Relieve:
    case Request::Kind::CancelRelief:
      break;  // its sender repeats it
  }
  return true;
}

void LeaseClient::send_requests() {
  std::vector<Request> due = std::exchange(unsent_, {});
  if (context_.now() >= resend_at_) {
    resend_at_ = context_.now() + kRequestResend;
    absl::erase_if(requests_, [&](const Request& request) { return is_settled(request); });
    due.insert(due.end(), requests_.begin(), requests_.end());
    std::ranges::sort(due);
    due.erase(std::unique(due.begin(), due.end()), due.end());
  }
  if (!leader_) return;
  for (auto next = due.begin(); next != due.end();) {
    const auto end = next + std::min<ptrdiff_t>(due.end() - next, kRequestsPerDatagram);
    const Requests requests{map().cluster, context_.self.node, {next, end}};
    next = end;
    context_.post.send(*leader_, requests);
    // The path by which the leader's answers come may not work the other way.
    if (context_.now() - stranded_at_ > kLeaderMemory) continue;
    for (const Address& address : go_betweens()) context_.post.send(address, requests);
  }
}

void LeaseClient::step() {
  settle_doubts();
  if (context_.now() >= beat_at_) watch();
  if (removed_) return;
  if (running_ != kNoIncarnation) keep_contact();
  if (context_.now() >= relayed_at_) send_relayed();
  if (context_.now() >= hello_at_) say_hello();
  if (!requests_.empty()) send_requests();
}

Time LeaseClient::next_deadline() const {
  if (removed_) return beat_at_;
  return unsent_.empty() ? std::min({beat_at_, hello_at_, relayed_at_}) : context_.now();
}

}  // namespace keyspan::council
