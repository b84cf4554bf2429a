#include "pages/directory/visitors.h"

#include "base/probe.h"

namespace keyspan::pages {
namespace {

void answer(Visitors::Visitor& visitor, const x86::Effect& effect, bool awaited, Step& step) {
  RemoteExec& exec = visitor.exec;
  exec.journey.registers.constants.clear();
  step.notify(visitor.origin,
              encode_notice(RemoteExecResult{exec.token, std::move(exec.journey.registers), effect,
                                             exec.waiting_since, awaited, step.moment}));
}

// Its process may be dead by now, and known to be.
bool is_late(const Visitors::Visitor& visitor, const Step& step) {
  return !step.moment.is_within(kLongestJourney, visitor.exec.heard);
}

// What the thread would do next, if its variables and the page stayed as they are.
x86::Effect forecast(const Journey& journey, uint8_t next, std::span<const char, kPageSize> page) {
  if (journey.variables.empty()) return {};
  x86::Registers registers = journey.registers;
  registers.constants.insert(registers.constants.end(), journey.variables.begin(), journey.variables.end());
  std::array<char, kPageSize> scratch;
  std::ranges::copy(page, scratch.begin());
  return x86::run(journey.program, registers, journey.page_address, scratch, next);
}

}  // namespace

std::optional<NodeId> Visitors::run(Visitor visitor, std::span<char, kPageSize> page,
                                    const Context& context) {
  Step& step = context.step;
  if (is_late(visitor, step)) {
    KS_PROBE("pages: a remote execution comes too late");
    step.notify(visitor.origin, encode_notice(RemoteExecResult{visitor.exec.token}));
    return std::nullopt;
  }
  absl::erase_if(turns_,
                 [&](const auto& entry) { return !step.moment.is_within(kLongestPark, entry.second.given); });
  const PageIndex index = visitor.exec.page;
  const NodeId node = visitor.origin.node;
  const x86::Effect first = run_one(std::move(visitor), page, context);
  std::optional<NodeId> writer = first.stored ? std::optional(node) : std::nullopt;
  if (!first.changed) return writer;

  // A node that has not unparked its thread in time may be dead, and must not be given a lock.
  dismiss(
      [&](const Visitor& one) {
        return is_late(one, step) || !step.moment.is_within(2 * kLongestPark, one.arrived);
      },
      step);
  for (bool changed = true; std::exchange(changed, false);) {
    const auto here =
        std::ranges::stable_partition(parked_, [&](const Visitor& one) { return one.exec.page != index; });
    std::vector<Visitor> woken(std::make_move_iterator(here.begin()), std::make_move_iterator(here.end()));
    parked_.erase(here.begin(), here.end());
    std::ranges::stable_sort(woken, {}, [](const Visitor& one) { return one.exec.waiting_since; });
    for (Visitor& one : woken) {
      const NodeId waiter = one.origin.node;
      if (!run_one(std::move(one), page, context).changed) continue;
      KS_PROBE("pages: a parked thread takes its lock");
      changed = true;
      writer = waiter;
    }
  }
  return writer;
}

bool Visitors::must_give_way(const RemoteExec& exec) const {
  const auto turn = turns_.find(exec.page);
  return turn != turns_.end() && exec.may_park &&
         exec.waiting_since.value_or(WallTime::max()) > turn->second.waiting_since;
}

// One that changes the page and then waits is parked only the first time, so that run() ends.
x86::Effect Visitors::run_one(Visitor visitor, std::span<char, kPageSize> page, const Context& context) {
  RemoteExec& exec = visitor.exec;
  if (must_give_way(exec)) {
    if (!exec.waiting_since) exec.waiting_since = context.step.wall;
    parked_.push_back(std::move(visitor));
    return {};
  }
  Journey& journey = exec.journey;
  const bool is_new = !std::exchange(visitor.begun, true);
  const bool awaited =
      std::ranges::any_of(parked_, [&](const Visitor& other) { return other.exec.page == exec.page; });
  x86::Effect effect = x86::run(journey.program, journey.registers, journey.page_address, page, visitor.next,
                                is_new && awaited);
  const x86::Effect ahead =
      effect.waiting || effect.looping ? x86::Effect() : forecast(journey, effect.next, page);
  effect.waiting |= ahead.waiting && !ahead.changed;
  if (is_new || !effect.waiting)
    context.heat.count_remote_exec(exec.segment, exec.page, visitor.origin, effect.stored, context.step.wall);

  if (exec.waiting_since && !effect.changed && ahead.changed) {
    turns_.try_emplace(exec.page, Turn{*exec.waiting_since, context.step.moment});
    effect.waiting = true;  // so that it keeps its place
    answer(visitor, effect, awaited, context.step);
    return effect;
  }
  if (const auto turn = turns_.find(exec.page);
      turn != turns_.end() && turn->second.waiting_since == exec.waiting_since)
    turns_.erase(turn);

  if (effect.waiting && !exec.waiting_since) exec.waiting_since = context.step.wall;
  if (effect.waiting && exec.may_park && (is_new || !effect.changed)) {
    KS_PROBE("pages: a spinning thread is parked");
    visitor.next = effect.next;
    parked_.push_back(std::move(visitor));
  } else {
    answer(visitor, effect, awaited, context.step);
  }
  return effect;
}

void Visitors::dismiss(absl::FunctionRef<bool(const Visitor&)> chosen, Step& step) {
  std::erase_if(parked_, [&](Visitor& visitor) {
    if (!chosen(visitor)) return false;
    answer(visitor, {.waiting = true}, true, step);
    return true;
  });
}

void Visitors::expel(const Origin& origin) {
  std::erase_if(parked_, [&](const Visitor& visitor) { return visitor.origin == origin; });
}

}  // namespace keyspan::pages
