#include "sim/crash_rehearsal.h"

#include <deque>

#include "pages/directory/directory.h"
#include "pages/protocol.h"

namespace keyspan::sim {
namespace {

struct Notices final : Step {
  void notify(const Origin& to, Bytes bytes) override { sent.emplace_back(to, *pages::decode_notice(bytes)); }

  std::deque<std::pair<Origin, pages::Notice>> sent;
};

// Every member of the newest chain has all committed steps, and the last has the fewest others.
std::unique_ptr<Machine> copy_shard(Cluster& cluster, ShardId shard) {
  const Placement& placement = cluster.map().shards[shard];
  const Machine* last = nullptr;
  for (const NodeId id : placement.chain) {
    Agent& agent = cluster.audit().agent(id);
    if (!agent.alive()) continue;
    if (const Machine* copy = agent.node().shards().copy_of(shard, placement.epoch)) last = copy;
  }
  if (last == nullptr) return nullptr;
  std::unique_ptr<Machine> copy = pages::make_directory({shard, cluster.map().settings});
  copy->restore(last->snapshot());
  return copy;
}

std::optional<pages::PageIndex> run_line(Machine& shard, const ClusterMap& map, const Origin& dead,
                                         const pages::ExtentId& extent, Duration delay) {
  Notices step;
  const auto give_back = [&](const Origin& from, const pages::PageSet& pages) {
    shard.apply(from,
                pages::encode_command(pages::Return{.extent = extent, .rights = pages, .dropped = pages}),
                step);
  };
  const Bytes alive = pages::encode_command(pages::Alive{extent});
  shard.apply(dead, alive, step);  // its last word
  std::erase_if(step.sent, [&](const auto& sent) { return sent.first == dead; });
  pages::PageSet too_late = delay > Duration::zero() ? pages::PageSet::all() : pages::PageSet();
  step.moment.time += delay;
  for (const auto& [node, member] : map.members) {
    const Origin other{member.incarnation, node};
    if (other == dead) continue;
    shard.apply(other, alive, step);
    give_back(other, pages::PageSet::all());
  }
  for (; !step.sent.empty(); step.sent.pop_front()) {
    const auto& [to, notice] = step.sent.front();
    if (to != dead && std::holds_alternative<pages::AskAlive>(notice)) shard.apply(to, alive, step);
    const auto* grant = std::get_if<pages::Grant>(&notice);
    if (grant == nullptr) continue;
    const pages::PageSet rights = grant->access == pages::Access::Write ? grant->pages : pages::PageSet();
    if (to != dead) {
      too_late |= rights;
      give_back(to, grant->pages);
    } else if ((rights & too_late).any()) {
      return extent.first_page() + (rights & too_late).next(0);
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<pages::PageIndex> rehearse_crash(Cluster& cluster, const Origin& origin,
                                             const SegmentInfo& segment) {
  const Settings& settings = cluster.map().settings;
  std::vector<pages::PageIndex> lost;
  for (const ShardId shard : pages::shards_of(settings, segment.id, {0, pages::page_count(segment)})) {
    const std::unique_ptr<Machine> copy = copy_shard(cluster, shard);
    if (copy == nullptr) continue;
    Notices step;
    copy->set_standing(origin, Standing::Expelled, step);
    copy->apply({}, pages::encode_command(pages::Inspect{}), step);
    const auto& findings = std::get<pages::Findings>(step.sent.back().second);
    for (const pages::LostPages& run : findings.report.lost) {
      if (run.segment != segment.id || run.writer != origin) continue;
      for (pages::PageIndex page = run.range.first; page < run.range.end(); ++page) lost.push_back(page);
    }
  }
  return lost;
}

std::optional<std::string> saved_copy(Cluster& cluster, const SegmentInfo& segment, pages::PageIndex page) {
  const std::unique_ptr<Machine> copy =
      copy_shard(cluster, pages::shard_of(cluster.map().settings, pages::ExtentId::of(segment.id, page)));
  if (copy == nullptr) return std::nullopt;
  Notices step;
  copy->apply({}, pages::encode_command(pages::ReadSaved{0, segment.id, page}), step);
  std::string saved(std::get<pages::Findings>(step.sent.back().second).report.saved_copy);
  saved.resize(pages::kPageSize);
  return saved;
}

std::optional<std::map<pages::PageIndex, std::string>> rehearse_exact_restore(
    Cluster& cluster, const Origin& origin, const SegmentInfo& segment,
    const std::set<pages::PageIndex>& wanted) {
  const Settings& settings = cluster.map().settings;
  std::map<ShardId, std::unique_ptr<Machine>> copies;
  Notices step;
  const auto ask = [&](ShardId shard, const pages::Command& command) {
    copies.at(shard)->apply({}, pages::encode_command(command), step);
    return std::get<pages::Findings>(step.sent.back().second).report;
  };
  pages::Report evidence;
  for (const ShardId shard : pages::shards_of(settings, 0, {0, UINT64_MAX})) {
    copies[shard] = copy_shard(cluster, shard);
    if (copies[shard] == nullptr) return std::nullopt;
    copies[shard]->set_standing(origin, Standing::Expelled, step);
    merge(evidence, ask(shard, pages::Trace{0, segment, {origin}}));
  }
  const pages::Traces& traces = evidence.traces[origin];
  if (traces.lost_from == kNever || traces.outlasts_lost_stores()) return std::nullopt;
  std::map<pages::PageIndex, std::string> saved;
  for (const pages::PageIndex page : wanted) {
    const ShardId shard = pages::shard_of(settings, pages::ExtentId::of(segment.id, page));
    (saved[page] = std::string(ask(shard, pages::ReadSaved{0, segment.id, page}).saved_copy))
        .resize(pages::kPageSize);
  }
  return saved;
}

std::optional<pages::PageIndex> rehearse_crash_in_line(Cluster& cluster, const Origin& origin,
                                                       const SegmentInfo& segment, Duration delay) {
  for (pages::PageIndex first = 0; first < pages::page_count(segment); first += pages::kExtentPages) {
    const auto extent = pages::ExtentId::of(segment.id, first);
    const std::unique_ptr<Machine> copy =
        copy_shard(cluster, pages::shard_of(cluster.map().settings, extent));
    if (copy == nullptr) continue;
    if (const auto page = run_line(*copy, cluster.map(), origin, extent, delay)) return page;
  }
  return std::nullopt;
}

}  // namespace keyspan::sim
