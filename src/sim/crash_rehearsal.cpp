#include "sim/crash_rehearsal.h"

#include "pages/directory/directory.h"
#include "pages/protocol.h"

namespace keyspan::sim {
namespace {

struct LastNotice final : Step {
  void notify(const Origin& /*to*/, Bytes bytes) override { notice = std::move(bytes); }

  Bytes notice;
};

// Every member of the newest chain has all committed steps, and the last has the fewest others.
const Machine* find_copy(Cluster& cluster, ShardId shard) {
  const Placement& placement = cluster.map().shards[shard];
  const Machine* last = nullptr;
  for (const NodeId id : placement.chain) {
    Agent& agent = cluster.audit().agent(id);
    if (!agent.alive()) continue;
    if (const Machine* copy = agent.node().copy_of(shard, placement.epoch)) last = copy;
  }
  return last;
}

}  // namespace

std::vector<pages::PageIndex> rehearse_crash(Cluster& cluster, const Origin& origin,
                                             const SegmentInfo& segment) {
  const Settings& settings = cluster.map().settings;
  std::vector<pages::PageIndex> lost;
  for (const ShardId shard : pages::shards_of(settings, segment.id, {0, pages::page_count(segment)})) {
    const Machine* original = find_copy(cluster, shard);
    if (original == nullptr) continue;
    const std::unique_ptr<Machine> copy = pages::make_directory({shard, settings});
    copy->restore(original->snapshot());
    LastNotice step;
    copy->set_standing(origin, Standing::Expelled, step);
    copy->apply({}, pages::encode_command(pages::Inspect{}), step);
    const auto findings = std::get<pages::Findings>(*pages::decode_notice(step.notice));
    for (const pages::LostPages& run : findings.report.lost) {
      if (run.segment != segment.id || run.writer != origin) continue;
      for (pages::PageIndex page = run.range.first; page < run.range.end(); ++page) lost.push_back(page);
    }
  }
  return lost;
}

}  // namespace keyspan::sim
