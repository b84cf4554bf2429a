#include "pages/directory/directory.h"

#include <map>
#include <set>

#include "base/check.h"
#include "base/codec.h"
#include "base/planted_bug.h"
#include "base/probe.h"
#include "pages/directory/extent_record.h"
#include "pages/directory/last_effects.h"
#include "pages/directory/page_snapshots.h"
#include "pages/hot/heat.h"

namespace keyspan::pages {
namespace {

// Of each shard, so about 64 GB of segments in all. Past that, pages that were only read do not count as
// resident.
constexpr size_t kMostOnlyRead = 64;

class Directory final : public Machine {
 public:
  explicit Directory(const Birth& birth) : shard_(birth.shard) { state_.lost_at = birth.lost_at; }

  void apply(const Origin& from, const Bytes& bytes, Step& step) override {
    if (is_retired(from)) return;
    std::optional<Command> command = decode_command(bytes);
    if (command) std::visit([&](auto& known) { run(from, std::move(known), step); }, *command);
    if (!snapshots_.empty()) follow_snapshots(step);
    if (checks_every_step) check_invariants();
  }

  void set_standing(const Origin& origin, Standing standing, Step& step) override {
    state_.suspects.erase(origin);
    if (standing == Standing::Expelled) expel(origin, step);
    if (standing == Standing::Suspected) suspect(origin, step);
    if (!snapshots_.empty()) {
      snapshots_.set_standing(origin, standing, step);
      follow_snapshots(step);
    }
    if (checks_every_step) check_invariants();
  }

  void encode_state(Encoder& out) const override { out(state_, snapshots_); }
  void decode_state(Decoder& in) override {
    in(state_, snapshots_);
    snapshots_.share_again(state_.extents);
  }

 private:
  using Extents = std::map<ExtentId, ExtentRecord>;

  struct State {
    MapVersion lost_at = 0;
    GrantNumber last_grant = 0;
    Extents extents;  // an untouched extent has no record
    Heat heat;
    std::map<NodeId, Incarnation> retired;  // each node's last incarnation to have handed pages back
    std::set<Origin> suspects;
    std::set<SegmentId> cleared;  // segments from before the loss, whose pages here have begun again as zeros
    std::map<ExtentId, PageSet>
        only_read;  // resident pages of extents that need no record, for `ipcs` to count
    LastEffects effects;

    KS_FIELDS(lost_at, last_grant, extents, heat, retired, suspects, cleared, only_read, effects)
  };

  void check_invariants() const {
    for (const auto& [id, record] : state_.extents) record.check_invariants();
  }

  bool is_retired(const Origin& origin) const {
    auto found = state_.retired.find(origin.node);
    return found != state_.retired.end() && origin.incarnation <= found->second;
  }

  bool went_with_shard(SegmentId segment, MapVersion born) const {
    return born < state_.lost_at && !state_.cleared.contains(segment);
  }

  ExtentRecord::StepContext context_of(const ExtentId& extent, Step& step) {
    return {extent, step, state_.last_grant, state_.heat, state_.suspects};
  }

  // Ends a change to a record, and returns the one after it.
  Extents::iterator advance(Extents::iterator extent, Step& step) {
    extent->second.set_still(snapshots_.holds(extent->second));
    extent->second.advance(context_of(extent->first, step));
    extent->second.charge(step, extent->second.blank());
    if (!extent->second.blank()) return std::next(extent);
    const PageSet read = extent->second.resident();
    if (read.any() && (state_.only_read.size() < kMostOnlyRead || state_.only_read.contains(extent->first)))
      state_.only_read[extent->first] |= read;
    return state_.extents.erase(extent);
  }

  void expel(const Origin& origin, Step& step) {
    for (auto extent = state_.extents.begin(); extent != state_.extents.end();
         extent = advance(extent, step)) {
      extent->second.expel(origin, step.map_version);
    }
  }

  // Another shard may hear of an expulsion first, and pass on the node's locks. A store of the old holder
  // must not land here after that, so remote executions end with the suspicion, which comes seconds earlier.
  void suspect(const Origin& origin, Step& step) {
    state_.suspects.insert(origin);
    for (auto extent = state_.extents.begin(); extent != state_.extents.end();
         extent = advance(extent, step)) {
      extent->second.decline_remote_execs(origin, context_of(extent->first, step));
    }
  }

  void run(const Origin& from, RemoteExec exec, Step& step) {
    const ExtentId id = ExtentId::of(exec.segment, exec.page);
    const unsigned place = place_of(exec.page);
    const auto is_pinned = [&] { return state_.heat.pinned_pages(id, step.wall).has(place); };
    auto extent = state_.extents.find(id);
    const bool is_welcome = is_pinned() || (exec.under_lock && extent != state_.extents.end() &&
                                            extent->second.has_room_for(place, step));
    if (state_.suspects.contains(from) || !is_welcome) {
      KS_PROBE("pages: a remote execution is declined");
      return step.notify(from, encode_notice(RemoteExecResult{exec.token}));
    }
    extent = state_.extents.try_emplace(id).first;
    if (exec.execution.stores() && !KS_PLANTED_BUG("untraced-store"))
      state_.effects.add(from.incarnation, extent->second.space(), exec.sent);
    const bool contended = !is_pinned() && !extent->second.written_by(from.node).has(place);
    if (contended) state_.heat.count_conflict(id.segment, exec.page, from.node, 1, step.wall);
    extent->second.exec(
        {.origin = from, .exec = std::move(exec), .pinned = is_pinned(), .contended = contended});
    advance(extent, step);
  }

  void run(const Origin& from, const Unpark& unpark, Step& step) {
    auto extent = state_.extents.find(unpark.extent);
    if (extent == state_.extents.end()) return;
    extent->second.unpark(from, unpark.token, step);
    if (unpark.cancels) extent->second.decline_remote_execs(from, context_of(unpark.extent, step));
    advance(extent, step);
  }

  void run(const Origin& from, Request request, Step& step) {
    if (state_.suspects.contains(from)) request.remote_ok = {};
    const ExtentId& id = request.extent;
    if (went_with_shard(id.segment, request.born)) {
      KS_PROBE("pages: request for a lost shard's pages");
      step.notify(from, encode_notice(Refusal{id, {}, request.needed | request.guessed}));
      return;
    }
    auto extent = state_.extents.try_emplace(id).first;
    extent->second.admit(from, request, context_of(id, step));
    const PageSet contended = request.needed & extent->second.conflicts(from, request.access);
    if (contended.any()) {
      // A page that comes with guesses is part of a run, which is better moved, unless writers queue for it.
      const unsigned place = contended.next(0);
      const unsigned weight = (request.guessed.none() ? 1 : 0) + extent->second.writers_waiting_for(place);
      state_.heat.count_conflict(id.segment, id.first_page() + place, from.node,
                                 request.remote_ok.has(place) ? weight : 0, step.wall);
    }
    // Threads that queue for a lock's one page would be quicker at its shard too.
    if (request.needed.none() && !request.patient && request.expected.count() == 1) {
      const unsigned place = request.expected.next(0);
      if (const unsigned rivals = extent->second.writers_waiting_for(place))
        state_.heat.count_conflict(id.segment, id.first_page() + place, from.node, rivals, step.wall);
    }
    if (request.access == Access::Read) {
      state_.heat.count_copies(id, request.needed - request.remote_ok, from, step.wall);
    } else if (request.burst) {
      state_.heat.count_burst(id, request.needed, from, step.wall);
    } else {
      state_.heat.count_moves(id, request.needed - request.remote_ok, step.wall);
    }
    const PageSet pinned = state_.heat.pinned_pages(id, step.wall);
    extent->second.request(from, request, state_.heat.hot_pages(id, step.wall), pinned, context_of(id, step));
    if (pinned.any()) extent->second.turn_away(pinned, context_of(id, step));
    advance(extent, step);
  }

  void run(const Origin& from, const Withdraw& withdraw, Step& step) {
    auto extent = state_.extents.find(withdraw.extent);
    if (extent == state_.extents.end()) return;
    extent->second.withdraw(from, withdraw.pages, context_of(withdraw.extent, step));
    advance(extent, step);
  }

  void run(const Origin& from, const Insist& insist, Step& step) {
    auto extent = state_.extents.find(insist.extent);
    if (extent == state_.extents.end()) return;
    extent->second.insist(from, insist.pages, step.moment);
    advance(extent, step);
  }

  void run(const Origin& from, const Alive& alive, Step& step) {
    auto extent = state_.extents.find(alive.extent);
    if (extent == state_.extents.end()) return;
    extent->second.on_alive(from, alive, step.moment);
    advance(extent, step);
  }

  void run(const Origin& from, const Forewarn& warning, Step& step) {
    auto extent = state_.extents.find(warning.extent);
    if (extent == state_.extents.end()) return;
    extent->second.forewarn(from, state_.heat.hot_pages(warning.extent, step.wall),
                            context_of(warning.extent, step));
  }

  // Saved goes out before any new grant of the same pages, so a node never has two versions in doubt.
  void run(const Origin& from, const Return& returned, Step& step) {
    if (returned.rights.any()) step.notify(from, encode_notice(Saved{}));
    auto extent = state_.extents.find(returned.extent);
    if (extent == state_.extents.end()) return;
    if (returned.changed.any()) state_.effects.add(from.incarnation, extent->second.space(), returned.sent);
    extent->second.take_back(from, returned, step);
    advance(extent, step);
  }

  void run(const Origin& from, const Overtaking& overtaking, Step& step) {
    state_.effects.add(from.incarnation, overtaking.space, overtaking.until);
    step.notify(from, encode_notice(Saved{}));
  }

  // A successor proves that the earlier incarnation was expelled, even if this shard has yet to be told.
  void run(const Origin& from, const HandBack& handed, Step& step) {
    if (handed.incarnation >= from.incarnation) return;
    step.notify(from, encode_notice(Saved{}));
    Incarnation& retired = state_.retired[from.node];
    retired = std::max(retired, handed.incarnation);
    auto extent = state_.extents.find(handed.extent);
    if (extent == state_.extents.end()) return;
    extent->second.expel({handed.incarnation, from.node}, step.map_version);
    if (handed.changed.any()) state_.effects.add(handed.incarnation, extent->second.space(), kNever);
    extent->second.hand_back(from.node, handed, step);
    advance(extent, step);
  }

  void run(const Origin& from, const Clear& clear, Step& step) {
    for (auto& [id, read] : state_.only_read) {
      if (id.segment == clear.segment) read -= id.clip(clear.range);
    }
    auto extent = state_.extents.lower_bound(ExtentId::of(clear.segment, clear.range.first));
    auto end = extent;
    while (end != state_.extents.end() && end->first.segment == clear.segment &&
           end->first.clip(clear.range).any()) {
      ++end;
    }
    step.notify(from, encode_notice(Done{clear.token, static_cast<uint64_t>(std::distance(extent, end))}));
    for (; extent != end; extent = advance(extent, step)) {
      state_.effects.add(from.incarnation, extent->second.space(), clear.sent);
      extent->second.clear(from, clear.token, extent->first.clip(clear.range));
    }
  }

  void run(const Origin& from, const Recover& recover, Step& step) {
    const SegmentId segment = recover.segment.id;
    const WallTime asked_after =
        recover.asked_after.contains(shard_) ? recover.asked_after.at(shard_) : WallTime::min();
    Findings findings{recover.token};
    if (went_with_shard(segment, recover.segment.born)) {
      if (recover.remedy == Remedy::Zeros && state_.lost_at <= recover.asked_at) {
        state_.cleared.insert(segment);
        findings.report.cleared_shards = 1;
        findings.report.rebirths[shard_] = {state_.lost_at};
      } else {
        findings.report.lost_shards = 1;
      }
    }
    for (auto extent = state_.extents.lower_bound({segment, 0});
         extent != state_.extents.end() && extent->first.segment == segment; extent = advance(extent, step))
      extent->second.recover(recover, asked_after, context_of(extent->first, step), findings.report);
    if (findings.report.later_losses != 0) findings.report.clocks[shard_] = step.wall;
    step.notify(from, encode_notice(std::move(findings)));
  }

  void run(const Origin& from, const Trace& trace, Step& step) {
    const SpaceTag space = tag_of(account_of(0, trace.segment.space));
    Findings findings{trace.token};
    for (const auto& [id, record] : state_.extents) {
      if (record.space() == space) record.add_traces(id.segment == trace.segment.id, findings.report);
    }
    for (const Origin& writer : trace.writers)
      findings.report.traces[writer].effects_until = state_.effects.in(writer.incarnation, space);
    findings.report.lost_shards = trace.segment.born < state_.lost_at ? 1 : 0;
    step.notify(from, encode_notice(std::move(findings)));
  }

  // A record may repack itself as it becomes still, so that comes before the copy. Its charge can end a hold.
  void follow_snapshots(Step& step) {
    follow_holds(step);
    snapshots_.advance(state_.extents, step);
    follow_holds(step);
  }

  void follow_holds(Step& step) {
    for (auto extent = state_.extents.begin(); extent != state_.extents.end();)
      extent = extent->second.is_still() == snapshots_.holds(extent->second) ? std::next(extent)
                                                                             : advance(extent, step);
  }

  void run(const Origin& from, const SnapshotOrder& order, Step& step) {
    if (order.step == SnapshotOrder::Step::Insert) {
      snapshots_.answer(from, order.token, {step.admits(order.account)}, step);
      if (!step.admits(order.account)) return;
      const auto extent = state_.extents.try_emplace(order.copy.extent).first;
      extent->second.restore(order.account, order.copy.data);
      advance(extent, step);
      return;
    }
    snapshots_.run(
        from, order, [&](const SegmentInfo& segment) { return went_with_shard(segment.id, segment.born); },
        step);
    for (auto& [id, record] : state_.extents) {
      if (snapshots_.awaits(record)) record.recall_writes(context_of(id, step));
    }
    follow_snapshots(step);
  }

  void run(const Origin& from, const ReadSaved& read, Step& step) {
    Findings findings{read.token};
    const auto extent = state_.extents.find(ExtentId::of(read.segment, read.page));
    if (extent != state_.extents.end()) extent->second.read_saved(place_of(read.page), findings.report);
    step.notify(from, encode_notice(std::move(findings)));
  }

  // Needs no tombstone: a late Request makes a record that goes away when its sender returns the grant.
  void run(const Origin& from, const Free& free, Step& step) {
    for (const SegmentId segment : free.segments) {
      auto extent = state_.extents.lower_bound({segment, 0});
      while (extent != state_.extents.end() && extent->first.segment == segment) {
        extent->second.dismiss_waiters(context_of(extent->first, step));
        extent->second.charge(step, true);
        extent = state_.extents.erase(extent);
      }
      std::erase_if(state_.only_read, [&](const auto& read) { return read.first.segment == segment; });
      state_.cleared.erase(segment);
      state_.heat.forget(segment);
    }
    step.notify(from, encode_notice(Done{free.token}));
  }

  void run(const Origin& /*from*/, const Unwanted& unwanted, Step& step) {
    auto extent = state_.extents.find(unwanted.extent);
    if (extent == state_.extents.end()) return;
    extent->second.discount_grant();
    advance(extent, step);
  }

  void run(const Origin& from, const Count& count, Step& step) {
    Findings findings{count.token};
    for (const SegmentId segment : count.segments) {
      for (auto at = state_.extents.lower_bound({segment, 0});
           at != state_.extents.end() && at->first.segment == segment; ++at)
        findings.report.resident_pages += at->second.resident().count();
      for (auto at = state_.only_read.lower_bound({segment, 0});
           at != state_.only_read.end() && at->first.segment == segment; ++at) {
        const auto record = state_.extents.find(at->first);
        const PageSet counted = record != state_.extents.end() ? record->second.resident() : PageSet();
        findings.report.resident_pages += (at->second - counted).count();
      }
    }
    step.notify(from, encode_notice(std::move(findings)));
  }

  void run(const Origin& from, const Find& find, Step& step) {
    Findings findings{find.token};
    const auto look_in = [&](const auto& extents) {
      for (const auto& [first, end] : find.spans) {
        for (auto at = extents.lower_bound({first, 0}); at != extents.end() && at->first.segment < end;
             ++at) {
          PageIndex& last = findings.report.found[at->first.segment];
          last = std::max(last, at->first.first_page());
        }
      }
    };
    look_in(state_.extents);
    look_in(state_.only_read);
    step.notify(from, encode_notice(std::move(findings)));
  }

  void run(const Origin& from, const Inspect& inspect, Step& step) {
    Report all;
    for (const auto& [id, record] : state_.extents) record.add_to(all, id);
    state_.heat.add_to(all, step.wall);
    all.lost_shards = state_.lost_at != 0 ? 1 : 0;
    if (state_.lost_at != 0) all.rebirths[shard_] = {state_.lost_at, state_.cleared};
    Findings findings{inspect.token};
    merge(findings.report, all);
    step.notify(from, encode_notice(std::move(findings)));
  }

  const ShardId shard_;
  State state_;
  PageSnapshots snapshots_{shard_};
};

}  // namespace

std::unique_ptr<Machine> make_directory(const Birth& birth) { return std::make_unique<Directory>(birth); }

}  // namespace keyspan::pages
