#include "pages/hot/remote_threads.h"

#include "base/probe.h"

namespace keyspan::pages {
namespace {

void answer(RemoteThreads::RemoteThread& remote_thread, const x86::Effect& effect, bool awaited, Step& step) {
  RemoteExec& exec = remote_thread.exec;
  if (exec.execution.script.empty()) exec.execution.registers.constants.clear();
  step.notify(remote_thread.origin,
              encode_notice(RemoteExecResult{exec.token, std::move(exec.execution.registers), effect,
                                             exec.waiting_since, awaited, step.moment, remote_thread.pinned,
                                             remote_thread.contended}));
}

// Its process may be dead by now, and known to be.
bool is_late(const RemoteThreads::RemoteThread& remote_thread, const Step& step) {
  return !step.moment.is_within(kLongestExecution, remote_thread.exec.heard);
}

// What the thread would do next, if its variables and the page stayed as they are.
x86::Effect forecast(const RemoteExecution& execution, uint8_t next, std::span<const char, kPageSize> page) {
  if (execution.variables.empty()) return {};
  x86::Registers registers = execution.registers;
  registers.constants.insert(registers.constants.end(), execution.variables.begin(),
                             execution.variables.end());
  std::array<char, kPageSize> scratch;
  std::ranges::copy(page, scratch.begin());
  return x86::run(execution.program, registers, execution.page_address, scratch, next);
}

}  // namespace

std::optional<NodeId> RemoteThreads::run(RemoteThread remote_thread, std::span<char, kPageSize> page,
                                         const Context& context) {
  Step& step = context.step;
  if (is_late(remote_thread, step)) {
    KS_PROBE("pages: a remote execution comes too late");
    step.notify(remote_thread.origin,
                encode_notice(RemoteExecResult{.token = remote_thread.exec.token, .moment = step.moment}));
    return std::nullopt;
  }
  absl::erase_if(turns_,
                 [&](const auto& entry) { return !step.moment.is_within(kLongestPark, entry.second.given); });
  const PageIndex index = remote_thread.exec.page;
  const NodeId node = remote_thread.origin.node;
  const x86::Effect first = run_one(std::move(remote_thread), page, context);
  std::optional<NodeId> writer = first.stored ? std::optional(node) : std::nullopt;
  if (!first.changed) return writer;

  // A node that has not unparked its thread in time may be dead, and must not be given a lock.
  dismiss(
      [&](const RemoteThread& one) {
        return is_late(one, step) || !step.moment.is_within(2 * kLongestPark, one.arrived);
      },
      step);
  for (bool changed = true; std::exchange(changed, false);) {
    const auto here = std::ranges::stable_partition(
        parked_, [&](const RemoteThread& one) { return one.exec.page != index; });
    std::vector<RemoteThread> woken(std::make_move_iterator(here.begin()),
                                    std::make_move_iterator(here.end()));
    parked_.erase(here.begin(), here.end());
    std::ranges::stable_sort(woken, {}, [](const RemoteThread& one) { return one.exec.waiting_since; });
    for (RemoteThread& one : woken) {
      const NodeId waiter = one.origin.node;
      if (!run_one(std::move(one), page, context).changed) continue;
      KS_PROBE("pages: a parked thread takes its lock");
      changed = true;
      writer = waiter;
    }
  }
  return writer;
}

bool RemoteThreads::must_give_way(const RemoteExec& exec) const {
  const auto turn = turns_.find(exec.page);
  return turn != turns_.end() && exec.may_park &&
         exec.waiting_since.value_or(WallTime::max()) > turn->second.waiting_since;
}

x86::Effect RemoteThreads::execute(RemoteThread& remote_thread, std::span<char, kPageSize> page, bool watched,
                                   const Moment& now) {
  RemoteExec& exec = remote_thread.exec;
  RemoteExecution& execution = exec.execution;
  x86::EarlyLoads early{.changed = x86::Grains().set()};
  // Only its first run may use them, since that one may see a change.
  if (const std::optional<Time> read = std::exchange(execution.variables_read, {}))
    early = {execution.variables,
             changes_.try_emplace(exec.page, now).first->second.since({exec.heard.epoch, *read})};
  const auto changes = changes_.find(exec.page);
  std::array<char, kPageSize> before;
  if (changes != changes_.end()) std::ranges::copy(page, before.begin());
  const x86::Effect effect = execution.script.empty()
                                 ? x86::run(execution.program, execution.registers, execution.page_address,
                                            page, remote_thread.next, watched, early)
                                 : x86::play(execution.script, execution.registers, page, early.changed);
  if (changes != changes_.end() && effect.changed) changes->second.add(before, page, now);
  return effect;
}

void RemoteThreads::forget_changes(const PageSet& pages) {
  absl::erase_if(changes_, [&](const auto& entry) { return pages.has(place_of(entry.first)); });
}

// One that changes the page and then waits is parked only the first time, so that run() ends.
x86::Effect RemoteThreads::run_one(RemoteThread remote_thread, std::span<char, kPageSize> page,
                                   const Context& context) {
  RemoteExec& exec = remote_thread.exec;
  if (must_give_way(exec)) {
    if (!exec.waiting_since) exec.waiting_since = context.step.wall;
    parked_.push_back(std::move(remote_thread));
    return {};
  }
  RemoteExecution& execution = exec.execution;
  const bool is_new = !std::exchange(remote_thread.begun, true);
  const bool awaited =
      std::ranges::any_of(parked_, [&](const RemoteThread& other) { return other.exec.page == exec.page; });
  x86::Effect effect = execute(remote_thread, page, is_new && awaited, context.step.moment);
  const x86::Effect ahead =
      effect.waiting || effect.looping ? x86::Effect() : forecast(execution, effect.next, page);
  effect.waiting |= ahead.waiting && !ahead.changed;
  if (is_new || !effect.waiting)
    remote_thread.contended |= context.heat.count_remote_exec(exec.segment, exec.page, remote_thread.origin,
                                                              effect.stored, context.step.wall);

  if (exec.waiting_since && !effect.changed && ahead.changed) {
    turns_.try_emplace(exec.page, Turn{*exec.waiting_since, context.step.moment});
    effect.waiting = true;  // so that it keeps its place
    answer(remote_thread, effect, awaited, context.step);
    return effect;
  }
  if (const auto turn = turns_.find(exec.page);
      turn != turns_.end() && turn->second.waiting_since == exec.waiting_since)
    turns_.erase(turn);

  if (effect.waiting && !exec.waiting_since) exec.waiting_since = context.step.wall;
  if (effect.waiting && exec.may_park && (is_new || !effect.changed)) {
    KS_PROBE("pages: a spinning thread is parked");
    remote_thread.next = effect.next;
    parked_.push_back(std::move(remote_thread));
  } else {
    answer(remote_thread, effect, awaited, context.step);
  }
  return effect;
}

void RemoteThreads::dismiss(absl::FunctionRef<bool(const RemoteThread&)> chosen, Step& step) {
  std::erase_if(parked_, [&](RemoteThread& remote_thread) {
    if (!chosen(remote_thread)) return false;
    answer(remote_thread, {.waiting = true}, true, step);
    return true;
  });
}

void RemoteThreads::expel(const Origin& origin) {
  std::erase_if(parked_, [&](const RemoteThread& remote_thread) { return remote_thread.origin == origin; });
}

}  // namespace keyspan::pages
