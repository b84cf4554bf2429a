#include "pages/cache/remote_executor.h"

#include "base/check.h"
#include "base/probe.h"

namespace keyspan::pages {
namespace {

constexpr Duration kMemory = 1s;
constexpr size_t kHostStride = 5;  // reaches every host, and a near neighbour's late

}  // namespace

RemoteExecutor::RemoteExecutor(const Settings& settings, const CacheOptions& options, const Clock& clock,
                               Memory& memory, Holdings& holdings, Holds& holds, Outbox& outbox,
                               Fetcher& fetcher, CacheStats& stats)
    : settings_(settings),
      options_(options),
      clock_(clock),
      memory_(memory),
      holdings_(holdings),
      holds_(holds),
      outbox_(outbox),
      fetcher_(fetcher),
      stats_(stats) {}

bool RemoteExecutor::divert(Fault& fault) {
  wanted_.erase(fault.thread);
  fault.may_exec_remotely &= options_.pin;
  if (pinned_.empty() || !fault.may_exec_remotely) return false;
  const Time now = clock_.now();
  sweep(now);
  const auto hint = pinned_.find({fault.segment, fault.page});
  if (hint == pinned_.end()) return false;
  if (hint->second.wanted_home) {
    pinned_.erase(hint);
    fault.may_exec_remotely = false;
    return false;
  }
  const Holding* holding = holdings_.find(ExtentId::of(fault.segment, fault.page));
  if (holding != nullptr && holding->allowing(fault.access).has(place_of(fault.page))) return false;

  ++stats_.faults;
  if (const std::optional<Pace::Turn> turn = pace_of(fault).on_fault(fault, now)) {
    ask_for_turn(fault, *turn);
  } else {
    memory_.begin_remote_exec(fault);
  }
  return true;
}

Pace& RemoteExecutor::pace_of(const Fault& fault) {
  const ExtentId extent = ExtentId::of(fault.segment, fault.page);
  Pace& pace = paces_.try_emplace(fault.thread, extent, options_.hold).first->second;
  if (pace.extent() != extent) pace = Pace(extent, options_.hold);
  return pace;
}

void RemoteExecutor::ask_for_turn(Fault fault, const Pace::Turn& turn) {
  KS_PROBE("pages: a burst takes pinned pages");
  ++stats_.misses;
  fault.may_exec_remotely = false;
  Holding& holding = holdings_.get(ExtentId::of(fault.segment, fault.page));
  holding.faults.push_back(fault);
  wanted_[fault.thread] = turn;

  // The page that the thread waits for comes last, so that it wakes to find the others.
  const bool writes = turn.to_write.has(place_of(fault.page));
  for (const Access access : {writes ? Access::Read : Access::Write, writes ? Access::Write : Access::Read}) {
    const PageSet pages =
        (access == Access::Read ? turn.to_read : turn.to_write) - holding.allowing(access) - holding.asked();
    if (pages.none()) continue;
    holdings_.ask(holding, pages, access);
    const MapVersion born = holdings_.attached(fault.segment)->born;
    // A turn writes only pages that the thread has faulted on to write since its last release.
    outbox_.send(holding.shard, Request{.extent = holding.id,
                                        .born = born,
                                        .access = access,
                                        .needed = pages,
                                        .turn = true,
                                        .proven = pages});
  }
}

void RemoteExecutor::on_grant(Holding& holding, const Grant& grant) {
  if (wanted_.empty()) return;
  std::erase_if(holding.faults, [&](const Fault& fault) {
    if (!holding.allowing(fault.access).has(place_of(fault.page))) return false;
    const auto turn = wanted_.extract(fault.thread);
    if (turn.empty()) return false;
    if (grant.access == Access::Write && grant.pages.count() > 1) stats_.moves += grant.pages.count();
    begin_turn(holding, fault, turn.mapped());
    return true;
  });
}

void RemoteExecutor::begin_turn(Holding& holding, const Fault& fault, const Pace::Turn& turn) {
  const Time now = clock_.now();
  pace_of(fault).on_turn(now);
  holds_.keep(holding.id, turn.to_read | turn.to_write, now + turn.length, now);

  const unsigned place = place_of(fault.page);
  const Access access = (turn.to_write & holding.writable).has(place) ? Access::Write : Access::Read;
  const PageSet pages = access == Access::Write ? turn.to_write & holding.writable
                                                : (turn.to_read | turn.to_write) & holding.held;
  fetcher_.expose(holding, fault, pages, access);
  Running running{fault};
  const PageSet watched = turn.to_write & (holding.writable - holding.unfilled);
  for (unsigned next = watched.next(0); next < kExtentPages; next = watched.next(next + 1)) {
    const PageIndex page = holding.id.first_page() + next;
    running.hashes.emplace_back(page, hash_of(memory_.peek(fault.segment, {page, 1})));
  }
  running_.emplace(now + turn.length, std::move(running));

  memory_.resume(fault, holding.id.ranges(pages, place), access);
}

void RemoteExecutor::tick() {
  while (next_deadline() <= clock_.now()) {
    const auto [fault, hashes] = std::move(running_.extract(running_.begin()).mapped());
    const Holding* holding = holdings_.find(ExtentId::of(fault.segment, fault.page));
    PageSet changed;
    for (const auto& [page, hash] : hashes) {
      if (holding != nullptr && holding->open.has(place_of(page)) &&
          hash_of(memory_.peek(fault.segment, {page, 1})) != hash) {
        changed |= PageSet::of(place_of(page));
      }
    }
    pace_of(fault).on_turn_over(changed);
  }
}

void RemoteExecutor::on_release(uint32_t thread) {
  if (const auto pace = paces_.find(thread); pace != paces_.end()) pace->second.forget_writes();
}

void RemoteExecutor::sweep(Time now) {
  if (now < next_sweep_) return;
  next_sweep_ = now + kMemory;
  absl::erase_if(pinned_, [&](const auto& entry) { return now > entry.second.at + kMemory; });
  absl::erase_if(paces_, [&](const auto& entry) { return now > entry.second.last_seen() + kMemory; });
  absl::erase_if(wanted_, [&](const auto& entry) { return !paces_.contains(entry.first); });
}

void RemoteExecutor::on_pinned(Holding& holding, const PageSet& pages) {
  if (pages.none()) return;
  const Time now = clock_.now();
  std::erase_if(holding.faults, [&](const Fault& fault) {
    if (!fault.may_exec_remotely || !pages.has(place_of(fault.page))) return false;
    pinned_[{fault.segment, fault.page}].at = now;
    paces_.erase(fault.thread);
    holds_.answered(fault, now);
    memory_.begin_remote_exec(fault);
    return true;
  });
}

ShardId RemoteExecutor::home_of(const Fault& fault) const {
  return shard_of(settings_, ExtentId::of(fault.segment, fault.page));
}

// Neighbouring pages start from different hosts.
std::optional<ShardId> RemoteExecutor::host_for(const Fault& fault, ShardId home) const {
  const std::array hosts = hosts_of(settings_, fault.segment);
  for (size_t i = 0; i < kHosts; ++i) {
    const ShardId host = hosts[(fault.page + i * kHostStride) % kHosts];
    if (outbox_.can_relieve(host, home)) return host;
  }
  return std::nullopt;
}

void RemoteExecutor::dispatch(const Open& open) {
  x86::stores(open.exec.journey.program) ? outbox_.send_after_deaths(open.shard, open.exec)
                                         : outbox_.send(open.shard, open.exec);
}

void RemoteExecutor::send(const Fault& fault, Journey journey, Duration worked) {
  KS_CHECK(x86::well_formed(journey.program, journey.registers));
  const size_t offset =
      x86::place_in_page(journey.program.front(), journey.registers, journey.page_address).value_or(0);
  const bool eager = pace_of(fault).on_remote_exec(fault.page, offset, worked, clock_.now());

  ++stats_.remote_execs;
  Open& open = open_[++last_token_];
  open = {fault, home_of(fault),
          RemoteExec{last_token_, fault.segment, fault.page, eager, std::move(journey)}};
  const auto hint = pinned_.find({fault.segment, fault.page});
  if (const std::optional<Lodging> lodging = hint == pinned_.end() ? std::nullopt : hint->second.lodging) {
    open.shard = lodging->host;
    open.exec.lodging = lodging;
  } else {
    open.exec.host = host_for(fault, open.shard);
  }
  dispatch(open);
}

void RemoteExecutor::on_redirect(const Redirect& redirect) {
  const Lodging& lodging = redirect.lodge.lodging;
  Open& open = open_.at(redirect.token);
  open.shard = lodging.host;
  open.exec.lodging = lodging;
  pinned_[{lodging.segment, lodging.page}] = {clock_.now(), lodging};
  outbox_.send(lodging.host, redirect.lodge);
  dispatch(open);
}

void RemoteExecutor::on_result(const RemoteExecResult& result) {
  Open& open = open_.at(result.token);
  const Fault fault = open.fault;
  const PageKey page(fault.segment, fault.page);
  const Time now = clock_.now();
  if (result.absence != Absence::None) {
    pinned_[page] = {now};
    open.shard = home_of(fault);
    open.exec.lodging.reset();
    open.exec.bounced = result.absence == Absence::NotYetHere;
    return dispatch(open);
  }
  if (result.registers) {
    pinned_[page].at = now;
    pace_of(fault).on_result(result, now);
  } else if (open.exec.lodging) {
    pinned_[page] = {.at = now, .wanted_home = true};
  } else {
    pinned_.erase(page);
  }
  open_.erase(result.token);
  memory_.end_remote_exec(fault, result.registers);
}

void RemoteExecutor::on_shard_lost(ShardId shard) {
  std::vector<Token> tokens;
  for (const auto& [token, open] : open_) {
    if (open.shard == shard) tokens.push_back(token);
  }
  for (Token token : tokens) on_result({token});
}

void RemoteExecutor::clear() {
  pinned_.clear();
  paces_.clear();
  wanted_.clear();
  running_.clear();
  open_.clear();
}

}  // namespace keyspan::pages
