#include "council/membership/membership.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace keyspan::council {
namespace {

constexpr Duration kLongestHold = 60s;

std::string describe_difference(const Settings& ours, const Settings& theirs) {
  std::vector<const char*> names;
  if (ours.copies != theirs.copies) names.push_back("copies");
  if (ours.lease != theirs.lease) names.push_back("lease");
  if (!suits({.pids_per_node = theirs.pids_per_node}, {.pids_per_node = ours.pids_per_node}))
    names.push_back("pids_per_node");
  if (ours.pages != theirs.pages) names.push_back("pages.strict_saves");
  if (ours.object_shards != theirs.object_shards) names.push_back("object_shards");
  if (ours.page_shards != theirs.page_shards) names.push_back("page_shards");
  if (ours.limits != theirs.limits) names.push_back("limits");
  return fmt::format("this node's settings differ from the cluster's ({}); give every node the same ones",
                     fmt::join(names, ", "));
}

}  // namespace

const char* describe(Expulsion expulsion) {
  switch (expulsion) {
    case Expulsion::Silent:
      return "the council did not hear from it for a whole lease";
    case Expulsion::Unreachable:
      return "it and another node cannot reach each other, even through a third";
    case Expulsion::Replaced:
      return "a new agent has taken its address";
    case Expulsion::Forgotten:
      return "an operator told the council to forget it";
    case Expulsion::ProgramsGone:
      return "it reported that its programs are gone";
    case Expulsion::None:
      break;
  }
  return "the council ended its incarnation";
}

void Membership::drain(NodeId node) {
  const Member* member = ledger_.map().find(node);
  if (member != nullptr && !member->draining) to_drain_.insert(node);
}

void Membership::stop(NodeId node) { to_stop_.insert(node); }

void Membership::forget(NodeId node) {
  // The only listed machine can never pass its seat on, so it could neither leave the map nor be admitted
  // again.
  if (node == context_.self.node && context_.configured == std::vector{context_.self.address}) return;
  if (ledger_.map().find(node) != nullptr) roster_.find(node)->forgotten = true;
}

bool Membership::in_favour(const Contact& contact) const {
  return !contact.gone() && context_.now() >= contact.shunned_until;
}

bool Membership::may_renew(const Contact& contact) const {
  return in_favour(contact) && contact.has_map(needed_map_) &&
         (contact.has_map(overdue_map_) || contact.suspected_in == overdue_map_);
}

void Membership::decide(Delta& delta) {
  const ClusterMap& map = ledger_.map();
  hold_expulsions_if_most_are_silent();
  pid_ranges_.begin(map, delta.last_incarnation);
  choose_drains();
  // Every delta goes to every member, so a crowd is let in by the batch.
  const bool door_is_open = roster_.contacts().size() <= kCrowd || context_.now() >= door_opens_at_;
  if (door_is_open)
    door_opens_at_ = context_.now() + retry_interval(roster_.contacts().size(), map.settings.lease) / 2;
  overdue_map_ = 0;
  auto member = map.members.begin();  // every member has a contact, in the same order
  for (auto& [node, contact] : roster_.contacts()) {
    if (member == map.members.end() || member->first != node) {
      if (door_is_open) consider_applicant(node, contact, delta);
      continue;
    }
    std::optional<Member> next = review(node, member->second, contact, delta);
    if (next != member->second) delta.members[node] = std::move(next);
    ++member;
  }
  to_drain_.clear();
  to_keep_.clear();
}

bool Membership::has_turn(NodeId node, const Member& member) {
  const size_t shards = member.draining && !member.suspected ? count_shards(node) : 0;
  if (shards == 0) return false;
  Turn& turn = turns_[node];
  if (turn.shards != shards) turn = {shards, context_.now()};
  return context_.now() - turn.moved_at < kLongestIdleTurn;
}

// A stop goes ahead even if its shards find no room, and the others keep room for one node's or one domain's.
// A domain must go together, or its leavers would hand their shards to each other.
void Membership::choose_stops() {
  const ClusterMap& map = ledger_.map();
  const Time now = context_.now();
  absl::erase_if(turns_, [&](const auto& turn) { return map.find(turn.first) == nullptr; });
  absl::btree_set<std::string> leaving;
  for (const auto& [node, member] : map.members) {
    if (to_drain_.contains(node) || has_turn(node, member)) leaving.insert(member.domain);
  }
  if (!leaving.empty()) {
    next_stop_at_ = now + kPauseBetweenStops;
    leaving_domain_ = leaving.size() == 1 ? std::optional(*leaving.begin()) : std::nullopt;
  }
  for (const NodeId node : std::exchange(to_stop_, {})) {
    const Member* member = map.find(node);
    if (member == nullptr || member->draining) continue;
    if (now >= next_stop_at_) {
      next_stop_at_ = now + kPauseBetweenStops;
      leaving_domain_ = member->domain;
    } else if (member->domain != leaving_domain_ || !can_do_without(member->domain)) {
      continue;
    }
    to_drain_.insert(node);
  }
}

// Even if its stops give up, every shard keeps a copy.
bool Membership::can_do_without(std::string_view domain) const {
  const ClusterMap& map = ledger_.map();
  const auto stays_elsewhere = [&](NodeId node) {
    const Member* member = map.find(node);
    return member != nullptr && member->stays() && member->domain != domain;
  };
  return !domain.empty() && std::ranges::all_of(map.shards, [&](const Placement& placement) {
    return placement.chain.empty() || std::ranges::any_of(placement.chain, stays_elsewhere);
  });
}

void Membership::choose_drains() {
  const ClusterMap& map = ledger_.map();
  // Each asker has checked only its own drain, so together they may be too many.
  const auto keep = [&](int nodes) {
    const auto stays = [&](const auto& entry) {
      return entry.second.stays() && !to_drain_.contains(entry.first);
    };
    while (!to_drain_.empty() && std::ranges::count_if(map.members, stays) < nodes)
      to_drain_.erase(to_drain_.begin());
  };
  keep(map.settings.copies);
  choose_stops();
  keep(map.settings.fewest_copies());  // a stop cannot be refused, and only a drain passes its seat on
}

// When most nodes are silent, and not all in one domain, the fault is more likely the network's or this
// node's than theirs. Those that come back last get some time too. They may be dead all the same, so it has
// an end.
void Membership::hold_expulsions_if_most_are_silent() {
  const Time now = context_.now();
  const Duration lease = ledger_.map().settings.lease;
  int balance = 0;
  absl::btree_set<std::string_view> silent_domains;
  auto contact = roster_.contacts().begin();
  for (const auto& [node, member] : ledger_.map().members) {
    while (contact->first != node) ++contact;
    if (member.incarnation == kNoIncarnation || contact->second.gone()) continue;
    balance += contact->second.silent ? 1 : -1;
    if (contact->second.silent) silent_domains.insert(member.domain);
  }
  if (roster_.is_behind()) no_expulsion_until_ = now + lease;
  if (balance <= 0 || (silent_domains.size() == 1 && is_one_of_several(*silent_domains.begin()))) {
    hold_ends_at_ = kNever;
    return;
  }
  KS_PROBE("council: most nodes silent");
  if (hold_ends_at_ == kNever) {
    spdlog::warn("council: most nodes are silent, so none is expelled for {} s", kLongestHold / 1s);
    hold_ends_at_ = now + kLongestHold;
  }
  if (now < hold_ends_at_) no_expulsion_until_ = now + lease;
}

bool Membership::is_one_of_several(std::string_view domain) const {
  return !domain.empty() && std::ranges::any_of(ledger_.map().members, [&](const auto& entry) {
    return entry.second.domain != domain;
  });
}

void Membership::consider_applicant(NodeId node, Contact& contact, Delta& delta) {
  if (!contact.responsive() || !contact.hello->application) return;
  const Application& application = *contact.hello->application;
  if (!suits(application.settings, ledger_.map().settings)) {
    if (contact.refusal.empty()) {
      contact.refusal = describe_difference(ledger_.map().settings, application.settings);
    }
    return;
  }
  const bool address_taken =
      roster_.has_member_at(contact.address) || std::ranges::any_of(delta.members, [&](const auto& other) {
        return other.second && other.second->address == contact.address;
      });
  if (address_taken) return;
  Member member{.address = contact.address, .name = application.name, .domain = application.domain};
  admit(member, contact, delta);
  if (member.incarnation == kNoIncarnation) return;
  delta.members[node] = std::move(member);
}

std::optional<Member> Membership::review(NodeId node, Member member, Contact& contact, Delta& delta) {
  member.draining = (member.draining || to_drain_.contains(node)) && !to_keep_.contains(node);
  member.forgotten = contact.forgotten;

  // One that still asks for its lease, or has no map, has missed the map that expelled it, and could take no
  // shard.
  const bool unaware =
      !contact.hello || (member.incarnation == kNoIncarnation &&
                         (contact.hello->renew != kNoIncarnation || contact.hello->version == 0));
  const bool suspected = contact.silent || !in_favour(contact) || (member.suspected && unaware);
  const bool was_in_doubt = member.is_in_doubt();
  if (suspected && !member.suspected) {
    spdlog::warn("council: {} is suspected: {}", member.name,
                 contact.replaced    ? describe(Expulsion::Replaced)
                 : contact.forgotten ? describe(Expulsion::Forgotten)
                 : contact.silent    ? contact.doubt
                                     : describe(Expulsion::Unreachable));
  } else if (!suspected && member.suspected) {
    spdlog::info("council: {} answers again", member.name);
  }
  member.suspected = suspected;

  if (member.incarnation != kNoIncarnation) {
    if (contact.hello && contact.hello->ended == member.incarnation)
      member.expulsion = Expulsion::ProgramsGone;
    if (!member.is_in_doubt()) {
      contact.suspected_in = 0;
      return member;
    }
    if (!was_in_doubt) {
      contact.suspected_in = delta.version;
      contact.suspected_at = context_.now();
    }
    if (context_.now() - contact.suspected_at > ledger_.map().settings.lease / 2)
      overdue_map_ = std::max(overdue_map_, contact.suspected_in);
    const Expulsion expulsion = grounds(member, contact);
    if (expulsion == Expulsion::None) return member;
    member.expulsion = expulsion;
    KS_PROBE("council: node expelled");
    needed_map_ = std::max(needed_map_, contact.suspected_in);
    spdlog::warn("council: {} (incarnation {}) is expelled: {}", member.name, member.incarnation,
                 describe(member.expulsion));
    member.incarnation = kNoIncarnation;
    member.pids = {};
    return member;
  }

  const bool drained = member.draining && contact.hello && contact.hello->retired && count_shards(node) == 0;
  // Its agent stops when it leaves the map, which must not cost the council its leader or its quorum.
  const auto can_stop = [&] {
    return contact.replaced || contact.silent || (node != context_.self.node && seating_.can_spare(node));
  };
  if ((drained || contact.gone()) && can_stop()) {
    spdlog::info("council: {} leaves the map", member.name);
    return std::nullopt;
  }
  if (!suspected && contact.hello && contact.hello->vacant) admit(member, contact, delta);
  return member;
}

bool Membership::may_run(const Contact& contact) const {
  const Duration lease = ledger_.map().settings.lease;
  return context_.now() < contact.leased_at + lease + lease_margin(lease);
}

bool Membership::all_that_run_have(MapVersion version) const {
  return std::ranges::all_of(ledger_.map().members, [&](const auto& entry) {
    const Contact& contact = *roster_.find(entry.first);
    return entry.second.incarnation == kNoIncarnation || entry.second.expulsion == Expulsion::ProgramsGone ||
           contact.has_map(version) || !may_run(contact);
  });
}

// An expulsion shows the node's processes dead, and a pipe can take that news to any program. So every node
// that runs programs must first know that the node is in doubt. Its calls then carry that to their homes,
// where they wait for the undo.
Expulsion Membership::grounds(const Member& member, const Contact& contact) const {
  const bool are_gone = member.expulsion == Expulsion::ProgramsGone;
  if ((!are_gone && may_run(contact)) || !all_that_run_have(contact.suspected_in)) return Expulsion::None;
  if (are_gone) return Expulsion::ProgramsGone;
  const Time now = context_.now();
  if (contact.replaced) return Expulsion::Replaced;
  if (contact.forgotten) return Expulsion::Forgotten;
  if (now < contact.shunned_until) return Expulsion::Unreachable;
  return contact.silent && now >= no_expulsion_until_ ? Expulsion::Silent : Expulsion::None;
}

void Membership::admit(Member& member, Contact& contact, Delta& delta) {
  const std::optional<PidRange> pids = pid_ranges_.take(ledger_.map(), delta.last_incarnation);
  if (!pids) {
    contact.refusal = "all pid ranges are taken; restart the cluster with a smaller pids_per_node";
    return;
  }
  member.incarnation = ++delta.last_incarnation;
  member.pids = *pids;
  member.expulsion = Expulsion::None;
  contact.leased_at = context_.now();
  contact.suspected_in = 0;
  contact.hello->vacant = false;
  contact.refusal.clear();
  spdlog::info("council: {} is admitted as incarnation {}", member.name, member.incarnation);
  if (ledger_.map().settings.pids_per_node == kGradedPids && pids->count < Settings{}.pids_per_node) {
    spdlog::warn("council: only {} pids are left for {}; set pids_per_node to divide them evenly",
                 pids->count, member.name);
  }
}

size_t Membership::count_shards(NodeId node) const {
  const auto holds = [&](const Chain& chain) { return std::ranges::find(chain, node) != chain.end(); };
  return std::ranges::count_if(ledger_.map().shards, [&](const Placement& placement) {
    return holds(placement.chain) || (placement.move && holds(placement.move->chain));
  });
}

}  // namespace keyspan::council
