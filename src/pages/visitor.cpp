#include "pages/visitor.h"

#include "base/check.h"
#include "base/probe.h"

namespace keyspan::pages {
namespace {

constexpr Duration kMemory = 1s;

// A thread that comes back this soon would have found the page still held. One that does so many times in a
// row is in a burst, and takes the page.
constexpr Duration kEager = 250us;
constexpr unsigned kBurst = 12;
constexpr Duration kLongestPause =
    800us;  // within a burst, counting the time to wake the thread and the agent

// A thread that looks at one word this many times more is waiting, and the page would be no use to it.
constexpr unsigned kWaiting = 4;

}  // namespace

Visitor::Visitor(const CacheOptions& options, const Clock& clock, Memory& memory, const Holdings& holdings,
                 Holds& holds, Outbox& outbox, CacheStats& stats)
    : options_(options),
      clock_(clock),
      memory_(memory),
      holdings_(holdings),
      holds_(holds),
      outbox_(outbox),
      stats_(stats) {}

bool Visitor::divert(Fault& fault) {
  fault.may_visit &= options_.pin;
  if (pinned_.empty() || !fault.may_visit) return false;
  const Time now = clock_.now();
  sweep(now);
  const PageKey page(fault.segment, fault.page);
  if (!pinned_.contains(page)) return false;
  const Holding* holding = holdings_.find(ExtentId::of(fault.segment, fault.page));
  if (holding != nullptr && holding->allowing(fault.access).has(place_of(fault.page))) return false;

  Trail& trail = trails_[fault.thread];
  trail.away = trail.page == page ? now - trail.ended : Duration::max();
  if (trail.away < kLongestPause && trail.streak >= kBurst) {
    KS_PROBE("pages: a burst takes a pinned page");
    trail.streak = 0;
    fault.may_visit = false;
    return false;
  }
  ++stats_.faults;
  memory_.begin_visit(fault);
  return true;
}

void Visitor::sweep(Time now) {
  if (now < next_sweep_) return;
  next_sweep_ = now + kMemory;
  absl::erase_if(pinned_, [&](const auto& entry) { return now > entry.second + kMemory; });
  absl::erase_if(trails_, [&](const auto& entry) { return now > entry.second.ended + kMemory; });
}

void Visitor::on_pinned(Holding& holding, const PageSet& pages) {
  if (pages.none()) return;
  const Time now = clock_.now();
  std::erase_if(holding.faults, [&](const Fault& fault) {
    if (!fault.may_visit || !pages.has(place_of(fault.page))) return false;
    pinned_[{fault.segment, fault.page}] = now;
    trails_.erase(fault.thread);
    holds_.answered(fault, now);
    memory_.begin_visit(fault);
    return true;
  });
}

void Visitor::send(ShardId shard, const Fault& fault, Journey journey, Duration worked) {
  KS_CHECK(x86::well_formed(journey.program, journey.registers));
  const size_t place =
      x86::place_in_page(journey.program.front(), journey.registers, journey.page_address).value_or(0);
  Trail& trail = trails_[fault.thread];
  const bool same_page = trail.away != Duration::max();
  const unsigned looks = same_page && !trail.changed && trail.place == place ? trail.looks + 1 : 0;
  const bool eager = same_page && std::min(trail.away, worked) < kEager;
  trail = {.page = {fault.segment, fault.page},
           .place = place,
           .ended = clock_.now(),
           .looks = looks,
           .streak = eager && looks < kWaiting ? trail.streak + 1 : (same_page ? trail.streak / 2 : 0)};

  ++stats_.visits;
  open_[++last_token_] = {fault, shard};
  const bool stores = x86::stores(journey.program);
  const Command visit = Visit{last_token_, fault.segment, fault.page, eager, std::move(journey)};
  stores ? outbox_.send_after_deaths(shard, visit) : outbox_.send(shard, visit);
}

void Visitor::on_visited(const Visited& visited) {
  const auto open = open_.extract(visited.token);
  KS_CHECK(!open.empty());
  const Fault& fault = open.mapped().fault;
  if (visited.registers) {
    Trail& trail = trails_[fault.thread];
    pinned_[{fault.segment, fault.page}] = trail.ended = clock_.now();
    trail.changed = visited.effect.changed;
    if (visited.effect.looping) trail.streak = kBurst;
  } else {
    pinned_.erase({fault.segment, fault.page});
  }
  memory_.end_visit(fault, visited.registers);
}

void Visitor::on_shard_lost(ShardId shard) {
  std::vector<Token> tokens;
  for (const auto& [token, open] : open_) {
    if (open.shard == shard) tokens.push_back(token);
  }
  for (Token token : tokens) on_visited({token});
}

void Visitor::clear() {
  pinned_.clear();
  trails_.clear();
  open_.clear();
}

}  // namespace keyspan::pages
