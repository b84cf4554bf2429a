// A set's open offers: which calls may pass them, and what follows their claim or lapse.

#include <algorithm>
#include <functional>

#include "base/check.h"
#include "base/probe.h"
#include "sysv/objects/semaphore_set.h"
#include "sysv/rules.h"

namespace keyspan::sysv {
namespace {

constexpr size_t kMaxLog = 4096;

// An assured offer saves a hop, but costs the head a packet for each node. For a larger crowd that takes
// longer.
constexpr size_t kMostAssured = 384;

// A firm offer saves a hop, but one to a dead node holds the lock until its expulsion. So it needs word from
// that node within so many turns.
constexpr int kTurnsAhead = 2;

constexpr int kMostPassedOver = 16;  // in one look for the next sleepers

// Whether its process's end would take it all back.
bool is_undoable(std::span<const SemOp> ops) {
  return alters(ops) && std::ranges::all_of(ops, [](const SemOp& op) {
           return op.change == 0 || (op.flags & SEM_UNDO) != 0;
         });
}

}  // namespace

bool concerns_one_semaphore(const Control& control) {
  const int command = control.command;
  return command == GETVAL || command == GETPID || command == GETNCNT || command == GETZCNT ||
         command == SETVAL;
}

// ---- Passing ----

const SemaphoreSet::Log* SemaphoreSet::log_of(uint16_t number) const {
  const auto found = logs_.find(groups_.of(number));
  return found == logs_.end() ? nullptr : &found->second;
}

bool SemaphoreSet::in_doubt(const Call& call) const {
  return !unwoken_.empty() ||
         std::ranges::any_of(ops_of(call), [&](const SemOp& op) { return log_of(op.number) != nullptr; });
}

bool SemaphoreSet::commutes(const Call& call) const {
  if (!unwoken_.empty()) return false;
  if (const auto* control = std::get_if<Control>(&call.request))
    return concerns_one_semaphore(*control) && log_of(static_cast<uint16_t>(control->number)) == nullptr;
  if (refusal(call) != 0) return false;
  const std::span<const SemOp> ops = ops_of(call);
  // It becomes a sleeper, which only a spare take can do beside offers.
  if (missed_sleep(call) && (ops.size() > 1 || !in_doubt(call))) return false;
  int64_t reach = 0;
  for (const SemOp& op : ops) reach += std::abs(op.change);

  absl::btree_map<uint16_t, int32_t> moved;
  for (const SemOp& op : ops) {
    const Log* log = log_of(op.number);
    const auto is_spare = [&] {
      return ops.size() == 1 && op.change < 0 && log->back().peer != 0 &&
             !first_in({op.number, Need::Increase}, 0);
    };
    const auto has_room = [&] {  // a lapse replays it all in one step
      return log->size() * ops_of(sleepers().at(log->front().sleeper).call).size() < kMaxLog;
    };
    if (log != nullptr && !(op.change > 0 ? has_room() : is_spare())) return false;
    const int32_t value = semaphores_.value(op.number) + (moved[op.number] += op.change);
    if (op.change == 0 ? value != 0 : value < 0) return false;
    const auto stake = stakes_.find(op.number);
    const int64_t slack = kMaxSemaphoreValue - (stake != stakes_.end() ? stake->second.reach : 0);
    if (value > slack ||
        std::abs(semaphores_.adjustment({call.from, call.subject.undo}, op.number)) + reach > slack)
      return false;
  }
  return true;
}

bool SemaphoreSet::commutes(const Undo& undo) const {
  if (!unwoken_.empty()) return false;
  const auto is_its_own = [&](const Entry& entry) {
    return entry.answered && entry.answered->from == undo.origin &&
           undo.list.value_or(entry.answered->subject.undo) == entry.answered->subject.undo;
  };
  return std::ranges::none_of(semaphores_.adjusted(undo), [&](uint16_t number) { return log_of(number); }) &&
         std::ranges::none_of(logs_,
                              [&](const auto& log) { return std::ranges::any_of(log.second, is_its_own); });
}

// A group must gain no sleeper while it has offers open, or they might never all close.
bool SemaphoreSet::stands_apart(const Call& call) const {
  return std::holds_alternative<Operate>(call.request) && !in_doubt(call);
}

bool SemaphoreSet::needs_several_groups(const Call& call) const {
  if (const auto* control = std::get_if<Control>(&call.request)) return !concerns_one_semaphore(*control);
  const std::span<const SemOp> ops = ops_of(call);
  return std::ranges::any_of(
      ops, [&](const SemOp& op) { return groups_.of(op.number) != groups_.of(ops.front().number); });
}

bool SemaphoreSet::holds_up(const Call& call, const StepContext& context) const {
  if (awaits_suspect(call, context)) return true;
  const auto* control = std::get_if<Control>(&call.request);
  if (control == nullptr || zero_offers_.empty()) return false;
  if (control->command == GETPID) return semaphores_.awaits_signature(static_cast<uint16_t>(control->number));
  return (control->command == IPC_STAT || stat_by_slot(*control) != StatBySlot::No) &&
         otime_ != context.now();
}

// Each group with open offers logs its part of a semop that has been applied. The rest is final.
void SemaphoreSet::record(const Call& call, const StepContext& context) {
  otime_ = context.now();
  if (logs_.empty()) return semaphores_.sign(call);
  const auto part_in = [&](std::deque<Entry>& parts) -> Operate& {
    Call& part = *parts.emplace_back(Entry{0, 0, call}).answered;
    return std::get<Operate>(part.request = Operate{});
  };
  absl::btree_map<SemaphoreGroups::Id, Operate*> parts;
  for (const SemOp& op : ops_of(call)) {
    const auto log = logs_.find(groups_.of(op.number));
    if (log == logs_.end()) {
      semaphores_.sign(op.number, call.subject.pid);
      continue;
    }
    KS_PROBE("sysv: a semop passes an open offer");
    Operate*& part = parts[log->first];
    if (part == nullptr) part = &part_in(log->second);
    part->ops.push_back(op);
    if (op.change > 0) continue;
    KS_PROBE("sysv: a take passes an open offer");
    log->second.back().peer = next_ticket();
  }
}

// ---- Offers ----

void SemaphoreSet::offer(Ticket ticket, int error, const StepContext& context) {
  Sleeper& chosen = sleeper(ticket);
  const std::span<const SemOp> ops = ops_of(chosen.call);
  const Log* open = log_of(ops.front().number);
  if ((open == nullptr || open->empty()) && error == 0 && !chosen.counted && !alters(ops))
    return offer_zero(ticket, context);
  Log& log = logs_[groups_.of(ops.front().number)];
  // A later take's return would show that this one was served, and a stop can still take a parked one back.
  const bool peer = error == 0 && !chosen.call.may_be_parked && is_peer(ops, log);
  // The program acts on a firm offer before the home hears the claim, so no other lapse may cancel it.
  // A counted sleeper's offer is never firm, since a frozen node keeps it unanswered.
  const bool is_certain = error == 0 && (log.empty() || peer) && !chosen.counted && parked().empty() &&
                          !KS_BAD_LUCK_IN(context.step, "sysv: a semop's offer takes the long way");
  if (is_certain && has_just_spoken(chosen, context) && log.empty() && leaves_no_trace(ops)) {
    make_offer(chosen, Firmness::Firm, context);
  } else {
    const bool is_assured = is_certain && (log.empty() || sleepers().size() <= kMostAssured);
    make_offer(chosen, is_assured ? Firmness::Assured : Firmness::Open, context);
  }
  log.push_back({ticket, error, std::nullopt, peer ? chosen.offer.id.number : 0});
}

void SemaphoreSet::visit_next(Line line, const StepContext& context,
                              absl::FunctionRef<void(Ticket)> visit) const {
  int turns = 0;
  int passed_over = 0;
  for (auto next = lines_.lower_bound({line, 0});
       next != lines_.end() && next->first == line && turns < kTurnsAhead && passed_over < kMostPassedOver;
       ++next) {
    const bool has_turn = available(sleepers().at(next->second), context);
    ++(has_turn ? turns : passed_over);
    if (has_turn) visit(next->second);
  }
}

// In a short line, the call itself is the node's word.
void SemaphoreSet::note_arrival(Ticket ticket, const StepContext& context) {
  visit_next(waits_.at(ticket).line, context, [&](Ticket next) {
    if (next == ticket) sleeper(ticket).alive_at = context.step.moment;
  });
}

void SemaphoreSet::probe_next(Line line, const StepContext& context) {
  visit_next(line, context, [&](Ticket ticket) {
    Sleeper& next = sleeper(ticket);
    if (!next.counted && is_undoable(ops_of(next.call))) probe(next, context);
  });
}

void SemaphoreSet::offer_zero(Ticket ticket, const StepContext& context) {
  Sleeper& chosen = sleeper(ticket);
  // Its return could show that a parked sleeper was served too, so the home must be able to hold that back.
  const bool is_witness =
      std::ranges::any_of(parked(), [&](Ticket other) { return sleepers().at(other).counted; });
  make_offer(chosen, is_witness ? Firmness::Open : Firmness::Firm, context);
  zero_offers_.insert(ticket);
  for (const SemOp& op : ops_of(chosen.call))
    semaphores_.reserve_signature(op.number, chosen.offer.id.number);
}

void SemaphoreSet::close_zero_offer(Ticket ticket, const StepContext& context) {
  zero_offers_.erase(ticket);
  const Sleeper& offered = sleeper(ticket);
  const Call& call = offered.call;
  if (offered.stage == Stage::Claimed) {
    for (const SemOp& op : ops_of(call))
      semaphores_.sign_reserved(op.number, offered.offer.id.number, call.subject.pid);
    otime_ = context.now();
    return finish(ticket, 0, {}, context);
  }
  KS_PROBE("sysv: the offer of a zero lapses");
  for (const SemOp& op : ops_of(call)) semaphores_.cancel_signature(op.number, offered.offer.id.number);
  step_in(ticket);
  sleep_or_end(ticket, context);
}

bool SemaphoreSet::has_only_lone_takes(uint16_t number) const {
  const auto stake = stakes_.find(number);
  return !groups_.is_tied(number) && (stake == stakes_.end() || stake->second.others == 0);
}

// With unequal wants, the units of a lapsed offer could have served an older sleeper in this one's place.
bool SemaphoreSet::is_peer(std::span<const SemOp> ops, const Log& log) const {
  const SemOp& op = ops.front();
  if (!has_only_lone_takes(op.number) || (!log.empty() && log.back().peer == 0)) return false;
  const auto least = wants_.lower_bound({{op.number, 0}, 0});
  const auto greater = wants_.lower_bound({{op.number, 1 - op.change}, 0});
  return least == wants_.lower_bound({{op.number, -op.change}, 0}) &&
         (greater == wants_.end() || greater->first.first != op.number);
}

bool SemaphoreSet::has_parked_offer() const {
  return has_offers() &&
         std::ranges::any_of(parked(), [&](Ticket ticket) { return sleepers().at(ticket).has_offer(); });
}

bool SemaphoreSet::awaits_counted_sleeper() const {
  const auto is_counted = [&](const Entry& entry) {
    return !entry.answered && sleepers().at(entry.sleeper).counted;
  };
  const auto has_counted = [&](const auto& log) { return std::ranges::any_of(log.second, is_counted); };
  return counted_ > 0 && (!unwoken_.empty() || std::ranges::any_of(logs_, has_counted));
}

std::vector<SemaphoreSet::Owed> SemaphoreSet::take_due() {
  if (owed_.empty() || awaits_counted_sleeper()) return {};
  return std::exchange(owed_, {});
}

// If its node dies it must not matter whether a firm offer was taken: undo would reverse all of it, and it
// wakes nobody.
bool SemaphoreSet::leaves_no_trace(std::span<const SemOp> ops) const {
  auto occupied = [&](Line line) { return first_in(line, 0).has_value(); };
  auto traceless = [&](const SemOp& op) {
    if (op.change == 0) return true;
    if (op.change > 0) return !occupied({op.number, Need::Increase}) && !may_overflow(op.number);
    return !occupied({op.number, Need::Zero}) && !occupied({op.number, Need::ZeroToAlter});
  };
  return is_undoable(ops) && std::ranges::all_of(ops, traceless) && !occupied({0, Need::Zeros}) &&
         !occupied({0, Need::Anything});
}

void SemaphoreSet::commit(Log& log, const StepContext& context) {
  while (!log.empty() && (log.front().answered || sleeper(log.front().sleeper).stage == Stage::Claimed)) {
    const Entry entry = std::move(log.front());
    log.pop_front();
    if (entry.error == 0) {
      semaphores_.sign(entry.answered ? *entry.answered : sleeper(entry.sleeper).call);
      otime_ = context.now();
    }
    if (!entry.answered) finish(entry.sleeper, -entry.error, {}, context);
  }
}

void SemaphoreSet::close_if_settled(SemaphoreGroups::Id group, const StepContext& context) {
  Log& log = logs_.at(group);
  commit(log, context);
  if (!log.empty()) return;
  logs_.erase(group);
  groups_.untie(group);
  Candidates none;
  wake(none, context);
}

void SemaphoreSet::on_claim(Ticket ticket, const StepContext& context) {
  if (zero_offers_.contains(ticket)) return close_zero_offer(ticket, context);
  const Sleeper& claimant = sleeper(ticket);
  const SemaphoreGroups::Id group = groups_.of(ops_of(claimant.call).front().number);
  Log& log = logs_.at(group);
  const auto own = std::ranges::partition_point(
      log, [&](const Entry& entry) { return entry.peer != 0 && entry.peer < claimant.offer.id.number; });
  if (own == log.begin() || own->peer == 0) return close_if_settled(group, context);
  KS_PROBE("sysv: a claim commits before an earlier one");
  own->answered = claimant.call;
  finish(ticket, 0, {}, context);
}

bool SemaphoreSet::has_lapsed(const Entry& entry) const {
  return !entry.answered && !sleepers().at(entry.sleeper).has_offer();
}

void SemaphoreSet::on_lapse(const StepContext& context) {
  std::vector<Ticket> zeros;
  std::ranges::copy_if(zero_offers_, std::back_inserter(zeros),
                       [&](Ticket ticket) { return !sleeper(ticket).has_offer(); });
  for (Ticket ticket : zeros) close_zero_offer(ticket, context);

  const auto lapsed = std::bind_front(&SemaphoreSet::has_lapsed, this);
  std::vector<std::pair<SemaphoreGroups::Id, size_t>> damaged;
  for (const auto& [group, log] : logs_) {
    const size_t sound = std::ranges::find_if(log, lapsed) - log.begin();
    if (sound < log.size()) damaged.emplace_back(group, sound);
  }
  for (const auto& [group, sound] : damaged) decide_again(group, sound, context);
}

void SemaphoreSet::decide_again(SemaphoreGroups::Id group, size_t kept, const StepContext& context) {
  Log& log = logs_.at(group);
  std::deque<Call> replay;
  std::vector<Ticket> cancelled;
  const auto cancel = [&](const Entry& entry) {
    Sleeper& loser = sleeper(entry.sleeper);
    if (entry.error == 0) semaphores_.revert(loser.call);
    if (loser.has_offer()) {
      KS_PROBE("sysv: a lapse cancels a later semop offer");
      loser.stage = Stage::Asleep;
    }
    step_in(entry.sleeper);
    cancelled.push_back(entry.sleeper);
  };
  for (; log.size() > kept && log.back().peer == 0; log.pop_back()) {
    if (Entry& entry = log.back(); entry.answered) {
      semaphores_.revert(*entry.answered);
      replay.push_front(std::move(*entry.answered));
    } else {
      cancel(entry);
    }
  }
  const auto lapsed = std::bind_front(&SemaphoreSet::has_lapsed, this);
  for (const Entry& peer : log) {
    if (lapsed(peer)) cancel(peer);
  }
  std::erase_if(log, lapsed);
  commit(log, context);

  window_ = replay.empty() ? kWindowAfterLapse : SIZE_MAX;  // a post must follow all the waking before it
  on_return(context);
  for (const Call& call : replay) {
    KS_PROBE("sysv: a semop is replayed after a lapse");
    const bool applied = semaphores_.attempt(call).applied();
    KS_CHECK(applied);
    log.push_back({0, 0, call});
    commit(log, context);
    wake_after(call, context);
  }
  window_ = kWindow;
  close_if_settled(group, context);
  for (Ticket ticket : cancelled) sleep_or_end(ticket, context);
}

}  // namespace keyspan::sysv
