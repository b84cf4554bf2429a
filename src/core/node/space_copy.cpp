#include "node/space_copy.h"

#include <fmt/format.h>

#include "base/codec.h"
#include "sysv/address.h"

namespace keyspan::node {
namespace {

using ObjectStep = sysv::Copy::Step;
using PageStep = pages::SnapshotOrder::Step;

// A hold may wait for a node that is silent, or for a transfer that has pinned one page and needs the next.
// So it is given up, and the job runs for as long before the next, which may last twice as long.
constexpr Duration kFirstHold = 800ms;
constexpr Duration kLongestHold = 13s;

constexpr char kRemoved[] = "it has been removed or replaced";
constexpr char kShardIsLost[] =
    "a shard is lost, and may have held a part of the space; see `keyspan status`";

}  // namespace

SpaceCopy::SpaceCopy(Node& node, const Clock& clock, SnapshotId id, sysv::Credentials who, Options options,
                     Duration patience, std::function<void(absl::StatusOr<Outcome>)> done)
    : node_(node),
      clock_(clock),
      id_(id),
      who_(std::move(who)),
      options_(std::move(options)),
      give_up_at_(clock.now() + patience),
      done_(std::move(done)),
      longest_hold_(kFirstHold) {
  begin_attempt();
}

void SpaceCopy::tick() {
  if (clock_.now() < next_deadline()) return;
  if (clock_.now() < give_up_at_) return attempt_ ? retry() : begin_attempt();
  fail(holder_ ? fmt::format("no instant came without a SEM_UNDO lock; process {} held one", *holder_)
               : "its shards did not all answer in time; see `keyspan status`, and the agents' logs "
                 "for pinned pages");
}

SpaceCopy::Segments SpaceCopy::segments_in(const Statuses& objects) const {
  Segments found;
  for (const auto& [home, status] : objects) {
    for (const SegmentInfo& segment : status.segments) {
      for (const ShardId shard :
           pages::shards_of(node_.map().settings, segment.id, {0, pages::page_count(segment)}))
        found[shard].push_back(segment);
    }
  }
  return found;
}

void SpaceCopy::begin_attempt() {
  attempt_ = std::make_shared<bool>();
  retry_at_ = kNever;
  ask_objects(ObjectStep::Survey, {}, [this](const Statuses& objects) {
    for (const auto& [shard, segments] : segments_in(objects)) {
      page_shards_.insert(shard);
      for (const SegmentInfo& segment : segments) segments_.insert(segment.id);
    }
    for (const auto& [shard, status] : objects) has_transits_ |= status.has_had_transits;
    flush();
  });
}

// Most of what is unsaved is saved before the pause.
void SpaceCopy::flush() {
  ask_pages(PageStep::Flush, {}, [this](const Answers&) {
    begin_pause();
    options_.unlocked ? bar_locks({}) : hold();
  });
}

// Those that hold a lock may need others before they give it back, so they stay free to take any.
void SpaceCopy::bar_locks(std::vector<int32_t> holders) {
  const bool bars_all = holders.empty();
  ask_objects(ObjectStep::BarLocks, std::move(holders), [this, bars_all](const Statuses& statuses) {
    std::set<int32_t> found;
    for (const auto& [shard, status] : statuses) found.insert(status.holders.begin(), status.holders.end());
    holder_ = found.empty() ? std::nullopt : std::optional(*found.begin());
    found.empty() && bars_all ? hold() : bar_locks({found.begin(), found.end()});
  });
}

// Pages come first, since their saves can wait for a dying process's last call. But a message on its way into
// a segment surely waits for a page.
void SpaceCopy::hold() {
  const auto survey = [this](const auto&...) {
    ask_objects(ObjectStep::Survey, {}, std::bind_front(&SpaceCopy::take_objects, this), sysv::kSpacesShard);
  };
  if (has_transits_)
    return ask_objects(ObjectStep::Hold, {}, [this, survey](const Statuses&) { hold_pages(survey); });
  hold_pages([this, survey] { ask_objects(ObjectStep::Hold, {}, survey); });
}

// A transfer that has pinned one page and needs the next would wait for the hold, and the hold for it. The
// gate takes a word with every node, so it is used only after such a wait.
void SpaceCopy::hold_pages(const std::function<void()>& next) {
  const auto hold = [this, next] {
    is_hold_unanswered_ = true;
    ask_pages(PageStep::Hold, {}, [this, next](const Answers&) {
      is_hold_unanswered_ = false;
      open_gate();
      next();
    });
  };
  if (!is_hold_unanswered_ || !options_.gate) return hold();
  has_closed_gate_ = true;
  options_.gate(segments_, retry_at_ - clock_.now(), [this, attempt = std::weak_ptr(attempt_), hold] {
    if (!attempt.expired()) await_transfers(retry_at_ - longest_hold_ / 4, hold);
  });
}

// Only a page with a write right can be pinned for a transfer into it. But writers may keep coming, as to new
// segments, which have no gate.
void SpaceCopy::await_transfers(Time until, const std::function<void()>& next) {
  ask_pages(PageStep::Flush, {}, [this, until, next](const Answers& answers) {
    const auto had_writers = [](const auto& each) { return each.second.had_writers; };
    std::ranges::any_of(answers, had_writers) && clock_.now() < until ? await_transfers(until, next) : next();
  });
}

void SpaceCopy::open_gate() {
  if (std::exchange(has_closed_gate_, false)) options_.gate(segments_, {}, [] {});
}

// The instant is that of the directory's answer, when every shard is still.
void SpaceCopy::take_objects(const Statuses& directory) {
  const std::optional<sysv::SpaceRecord>& space = directory.at(sysv::kSpacesShard).space;
  if (!space) return fail(kRemoved);
  ask_objects(options_.keeps_still ? ObjectStep::Keep : ObjectStep::Take, {},
              std::bind_front(&SpaceCopy::take_pages, this, *space));
}

void SpaceCopy::take_pages(const sysv::SpaceRecord& space, const Statuses& objects) {
  Outcome outcome{space};
  for (const auto& [shard, status] : objects) {
    if (status.is_forbidden) return fail("it has objects that you may not read, so only root can save it");
    if (options_.unlocked && !status.holders.empty()) holder_ = status.holders.front();
    if (!status.was_held || holder_) return retry();
    if (status.pieces != 0) outcome.shares.push_back({shard, status.pieces});
  }
  const Segments segments = segments_in(objects);
  if (!std::ranges::all_of(segments,
                           [this](const auto& each) { return page_shards_.contains(each.first); })) {
    end_attempt();  // the job is making segments, so the next attempt holds every shard
    const Settings& settings = node_.map().settings;
    for (ShardId shard = settings.object_shards; shard < settings.shard_count(); ++shard)
      page_shards_.insert(shard);
    return begin_attempt();
  }
  retry_at_ = kNever;  // this step ends the holds by itself
  ask_pages(options_.keeps_still ? PageStep::Keep : PageStep::Take, segments,
            [this, outcome](const Answers& answers) mutable {
              for (const auto& [shard, answer] : answers) {
                if (!answer.ok) return retry();
                if (answer.has_lost_pages) return fail("it has lost pages; see `keyspan status`");
                if (answer.pieces != 0) outcome.shares.push_back({shard, answer.pieces, answer.pages});
              }
              end_pause();
              outcome.pause = pause_;
              std::exchange(done_, nullptr)(outcome);
            });
}

void SpaceCopy::begin_pause() {
  paused_at_ = clock_.now();
  retry_at_ = *paused_at_ + longest_hold_;
}

void SpaceCopy::end_pause() {
  if (paused_at_) pause_ = std::max(pause_, clock_.now() - *std::exchange(paused_at_, std::nullopt));
}

void SpaceCopy::end_attempt() {
  if (!std::exchange(attempt_, nullptr)) return;
  end_pause();
  ask_objects(ObjectStep::End, {}, nullptr);
  ask_pages(PageStep::End, {}, nullptr);
}

void SpaceCopy::retry() {
  end_attempt();
  retry_at_ = clock_.now() + longest_hold_;
  longest_hold_ = std::min(2 * longest_hold_, kLongestHold);
}

void SpaceCopy::fail(const std::string& why) {
  open_gate();
  end_attempt();
  std::exchange(done_, nullptr)(absl::FailedPreconditionError(why));
}

void SpaceCopy::ask_objects(ObjectStep step, std::vector<int32_t> holders,
                            std::function<void(const Statuses&)> next, std::optional<ShardId> only) {
  const size_t asked = only ? 1 : node_.map().settings.object_shards;
  const auto hear = [this, asked, attempt = std::weak_ptr(attempt_),
                     next = std::move(next)](const std::vector<sysv::Done>& answers) {
    if (attempt.expired()) return;
    Statuses statuses;
    for (const sysv::Done& answer : answers) {
      if (answer.value < 0) return fail(kRemoved);
      statuses[answer.value] = decode<sysv::CopyStatus>(answer.data).value();
    }
    statuses.size() == asked ? next(statuses) : fail(kShardIsLost);
  };
  node_.caller()->ask(sysv::Copy{0, id_, step, who_, std::move(holders), options_.scope}, only, hear);
}

void SpaceCopy::ask_pages(PageStep step, Segments segments, std::function<void(const Answers&)> next) {
  if (page_shards_.empty()) return next ? next({}) : void();
  std::map<ShardId, pages::SnapshotOrder> orders;
  for (const ShardId shard : page_shards_)
    orders[shard] = {.step = step,
                     .id = id_,
                     .account = account_of(0, who_.space),
                     .segments = std::move(segments[shard])};
  node_.cache().order(std::move(orders), [this, attempt = std::weak_ptr(attempt_),
                                          next = std::move(next)](const pages::Report& report) {
    if (attempt.expired()) return;
    if (report.lost_shards != 0) return fail(kShardIsLost);
    Answers answers;
    for (const auto& [shard, answer] : report.answers)
      answers[shard] = decode<pages::SnapshotAnswer>(answer, Format::Compact).value();
    next(answers);
  });
}

void SpaceCopy::evict(Node& node, std::function<void()> done) {
  const auto unanswered = std::make_shared<size_t>();
  const auto hear = [unanswered, done = std::move(done)](const auto&) {
    if (--*unanswered == 0) done();
  };
  ++*unanswered;
  for (ShardId shard = 0; shard < node.map().settings.shard_count(); ++shard) {
    if (node.shards().bytes_of(shard) == 0) continue;
    ++*unanswered;
    if (node.map().settings.holds_pages(shard)) {
      node.cache().order({{shard, {.step = PageStep::Evict}}}, hear);
    } else {
      node.caller()->ask(sysv::Copy{.step = ObjectStep::Evict}, shard, hear);
    }
  }
  hear(nullptr);
}

void SpaceCopy::read(Node& node, SnapshotId id, ShardId shard, uint64_t piece,
                     std::function<void(Records)> done) {
  if (!node.map().settings.holds_pages(shard)) {
    return node.caller()->ask(
        sysv::ReadCopy{0, id, piece}, shard, [done](const std::vector<sysv::Done>& answers) {
          done(answers.empty() ? std::nullopt : decode<std::vector<snapshot::Record>>(answers.front().data));
        });
  }
  const pages::SnapshotOrder order{.step = PageStep::Read, .id = id, .piece = piece};
  node.cache().order({{shard, order}}, [shard, done = std::move(done)](pages::Report report) {
    const auto answer = decode<pages::SnapshotAnswer>(report.answers[shard], Format::Compact);
    if (!answer || !answer->ok) return done(std::nullopt);
    const pages::ExtentCopy& copy = answer->copy;
    snapshot::Pages saved{copy.extent.segment, copy.extent.index, {}, copy.data.bytes};
    copy.data.pages.for_each([&](unsigned page) { saved.present.at(page / 64) |= uint64_t{1} << page % 64; });
    done(std::vector<snapshot::Record>{std::move(saved)});
  });
}

}  // namespace keyspan::node
