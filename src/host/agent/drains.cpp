#include "agent/drains.h"

#include <fmt/format.h>

#include "agent/agent.h"
#include "agent/drain_room.h"

namespace keyspan::agent {
namespace {

// A dead node is suspected, expelled and removed, each by a version of the map.
constexpr MapVersion kVersionsOfADeath = 3;

constexpr Duration kAskInterval = 1s;
constexpr Duration kCheckPatience = 5s;  // the command waits meanwhile
constexpr char kNoAnswer[] = "the node does not answer";

// Replies with what `step` makes of a broadcast's answers, or with what it throws.
Broadcast::Reply replying(Broadcast::Reply reply, std::function<Drains::Json(const Drains::Json&)> step) {
  return [reply = std::move(reply), step = std::move(step)](const Drains::Json& answers) {
    try {
      reply(step(answers));
    } catch (const std::runtime_error& error) {
      reply({{"error", error.what()}});
    }
  };
}

const Member& present_member(const ClusterMap& map, NodeId node) {
  const Member* member = map.find(node);
  if (member == nullptr) throw std::runtime_error("the node has just left the cluster: see `keyspan status`");
  return *member;
}

}  // namespace

void Drains::begin(NodeId node, bool shards_only, const Broadcast::Reply& reply) {
  const ClusterMap& map = agent_.node().map();
  const Member& member = *map.find(node);
  if (node != agent_.node().id() && member.suspected && member.incarnation == kNoIncarnation) {
    throw std::runtime_error(fmt::format(
        "{0} does not answer, so it cannot drain. If it will not return, run `keyspan recover forget {0}`",
        member.name));
  }
  if (shards_only || member.draining) return reply(ask_council(node, shards_only));
  const auto check = [this, node, &map](const Json& answers) {
    require_nodes(node, map.settings.copies);
    const Shortfall lacking = bytes_without_room(map, node, answers);
    if (lacking.data > 0) {
      throw std::runtime_error(
          fmt::format("the other nodes have no room for {} MB of the data, so the drain has not begun: add a "
                      "node, or remove objects",
                      ((lacking.data - 1) >> 20) + 1));
    }
    if (lacking.quotas > 0) {
      throw std::runtime_error(fmt::format(
          "the other nodes have no room for {} MB of the key spaces' quotas, so the drain has not "
          "begun: add a node, or lower one with `keyspan space set`",
          ((lacking.quotas - 1) / map.settings.copies >> 20) + 1));
    }
    return ask_council(node, false);
  };
  agent_.broadcast().ask({{"command", "room"}, {"user", 0}, {"leaver", node}}, kCheckPatience,
                         replying(reply, check));
}

void Drains::cancel(NodeId node, const Broadcast::Reply& reply) {
  const auto call_off = [this, node](const Json& answers) -> Json {
    const Member& member = present_member(agent_.node().map(), node);
    if (!answers.empty() && answers.front().value("is_ending", false))
      throw std::runtime_error(
          fmt::format("the agent of {} has been stopped: start it again once it has ended", member.name));
    agent_.node().council().cancel_drain(node);
    if (const auto found = drains_.find(node); found != drains_.end() && !member.draining)
      found->second.called_off = true;
    return {{"name", member.name}, {"draining", member.draining}};
  };
  agent_.broadcast().ask({{"command", "last-steps"}, {"user", 0}}, kCheckPatience, replying(reply, call_off),
                         node);
}

Drains::Json Drains::ask_council(NodeId node, bool shards_only) {
  const ClusterMap& map = agent_.node().map();
  drains_.insert_or_assign(node, Drain{present_member(map, node), map.version});
  agent_.headway().note();
  council::Participant& council = agent_.node().council();
  shards_only ? council.drain_in_turn(node) : council.drain(node);
  return progress(node, shards_only);
}

Drains::Json Drains::progress(NodeId node, bool shards_only) {
  const auto found = drains_.find(node);
  if (found == drains_.end())
    throw std::runtime_error("the agent has been started again, and knows of no drain: see `keyspan status`");
  const Member& member = found->second.last_seen;
  if (found->second.called_off)
    throw std::runtime_error(fmt::format("the drain of {} was called off", member.name));
  if (found->second.drained == false) {
    throw std::runtime_error(fmt::format(
        "{} has left the cluster, but was not seen to finish draining: see `keyspan status`", member.name));
  }

  const ClusterMap& map = agent_.node().map();
  const int copies = copies_on(map, node);
  // An agent that is to be stopped next may be needed by the council to finish the other drains.
  const int awaited = shards_only ? copies_on_draining_nodes(map) : copies;
  const char* obstacle = nullptr;
  if (!member.draining && shards_only && awaited > 0) {
    obstacle = "another node's shards are not moving, and the drain begins when they have";
    // Only a council that renews leases gives turns, and keeps the map up to date.
    if (agent_.serving() && awaits_turn(node)) agent_.headway().note();
  } else if (!member.draining) {
    obstacle = "the council has not answered, and the drain begins when it does";
  } else if (member.suspected) {
    obstacle = kNoAnswer;
  } else if (awaited > 0) {
    obstacle = "shards are not moving";
  } else {
    obstacle = last_obstacle(node, found->second);
  }
  const bool stalled = obstacle != nullptr && agent_.headway().stalled();
  // A stop goes ahead even if it is refused, so it waits for room: the other nodes may be restarting too.
  const bool waits_for_room = shards_only && !stalled && map.members.size() > 1;
  if (!member.draining && !waits_for_room)
    require_nodes(node, shards_only ? map.settings.fewest_copies() : map.settings.copies);
  return {{"id", node},
          {"name", member.name},
          {"is_self", node == agent_.node().id()},
          {"accepted", member.draining},
          {"has_programs", member.incarnation != kNoIncarnation},
          {"copies", copies},
          {"copies_awaited", awaited},
          {"stalled", stalled ? Json(obstacle) : Json()},
          {"drained", found->second.drained.has_value()}};
}

// A turn is sure to come while the council works, unless an earlier loss is still unrepaired.
bool Drains::awaits_turn(NodeId node) const {
  const ClusterMap& map = agent_.node().map();
  const auto answers = [&](NodeId holder) {
    return map.find(holder) != nullptr && !map.find(holder)->suspected;
  };
  const auto is_whole = [&](const Placement& shard) { return std::ranges::all_of(shard.chain, answers); };
  return agent_.node().council().status().leader && answers(node) && !map.find(node)->draining &&
         map.staying_without(node) >= map.settings.fewest_copies() &&
         std::ranges::all_of(map.shards, is_whole);
}

Drains::Json Drains::last_steps() {
  Json steps{{"has_programs", agent_.has_programs()}, {"is_ending", agent_.is_ending()}};
  const pages::Cache& cache = agent_.node().cache();
  const bool exit_awaits_save =
      agent_.server() != nullptr && agent_.server()->holds_exits() && cache.has_unsaved_writes();
  if (agent_.is_saving_last_pages() || exit_awaits_save) steps["saves_confirmed"] = cache.saves_confirmed();
  return steps;
}

// Only programs may take for ever.
const char* Drains::last_obstacle(NodeId node, Drain& drain) {
  if (clock_.now() >= drain.ask_at) {
    drain.ask_at = kNever;
    const auto take = [this, node](const Json& answers) {
      Drain& asked = drains_.at(node);
      asked.ask_at = clock_.now() + kAskInterval;
      const Json steps = answers.empty() ? Json() : answers.front();
      if (std::exchange(asked.last_steps, steps) != steps && !steps.is_null()) agent_.headway().note();
    };
    agent_.broadcast().ask({{"command", "last-steps"}, {"user", 0}}, Headway::kAnswerPatience, take, node);
  }
  if (drain.last_steps.is_null()) return kNoAnswer;
  if (drain.last_steps.contains("saves_confirmed"))
    return "its last pages are not being saved, perhaps because their shards wait for machines";
  if (drain.last_steps.value("has_programs", false)) return nullptr;
  return "the council cannot do without it yet, or does not answer";
}

void Drains::require_nodes(NodeId node, int copies) {
  const int left = agent_.node().map().staying_without(node);
  if (left >= copies) return;
  agent_.node().council().stop_asking_to_drain(node);
  throw std::runtime_error(
      fmt::format("only {} nodes would be left to hold {} copies: add a node first", left, copies));
}

// The council removes a node that answers only when it has drained.
void Drains::on_map_changed() {
  const ClusterMap& map = agent_.node().map();
  for (auto& [node, drain] : drains_) {
    if (const Member* member = map.find(node)) {
      drain.called_off |= drain.last_seen.draining && !member->draining;
      drain.last_seen = *member;
      drain.seen_at = map.version;
      drain.drained.reset();
    } else if (!drain.drained) {
      const Member& last = drain.last_seen;
      drain.drained =
          last.draining && !last.suspected &&
          (last.expulsion == Expulsion::ProgramsGone || map.version - drain.seen_at < kVersionsOfADeath);
    }
  }
}

}  // namespace keyspan::agent
