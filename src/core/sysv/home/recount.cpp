#include "sysv/home/recount.h"

#include <algorithm>

#include "base/check.h"
#include "base/probe.h"
#include "sysv/address.h"
#include "sysv/rules.h"

namespace keyspan::sysv {
namespace {

bool is_stat(const Call& call) {
  const auto* control = std::get_if<Control>(&call.request);
  return control != nullptr && (control->command == IPC_STAT || stat_by_slot(*control) != StatBySlot::No);
}

const Call* call_on_same_segment(const Recount::Held& held, const Call& other) {
  const auto* call = std::get_if<Call>(&held);
  const bool is_same =
      call != nullptr && slot_of(target_of(call->request).id) == slot_of(target_of(other.request).id);
  return is_same ? call : nullptr;
}

}  // namespace

// A stop that the caller could have seen came before its call arrived, so one answer from each node is
// enough.
bool Recount::hold_call(const SemaphoreSet& set, Call& call, const StepContext& context) {
  const auto* control = std::get_if<Control>(&call.request);
  return control != nullptr && (control->command == GETNCNT || control->command == GETZCNT) &&
         hold(call, {set.nodes_with_parked_calls(), set.header.space, call.arrived}, context);
}

bool Recount::hold_call(const Segment& segment, Call& call, const StepContext& context) {
  if (is_stat(call)) return hold_stat(segment, call, context);
  last_counted_.reset();  // the call may bring another node
  if (const Round* barrier = segment.can_be_barred(call) ? barrier_before(call, context) : nullptr) {
    bar(std::move(call), *barrier);
    return true;
  }
  return hold(call, round_for(segment, call, context), context);
}

// A call that shares a round is looked at again afterwards. If that round began too early for it, the next
// one does for all who waited.
bool Recount::hold_stat(const Segment& segment, Call& call, const StepContext& context) {
  const auto open = std::ranges::find_if(waits_, [&](const Wait& wait) {
    return wait.round.binds && wait.round.space == segment.header.space &&
           call_on_same_segment(wait.held.front(), call) != nullptr;
  });
  if (open != waits_.end()) {
    KS_PROBE("sysv: a call shares another's recount");
    open->held.emplace_back(std::move(call));
    return true;
  }
  return !have_all_counted(segment, std::max(call.arrived, segment.changed_at())) &&
         hold(call, {segment.sharers(), segment.header.space, clock_}, context);
}

bool Recount::hold(Call& call, Round round, const StepContext& context) {
  if (!ask(round, context)) return false;
  call.arrived = round.since;
  if (round.binds && call.recounts < UINT8_MAX) ++call.recounts;
  waits_.push_back({{std::move(call)}, std::move(round)});
  return true;
}

void Recount::bar(Call call, const Round& barrier) {
  KS_PROBE("sysv: a call waits behind another's recount");
  auto behind = std::ranges::find_if(waits_, [&](const Wait& wait) {
    return !wait.round.binds && wait.round.since == barrier.since &&
           call_on_same_segment(wait.held.front(), call) != nullptr;
  });
  if (behind == waits_.end())
    behind = waits_.insert(behind, Wait{{}, {barrier.awaited, barrier.space, barrier.since, false}});
  behind->held.emplace_back(std::move(call));
}

bool Recount::have_all_counted(const Segment& segment, Ticket since) {
  if (last_counted_ && last_counted_->segment == segment.info().id && last_counted_->since >= since)
    return true;
  Ticket earliest = UINT64_MAX;
  for (const Origin& sharer : segment.sharers()) {
    const auto found = progress_.find({sharer, segment.header.space});
    earliest = std::min(earliest, found != progress_.end() ? found->second.counted : 0);
  }
  last_counted_ = {segment.info().id, earliest};
  return earliest >= since;
}

Recount::Round Recount::round_for(const Segment& segment, const Call& call,
                                  const StepContext& context) const {
  const auto* control = std::get_if<Control>(&call.request);
  if ((segment.header.mode & SHM_DEST) == 0 ||
      (control == nullptr && !std::holds_alternative<Attach>(call.request)))
    return {};

  // A removed segment exists while anyone maps it, so one node's word is enough.
  Round of_one{{}, segment.header.space, call.arrived, false};
  for (const Origin& sharer : segment.sharers()) {
    if (has_counted(sharer, of_one)) return {};
    if (!context.suspects.contains(sharer) && (of_one.awaited.empty() || sharer == call.from))
      of_one.awaited = {sharer};
  }
  if (!of_one.awaited.empty()) return of_one;
  return {segment.sharers(), segment.header.space, std::max(call.arrived, segment.changed_at())};
}

bool Recount::hold_survey(const Origin& from, const Survey& survey, std::vector<Origin> sharers,
                          const StepContext& context) {
  std::ranges::sort(sharers);
  sharers.erase(std::unique(sharers.begin(), sharers.end()), sharers.end());
  Round round{std::move(sharers), survey.space, stamp()};
  if (!ask(round, context)) return false;
  waits_.push_back({{HeldSurvey{from, survey, round.since}}, std::move(round)});
  return true;
}

bool Recount::has_counted(const Origin& origin, const Round& round) const {
  const auto found = progress_.find({origin, round.space});
  return found != progress_.end() && found->second.counted >= round.since;
}

bool Recount::is_excused(const Origin& origin, const Round& round, const StepContext& context) const {
  return has_counted(origin, round) || (!round.binds && context.suspects.contains(origin));
}

bool Recount::ask(Round& round, const StepContext& context) {
  std::erase_if(round.awaited, [&](const Origin& origin) { return is_excused(origin, round, context); });
  for (const Origin& origin : round.awaited) {
    KS_PROBE("sysv: a command waits for a recount");
    Progress& progress = progress_[{origin, round.space}];
    progress.wanted = std::max(progress.wanted, round.since);
    put_question({origin, round.space}, progress, context);
  }
  return !round.awaited.empty();
}

void Recount::put_question(const Sharer& sharer, Progress& progress, const StepContext& context) const {
  if (progress.asked != 0 || progress.wanted <= progress.counted) return;
  progress.asked = clock_;
  context.tell(sharer.first, 0, AskRecount{sharer.second, clock_, kind_});
}

// Of an older call on the same segment, one of whose rounds has been spoilt.
const Recount::Round* Recount::barrier_before(const Call& call, const StepContext& context) const {
  const auto is_suspect = [&](const Origin& origin) { return context.suspects.contains(origin); };
  const auto barrier = std::ranges::find_if(waits_, [&](const Wait& wait) {
    const Call* held = call_on_same_segment(wait.held.front(), call);
    return held != nullptr && wait.round.binds && held->recounts > 1 && held->entered < call.entered &&
           (context.suspects.empty() || std::ranges::none_of(wait.round.awaited, is_suspect));
  });
  return barrier == waits_.end() ? nullptr : &barrier->round;
}

bool Recount::drop(absl::FunctionRef<bool(const Held&)> is_over) {
  size_t dropped = 0;
  for (Wait& wait : waits_) dropped += std::erase_if(wait.held, is_over);
  std::erase_if(waits_, [](const Wait& wait) { return wait.held.empty(); });
  return dropped > 0;
}

bool Recount::withdraw(const Origin& from, CallId call, const StepContext& context) {
  return drop([&](const Held& each) {
    const auto* held = std::get_if<Call>(&each);
    if (held == nullptr || held->from != from || held->id != call) return false;
    context.reply(*held, -kNeverSlept);
    return true;
  });
}

void Recount::on_answer(const Origin& from, const Recounted& answer, const StepContext& context) {
  const auto found = progress_.find({from, answer.space});
  if (found == progress_.end() || found->second.asked == 0 || found->second.asked != answer.number) return;
  found->second.counted = std::exchange(found->second.asked, 0);
  put_question(found->first, found->second, context);
}

void Recount::expel(const Origin& origin) {
  absl::erase_if(progress_, [&](const auto& entry) { return entry.first.first == origin; });
  drop([&](const Held& each) {
    return std::visit([&](const auto& held) { return held.from == origin; }, each);
  });
  for (Wait& wait : waits_) std::erase(wait.round.awaited, origin);
}

std::vector<Recount::Held> Recount::release(const StepContext& context) {
  std::vector<Held> released;
  for (auto wait = waits_.begin(); wait != waits_.end();) {
    std::vector<Origin>& awaited = wait->round.awaited;
    while (!awaited.empty() && is_excused(awaited.back(), wait->round, context)) awaited.pop_back();
    if (!awaited.empty()) {
      ++wait;
      continue;
    }
    std::ranges::move(wait->held, std::back_inserter(released));
    wait = waits_.erase(wait);
  }
  std::ranges::sort(released, {}, [](const Held& held) {
    return std::visit([](const auto& each) { return each.entered; }, held);
  });
  return released;
}

// Whoever is awaited has been asked.
void Recount::check_invariants(const StepContext& context) const {
  for (const auto& [held, round] : waits_) {
    bool waits = false;
    for (const Origin& origin : round.awaited) {
      if (is_excused(origin, round, context)) continue;
      waits = true;
      const Progress& progress = progress_.at({origin, round.space});
      KS_CHECK(progress.asked != 0 && progress.wanted >= round.since);
    }
    KS_CHECK(waits);
  }
}

}  // namespace keyspan::sysv
