// The detours of a call that needs more than its home's share of a limit or of a quota.

#include <sys/ipc.h>

#include "sysv/client/caller.h"
#include "sysv/keyspaces/space_errands.h"
#include "sysv/quota/quota_server.h"

namespace keyspan::sysv {

void Caller::on_permit_needed(CallId call, NeedPermit need) {
  Pending& pending = calls_.at(call);
  pending.creation->admit = {call, pending.kind, need.ticket, need.units, {std::move(need.tally)}, false};
  pending.creation->admit.is_private = std::get<Get>(pending.creation->invoke.request).key == IPC_PRIVATE;
  pending.creation->admit.space = pending.creation->invoke.subject.credentials.space;
  submit(pending, pending.creation->quota_server, pending.creation->admit);
}

void Caller::on_verdict(CallId call, const Verdict& verdict) {
  Pending& pending = calls_.at(call);
  if (verdict.outcome != Verdict::Outcome::Recount)
    return return_with_permit(pending, verdict.outcome == Verdict::Outcome::Granted ? 0 : ENOSPC,
                              verdict.loan);
  pending.shard.reset();
  const Survey recall{
      .call = ++last_id_, .kind = pending.kind, .recalls = true, .space = pending.creation->admit.space};
  gatherer_.survey(recall, [this, call](const std::vector<Tally>& tallies) {
    Pending& recounted = calls_.at(call);
    Admit admit = recounted.creation->admit;
    admit.tallies.insert(admit.tallies.end(), tallies.begin(), tallies.end());
    admit.recounted = true;
    admit.lasting = lasting_usage(std::exchange(recounted.creation->recount, tallies), tallies);
    submit(recounted, recounted.creation->quota_server, std::move(admit));
  });
}

void Caller::on_memory_needed(ShardId home, NeedMemory need) {
  calls_.at(need.call.id).shard.reset();
  const Borrow borrow{++last_id_, need.call.subject.credentials.space, need.bytes};
  borrow_memory(borrow, home, port_, gatherer_, [this, call = std::move(need.call)](bool refused) {
    Pending& pending = calls_.at(call.id);
    if (pending.creation == nullptr) {
      if (refused) return finish(call.id, {-ENOMEM, {}, {}});
      check_after_wait(call);
      return send_home(call);
    }
    // Only the home can refuse it, since the key may have an object by now.
    if (refused) pending.creation->invoke.permit = {call.permit ? call.permit->ticket : 0, ENOMEM};
    resubmit_creation(pending);
  });
}

void Caller::return_with_permit(Pending& pending, int error, const Usage& loan) {
  Creation& creation = *pending.creation;
  creation.invoke.permit = {creation.admit.ticket, error, loan};
  resubmit_creation(pending);
}

void Caller::resubmit_creation(Pending& pending) {
  Creation& creation = *pending.creation;
  pending.shard.reset();
  check_after_wait(creation.invoke);
  if (pending.withdrawn) abandon_creation(creation.invoke);
  submit(pending, creation.home, creation.invoke);
}

// The next shard stands in for a lost quota server, or for the lost home of an object that has no key. False
// if there is no way round.
bool Caller::go_round(Pending& pending, ShardId lost) {
  Creation& creation = *pending.creation;
  if (lost != creation.home) {
    if (++creation.quota_server == settings_.object_shards) {
      return_with_permit(pending, EIO);  // the home holds the key for it
    } else {
      submit(pending, creation.quota_server, creation.admit);
    }
    return true;
  }
  const bool has_key = std::get<Get>(creation.invoke.request).key != IPC_PRIVATE;
  if (has_key || ++creation.homes_lost == settings_.object_shards) return false;
  creation.home = (lost + 1) % settings_.object_shards;
  creation.quota_server = kQuotaServerShard;
  creation.invoke.permit.reset();
  resubmit_creation(pending);
  return true;
}

}  // namespace keyspan::sysv
