#include "sysv/client/caller.h"

#include <sys/sem.h>
#include <sys/shm.h>

#include <algorithm>
#include <cerrno>

#include "base/check.h"
#include "base/overloaded.h"
#include "base/planted_bug.h"
#include "base/probe.h"
#include "sysv/address.h"
#include "sysv/keyspaces/space_errands.h"
#include "sysv/keyspaces/space_sweep.h"
#include "sysv/named_semaphore.h"
#include "sysv/objects/permissions.h"
#include "sysv/quota/quota_server.h"
#include "sysv/rules.h"

namespace keyspan::sysv {
namespace {

bool may_sleep(const Request& request) {
  return std::holds_alternative<Operate>(request) || std::holds_alternative<Send>(request) ||
         std::holds_alternative<Receive>(request);
}

// Whether nobody but its caller can tell when it took effect.
bool is_inert(const Invoke& invoke) {
  return invoke.subject.tid != 0 && !needs_live_thread(invoke) &&
         (only_reads(invoke.request) || std::holds_alternative<Get>(invoke.request));
}

// Nodes that go round the shards begin at different ones.
ShardId first_shard_of(const Origin& node, const Settings& settings) {
  return shard_of_key(settings, Kind::Set, static_cast<int32_t>(node.incarnation));
}

}  // namespace

Caller::Caller(const Settings& settings, const Origin& self, const Clock& clock, ShardPort& port,
               PageHooks& pages)
    : settings_(settings),
      clock_(clock),
      port_(port),
      pages_(pages),
      private_homes_(port, settings.object_shards, first_shard_of(self, settings)),
      keys_(settings, clock, port, first_shard_of(self, settings)),
      expiry_policy_(clock, settings.object_shards),
      home_clocks_(clock, settings.object_shards),
      gatherer_(port, settings.object_shards) {}

// ---- A call's way out ----

CallId Caller::call(const Subject& subject, Request request, Waiter& waiter, Time alarm) {
  const CallId id = ++last_id_;
  const Target target = target_of(request);
  Pending& pending = calls_[id];
  pending.waiter = &waiter;
  pending.alarm = alarm;
  pending.kind = target.kind;
  pending.object = target.id;
  pending.may_sleep = may_sleep(request);
  if (const auto* operate = std::get_if<Operate>(&request);
      operate != nullptr && operate->timeout == Duration())
    pending.interrupted = EAGAIN;
  pending.counts_pages = std::holds_alternative<CountResident>(request);

  Invoke invoke{id, subject, std::move(request), 0, std::nullopt};
  if (concerns_maker(invoke.request)) invoke.subject.machine = machine_;
  pending.inert = is_inert(invoke);
  if (std::holds_alternative<CountMappings>(invoke.request)) {
    pending.end = id;
    ends_.open_count(id, shard_of_id(settings_, target.id));
    send(std::move(invoke));
    return id;
  }

  pending.list = subject.undo;
  ListUse& list = lists_[subject.undo];
  ++list.calls;
  if (uses_undo(invoke.request)) list.shards.insert(shard_of_id(settings_, target.id));
  EndBarrier::Concern concern;
  if (!std::holds_alternative<Get>(invoke.request)) concern.shard = shard_of_id(settings_, target.id);
  if (ends_.is_clear(concern)) {
    start(std::move(invoke));
  } else {
    KS_PROBE("sysv: a call waits for a death to be committed");
    ends_.hold(id, concern, [this, invoke = std::move(invoke)]() mutable {
      check_after_wait(invoke);
      start(std::move(invoke));
    });
  }
  return id;
}

void Caller::start(Invoke invoke) {
  const SaveQueue::Place place = SaveQueue::place_of(invoke);
  Saving saving = Saving::None;
  if (!calls_.at(invoke.id).list || lists_.at(invoke.subject.undo).end) return send(std::move(invoke));
  if (const std::optional<SyncCall> call = as_sync_call(invoke.subject, invoke.request)) {
    calls_.at(invoke.id).thread = call->thread;
    saving = pages_.begin_call(*call, while_alive([this, place] { on_saved(place); }));
  }
  if (saving == Saving::Alongside) save_queue_.hold_result(invoke);
  if (saving != Saving::First && !save_queue_.is_in_the_way_of(invoke)) return send(std::move(invoke));
  save_queue_.park(std::move(invoke), saving == Saving::First);
}

void Caller::on_saved(SaveQueue::Place place) {
  for (Invoke& ready : save_queue_.on_saved(place)) {
    if (on_save_end_) on_save_end_(ready.id);
    check_after_wait(ready);
    send(std::move(ready));
  }
  if (const std::function<void()> give_result = save_queue_.take_result(place.call)) {
    if (on_save_end_) on_save_end_(place.call);
    give_result();
  }
}

void Caller::send(Invoke invoke) {
  if (const auto* control = std::get_if<Control>(&invoke.request);
      control != nullptr && asks_for_info(*control)) {
    return answer_info(invoke.id, *control, invoke.subject.credentials.space);
  }
  if (const auto* control = std::get_if<Control>(&invoke.request);
      control != nullptr && control->kind == Kind::Segment && control->command == kListSemaphores) {
    return list_semaphores(invoke.id, for_files(invoke.subject.credentials), control->id);
  }
  if (answer_from_loan(invoke)) return;
  if (std::optional<Invoke> driver = get_coalescer_.join(std::move(invoke))) send_home(std::move(*driver));
}

bool Caller::answer_from_loan(const Invoke& invoke) {
  const auto* get = std::get_if<Get>(&invoke.request);
  if (get == nullptr || get->key == IPC_PRIVATE || invoke.subject.tid == 0) return false;
  const std::optional<int32_t> id = keys_.look_up(home_of(invoke), *get, invoke.subject.credentials);
  if (id) {
    hits_.emplace_back(invoke.id, *id);
  } else {
    calls_.at(invoke.id).searched = invoke.subject.credentials.space;
  }
  return id.has_value();
}

Time Caller::next_deadline() const {
  if (!hits_.empty()) return Time::min();
  return std::min(keys_.next_deadline(), deadlines_.empty() ? kNever : deadlines_.begin()->first);
}

void Caller::tick() {
  while (!deadlines_.empty() && deadlines_.begin()->first <= clock_.now()) {
    const CallId call = deadlines_.extract(deadlines_.begin()).value().second;
    const Pending& pending = calls_.at(call);
    update(call, pending, Update::Verb::TimeOut, {.id = {.number = pending.sleep}});
  }
  for (const auto& [call, id] : std::exchange(hits_, {})) finish(call, {id, {}, {}});
  keys_.tick();
}

void Caller::answer_info(CallId call, const Control& control, KeySpaceId space) {
  const auto [topic, is_new] = info_calls_.try_emplace({control.kind, control.command == SHM_INFO, space});
  topic->second.emplace_back(call, control);
  if (is_new) survey_for_info(topic->first);
}

void Caller::list_semaphores(CallId call, const Credentials& who, int32_t first) {
  const Survey survey{.call = ++last_id_,
                      .kind = Kind::Segment,
                      .space = who.space,
                      .lists_semaphores = std::pair(who.uid, first)};
  gatherer_.survey(survey, [this, call](const std::vector<Tally>& tallies) {
    std::vector<int32_t> ids;
    for (const Tally& tally : tallies) std::ranges::copy(tally.semaphores, std::back_inserter(ids));
    const auto count = std::min<int64_t>(std::ssize(ids), kMostListedSemaphores);
    std::ranges::partial_sort(ids, ids.begin() + count);
    finish(call, {count, copy_bytes(ids.data(), count * sizeof(int32_t)), {}});
  });
}

// The homes name the segments, since the pages of a removed one are freed only later.
void Caller::survey_for_info(const InfoTopic& topic) {
  const auto calls = std::exchange(info_calls_.at(topic), {});
  if (calls.empty()) return static_cast<void>(info_calls_.erase(topic));
  const auto [kind, lists_segments, space] = topic;
  gatherer_.survey_one_moment(
      {++last_id_, kind, lists_segments, false, space}, [this, topic, calls](std::vector<Tally> tallies) {
        std::vector<SegmentInfo> segments;
        for (const Tally& tally : tallies) std::ranges::copy(tally.segments, std::back_inserter(segments));
        count_resident(segments, [this, topic, calls, tallies = std::move(tallies)](uint64_t pages) {
          // IPC_INFO has no totals, and its highest index still leads to every object that is left.
          const bool is_whole = tallies.size() == settings_.object_shards;
          for (const auto& [call, control] : calls) {
            const bool is_known = is_whole || control.command == IPC_INFO;
            finish(call, is_known ? info(control, settings_.limits, tallies, pages) : Result{-EIO, {}, {}});
          }
          survey_for_info(topic);
        });
      });
}

void Caller::count_resident(const std::vector<SegmentInfo>& segments, std::function<void(uint64_t)> done) {
  if (segments.empty()) return done(0);
  pages_.count_resident(segments, [alive = std::weak_ptr(alive_), done = std::move(done)](uint64_t pages) {
    if (!alive.expired()) done(pages);
  });
}

void Caller::send_home(Invoke invoke) {
  Pending& pending = calls_.at(invoke.id);
  const ShardId home = home_of(invoke);
  if (const auto* control = std::get_if<Control>(&invoke.request);
      control != nullptr && control->command == IPC_RMID) {
    keys_.note_removal(invoke.subject.credentials.space, control->kind, control->id);
    if (control->kind != Kind::Segment) private_homes_.on_removal(home);  // a segment outlives its removal
  }
  invoke.interrupted = pending.withdrawn ? kAbandoned : pending.interrupted;
  if (may_create(invoke.request)) pending.creation = std::make_unique<Creation>(Creation{invoke, home, {}});
  if (!pending.expiry) pending.expiry = expiry_policy_.first(home, pending.alarm);
  if (!expires(invoke)) return submit(pending, home, std::move(invoke));
  invoke.expiry = pending.expiry;
  invoke.expiry->left = home_clocks_.earliest(home);
  Command command = std::move(invoke);
  submit(pending, home, command);
  pending.expiring = std::get<Invoke>(std::move(command));
}

ShardId Caller::home_of(const Invoke& invoke) {
  const auto* get = std::get_if<Get>(&invoke.request);
  if (get == nullptr) return shard_of_id(settings_, target_of(invoke.request).id);
  if (get->key == IPC_PRIVATE) return private_homes_.choose(get->kind, invoke.subject.credentials.space);
  return shard_of_key(settings_, get->kind, get->key, invoke.subject.credentials.space);
}

void Caller::submit(Pending& pending, ShardId shard, const Command& command) {
  pending.shard = shard;
  port_.submit(shard, encode_command(command));
}

void Caller::update(CallId call, const Pending& pending, Update::Verb verb, const Offer& offer) {
  const bool claims = verb == Update::Verb::Claim;
  std::optional<Death> death;
  if (const auto ago = claims && !offer.firm ? pending.waiter->halted_for(call) : std::nullopt)
    death = {*ago, expiry_policy_.now_at(*pending.shard) - *ago};
  Bytes command =
      encode_command(Update{pending.kind, pending.object, call, verb, pending.interrupted, offer.id, death});
  if (claims && offer.assured && !death) return port_.deposit(*pending.shard, std::move(command));
  port_.submit(*pending.shard, std::move(command));
}

bool Caller::has_left(CallId call) const {
  const auto found = calls_.find(call);
  return found != calls_.end() && found->second.shard;
}

void Caller::withdraw(CallId call) {
  const auto found = calls_.find(call);
  if (found == calls_.end() || std::exchange(found->second.withdrawn, true)) return;
  if (found->second.shard) update(call, found->second, Update::Verb::Withdraw);
}

bool Caller::stop_awaiting_save(CallId call) {
  if (!save_queue_.calls().contains(call)) return false;
  const std::function<void()> give_result = save_queue_.take_result(call);
  save_queue_.remove(call);
  give_result ? give_result() : finish(call, {-kNeverSlept, {}, {}});
  return true;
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
  if (parks) report_parking(call, Update::Verb::Park);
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
        const bool is_asleep = !answers.empty() && std::get<Done>(answers.front()).value != 0;
        open->second.claiming && !is_asleep ? open->second.followers.push_back(at_end) : done(is_asleep);
      });
}

void Caller::interrupt(CallId call, int error) {
  auto found = calls_.find(call);
  if (found == calls_.end() || !found->second.may_sleep || found->second.interrupted != 0) return;
  found->second.interrupted = error;
  if (found->second.shard) update(call, found->second, Update::Verb::Interrupt);
}

void Caller::confirm_attach(int32_t segment, CallId attach) {
  port_.submit(shard_of_id(settings_, segment), encode_command(AttachNews{segment, attach, 0}));
}

void Caller::confirm_stored(int32_t queue, CallId receive) {
  port_.submit(shard_of_id(settings_, queue),
               encode_command(Update{Kind::Queue, queue, receive, Update::Verb::Stored}));
}

void Caller::set_frozen(bool frozen) {
  frozen_ = frozen;
  if (!frozen) {
    for (const auto& [kind, object] : std::exchange(declined_, {}))
      port_.submit(shard_of_id(settings_, object),
                   encode_command(Update{kind, object, 0, Update::Verb::Resume}));
  }
  for (const CallId call : std::exchange(deferred_, {})) answer_offers(call);
}

void Caller::set_parked(CallId call, bool parked) {
  const auto found = calls_.find(call);
  if (found == calls_.end()) return;
  found->second.parked = parked;
  if (!parked) {
    ++found->second.setbacks;
    report_parking(call, Update::Verb::Unpark);
  }
  retry_offers(call);
}

void Caller::retry_offers(CallId call) {
  if (deferred_.erase(call) != 0) answer_offers(call);
}

// Only a set counts its sleepers.
void Caller::report_parking(CallId call, Update::Verb verb) {
  if (has_left(call) && calls_.at(call).kind == Kind::Set) update(call, calls_.at(call), verb);
}

// ---- Notices ----

void Caller::on_notice(ShardId shard, const Bytes& notice) {
  std::optional<Notice> decoded = decode_notice(notice);
  KS_CHECK(decoded);
  home_clocks_.hear(shard, decoded->made);
  const CallId call = decoded->call;
  if (const auto* free = std::get_if<Free>(&decoded->body)) {
    auto confirm_freed = [this, shard, id = free->segment.id] {
      port_.submit(shard, encode_command(Freed{id}));
    };
    return pages_.free_segment(free->segment, while_alive(confirm_freed));
  }
  if (const auto* sweep = std::get_if<Sweep>(&decoded->body)) {
    return sweep_spaces(sweep->closes, settings_, gatherer_, last_id_, [this, shard, space = sweep->space] {
      port_.submit(shard, encode_command(Swept{space}));
    });
  }
  if (const auto* config = std::get_if<SpaceConfig>(&decoded->body))
    return spread_config(*config, port_, gatherer_, ++last_id_);
  if (std::holds_alternative<Remind>(decoded->body))
    return remind_of_removals(shard, port_, gatherer_, ++last_id_);
  if (const auto* ask = std::get_if<AskAttachers>(&decoded->body))
    return port_.submit(shard, encode_command(AttachNews{ask->segment, 0, ask->question}));
  if (const auto* question = std::get_if<AskRecount>(&decoded->body)) return on_question(shard, *question);
  if (const auto* loan = std::get_if<LoanNotice>(&decoded->body)) return keys_.on_notice(shard, *loan);
  if (!calls_.contains(call)) return gatherer_.hear(shard, call, std::move(decoded->body));
  std::visit(Overloaded{
                 [&](Done& done) { on_done(call, std::move(done)); },
                 [&](Offer& offer) { on_offer(call, std::move(offer)); },
                 [&](Asleep& asleep) { on_asleep(call, asleep); },
                 [&](Lapsed& lapsed) {
                   if (calls_.at(call).message_offer == lapsed.offer) calls_.at(call).waiter->on_lapse(call);
                 },
                 [&](AskAlive&) { on_probe(call); },
                 [&](Expired& expired) { on_expired(call, expired); },
                 [&](Removed&) { finish(call, {-EIDRM, {}, {}}); },
                 [&](NeedPermit& need) { on_permit_needed(call, std::move(need)); },
                 [&](Verdict& verdict) { on_verdict(call, verdict); },
                 [&](NeedMemory& need) { on_memory_needed(shard, std::move(need)); },
                 [](auto&) {},
             },
             decoded->body);
}

void Caller::on_done(CallId call, Done done) {
  Pending& pending = calls_.at(call);
  if (pending.expiry && !pending.claiming && pending.interrupted == 0 && done.value >= 0)
    expiry_policy_.note_answer(*pending.shard, *pending.expiry);
  if (pending.counts_pages && done.segment) {
    pending.shard.reset();
    return count_resident({*done.segment}, [this, call](uint64_t pages) {
      finish(call, {static_cast<int64_t>(pages), {}, {}});
    });
  }
  if (pending.searched && done.value >= 0 && !done.created)
    keys_.note_miss(*pending.searched, pending.kind, static_cast<int32_t>(done.value));
  // A removal does not wait for the offer of a zero.
  if (done.value == -EIDRM && !pending.withdrawn && std::ranges::any_of(pending.offers, &Offer::firm))
    done.value = 0;
  // On Linux a stopped thread is not asleep, so it does not see the removal until it calls again.
  if (done.value == -EIDRM && !frozen_ && !pending.waiter->is_running(call)) done.value = -kNeverSlept;
  if (done.value >= 0 && !pending.message.empty()) done.data = std::move(pending.message);
  Result result{done.value, std::move(done.data), done.segment.value_or(SegmentInfo{})};
  result.created = done.created;
  finish(call, std::move(result));
}

void Caller::on_asleep(CallId call, const Asleep& asleep) {
  Pending& pending = calls_.at(call);
  deadlines_.erase({pending.deadline, call});
  pending.sleep = asleep.sleep;
  pending.deadline =
      pending.deadline == kNever
          ? clock_.now() + asleep.length
          : std::max(pending.deadline, clock_.now() + std::min(asleep.length, Asleep::kLongestRespite));
  deadlines_.emplace(pending.deadline, call);
  pending.waiter->on_deadline(call, pending.deadline);
}

void Caller::on_offer(CallId call, Offer offer) {
  Pending& pending = calls_.at(call);
  if (!pending.shard || std::exchange(pending.last_offer, offer.id) == offer.id) return;
  if (!offer.message.empty()) {
    if (!pending.message.empty()) pending.waiter->on_lapse(call);
    pending.message = std::exchange(offer.message, {});
    pending.message_offer = offer.id;
  }
  answer(call, offer);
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
    update(call, pending, Update::Verb::Decline, offer);
  } else if (frozen_ || pending.parked ||
             (offer.id == pending.message_offer &&
              !pending.waiter->can_store(call, pending.message.size(), offer.assured))) {
    deferred_.insert(call);
    pending.offers.push_back(offer);
  } else {
    claim(call, offer);
  }
}

void Caller::on_probe(CallId call) {
  Pending& pending = calls_.at(call);
  if (pending.shard && !std::exchange(pending.probed, true)) update(call, pending, Update::Verb::Alive);
}

// A frozen node sends it again too, since the call was made before the freeze.
void Caller::on_expired(CallId call, const Expired& expired) {
  Pending& pending = calls_.at(call);
  if (pending.withdrawn || !may_leave(*pending.expiring)) return finish(call, {-kNeverSlept, {}, {}});
  ++pending.setbacks;
  pending.expiry = expiry_policy_.next(*pending.shard, *pending.expiry, expired, pending.alarm);
  send_home(*std::move(pending.expiring));
}

// A home trusts that a call's thread lived when the call left its node. A killed one is still held, so its
// post counts as made in time. But what it would take may have come since.
bool Caller::may_leave(const Invoke& invoke) {
  Waiter& waiter = *calls_.at(invoke.id).waiter;
  return waiter.can_claim(invoke.id) && !(expires(invoke) && waiter.halted_for(invoke.id));
}

void Caller::check_after_wait(const Invoke& invoke) {
  const Pending& pending = calls_.at(invoke.id);
  if ((pending.may_sleep || needs_live_thread(invoke)) && !pending.withdrawn && !may_leave(invoke))
    withdraw(invoke.id);
}

void Caller::claim(CallId call, const Offer& offer) {
  if (!calls_.at(call).waiter->can_claim(call)) return withdraw(call);
  update(call, calls_.at(call), Update::Verb::Claim, offer);
  Pending& pending = calls_.at(call);
  pending.claiming = true;
  if (pending.thread) pages_.wake(*pending.thread);
  if (offer.firm) finish(call, {});
}

void Caller::on_question(ShardId shard, const AskRecount& question) {
  const std::function<void()> answer = while_alive([this, shard, question] {
    port_.submit(shard, encode_command(Recounted{question.space, question.number, question.kind}));
  });
  if (question.kind == Kind::Set) {
    for (const CallId call :
         calls_where([&](const Pending& each) { return each.parked && each.shard == shard; }))
      calls_.at(call).waiter->review_parked(call);
    return answer();
  }
  recounter_ ? recounter_(question.space, answer) : answer();
}

void Caller::on_shard_lost(ShardId shard) {
  keys_.on_shard_lost(shard);
  const std::vector<CallId> waiting =
      calls_where([&](const Pending& pending) { return pending.shard == shard; });
  const std::vector<CallId> gatherings = gatherer_.open();

  for (CallId call : waiting) {
    KS_PROBE("sysv: a call's shard is lost");
    Pending& pending = calls_.at(call);
    if (pending.creation == nullptr || !go_round(pending, shard)) finish(call, {-EIO, {}, {}});
  }
  for (CallId id : gatherings) gatherer_.hear(shard, id, std::nullopt);
}

std::vector<CallId> Caller::calls_where(const std::function<bool(const Pending&)>& wanted) const {
  std::vector<CallId> found;
  for (const auto& [call, pending] : calls_) {
    if (wanted(pending)) found.push_back(call);
  }
  std::ranges::sort(found);
  return found;
}

void Caller::finish(CallId call, Result result) {
  const Pending pending = std::move(calls_.extract(call).mapped());
  deferred_.erase(call);
  deadlines_.erase({pending.deadline, call});
  GetCoalescer::Arrival arrival = get_coalescer_.arrive(call);
  if (arrival.next) {
    check_after_wait(*arrival.next);
    if (!answer_from_loan(*arrival.next)) send_home(std::move(*arrival.next));
  }
  for (Invoke& rider : arrival.riders) {
    if (result.value != -kNeverSlept || calls_.at(rider.id).withdrawn) {
      finish(rider.id, result);
    } else {
      check_after_wait(rider);
      send(std::move(rider));
    }
  }
  if (pending.list) {
    end_work(*pending.list);
  } else if (!pending.inert) {
    ends_.confirm(pending.end);
  }
  result.restarts = result.value == -kNeverSlept;
  if (result.restarts) result.value = -EINTR;
  auto give_result = [this, call, waiter = pending.waiter, thread = pending.thread,
                      followers = pending.followers, result = std::move(result)]() mutable {
    const bool succeeded = result.value >= 0;
    if (thread) pages_.end_call(*thread, succeeded);
    waiter->on_result(call, std::move(result));
    for (const std::function<void()>& follower : followers) follower();
  };
  save_queue_.holds_result(call) ? save_queue_.keep_result(call, std::move(give_result)) : give_result();
}

// ---- Creation ----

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

// ---- The ends of processes ----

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

std::function<void()> Caller::while_alive(std::function<void()> action) const {
  return [alive = std::weak_ptr(alive_), action = std::move(action)] {
    if (!alive.expired()) action();
  };
}

void Caller::inspect(std::function<void(Listing)> done, const Scope& scope,
                     const std::vector<ShardId>& shards) {
  gatherer_.inspect({++last_id_, {}, scope}, shards, std::move(done));
}

void Caller::inspect_in_parts(const Scope& scope, std::function<void(const Listing&)> take,
                              std::function<void()> done) {
  const auto take_part = [take = std::move(take)](const Listing& part, const std::function<void()>& next) {
    take(part);
    next();
  };
  gatherer_.inspect_in_parts({++last_id_, {}, scope}, take_part, std::move(done));
}

}  // namespace keyspan::sysv
