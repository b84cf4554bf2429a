#include "pages/hot/remote_executor.h"

#include "base/check.h"
#include "base/probe.h"

namespace keyspan::pages {
namespace {

constexpr Duration kVisitMemory = 1s;
constexpr int kClockTolerance = 64;  // the shard's clock may lose one part in this many

}  // namespace

RemoteExecutor::RemoteExecutor(const Settings& settings, const CacheOptions& options, const Clock& clock,
                               Memory& memory, Holdings& holdings, DwellTimes& holds, Outbox& outbox,
                               Pins& pins, CacheStats& stats)
    : settings_(settings),
      options_(options),
      clock_(clock),
      memory_(memory),
      holdings_(holdings),
      holds_(holds),
      outbox_(outbox),
      pins_(pins),
      stats_(stats) {}

// A shard declines an execution unless it has answered the node lately. A store that may be in vain is worth
// a second try, for which the refusal is such an answer.
bool RemoteExecutor::may_visit_unpinned(const Fault& fault) const {
  if (!options_.pin || !fault.may_exec_remotely) return false;
  if (fault.may_be_in_vain) return true;
  if (!sections_.should_visit(fault)) return false;
  const auto heard = heard_.find(home_of(fault));
  return heard != heard_.end() && clock_.now() - heard->second.at < kLongestExecution * 3 / 4;
}

bool RemoteExecutor::choose(Fault& fault) {
  fault.may_exec_remotely &= options_.pin;
  const Time now = clock_.now();
  sweep(now);
  if (!fault.may_exec_remotely || !may_divert(fault)) return false;
  const Holding* holding = holdings_.find(ExtentId::of(fault.segment, fault.page));
  const unsigned place = place_of(fault.page);
  if (holding != nullptr && holding->allowing(fault.access).has(place)) return false;
  if (fault.may_be_in_vain) return true;
  if (!pins_.has(fault)) return holding == nullptr || !holding->asked().has(place);
  const bool walks = walks_.on_fault(fault, now);
  if (pins_.take_copy(fault)) {
    fault.wants_copy = true;
    fault.may_exec_remotely = false;
    return false;
  }
  if (walks) {
    KS_PROBE("pages: a walk takes a pinned page");
    fault.may_exec_remotely = false;
    return false;
  }
  if (!pace_of(fault).on_fault(fault, now)) return true;
  KS_PROBE("pages: a burst takes a pinned page");
  fault.may_exec_remotely = false;
  fault.in_burst = true;
  return false;
}

bool RemoteExecutor::divert(Fault& fault) {
  const bool visits = choose(fault);
  if (!pins_.has(fault)) sections_.on_fault(fault, visits);
  if (!visits) return false;
  fault.must_be_brief = !pins_.has(fault) && !fault.may_be_in_vain;
  ++stats_.faults;
  memory_.begin_remote_exec(fault);
  return true;
}

void RemoteExecutor::end_interval(uint32_t thread) {
  sections_.end(thread);
  walks_.forget(thread);
}

Pace& RemoteExecutor::pace_of(const Fault& fault) {
  Pace& pace = paces_.try_emplace(fault.thread, fault.segment, fault.page).first->second;
  if (!pace.follows(fault)) pace = Pace(fault.segment, fault.page);
  return pace;
}

void RemoteExecutor::on_grant(const Holding& holding, const Moment& moment) {
  heard_[holding.shard] = {moment, clock_.now()};
  for (const Fault& fault : holding.faults) {
    walks_.on_answer(fault.thread, clock_.now());
    if (fault.in_burst) pace_of(fault).on_fetched(clock_.now());
  }
}

void RemoteExecutor::sweep(Time now) {
  if (now < next_sweep_) return;
  next_sweep_ = now + kVisitMemory;
  pins_.forget_before(now - kVisitMemory);
  absl::erase_if(paces_, [&](const auto& entry) { return now > entry.second.last_seen() + kVisitMemory; });
}

void RemoteExecutor::on_pinned(Holding& holding, const PageSet& pages, const Moment& moment) {
  if (pages.none()) return;
  const Time now = clock_.now();
  heard_[holding.shard] = {moment, now};
  std::erase_if(holding.faults, [&](const Fault& fault) {
    if (!fault.may_exec_remotely || !pages.has(place_of(fault.page))) return false;
    pins_.confirm(fault, now);
    paces_.erase(fault.thread);
    holds_.answered(fault, now);
    holds_.passes().on_mapped(fault, {}, fault.access, now);
    memory_.begin_remote_exec(fault);
    return true;
  });
}

ShardId RemoteExecutor::home_of(const Fault& fault) const {
  return shard_of(settings_, ExtentId::of(fault.segment, fault.page));
}

void RemoteExecutor::send(const Fault& fault, RemoteExecution execution) {
  KS_CHECK(execution.well_formed());
  ++stats_.remote_execs;
  open_[++last_token_] = fault;
  const bool may_park = x86::has_loop(execution.program);
  if (may_park) parkable_[last_token_] = clock_.now() + kLongestPark;
  const bool stores = execution.stores();
  const Heard heard = heard_[home_of(fault)];
  if (execution.variables_read) {
    const Duration since = *execution.variables_read - heard.at;
    execution.variables_read = heard.moment.time + since - abs(since) / kClockTolerance;
  }
  const RemoteExec exec{.token = last_token_,
                        .segment = fault.segment,
                        .page = fault.page,
                        .execution = std::move(execution),
                        .may_park = may_park,
                        .waiting_since = pace_of(fault).waiting_since(),
                        .heard = heard.moment,
                        .under_lock = !pins_.has(fault)};
  stores ? outbox_.send_after_deaths(home_of(fault), exec) : outbox_.send(home_of(fault), exec);
}

void RemoteExecutor::end_parking(Token token) {
  const Fault& fault = open_.at(token);
  if (parkable_.erase(token) > 0)
    outbox_.send(home_of(fault), Unpark{ExtentId::of(fault.segment, fault.page), token});
}

void RemoteExecutor::cancel(uint32_t thread) {
  for (const auto& [token, fault] : open_) {
    if (fault.thread == thread)
      outbox_.send(home_of(fault), Unpark{ExtentId::of(fault.segment, fault.page), token, true});
  }
}

void RemoteExecutor::tick() {
  while (next_deadline() <= clock_.now()) end_parking(parkable_.begin()->first);
}

void RemoteExecutor::on_result(const RemoteExecResult& result) {
  Fault fault = open_.at(result.token);
  if (result.effect.stored) fault.access = Access::Write;
  pins_.on_result(fault, result, clock_.now());
  if (result.registers) {
    heard_[home_of(fault)] = {result.moment, clock_.now()};
    pace_of(fault).on_result(result, clock_.now());
  } else if (fault.may_be_in_vain && result.moment.time != Time()) {
    heard_[home_of(fault)] = {result.moment, clock_.now()};
    fault.may_be_in_vain = false;  // it only came too late, and is not one of its sleeper's few stores
  }
  walks_.on_answer(fault.thread, clock_.now());
  if (result.waiting_since || result.awaited) walks_.forget(fault.thread);
  sections_.on_result(fault.thread, result.effect.stored && result.contended);
  if (!result.registers) sections_.on_fault(fault, false);
  open_.erase(result.token);
  parkable_.erase(result.token);
  memory_.end_remote_exec(fault, result.registers);
}

void RemoteExecutor::on_shard_lost(ShardId shard) {
  std::vector<Token> tokens;
  for (const auto& [token, fault] : open_) {
    if (home_of(fault) == shard) tokens.push_back(token);
  }
  for (Token token : tokens) on_result({token});
}

void RemoteExecutor::clear() {
  sections_ = {};
  walks_ = {};
  pins_ = {};
  paces_.clear();
  heard_.clear();
  open_.clear();
  parkable_.clear();
}

}  // namespace keyspan::pages
