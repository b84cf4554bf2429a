// The ends of processes. An undo follows its list's calls, and nobody sees the end before it.

#include "base/planted_bug.h"
#include "sysv/client/caller.h"

namespace keyspan::sysv {

bool Caller::may_have_adjustments(UndoList list) const {
  const auto found = lists_.find(list);
  return found != lists_.end() && !found->second.shards.empty();
}

void Caller::find_adjustments(UndoList list, std::function<void(bool)> done) {
  if (!may_have_adjustments(list)) return done(false);
  if (lists_.at(list).calls > 0) return done(true);
  const CallId id = ++last_id_;
  gatherer_.gather(id, FindAdjustments{id, list}, lists_.at(list).shards,
                   [done = std::move(done)](const auto& answers) {
                     done(std::ranges::any_of(
                         answers, [](const Notice::Body& each) { return std::get<Done>(each).value != 0; }));
                   });
}

void Caller::announce_end(UndoList list, int32_t pid, std::function<void()> done) {
  if (!may_have_adjustments(list)) return done();
  const CallId id = ++last_id_;
  gatherer_.gather(id, EndUndo{id, list, pid, true}, lists_.at(list).shards,
                   [done = std::move(done)](const auto&) { done(); });
}

void Caller::end_undo_list(UndoList list, int32_t pid, std::function<void()> undone) {
  for (const std::function<void()>& give_result : save_queue_.take_results_of(list)) give_result();
  auto found = lists_.find(list);
  if (found == lists_.end() || found->second.end) return undone ? undone() : void();
  if (KS_PLANTED_BUG("late-call") && undone && found->second.calls > 0) std::exchange(undone, nullptr)();
  if (found->second.calls > 0) leave_harmless_calls(list);
  found->second.end = {.call = ++last_id_, .list = list, .pid = pid, .is_seen = !undone};
  const std::vector<CallId> calls =
      found->second.calls == 0 ? std::vector<CallId>()
                               : calls_where([&](const Pending& pending) { return pending.list == list; });
  EndBarrier::Shards homes = found->second.shards;
  for (CallId call : calls) {
    if (const std::optional<ShardId> shard = calls_.at(call).shard) homes.insert(*shard);
  }
  if (undone) {
    unseen_ends_[last_id_] = std::move(undone);
  } else {
    ends_.open_undo(last_id_, std::move(homes));
  }
  if (found->second.calls == 0) return apply_undo(list);

  // The whole node waits for this end, so its calls must not wait for the offers made to others.
  for (CallId call : calls) withdraw(call);

  // A save waits for this end, so the end cannot wait for a save.
  for (Invoke& invoke : save_queue_.take_calls_of(list)) send(std::move(invoke));
}

// The undo need not wait for their homes.
void Caller::leave_harmless_calls(UndoList list) {
  const auto is_harmless = [&](const Pending& pending) { return pending.list == list && pending.inert; };
  for (const CallId call : calls_where(is_harmless)) {
    withdraw(call);
    calls_.at(call).list.reset();
    --lists_.at(list).calls;
  }
}

void Caller::end_work(UndoList list) {
  const auto use = lists_.find(list);
  if (--use->second.calls > 0) return;
  if (use->second.end) return apply_undo(list);
  if (use->second.shards.empty()) lists_.erase(use);
}

void Caller::apply_undo(UndoList list) {
  ListUse use = std::move(lists_.extract(list).mapped());
  const EndUndo end = *use.end;
  if (use.shards.empty()) return confirm_end(end.call);
  undo_queue_.push({end, std::move(use.shards)});
  send_undos();
}

void Caller::send_undos() {
  while (std::optional<UndoQueue::Entry> next = undo_queue_.pop()) {
    const CallId end = next->end.call;
    gatherer_.gather(end, next->end, std::move(next->homes), [this, end](const auto&) {
      undo_queue_.confirm(end);
      confirm_end(end);
      send_undos();
    });
    ends_.on_sent(end);
  }
}

void Caller::confirm_end(CallId end) {
  const auto unseen = unseen_ends_.extract(end);
  unseen ? unseen.mapped()() : ends_.confirm(end);
}

void Caller::age() {
  gatherer_.age();
  undo_queue_.age();
  send_undos();
  ends_.age();
}

void Caller::after_ends(EndBarrier::Concern concern, std::function<void()> done) {
  if (ends_.is_clear(concern)) return done();
  ends_.hold(++last_id_, concern, std::move(done));
}

}  // namespace keyspan::sysv
