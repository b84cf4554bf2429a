#include "sysv/home/roll_call.h"

#include <algorithm>
#include <cerrno>

#include "base/planted_bug.h"
#include "base/probe.h"

namespace keyspan::sysv {

const Origin& RollCall::Place::from() const {
  return std::visit([](const auto& each) -> const Origin& { return each.from; }, held);
}

void RollCall::Marks::note(const Origin& from, Ticket arrived) {
  if (from != by) last_of_others = std::max(last_of_others, std::min(last, arrived));
  if (arrived <= last) return;
  last = arrived;
  by = from;
}

// A node sends a call only for a live thread, so what it sent before is no news to that call.
bool RollCall::Marks::may_follow_end_of(const Call& call) const {
  return (by == call.from && last < call.entered ? last_of_others : last) > call.alive_at;
}

void RollCall::note(Bearing bearing, const Origin& from, Ticket arrived) {
  if (bearing == Bearing::List) listings_.note(from, arrived);
  if (bearing >= Bearing::Pass) all_.note(from, arrived);
  if (bearing == Bearing::Vacate) vacates_.note(from, arrived);
  if (bearing >= Bearing::Sleep) lined_.note(from, arrived);
  if (bearing >= Bearing::Look) shown_ = lined_;
}

bool RollCall::is_in_doubt(const Call& call, Bearing bearing) const {
  if (bearing < Bearing::Add) return false;
  if (KS_PLANTED_BUG("late-call") && bearing == Bearing::Change) return false;
  const Marks& heeded = bearing == Bearing::Govern ? all_ : bearing == Bearing::Change ? lined_ : shown_;
  return heeded.may_follow_end_of(call) || (bearing == Bearing::Fill && vacates_.may_follow_end_of(call)) ||
         listings_.may_follow_end_of(call);
}

bool RollCall::is_behind(const Call& call, Bearing bearing, const StepContext& context) const {
  if (bearing == Bearing::None) return false;
  for (const Place& place : line_) {
    if (place.rank >= call.entered) break;
    if (!place.stands_aside(context) && (bearing >= Bearing::Sleep || place.stops_all)) return true;
  }
  return false;
}

bool RollCall::hold_call(Call& call, Bearing bearing, Ticket stamp, const StepContext& context) {
  const bool waits =
      must_wait(call, bearing, context) || (bearing >= Bearing::Add && call.alive_at < call.entered &&
                                            KS_BAD_LUCK_IN(context.step, "sysv: a needless summons"));
  if (waits && bearing >= Bearing::Add) {
    summon(std::move(call), bearing, stamp, context);
  } else if (waits) {
    line_.push_back({std::move(call), stamp, stamp, std::nullopt});
  }
  return waits;
}

void RollCall::summon(Call call, Bearing bearing, Ticket stamp, const StepContext& context) {
  KS_PROBE("sysv: a call's thread is summoned");
  const OfferId summons{context.step.map_version, stamp};
  context.step.notify_early(call.from, encode_notice({call.id, Summons{summons}}));
  const bool was_listed_over = listings_.may_follow_end_of(call);
  // The calls that its hearing barred must not run now, or it would need another hearing, and then a summons.
  const Ticket rank = call.has_priority() ? call.entered : stamp;
  const auto ahead =
      std::find_if(line_.rbegin(), line_.rend(), [&](const Place& place) { return place.rank < rank; });
  line_.insert(ahead.base(),
               {std::move(call), stamp, rank, summons, bearing == Bearing::Govern, was_listed_over});
}

bool RollCall::hold_interrupt(const Origin& from, const Update& interrupt, Ticket stamp,
                              const StepContext& context) {
  if (front(context) == line_.end()) return false;
  line_.push_back({Inquiry::HeldCommand{from, interrupt, stamp}, stamp, stamp, std::nullopt});
  return true;
}

Ticket RollCall::on_present(const Origin& from, const Update& answer) {
  const auto place = find(from, answer.call);
  if (place == line_.end() || place->summons != answer.offer) return 0;
  place->summons.reset();
  return std::get<Call>(place->held).alive_at = place->stamp;
}

std::optional<Call> RollCall::take(const Origin& from, CallId call) {
  const auto place = find(from, call);
  if (place == line_.end()) return std::nullopt;
  Call taken = std::get<Call>(std::move(place->held));
  line_.erase(place);
  return taken;
}

bool RollCall::end_early(const Origin& from, const Update& update, Inquiry& inquiry,
                         const StepContext& context) {
  const auto place = find(from, update.call);
  if (place == line_.end()) return false;
  if (inquiry.end_early(std::get<Call>(place->held), update, context)) line_.erase(place);
  return true;
}

void RollCall::expel(const Origin& origin) {
  std::erase_if(line_, [&](const Place& place) { return place.from() == origin; });
}

std::optional<RollCall::Place> RollCall::release(absl::FunctionRef<bool(const Call&)> is_held_up,
                                                 const StepContext& context) {
  const auto first = front(context);
  if (first == line_.end() || first->summons) return std::nullopt;
  if (const auto* call = std::get_if<Call>(&first->held); call != nullptr && is_held_up(*call))
    return std::nullopt;
  Place released = std::move(*first);
  line_.erase(first);
  return released;
}

bool RollCall::stops_listings(const StepContext& context) const {
  return std::ranges::any_of(line_, [&](const Place& place) {
    return place.stops_listings && place.summons && !place.stands_aside(context);
  });
}

void RollCall::visit_calls(const StepContext& context, CallVisitor visit) const {
  for (const Place& place : line_) {
    if (const auto* call = std::get_if<Call>(&place.held); call != nullptr && !place.stands_aside(context))
      visit(*call);
  }
}

std::vector<Call> RollCall::dismiss(const StepContext& context) const {
  std::vector<Call> gets;
  for (const Place& place : line_) {
    const auto* call = std::get_if<Call>(&place.held);
    if (call == nullptr) continue;
    std::holds_alternative<Get>(call->request) ? gets.push_back(*call)
                                               : context.reply(*call, removal_error(*call));
  }
  return gets;
}

RollCall::Line::iterator RollCall::find(const Origin& from, CallId call) {
  return std::ranges::find_if(line_, [&](const Place& place) {
    const auto* held = std::get_if<Call>(&place.held);
    return held != nullptr && held->id == call && held->from == from;
  });
}

RollCall::Line::iterator RollCall::front(const StepContext& context) {
  return std::ranges::find_if(line_, [&](const Place& place) { return !place.stands_aside(context); });
}

}  // namespace keyspan::sysv
