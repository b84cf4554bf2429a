#include "agent/activity.h"

#include "agent/agent.h"

namespace keyspan::agent {

namespace {

nlohmann::json describe_times(const programs::Histogram& times) {
  return {{"count", times.count},
          {"seconds", std::chrono::duration<double>(times.total).count()},
          {"buckets", times.buckets}};
}

nlohmann::json describe_calls(const programs::Server* server, std::optional<uint32_t> user) {
  const programs::CallStats stats = server != nullptr ? server->stats(user) : programs::CallStats{};
  nlohmann::json calls;
  for (size_t i = 0; i < programs::kCallNames.size(); ++i)
    calls[std::string(programs::kCallNames[i])] = describe_times(stats[i]);
  return calls;
}

nlohmann::json describe_council(const CouncilNames& names) {
  nlohmann::json addresses = nlohmann::json::array();
  for (const ListedName& name : names.names()) {
    if (!name.address.is_nowhere()) addresses.push_back(to_string(name.address));
  }
  return addresses;
}

}  // namespace

nlohmann::json space_times(Agent& agent) {
  using programs::SpaceTimes;
  nlohmann::json spaces = nlohmann::json::object();
  const auto describe = [&](const std::string& name, const SpaceTimes::Times& times) {
    const auto seconds = [&](SpaceTimes::Kind kind) {
      return std::chrono::duration<double>(times[kind]).count();
    };
    spaces[name] = {{"calls", seconds(SpaceTimes::Calls)},
                    {"pages", seconds(SpaceTimes::Pages)},
                    {"saves", seconds(SpaceTimes::Saves)}};
  };
  if (agent.server() != nullptr) agent.server()->space_times().visit(describe);
  return {{"spaces", std::move(spaces)}};
}

nlohmann::json activity(Agent& agent, uint32_t user) {
  absl::flat_hash_set<int32_t> processes;
  if (agent.server() != nullptr) {
    agent.server()->visit_threads([&](const programs::Wait& thread) {
      if (thread.uid == user) processes.insert(thread.pid);
    });
  }
  return {{"calls", describe_calls(agent.server(), user)}, {"gauges", {{"processes", processes.size()}}}};
}

nlohmann::json activity(Agent& agent) {
  const programs::Server* server = agent.server();
  sysv::Caller* caller = agent.node().caller();
  const pages::CacheStats& pages = agent.node().cache().stats();
  const transport::Transport::Counters network = agent.transport().counters();
  const ClusterMap& map = agent.node().map();
  const node::ShardLoop& shards = agent.node().shards();
  const replication::Budget& budget = shards.budget();
  const auto count_nodes = [&](auto test) {
    return std::ranges::count_if(map.members, [&](const auto& entry) { return test(entry.second); });
  };
  return {
      {"calls", describe_calls(server, std::nullopt)},
      {"faults", describe_times(agent.pager().fault_times())},
      {"council", describe_council(agent.council_names())},
      {"speaks_for_cluster", agent.orphans().is_in_charge()},
      {"saves_for_shutdown", agent.snapshots() != nullptr && agent.snapshots()->saves_for_shutdown()},
      {"counters",
       {
           {"gets_from_loans", caller != nullptr ? caller->keys().hits() : 0},
           {"steps_on_helper", shards.steps_lent()},
           {"page_faults", pages.faults},
           {"page_misses", pages.misses},
           {"page_visits", pages.remote_execs},
           {"pages_fetched", pages.pages_fetched},
           {"pages_saved", pages.pages_saved},
           {"pages_recalled", pages.pages_recalled},
           {"page_moves", pages.moves},
           {"pages_evicted", pages.pages_evicted},
           {"lost_page_faults", pages.lost_faults},
           {"refused_page_faults", pages.refused_faults},
           {"frames_sent", network.frames_sent},
           {"packets_resent", agent.node().links().data_packets_resent()},
           {"tail_probes", agent.node().links().tail_probes()},
           {"bytes_sent", network.bytes_sent},
           {"bytes_received", network.bytes_received},
           {"peers_refused", network.refused},
       }},
      {"gauges",
       {
           {"serving", agent.serving() ? 1 : 0},
           {"processes", server != nullptr ? server->process_count() : 0},
           {"resident_pages", pages.resident_pages},
           {"memory_budget_bytes", budget.limit()},
           {"memory_room_bytes", budget.admission_limit()},
           {"memory_used_bytes", budget.used()},
           {"memory_kept_bytes", budget.kept_for_quotas()},
           {"memory_short", budget.is_short() ? 1 : 0},
           {"memory_rationing", budget.rationing().any() ? 1 : 0},
           {"memory_refused_copies", shards.copies_refused()},
           {"memory_refused_copy_bytes", shards.bytes_refused()},
           {"connections", network.connections},
           {"nodes", map.members.size()},
           {"nodes_suspected", count_nodes([](const Member& member) { return member.suspected; })},
           {"nodes_relieved", count_nodes([](const Member& member) { return member.is_relieved(); })},
           {"nodes_expelled",
            count_nodes([](const Member& member) { return member.incarnation == kNoIncarnation; })},
           {"shards_moving",
            std::ranges::count_if(map.shards, [](const Placement& shard) { return shard.move.has_value(); })},
           {"pages_lost", agent.loss_watch().lost_pages()},
           {"shards_lost", std::ranges::count_if(map.shards, &Placement::lost)},
       }},
  };
}

}  // namespace keyspan::agent
