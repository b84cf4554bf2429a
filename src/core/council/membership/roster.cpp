#include "council/membership/roster.h"

#include "base/probe.h"

namespace keyspan::council {
namespace {

// How late a renewal may be before the leader probes unprompted, in case the node's watcher is gone too.
constexpr Duration kRenewalGrace = 300ms;

// Of nodes that are silent, or that have not answered this leader yet.
constexpr Duration kSlowProbe = 100ms;

// In a crowd, a late answer counts for this long as a sign of strain, and so many nodes must have shown one.
constexpr Duration kLagMemory = 5s;
constexpr size_t kLagWitnesses = 3;
constexpr Duration kStrainPerDoubt = 10ms;

// The voters' replies wait in the same queue as everything else, so open rounds measure its length.
constexpr uint64_t kMostOpenRounds = 5;

constexpr Duration kApplicantMemory = 3s;
constexpr size_t kMaxContacts = 16384;

template <class Iterator>
NodeId next_unsuspected(const Iterator& from, const Iterator& begin, const Iterator& end, NodeId node) {
  const auto fits = [&](const auto& member) { return !member.second.suspected && member.first != node; };
  Iterator found = std::find_if(from, end, fits);
  if (found == end) found = std::find_if(begin, end, fits);
  return found == end ? kNoNode : found->first;
}

}  // namespace

NodeId watcher_of(const ClusterMap& map, NodeId node) {
  return next_unsuspected(map.members.upper_bound(node), map.members.begin(), map.members.end(), node);
}

NodeId ward_of(const ClusterMap& map, NodeId node) {
  return next_unsuspected(std::make_reverse_iterator(map.members.lower_bound(node)), map.members.rbegin(),
                          map.members.rend(), node);
}

Roster::Roster(Context& context, const Raft& raft, const Ledger& ledger)
    : context_(context), raft_(raft), ledger_(ledger), tenure_(context.random()) {
  update();
}

Answer Roster::answer(Answer::Kind kind, NodeId to) const {
  return {.kind = kind,
          .to = to,
          .term = raft_.term(),
          .stamp = {tenure_, context_.now()},
          .cluster = ledger_.map().cluster,
          .version = ledger_.map().version,
          .nodes = static_cast<uint32_t>(std::max(most_contacts_, contacts_.size())),
          .voters = raft_.log().voters()};
}

Contact* Roster::find(NodeId node) {
  const auto found = contacts_.find(node);
  return found == contacts_.end() ? nullptr : &found->second;
}

void Roster::update() {
  const Time now = context_.now();
  member_at_.clear();
  for (const auto& [node, member] : ledger_.map().members) {
    member_at_[member.address] = node;
    if (contacts_.contains(node)) continue;
    // An earlier leader may have granted a lease just now.
    contacts_[node] = {.address = member.address,
                       .known_since = now,
                       .heard_at = now - renewal_interval(ledger_.map().settings.lease),
                       .silent = member.suspected,
                       .suspected_in = member.is_in_doubt() ? ledger_.map().version : 0,
                       .suspected_at = now,
                       .leased_at = now,
                       .forgotten = member.forgotten};
  }
}

// A slow path makes every echo old, but only a cut one makes it stand still.
bool Roster::hears_leader(const Hello& hello) const {
  if (hello.echo.tenure != tenure_) return false;
  const Duration lease = context_.settings.lease;
  const Duration age = context_.now() - hello.echo.at;
  if (age <= 2 * renewal_interval(lease) + kRenewalGrace) return true;
  const auto known = contacts_.find(hello.node);
  return age <= 2 * lease && known != contacts_.end() &&
         (!known->second.hello || hello.echo.at > known->second.hello->echo.at);
}

Contact* Roster::hear(const Address& from, const Hello& hello) {
  const Time now = context_.now();
  if (!hears_leader(hello)) {
    if (hello.echo.tenure == tenure_ && is_behind()) return nullptr;  // it grew old in this node's queue
    // A node that learns of a new leader speaks again unasked. In a crowd a late Hello may mean that this
    // node is behind, and a probe would only put another at the back of the queue.
    const bool probe = hello.echo.tenure == tenure_ && most_contacts_ <= kCrowd;
    context_.post.send(from, answer(probe ? Answer::Kind::Probe : Answer::Kind::Plain, hello.node));
    return nullptr;
  }
  if (contacts_.size() >= kMaxContacts && !contacts_.contains(hello.node)) return nullptr;
  Contact& contact =
      contacts_.try_emplace(hello.node, Contact{.address = from, .known_since = now, .leased_at = now})
          .first->second;
  most_contacts_ = std::max(most_contacts_, contacts_.size());
  if (contact.address != from) return nullptr;
  // It tells nothing new, but its lease relay may have held it while the newer one passed, and it needs an
  // answer.
  if (contact.hello && hello.sent < contact.hello->sent) return contact.silent ? nullptr : &contact;
  contact.hello = hello;
  contact.heard_at = now;
  if (const auto since = std::exchange(contact.doubted_since, std::nullopt);
      since && now - *since <= 2 * context_.settings.lease) {
    contact.lag = std::max(now - *since, now - contact.lagged_at < kLagMemory / 2 ? contact.lag / 2 : 0ns);
    contact.lagged_at = now;
  }
  contact.silent = false;

  // Only one agent at a time has an address. This one was alive after the member was born, so came after it.
  const auto occupant = member_at_.find(from);
  if (occupant != member_at_.end() && occupant->second != hello.node) {
    Contact& member = contacts_.at(occupant->second);
    if (hello.echo.at > member.known_since) {
      KS_PROBE("council: member replaced at its address");
      member.replaced = true;
    } else if (!member.replaced) {
      context_.post.send(from, answer(Answer::Kind::Probe, hello.node));
    }
  }
  return &contact;
}

void Roster::doubt(NodeId node, const char* why) {
  Contact* contact = find(node);
  if (contact == nullptr || contact->silent || contact->doubted_since || is_behind()) return;
  contact->doubted_since = context_.now();
  contact->doubt = why;
  contact->probe_at = context_.now();
  check(node, *contact);
}

// While the ring changes, a node may wait for beats that now go to another.
void Roster::take_report(NodeId watcher, NodeId ward) {
  const Contact* contact = find(ward);
  if (contact == nullptr) return;
  const bool is_idle_talk =
      watcher_of(ledger_.map(), ward) != watcher || context_.now() - contact->heard_at < kBeat;
  if (!is_idle_talk || contacts_.size() <= kCrowd) doubt(ward, "neither its watcher nor the leader hears it");
}

size_t Roster::count_doubted() const {
  return std::ranges::count_if(
      contacts_, [](const auto& each) { return each.second.doubted_since && !each.second.silent; });
}

// A suspicion sends a new map to every node and moves shards, so in a crowd false ones breed more. Nodes that
// are late together, or others that were late and then answered, point to a slow leader or network instead of
// a crash.
Duration Roster::measure_strain(size_t doubted) const {
  if (contacts_.size() <= kCrowd) return 0ns;
  std::array<Duration, kLagWitnesses> longest{};  // in rising order
  for (const auto& [node, contact] : contacts_) {
    if (context_.now() - contact.lagged_at > kLagMemory || contact.lag <= longest.front()) continue;
    longest.front() = contact.lag;
    std::ranges::sort(longest);
  }
  const Duration together = kStrainPerDoubt * static_cast<int64_t>(doubted > 0 ? doubted - 1 : 0);
  return std::min(2 * longest.front() + together, 2 * context_.settings.lease);
}

void Roster::check() {
  const Time now = context_.now();
  const ClusterMap& map = ledger_.map();
  const Duration overdue = renewal_interval(context_.settings.lease) + kRenewalGrace;
  if (contacts_.size() > kCrowd && raft_.next_round() - raft_.confirmed_round() > kMostOpenRounds) {
    KS_PROBE("council: leader fell behind");
    behind_until_ = now + renewal_interval(context_.settings.lease);
  }
  const size_t doubted = count_doubted();
  strain_ = measure_strain(doubted);
  // When many renewals are late at once, probing them all would bury the answers.
  auto room = static_cast<ptrdiff_t>(std::max(kCrowd, contacts_.size() / 8) - doubted);
  for (auto next = contacts_.begin(); next != contacts_.end();) {
    auto& [node, contact] = *next;
    if (now - contact.heard_at > kApplicantMemory && map.find(node) == nullptr) {
      next = contacts_.erase(next);
      continue;
    }
    const bool is_late = now - contact.heard_at > overdue && !contact.silent && !contact.doubted_since;
    if (is_late && room-- > 0) doubt(node, "its renewals stopped");
    check(node, contact);
    ++next;
  }
  call_configured_addresses();
}

void Roster::check(NodeId node, Contact& contact) {
  const Time now = context_.now();
  if (is_behind()) {
    if (!contact.silent) contact.doubted_since.reset();
    if (contact.hello) return;
  }
  const Duration doubted_for = now - contact.doubted_since.value_or(now);
  if (!contact.silent && doubted_for >= kProbeTime + strain_) {
    contact.silent = true;
    // Nobody has been watching its ward.
    doubt(ward_of(ledger_.map(), node), "it fell silent with its watcher");
  }
  const bool wanted = contact.doubted_since || contact.silent || !contact.hello;
  if (!wanted || contact.replaced || now < contact.probe_at) return;
  context_.post.send(contact.address, answer(Answer::Kind::Probe, node));
  // A node that comes back speaks first, so probes of one that stays away can be rare.
  const bool long_gone = now - contact.heard_at > kApplicantMemory;
  const Duration slow = kSlowProbe + retry_interval(contacts_.size(), context_.settings.lease) - kQuickRetry;
  const bool in_doubt = contact.doubted_since && !contact.silent;
  const Duration quick = doubted_for < kProbeTime && strain_ < kProbeTime ? kLeaderTick : slow;
  contact.probe_at = now + (in_doubt ? quick : long_gone ? 5 * slow : slow);
}

// A new agent at a configured address must hear of this council before it thinks of founding one. A voter
// that is not yet a member, this leader included, may have no other way to find it.
void Roster::call_configured_addresses() {
  if (context_.now() < call_at_) return;
  call_at_ = context_.now() + kSlowProbe;
  std::vector<Address> addresses = context_.configured;
  for (const Voter& voter : raft_.log().voters()) {
    if (!context_.is_configured(voter.address)) addresses.push_back(voter.address);
  }
  for (const Address& address : addresses) {
    const auto member = member_at_.find(address);
    if (member != member_at_.end() && contacts_.at(member->second).responsive()) continue;
    context_.post.send(address, answer(Answer::Kind::Probe, kNoNode));
  }
}

}  // namespace keyspan::council
