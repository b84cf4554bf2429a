#include "pages/cache/recovery.h"

#include "model/lazy_segments.h"

namespace keyspan::pages {
namespace {

// For shards that have no part of the segment.
constexpr Duration kTracePatience = 10s;

}  // namespace

template <class Fanout>
void Recovery::ask(const std::vector<ShardId>& shards, Fanout command, Time deadline, Done done) {
  command.token = fanouts_.start(shards, deadline, std::move(done));
  for (ShardId shard : shards) outbox_.send(shard, command);
}

std::vector<ShardId> Recovery::shards_with(const SegmentInfo& segment) const {
  return shards_of(settings_, segment.id, {0, page_count(segment)});
}

void Recovery::run(const SegmentInfo& segment, Remedy remedy, Done done) {
  const Recover recover{0, segment, remedy, outbox_.map_version()};
  if (remedy != Remedy::SavedCopyIfExact) {
    return replace(recover, [this, recover, began = clock_.now(), done = std::move(done)](Report report) {
      replace_destroyed(recover, began, std::move(report), done);
    });
  }
  ask(shards_with(segment), Trace{0, segment}, kNever,
      [this, recover, done = std::move(done)](Report losses) {
        std::erase_if(losses.traces, [](const auto& entry) { return entry.second.lost_from == kNever; });
        losses.traces.empty() ? replace(recover, done) : replace_if_exact(recover, losses, done);
      });
}

void Recovery::replace(const Recover& recover, Done done) {
  ask(shards_with(recover.segment), recover, kNever,
      [this, segment = recover.segment, done = std::move(done)](Report report) {
        add_pages_of_lost_shards(report, settings_, segment);
        done(std::move(report));
      });
}

// A second round, for the shards that have spared pages. Each read its clock before now, which tells how
// early by that clock the first round can have begun.
void Recovery::replace_destroyed(Recover recover, Time began, Report first, Done done) {
  if (first.clocks.empty()) return done(std::move(first));
  std::vector<ShardId> shards;
  for (const auto& [shard, time] : first.clocks) {
    shards.push_back(shard);
    recover.asked_after[shard] = time - (clock_.now() - began);
  }
  ask(shards, std::move(recover), kNever,
      [report = std::move(first), done = std::move(done)](const Report& second) mutable {
        report.later_losses -= std::min(report.later_losses, second.lost_pages);
        merge(report, {.lost_pages = second.lost_pages,
                       .lost_shards = second.lost_shards,
                       .recovered = second.recovered});
        done(std::move(report));
      });
}

// A writer may come back between the verdict and the restore, and hand back only some of its pages. So the
// restore is judged once more, when it is final.
void Recovery::replace_if_exact(const Recover& recover, const Report& losses, const Done& done) {
  judge(recover.segment, losses, [=, this](Doubt doubt) {
    if (doubt != Doubt::None) return done({.doubt = doubt});
    replace(recover, [=, this](Report report) {
      if (report.lost_pages == 0) return done(std::move(report));
      judge(recover.segment, losses, [report = std::move(report), done](Doubt late_doubt) mutable {
        report.doubt = late_doubt;
        done(std::move(report));
      });
    });
  });
}

// No shard takes this node's commands before it has expelled those writers, so their effects are all there.
void Recovery::judge(const SegmentInfo& segment, Report losses, std::function<void(Doubt)> done) {
  if (is_lazy(segment.id)) return done(Doubt::Lazy);
  if (losses.traces.contains({})) return done(Doubt::Destroyed);
  Trace trace{0, segment};
  for (const auto& [writer, traces] : losses.traces) trace.writers.push_back(writer);
  ask(shards_of(settings_, 0, {0, UINT64_MAX}), std::move(trace), clock_.now() + kTracePatience,
      [this, evidence = std::move(losses), done = std::move(done)](Report found) mutable {
        std::erase_if(found.traces,
                      [&](const auto& entry) { return !evidence.traces.contains(entry.first); });
        merge(evidence, found);
        done(weigh(evidence));
      });
}

Doubt Recovery::weigh(const Report& evidence) const {
  for (const auto& [writer, traces] : evidence.traces) {
    if (traces.outlasts_lost_stores()) return Doubt::LaterEffects;
  }
  if (evidence.lost_shards != 0) return Doubt::LostShard;
  if (evidence.silent_shards != 0) return Doubt::SilentShard;
  for (const auto& [writer, traces] : evidence.traces) {
    if (traces.lost_elsewhere && outbox_.may_return(writer)) return Doubt::MayReturn;
  }
  return Doubt::None;
}

}  // namespace keyspan::pages
