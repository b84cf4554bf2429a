#include "council/roster.h"

#include "base/probe.h"

namespace keyspan::council {
namespace {

// How late a renewal may be before the leader probes unprompted, in case the node's watcher is gone too.
constexpr Duration kRenewalGrace = 300ms;

// Of nodes that are silent, or that have not answered this leader yet.
constexpr Duration kSlowProbe = 100ms;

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
                       .leased_at = now,
                       .forgotten = member.forgotten};
  }
}

Contact* Roster::hear(const Address& from, const Hello& hello) {
  const Time now = context_.now();
  const Duration max_age = 2 * renewal_interval(context_.settings.lease) + kRenewalGrace;
  if (hello.echo.tenure != tenure_ || hello.echo.at < now - max_age) {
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
  if (contact.address != from || (contact.hello && hello.sent < contact.hello->sent)) return nullptr;
  contact.hello = hello;
  contact.heard_at = now;
  contact.doubted_since.reset();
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
  if (contact == nullptr || contact->silent || contact->doubted_since) return;
  contact->doubted_since = context_.now();
  contact->doubt = why;
  contact->probe_at = context_.now();
  check(node, *contact);
}

void Roster::check() {
  const Time now = context_.now();
  const ClusterMap& map = ledger_.map();
  const Duration overdue = renewal_interval(context_.settings.lease) + kRenewalGrace;
  // When many renewals are late at once, probing them all would bury the answers.
  auto room = static_cast<ptrdiff_t>(std::max(kCrowd, contacts_.size() / 8)) -
              std::ranges::count_if(contacts_,
                                    [](const auto& each) { return each.second.doubted_since.has_value(); });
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
  if (contact.doubted_since && now - *contact.doubted_since >= kProbeTime) {
    contact.doubted_since.reset();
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
  contact.probe_at = now + (contact.doubted_since ? kLeaderTick : long_gone ? 5 * slow : slow);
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
