// A call that may be blocked at its home: what its thread does meanwhile, and the answers to its offers.

#include "base/probe.h"
#include "sysv/client/caller.h"
#include "sysv/rules.h"

namespace keyspan::sysv {
namespace {

constexpr Duration kSlowFetch = 50ms;
constexpr Duration kLongestRelay = 5ms;

}  // namespace

// ---- The thread ----

void Caller::interrupt(CallId call, int error) {
  auto found = calls_.find(call);
  if (found == calls_.end() || !found->second.may_sleep || found->second.interrupted != 0) return;
  found->second.interrupted = error;
  if (found->second.shard) update(call, verb::Interrupt{error});
}

void Caller::withdraw(CallId call) {
  const auto found = calls_.find(call);
  if (found == calls_.end() || std::exchange(found->second.withdrawn, true)) return;
  if (found->second.outcome) set_deadline(call, clock_.now());
  if (found->second.shard) update(call, verb::Withdraw{});
}

void Caller::catch_up(CallId call, std::function<void()> done) {
  ping(call, true, [done = std::move(done)](bool) { done(); });
}

void Caller::ping(CallId call, bool parks, std::function<void(bool)> done) {
  const auto found = calls_.find(call);
  if (found == calls_.end()) return done(false);
  Pending& pending = found->second;
  const std::function<void()> at_end = [done] { done(false); };
  if (!pending.shard || !pending.may_sleep) return pending.followers.push_back(at_end);
  if (parks) report_parking(call, true);
  // A parked call's offer lapses if its thread stops, and what it would have taken goes to another. So its
  // waker must wait, as for one that was seen.
  const bool takes_nothing = pending.expiring && !releases(pending.expiring->request);
  const CallId id = ++last_id_;
  gatherer_.gather(
      id, Ping{id, pending.kind, pending.object, parks && takes_nothing ? 0 : call, parks}, {*pending.shard},
      [this, call, parks, at_end, offer = pending.last_offer, setbacks = pending.setbacks,
       done = std::move(done)](const std::vector<Notice::Body>& answers) {
        const auto open = calls_.find(call);
        if (open == calls_.end() || open->second.last_offer != offer || open->second.setbacks != setbacks)
          return ping(call, parks, done);
        if (open->second.outcome) return open->second.followers.push_back(at_end);
        const bool is_asleep = !answers.empty() && std::get<Done>(answers.front()).value != 0;
        open->second.claiming && !is_asleep ? open->second.followers.push_back(at_end) : done(is_asleep);
      });
}

void Caller::set_parked(CallId call, bool parked) {
  const auto found = calls_.find(call);
  if (found == calls_.end()) return;
  found->second.parked = parked;
  if (parked) found->second.served = {};  // its thread may now act on a signal
  if (!parked) {
    ++found->second.setbacks;
    report_parking(call, false);
  }
  retry_offers(call);
}

// Only a set counts its sleepers.
void Caller::report_parking(CallId call, bool may_be_parked) {
  if (has_left(call) && calls_.at(call).kind == Kind::Set) update(call, verb::Parking{may_be_parked});
}

void Caller::set_frozen(bool frozen) {
  frozen_ = frozen;
  if (!frozen) {
    for (const auto& [kind, object] : std::exchange(declined_, {}))
      port_.submit(shard_of_id(settings_, object), encode_command(Resume{kind, object}));
  }
  for (const CallId call : std::exchange(deferred_, {})) answer_offers(call);
}

// ---- The home ----

void Caller::on_asleep(CallId call, const Asleep& asleep) {
  Pending& pending = calls_.at(call);
  pending.sleep = asleep.sleep;
  set_deadline(call, pending.deadline == kNever
                         ? clock_.now() + asleep.length
                         : std::max(pending.deadline,
                                    clock_.now() + std::min(asleep.length, Asleep::kLongestRespite)));
  pending.waiter->on_deadline(call, pending.deadline);
}

void Caller::on_probe(CallId call) {
  Pending& pending = calls_.at(call);
  if (!pending.shard || std::exchange(pending.probed, true)) return;
  update(call, verb::Alive{});
  relay_ = {clock_.now() + kLongestRelay};
}

void Caller::on_offer(CallId call, Offer offer) {
  Pending& pending = calls_.at(call);
  if (!pending.shard || std::exchange(pending.last_offer, offer.id) == offer.id) return;
  if (offer.waker) on_wake(call, {offer.id, offer.waker});
  if (!offer.message.empty()) {
    if (!pending.message.empty()) pending.waiter->on_lapse(call);
    pending.message = std::exchange(offer.message, {});
    pending.message_offer = offer.id;
  }
  answer(call, offer);
}

void Caller::retry_offers(CallId call) {
  const auto found = calls_.find(call);
  if (found == calls_.end()) return;
  if (std::exchange(found->second.is_fetching, false) && found->second.outcome)
    return finish(call, *found->second.outcome);
  if (deferred_.erase(call) != 0) answer_offers(call);
}

void Caller::answer_offers(CallId call) {
  const auto found = calls_.find(call);
  if (found == calls_.end()) return;
  for (const Offer& offer : std::exchange(found->second.offers, {})) answer(call, offer);
}

void Caller::answer(CallId call, const Offer& offer) {
  const auto found = calls_.find(call);
  if (found == calls_.end() || found->second.withdrawn) return;
  Pending& pending = found->second;
  if (frozen_ && !offer.counted) {
    declined_.emplace(pending.kind, pending.object);
    update(call, verb::Decline{offer.id});
    return;
  }
  if (!frozen_ && !pending.parked) {
    if (!is_served(call, offer)) return withdraw(call);
    if (offer.id != pending.message_offer) return claim(call, offer);
    pending.is_fetching = !pending.waiter->can_store(call, pending.message.size(), offer.assured);
    if (!pending.is_fetching) return claim(call, offer);
    pending.has_fetched = true;
    if (pending.pledge) retract(call);
    if (!deadlines_.contains({pending.deadline, call})) set_deadline(call, clock_.now() + kSlowFetch);
  }
  deferred_.insert(call);
  pending.offers.push_back(offer);
}

void Caller::claim(CallId call, const Offer& offer) {
  Pending& pending = calls_.at(call);
  // Others wait in line for a semaphore's hand-over.
  update(call, verb::Claim{offer.id}, offer.assured && (pending.kind == Kind::Set || !spares_packets()));
  pending.claiming = true;
  if (pending.kind == Kind::Set) relay_ = {clock_.now() + kLongestRelay, pending.list};
  if (pending.sync) pages_.wake(pending.sync->thread);
  offer.firm ? finish(call, {}) : note_claim(call, offer.id);
}

void Caller::confirm_stored(int32_t queue, CallId receive) {
  port_.submit(shard_of_id(settings_, queue), encode_command(Stored{receive}));
}

void Caller::update(CallId call, const Update::Verb& verb, bool deposits) {
  const Pending& pending = calls_.at(call);
  Bytes command = encode_command(Update{pending.kind, pending.object, call, verb});
  deposits ? port_.deposit(*pending.shard, std::move(command))
           : port_.submit(*pending.shard, std::move(command));
}

}  // namespace keyspan::sysv
