#include "agent/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>

#include "agent/activity.h"
#include "agent/admin.h"
#include "agent/agent.h"
#include "agent/drain_room.h"
#include "agent/file_search.h"
#include "agent/inspection.h"
#include "agent/process_list.h"

namespace keyspan::agent {
namespace {

using Json = Diagnosis::Json;

constexpr int kPagePatienceMs = 300;  // unless the asker names another
constexpr int kBroadcastPatienceMs = 2000;
constexpr int kMostPatienceMs = 60'000;

sysv::Scope::View view_named(const std::string& name) {
  using View = sysv::Scope::View;
  static const std::map<std::string, View> views{{"everything", View::Everything},
                                                 {"sleepers", View::Sleepers},
                                                 {"outlines", View::Outlines},
                                                 {"segments", View::Segments}};
  const auto view = views.find(name);
  if (view == views.end()) throw std::runtime_error(fmt::format("unknown view {:?}", name));
  return view->second;
}

pages::Report only_of(const absl::flat_hash_set<pages::SegmentId>& segments, pages::Report report) {
  const auto is_foreign = [&](const auto& entry) { return !segments.contains(entry.segment); };
  std::erase_if(report.hot, is_foreign);
  std::erase_if(report.lost, is_foreign);
  report.saved_pages = report.lost_pages = 0;
  std::erase_if(report.lost_of, [&](const auto& entry) { return !segments.contains(entry.first); });
  for (const auto& [segment, count] : report.lost_of) report.lost_pages += count;
  return report;
}

// The user and command of each process that is in a call, by pid.
Json callers(const programs::Server& server, uint32_t user) {
  Json found = Json::object();
  server.visit_threads([&](const programs::Wait& wait) {
    if (wait.cause == programs::Cause::None || (user != 0 && wait.uid != user)) return;
    Json& process = found[std::to_string(wait.pid)];
    if (process.is_null()) process = {{"uid", wait.uid}, {"command", profile::command_of(wait.host_pid)}};
  });
  return found;
}

}  // namespace

bool Diagnosis::serve(const Json& request, uint32_t user, Reply reply) {
  const std::string command = request.at("command");
  const auto patience = [&](int usual) {
    return std::clamp(request.value("patience_ms", usual), 0, kMostPatienceMs) * 1ms;
  };
  if (user != 0) {
    const Turns::Turn turn = turns_.take(user);
    if (!turn) throw std::runtime_error("too many of your requests are still waiting; try again");
    reply = [turn, reply = std::move(reply)](const Json& answer) { reply(answer); };
  }
  if (command == "health") {
    reply(health(agent_));
  } else if (command == "objects") {
    list_objects(request, user, reply);
  } else if (command == "pages") {
    list_pages(user, patience(kPagePatienceMs), reply);
  } else if (command == "roll-call" || command == "callers") {
    agent_.broadcast().ask({{"command", command}, {"user", user}}, patience(kBroadcastPatienceMs), reply);
  } else if (command == "processes") {
    ask_every_node({{"command", command}, {"user", user}}, patience(kBroadcastPatienceMs), reply);
  } else if (command == "node-names") {
    Json names = Json::array();
    for (const auto& [id, member] : agent_.node().map().members) names.push_back(member.name);
    std::sort(names.begin(), names.end());
    reply({{"names", names}});
  } else if (command == "profile") {
    const int window = std::clamp<int>(request.at("window_ms"), 1, profile::kLongestWindow / 1ms);
    ask_every_node({{"command", command}, {"user", user}, {"window_ms", window}},
                   window * 1ms + patience(kBroadcastPatienceMs), reply);
  } else {
    return false;
  }
  return true;
}

// The answer names the shards that were too crowded to list, and the asker comes back for a few at a time.
// Only root may have everything in one piece, by naming no view.
void Diagnosis::list_objects(const Json& request, uint32_t user, const Reply& reply) {
  node::Node& node = agent_.node();
  KeySpaces& spaces = agent_.key_spaces();
  const auto shards = request.value("shards", std::vector<ShardId>());
  const auto holds_pages = [&](ShardId shard) { return shard >= node.map().settings.object_shards; };
  if (shards.size() > sysv::Scope::kShardsInPart || std::ranges::any_of(shards, holds_pages))
    throw std::runtime_error("too many shards, or one that holds no objects");
  sysv::Scope scope{view_named(request.value("view", "everything")), user};
  if (shards.empty() && (user != 0 || request.contains("view"))) scope.most = sysv::Scope::kMostFromEach;
  const auto answer = [&node, &spaces, reply](const sysv::Listing& listing) {
    spaces.name(listing, [&node, listing, reply](const KeySpaces::Names& names) {
      reply(describe(listing, names, node.map()));
    });
  };
  node.caller()->inspect(answer, scope, shards);
}

void Diagnosis::list_pages(uint32_t user, Duration patience, const Reply& reply) {
  if (!agent_.serving()) throw std::runtime_error("this node is not serving: see `keyspan status`");
  node::Node& node = agent_.node();
  node.cache().inspect(patience, [&node, user, reply](const pages::Report& report) {
    if (user == 0 && report.rebirths.empty()) return reply(describe(report, node.map()));
    const auto whole = std::make_shared<pages::Report>(report);
    const auto own = std::make_shared<absl::flat_hash_set<pages::SegmentId>>();
    const auto take = [&node, whole, own](const sysv::Listing& part) {
      for (const sysv::ObjectStatus& object : part.objects) {
        const SegmentInfo& segment = std::get<sysv::SegmentStatus>(object.detail).info;
        own->insert(segment.id);
        pages::add_pages_of_lost_shards(*whole, node.map().settings, segment);
      }
    };
    node.caller()->inspect_in_parts({sysv::Scope::View::Segments, user}, take,
                                    [&node, whole, own, user, reply] {
                                      if (user == 0) return reply(describe(*whole, node.map()));
                                      Json pages = describe(only_of(*own, *whole), node.map());
                                      pages["saved_pages"] = nullptr;
                                      reply(pages);
                                    });
  });
}

// A node that gives no answer gets null.
void Diagnosis::ask_every_node(const Json& question, Duration patience, const Reply& reply) {
  agent_.broadcast().ask(question, patience, [&node = agent_.node(), reply](Json answers) {
    for (const auto& [id, member] : node.map().members) answers.emplace(member.name, nullptr);
    reply(answers);
  });
}

void Diagnosis::answer(const Json& question, const Reply& reply) {
  const std::string command = question.at("command");
  const uint32_t user = question.at("user");
  if (command == "roll-call") return reply(user == 0 ? activity(agent_) : activity(agent_, user));
  if (command == "headway")
    return reply({{"id", agent_.node().id()}, {"pieces_copied", agent_.node().shards().pieces_copied()}});
  if (command == "last-steps") return reply(agent_.drains().last_steps());
  if (command == "room") return reply(describe_room(agent_.node(), question.at("leaver")));
  if (command == "who-stays") return reply(agent_.last_copies().answer(question));
  if (command == "shutdown") {
    agent_.on_shutdown_ordered(question.at("is_saved"));
    return reply({{"id", agent_.node().id()}});
  }
  if (command == "file") return agent_.file_search().answer(question, reply);
  if (command == "stray-pids") {
    agent_.stray_pids().hear(question);
    return reply(Json::object());
  }
  if (command == "orphans") return reply(agent_.orphans().attached_here());
  if (agent_.server() == nullptr) return reply(Json::object());
  if (command == admin::kWritePartCommand) return agent_.snapshots()->write_part(question, reply);
  if (command == "close-gate") {
    for (const pages::SegmentId segment : question.at("segments"))
      agent_.pager().close_gate(segment, question.at("ms").get<int>() * 1ms);
    return reply(Json::object());
  }
  if (command == "last-pid") return reply({{"pid", agent_.warden()->last_pid()}});
  if (command == "revive")
    return agent_.pager().revive(question.at("segment"), [reply] { reply(Json::object()); });
  if (command == "callers") return reply(callers(*agent_.server(), user));
  if (command == "processes") return agent_.process_lister()->list(user, reply);
  if (command == "pids") {
    // A missing pid is news of a death, so its undo goes first.
    return agent_.process_lister()->list_pids(question.at("space"),
                                              [server = agent_.server(), reply](const Json& pids) {
                                                server->when_settled([reply, pids] { reply(pids); });
                                              });
  }
  if (command == "load") return reply(agent_.spreader()->load(question.at("asker")));
  if (command == "programs") return reply(program_search_.answer(question));
  const auto send = [reply](const profile::Window& window) { reply({{"processes", window}}); };
  if (!agent_.profiler()->record(user, question.at("window_ms").get<int>() * 1ms, send))
    reply(Json::object());
}

}  // namespace keyspan::agent
