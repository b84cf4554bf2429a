// A lock that comes with its critical section. Under a permit the section runs in the lock's place, and if it
// fails the call starts again as an ordinary lock.

#include <cerrno>

#include "base/probe.h"
#include "sysv/caller.h"

namespace keyspan::sysv {

void Caller::on_section_permit(CallId call, Ticket ticket) {
  Pending& pending = calls_.at(call);
  pending.shard.reset();
  const PermitName permit = section_permits_.add(pending.section->lock, ticket);
  if (!frozen_ && !pending.withdrawn && pending.waiter->can_claim(call)) return run_section(call, permit);
  section_permits_.recall(permit);
  surrender_sections();
  pending.withdrawn |= !frozen_;
  end_section(call, false);
}

void Caller::run_section(CallId call, const PermitName& permit) {
  Pending& pending = calls_.at(call);
  pending.section->running = pending.claiming = true;
  section_permits_.begin(permit);
  pending.section->start([this, alive = std::weak_ptr(alive_), call, permit](std::optional<WallTime> ran_at) {
    if (alive.expired()) return;
    section_permits_.end(permit, ran_at);
    if (!ran_at) section_permits_.recall(permit);
    surrender_sections();
    if (calls_.contains(call)) end_section(call, ran_at.has_value());
  });
}

void Caller::end_section(CallId call, bool ran) {
  Pending& pending = calls_.at(call);
  pending.claiming = false;
  if (ran) {
    KS_PROBE("sysv: a section runs in its lock's place");
    return finish(call, {.ran_section = true});
  }
  if (pending.withdrawn) return finish(call, {-EINTR, {}, {}});
  KS_PROBE("sysv: a section falls back on its lock");
  Invoke lock = std::move(std::exchange(pending.section, nullptr)->lock);
  lock.section = false;
  send(std::move(lock));
}

// A section may wait for a page, and a page for this end, so the end cannot wait for a section. Its permit
// does.
void Caller::leave_sections(UndoList list) {
  section_permits_.give_up(list);
  surrender_sections();
  const auto found = lists_.find(list);
  if (found == lists_.end() || found->second.calls == 0) return;
  const auto is_running = [&](const Pending& pending) {
    return pending.list == list && pending.section && pending.section->running;
  };
  for (const CallId call : calls_where(is_running)) {
    report_late(Kind::Set, calls_.at(call).object);
    finish(call, {-EINTR, {}, {}});
  }
}

void Caller::surrender_sections() {
  for (const Surrender& surrender : section_permits_.take_surrenders())
    port_.submit(shard_of_id(settings_, surrender.permit.set), encode_command(surrender));
}

void Caller::age_permits() {
  section_permits_.give_up_idle();
  surrender_sections();
}

}  // namespace keyspan::sysv
