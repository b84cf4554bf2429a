#include "agent/inspection.h"

#include <array>

#include "model/lazy_segments.h"
#include "sysv/address.h"

namespace keyspan::agent {
namespace {

using Json = nlohmann::json;

constexpr std::array kKinds{"set", "queue", "segment"};
constexpr std::array kAwaited{"increase", "zero", "message", "room"};

Json name_of(NodeId node, const ClusterMap& map) {
  const Member* member = map.find(node);
  return member != nullptr ? Json(member->name) : Json();
}

Json node_of_pid(int32_t pid, const ClusterMap& map) {
  for (const auto& [id, member] : map.members) {
    if (member.pids.contains(pid)) return member.name;
  }
  return {};
}

Json describe(const sysv::ObjectStatus& object, const ClusterMap& map) {
  Json json{
      {"kind", kKinds.at(object.detail.index())},
      {"id", object.header.id},
      {"key", object.header.key},
      {"calls", object.header.calls},
      {"sleeper_count", object.sleeper_count},
  };
  for (NodeId node : map.shards[sysv::shard_of_id(map.settings, object.header.id)].chain) {
    json["chain"].push_back(name_of(node, map));
  }
  for (const sysv::SleeperStatus& sleeper : object.sleepers) {
    json["sleepers"].push_back({
        {"pid", sleeper.pid},
        {"tid", sleeper.tid},
        {"node", name_of(sleeper.origin.node, map)},
        {"awaits", kAwaited.at(static_cast<size_t>(sleeper.awaited))},
        {"which", sleeper.which},
        {"except", sleeper.except},
        {"holder_count", sleeper.holders},
        {"since", sleeper.since},
        {"last_pid", sleeper.last_pid},
        {"last_node", node_of_pid(sleeper.last_pid, map)},
    });
  }
  if (const auto* set = std::get_if<sysv::SetStatus>(&object.detail)) {
    for (const sysv::Holder& holder : set->holders) {
      json["holders"].push_back({
          {"pid", holder.pid},
          {"node", name_of(holder.origin.node, map)},
          {"semaphore", holder.number},
          {"adjustment", holder.adjustment},
      });
    }
  } else if (const auto* queue = std::get_if<sysv::QueueStatus>(&object.detail)) {
    json["half_full"] = 2 * std::max(queue->bytes, queue->messages) >= queue->capacity;
  } else if (const auto* segment = std::get_if<sysv::SegmentStatus>(&object.detail)) {
    json["storage"] = segment->info.id;
    json["lazy"] = is_lazy(segment->info.id);
  }
  return json;
}

}  // namespace

Json describe(const sysv::Listing& listing, const std::map<sysv::KeySpaceId, std::string>& spaces,
              const ClusterMap& map) {
  Json objects = Json::array();
  for (const sysv::ObjectStatus& object : listing.objects) {
    const auto space = spaces.find(object.header.space);
    objects.emplace_back(describe(object, map))["space"] =
        space != spaces.end() ? Json(space->second) : Json();
  }
  return {
      {"objects", std::move(objects)}, {"lost_shards", listing.lost_shards}, {"crowded", listing.crowded}};
}

Json describe(const pages::Report& report, const ClusterMap& map) {
  Json lost = Json::array();
  for (const pages::LostPages& pages : report.lost) {
    lost.push_back({
        {"storage", pages.segment},
        {"first_page", pages.range.first},
        {"pages", pages.range.count},
        {"writer", name_of(pages.writer.node, map)},
    });
  }
  std::map<pages::SegmentId, uint64_t> rest = report.lost_of;
  for (const pages::LostPages& pages : report.lost) rest[pages.segment] -= pages.range.count;
  Json unlisted = Json::array();
  for (const auto& [segment, count] : rest) {
    if (count > 0) unlisted.push_back({{"storage", segment}, {"pages", count}});
  }
  Json hot = Json::array();
  for (const pages::HotPage& page : report.hot) {
    Json nodes = Json::array();
    for (NodeId node : page.nodes) nodes.push_back(name_of(node, map));
    hot.push_back({
        {"storage", page.segment},
        {"page", page.page},
        {"conflicts_per_second", page.conflicts_per_second},
        {"nodes", std::move(nodes)},
        {"pinned", page.pinned},
        {"lodged", false},  // a released name
    });
  }
  return {
      {"saved_pages", report.saved_pages},
      {"lost_pages", report.lost_pages},
      {"lost", std::move(lost)},
      {"hot", std::move(hot)},
      {"more_lost", std::move(unlisted)},
      {"lost_shards", report.lost_shards},
      {"silent_shards", report.silent_shards},
  };
}

}  // namespace keyspan::agent
