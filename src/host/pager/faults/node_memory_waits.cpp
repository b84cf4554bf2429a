// What NodeMemory tells a profile.

#include "pager/faults/node_memory.h"

namespace keyspan::pager {

using pages::Access;
using pages::kPageSize;

std::optional<programs::Wait> NodeMemory::wait_of(uint32_t id, const Thread& thread) {
  const AddressSpaceId space = thread.space;
  if (spaces_.find(space) == nullptr || spaces_.owner(space).process == 0) return std::nullopt;
  const Spaces::Owner& owner = spaces_.owner(space);
  programs::Wait wait{spaces_.user(space), owner.pid, static_cast<int32_t>(id), owner.host_pid,
                      spaces_.key_space(space)};
  if (!thread.waiting || locate(*thread.waiting).mapping == nullptr) return wait;
  wait.cause = programs::Cause::Page;
  wait.since = thread.since;
  wait.object = segments_.shmid(thread.waiting->segment);
  wait.which = static_cast<int64_t>(thread.waiting->page * kPageSize + thread.address % kPageSize);
  wait.may_write = thread.waiting->access == Access::Write;
  wait.saved_by = saved_pages_.cause_of(*thread.waiting);
  explain(thread, wait);
  return wait;
}

// A remote execution that starts with a load often goes on to a store.
void NodeMemory::report_wait(uint32_t id, std::optional<Access> visit) {
  const auto thread = threads_.find(id);
  std::optional<programs::Wait> wait = thread != threads_.end() ? wait_of(id, thread->second) : std::nullopt;
  if (!wait) return;
  if (visit && wait->cause == programs::Cause::Page) {
    wait->may_write |= visit == Access::Write;
    wait->need = programs::Need::Visit;
    wait->obstacle = programs::Obstacle::None;
    wait->code = 0;
  }
  wiring_.waits->on_wait_end(*wait);
}

void NodeMemory::visit_threads(programs::WaitVisitor visit) {
  for (const auto& [id, thread] : threads_) {
    if (const std::optional<programs::Wait> wait = wait_of(id, thread)) visit(*wait);
  }
}

void NodeMemory::explain(const Thread& thread, programs::Wait& wait) const {
  using programs::Need;
  const pages::Fault& fault = *thread.waiting;
  if (thread.had_right) return void(wait.need = Need::Mapping);
  const bool writes = fault.access == Access::Write;
  wait.need = saved_pages_.was_taken(fault) ? Need::Return : writes ? Need::Right : Need::Copy;
  if (!writes) return;
  if (thread.follows_handler) return void(wait.obstacle = programs::Obstacle::Handler);
  const Verdicts::Verdict verdict = prover_.verdict(fault.thread, thread.since);
  wait.obstacle = verdict.obstacle;
  wait.code = verdict.code;
}

// Empty unless a profile is open.
std::optional<programs::Wait> NodeMemory::wait_at_latch(Space& space, size_t latch, uint32_t id,
                                                        uint64_t address) const {
  const Spaces::Owner& owner = spaces_.owner(space.id());
  if (wiring_.waits == nullptr || owner.process == 0) return std::nullopt;
  programs::Wait wait{spaces_.user(space.id()),
                      owner.pid,
                      static_cast<int32_t>(id),
                      owner.host_pid,
                      spaces_.key_space(space.id()),
                      programs::Cause::Handler,
                      wiring_.now()};
  const pid_t host = own_thread(space, id);
  const std::optional<SleepingThread> waiter =
      host != 0 ? ThreadRegisters(host).read_fully(address) : std::nullopt;
  for (size_t bit = 0; waiter && bit < std::size(waiter->handlers); ++bit) {
    if (waiter->handlers[bit] <= 1 || space.latches().latch_for(waiter->handlers[bit], *waiter) != latch)
      continue;
    wait.which |= static_cast<int64_t>(uint64_t{1} << bit);
    wait.code = waiter->handlers[bit];
  }
  return wait;
}

}  // namespace keyspan::pager
