#include "council/membership/recovery.h"

#include <absl/container/btree_set.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "council/membership/pid_ranges.h"

namespace keyspan::council {
namespace {

// Long enough for every survivor that can be reached to speak.
constexpr Duration kRollCall = 1s;
constexpr Duration kAskAgain = 500ms;

// Versions jump to the next multiple of this, so that none is used twice even if some were lost.
constexpr MapVersion kVersionJump = MapVersion{1} << 32;

constexpr Duration kLongWait = 10s;
constexpr size_t kMaxNames = 8;

}  // namespace

State empty_cluster(Context& context, MapVersion version) {
  State state;
  state.map.cluster = context.random() | 1;
  state.map.version = version;
  state.map.settings = context.settings;
  state.map.shards.resize(context.settings.shard_count());
  return state;
}

// The log may be from before the cluster's last restart, and a lone node may be too. A restart carries the
// map's version on, unless it began with blank logs.
ClusterId Recovery::living_cluster() const {
  const ClusterMap& logged = ledger_.map();
  struct Party {
    size_t nodes = 0;
    MapVersion version = 0;
  };
  absl::btree_map<ClusterId, Party> parties;
  size_t answered = 0;
  for (const auto& [node, contact] : roster_.contacts()) {
    if (!contact.responsive()) continue;
    ++answered;
    if (contact.hello->cluster == 0) continue;
    Party& party = parties[contact.hello->cluster];
    party = {party.nodes + 1, std::max(party.version, contact.hello->version)};
  }
  ClusterId living = logged.cluster;
  size_t most = parties[living].nodes;
  for (const auto& [cluster, party] : parties) {
    if (party.nodes <= most || (party.version <= logged.version && 2 * party.nodes <= answered)) continue;
    living = cluster;
    most = party.nodes;
  }
  return living;
}

void Recovery::offer(ClusterMap map) {
  const bool usable = map.cluster == living_cluster() && map.shards.size() == map.settings.shard_count();
  if (!usable || (map.cluster == offered_.cluster && map.version <= offered_.version)) return;
  offered_ = std::move(map);
  // Members that the log does not name have not been called yet.
  for (const auto& [node, member] : offered_.members) {
    if (roster_.find(node) != nullptr) continue;
    context_.post.send(member.address, roster_.answer(Answer::Kind::Probe, kNoNode));
    called_at_ = context_.now();
  }
}

std::optional<State> Recovery::decide() {
  const ClusterMap& map = ledger_.map();
  const ClusterId living = living_cluster();
  NodeId newest = kNoNode;
  MapVersion newest_version = 0;
  // After a forced election the log may not even name the members.
  bool all_accounted_for = ledger_.state().recovery != Mandate::Forced;
  for (const auto& [node, contact] : roster_.contacts()) {
    if (contact.responsive() && contact.hello->cluster == living && contact.hello->version > newest_version) {
      newest = node;
      newest_version = contact.hello->version;
    }
    if (map.find(node) != nullptr && !contact.responsive() && !contact.gone()) all_accounted_for = false;
  }
  const bool waited = context_.now() - called_at_ >= kRollCall;
  if (!all_accounted_for && !waited) return std::nullopt;
  return newest == kNoNode ? reboot(map, waited) : resume(newest, waited);
}

// It has answered, or another agent has from its address.
bool Recovery::is_accounted_for(const Member& member, NodeId node) const {
  if (const Contact* contact = roster_.find(node)) return contact->gone() || contact->responsive();
  return std::ranges::any_of(roster_.contacts(), [&](const auto& other) {
    return other.second.address == member.address && other.second.responsive();
  });
}

// Most voters must say so, since a cluster goes on after a shutdown that reached only a few.
bool Recovery::was_shut_down(const ClusterMap& map) const {
  const Voters& voters = raft_.log().voters();
  const size_t ended = std::ranges::count_if(voters, [&](const Voter& voter) {
    const Contact* contact = roster_.find(voter.node);
    return contact != nullptr && contact->hello && contact->hello->application &&
           map.find(contact->hello->application->shut_down_as) != nullptr;
  });
  return 2 * ended > voters.size();
}

// Whether no member that answers is meant to run on, and all holders of some shard have restarted.
bool Recovery::has_stopped(const ClusterMap& map) const {
  const bool runs_on = std::ranges::any_of(roster_.contacts(), [&](const auto& entry) {
    const Contact& contact = entry.second;
    return contact.responsive() && contact.hello->cluster == map.cluster && !contact.hello->stopping;
  });
  const auto is_gone = [&](NodeId node) {
    const Contact* contact = roster_.find(node);
    if (contact != nullptr && contact->responsive()) return false;
    return map.find(node) == nullptr || is_accounted_for(*map.find(node), node);
  };
  if (runs_on && !was_shut_down(map)) return false;
  return std::ranges::any_of(map.shards, [&](const Placement& placement) {
    return !placement.chain.empty() && std::ranges::all_of(placement.chain, is_gone);
  });
}

void Recovery::wait_for(std::vector<std::string> missing, bool waited) {
  if (!waited) return;
  const size_t count = missing.size();
  std::ranges::sort(missing);
  missing.resize(std::min(count, kMaxNames));
  obstacle_ = fmt::format(
      "the cluster waits for {} node(s) that may still hold objects ({}{}); start their agents, or force a "
      "recovery if they are gone",
      count, fmt::join(missing, ", "), count > kMaxNames ? ", ..." : "");
}

std::optional<State> Recovery::resume(NodeId newest, bool waited) {
  const Contact& survivor = *roster_.find(newest);
  const auto version_of = [&](const ClusterMap* map) {
    return map->cluster == survivor.hello->cluster ? map->version : 0;
  };
  // After a forced election the log's last change may be one that was never committed. Members may then have
  // another map of that version, and theirs is the true one.
  const bool doubts_log = ledger_.state().recovery == Mandate::Forced && version_of(&ledger_.map()) > 0;
  const bool takes_offer = version_of(&offered_) + (doubts_log ? 1 : 0) > version_of(&ledger_.map());
  const ClusterMap& best = takes_offer ? offered_ : ledger_.map();
  const MapVersion sure = version_of(&best) - (doubts_log && !takes_offer ? 1 : 0);
  if (survivor.hello->version > sure) {
    if (context_.now() >= ask_at_) {
      context_.post.send(survivor.address, roster_.answer(Answer::Kind::SendMap, newest));
      ask_at_ = context_.now() + kAskAgain;
    }
    return std::nullopt;
  }
  // This election met the running council at a configured address, unless that had learned to do without.
  const auto stays_configured = [&](const auto& entry) {
    return entry.second.stays() && context_.is_configured(entry.second.address);
  };
  if (takes_offer && !is_forced() && std::ranges::none_of(best.members, stays_configured)) {
    KS_PROBE("council: old logs meet a cluster that went on without them");
    obstacle_ =
        "the voters' logs are old, and the cluster has had other voters since; force a recovery if those are "
        "gone";
    return std::nullopt;
  }
  if ((!is_forced() || was_shut_down(best)) && has_stopped(best)) return reboot(best, waited);
  // The logs and a few survivors may all be out of date together.
  std::vector<std::string> missing;
  size_t leased = 0;
  for (const auto& [node, member] : best.members) {
    if (member.incarnation == kNoIncarnation) continue;
    ++leased;
    if (!is_accounted_for(member, node)) missing.push_back(member.name);
  }
  if (!missing.empty() && !waited && takes_offer) return std::nullopt;
  if (2 * missing.size() > leased && !is_forced()) {
    wait_for(std::move(missing), waited);
    return std::nullopt;
  }
  if (takes_offer) KS_PROBE("council: resumed from a survivor's map");
  spdlog::info("council: the cluster lives on, and resumes from map version {}", best.version);
  State state{.map = best, .resumed_from = sure, .departed = ledger_.state().departed};
  state.map.version = state.resumed_at =
      (std::max(best.version, ledger_.map().version) / kVersionJump + 1) * kVersionJump;
  return state;
}

std::optional<State> Recovery::reboot(const ClusterMap& map, bool waited) {
  absl::btree_set<NodeId> holders;
  for (const Placement& placement : map.shards)
    holders.insert(placement.chain.begin(), placement.chain.end());
  // One that holds no shard may still hold a lease, and have programs that see the old cluster's pages.
  for (const auto& [node, member] : map.members) {
    if (member.incarnation != kNoIncarnation) holders.insert(node);
  }
  std::vector<std::string> missing;
  for (const NodeId node : holders) {
    const Member* member = map.find(node);
    if (member == nullptr) continue;
    // One that answers has never held anything, or is stopping.
    if (!is_accounted_for(*member, node)) missing.push_back(member->name);
  }
  if (!missing.empty() && !is_forced()) {
    wait_for(std::move(missing), waited);
    return std::nullopt;
  }
  // An empty or old log may hide a cluster beyond a cut. Its council stopped before this one was elected.
  obstacle_.clear();
  const Duration lease = std::max(context_.settings.lease, map.version != 0 ? map.settings.lease : 0s);
  const bool nothing_came_before = context_.self.first_start && map.version == 0;
  if (context_.now() < started_ + lease + lease_margin(lease) && !nothing_came_before && !is_forced()) {
    if (lease > kLongWait) {
      obstacle_ = fmt::format(
          "the cluster waits {} s for any earlier one's leases to end; force a recovery if no such node runs",
          lease / 1s);
    }
    return std::nullopt;
  }
  if (map.version != 0) {
    KS_PROBE("council: whole cluster rebooted");
    spdlog::info("council: the whole cluster has restarted, and starts with no objects");
  }
  State state = empty_cluster(context_, std::max(map.version, ledger_.map().version) + 1);
  // A large cluster that has equal pid ranges by an earlier default must not lose them to an upgrade.
  uint32_t& pids = state.map.settings.pids_per_node;
  if (map.version != 0 && suits({.pids_per_node = pids}, {.pids_per_node = map.settings.pids_per_node}))
    pids = map.settings.pids_per_node;
  state.map.last_incarnation = resume_rotation(map, state.map.settings);
  return state;
}

}  // namespace keyspan::council
