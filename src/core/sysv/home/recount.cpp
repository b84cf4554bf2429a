#include "sysv/home/recount.h"

#include <algorithm>

#include "base/check.h"
#include "base/probe.h"
#include "sysv/address.h"
#include "sysv/rules.h"

namespace keyspan::sysv {

bool Recount::hold_call(const Segment& segment, Call& call, const StepContext& context) {
  if (const Round* barrier = segment.can_be_barred(call) ? barrier_before(call, context) : nullptr) {
    KS_PROBE("sysv: a call waits behind another's recount");
    waits_.push_back({std::move(call), {barrier->awaited, barrier->space, barrier->since, false}});
    return true;
  }
  Round round = round_for(segment, call, context);
  if (!ask(round, context)) return false;
  call.arrived = round.since;
  if (round.binds && call.recounts < UINT8_MAX) ++call.recounts;
  waits_.push_back({std::move(call), std::move(round)});
  return true;
}

Recount::Round Recount::round_for(const Segment& segment, const Call& call,
                                  const StepContext& context) const {
  const auto of_all = [&] {
    return Round{segment.sharers(), segment.header.space, std::max(call.arrived, segment.changed_at())};
  };
  const auto* control = std::get_if<Control>(&call.request);
  if (control != nullptr && (control->command == IPC_STAT || stat_by_slot(*control) != StatBySlot::No))
    return of_all();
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
  return of_one.awaited.empty() ? of_all() : of_one;
}

bool Recount::hold_survey(const Origin& from, const Survey& survey, std::vector<Origin> sharers,
                          const StepContext& context) {
  std::ranges::sort(sharers);
  sharers.erase(std::unique(sharers.begin(), sharers.end()), sharers.end());
  Round round{std::move(sharers), survey.space, stamp()};
  if (!ask(round, context)) return false;
  waits_.push_back({HeldSurvey{from, survey, round.since}, std::move(round)});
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
  context.tell(sharer.first, 0, AskRecount{sharer.second, clock_});
}

// Of an older call on the same segment, one of whose rounds has been spoilt.
const Recount::Round* Recount::barrier_before(const Call& call, const StepContext& context) const {
  const auto is_suspect = [&](const Origin& origin) { return context.suspects.contains(origin); };
  const auto barrier = std::ranges::find_if(waits_, [&](const Wait& wait) {
    const auto* held = std::get_if<Call>(&wait.held);
    return held != nullptr && wait.round.binds && held->recounts > 1 && held->entered < call.entered &&
           slot_of(target_of(held->request).id) == slot_of(target_of(call.request).id) &&
           std::ranges::none_of(wait.round.awaited, is_suspect);
  });
  return barrier == waits_.end() ? nullptr : &barrier->round;
}

bool Recount::withdraw(const Origin& from, CallId call, const StepContext& context) {
  const auto found = std::ranges::find_if(waits_, [&](const Wait& wait) {
    const auto* held = std::get_if<Call>(&wait.held);
    return held != nullptr && held->from == from && held->id == call;
  });
  if (found == waits_.end()) return false;
  context.reply(std::get<Call>(found->held), -kNeverSlept);
  waits_.erase(found);
  return true;
}

void Recount::on_answer(const Origin& from, const Recounted& answer, const StepContext& context) {
  const auto found = progress_.find({from, answer.space});
  if (found == progress_.end() || found->second.asked == 0 || found->second.asked != answer.number) return;
  found->second.counted = std::exchange(found->second.asked, 0);
  put_question(found->first, found->second, context);
}

void Recount::expel(const Origin& origin) {
  absl::erase_if(progress_, [&](const auto& entry) { return entry.first.first == origin; });
  std::erase_if(waits_, [&](const Wait& wait) {
    return std::visit([&](const auto& held) { return held.from == origin; }, wait.held);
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
    released.push_back(std::move(wait->held));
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
