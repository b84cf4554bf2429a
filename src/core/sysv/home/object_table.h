#pragma once

#include <algorithm>
#include <array>
#include <cerrno>
#include <map>

#include "base/probe.h"
#include "sysv/address.h"
#include "sysv/home/object_entry.h"
#include "sysv/home/recount.h"
#include "sysv/home/registry.h"
#include "sysv/home/slots.h"
#include "sysv/keyspaces/closed_spaces.h"
#include "sysv/listing/standstill.h"
#include "sysv/loans/key_lender.h"
#include "sysv/named_semaphore.h"
#include "sysv/objects/message_queue.h"
#include "sysv/objects/object_stat.h"
#include "sysv/objects/permissions.h"
#include "sysv/objects/segment.h"
#include "sysv/objects/semaphore_set.h"
#include "sysv/rules.h"

namespace keyspan::sysv {

// One shard's objects of one kind: finds a command's object, and runs the command there once the object's
// backlog lets it.
template <class Object>
class ObjectTable {
 public:
  using Factory = std::function<Object(const Call&, const StepContext&)>;
  using Undertaker = std::function<void(Object&, const StepContext&)>;
  using Gate = std::function<bool(Call&)>;  // true if it has taken the call, for a snapshot

  ObjectTable(const Birth& birth, const ClosedSpaces& closed, KeyLender& lender, Gate hold, Factory make,
              Undertaker bury = {})
      : hold_(std::move(hold)),
        make_(std::move(make)),
        bury_(std::move(bury)),
        closed_(closed),
        lender_(lender),
        blank_(birth, limit_of(Object::kKind, birth.settings.limits)),
        slots_(birth) {}

  void call(Call call, const StepContext& context) {
    if constexpr (kIsSegment || kIsSet) call.entered = call.arrived = recount_.stamp();
    if (std::holds_alternative<Get>(call.request)) return get(std::move(call), context);
    Entry* entry = find(call);
    if (entry == nullptr) return context.reply(call, -EINVAL);
    ++entry->object.header.calls;
    admit(*entry, std::move(call), context);
  }

  void update(const Origin& from, const Update& update, const StepContext& context) {
    if (update.is<verb::Withdraw>() &&
        (standstill_.withdraw(from, update.call, context) || recount_.withdraw(from, update.call, context)))
      return;
    Entry* entry = find(update.object, false);
    if (entry == nullptr) return;
    if (update.is<verb::Withdraw, verb::Interrupt, verb::Parking>())
      entry->update_backlog(from, update, context);
    apply(*entry, from, update, context);
  }

  void thaw(const Origin& from, int32_t id, const StepContext& context) {
    if constexpr (!kIsSegment) {
      if (Entry* entry = find(id, false)) {
        entry->object.resume(from, context);
        drain(*entry, context);
      }
    }
  }

  bool show_asleep(const Origin& from, const Ping& ping, const StepContext& context) {
    if constexpr (!kIsSegment) {
      if (Object* object = find_object(ping.object)) return object->show_asleep(from, ping, context);
    }
    return false;
  }

  // False if there is no such object.
  bool ask_woken(const Origin& from, const AskWoken& ask, const StepContext& context) {
    if constexpr (!kIsSegment) {
      if (Object* object = find_object(ask.object)) {
        object->ask_woken(from, ask);
        object->answer_askers(false, context);
        return true;
      }
    }
    return false;
  }

  // Confirmed at once, even if a set must put it off: no later call can pass it there. But the end must stay
  // unseen while an expulsion still could, or while it may yet serve a counted sleeper.
  void undo(const Origin& from, const EndUndo& end, const StepContext& context) {
    const Undo undo{from, end.list, end.pid, end.deferred};
    for_each([&](Entry& entry) {
      entry.enqueue(undo, context);
      drain(entry, context);
    });
    end.is_seen ? confirm({from, end.call, 0, true}, context) : confirm_end(undo, end.call, context);
  }

  bool has_adjustments(const Undo& undo) const {
    return std::ranges::any_of(
        entries_, [&](const auto& each) { return !each.second.object.semaphores().adjusted(undo).empty(); });
  }

  void hear(const Origin& from, const Recounted& answer, const StepContext& context) {
    recount_.on_answer(from, answer, context);
    resume(context);
  }

  void survey(const Origin& from, const Survey& survey, const StepContext& context) {
    if (survey.hold != Survey::Hold::None) {
      if (survey.hold != Survey::Hold::Drop) context.tell(from, survey.call, tally(survey, context));
      return go_on(standstill_.on_survey(from, survey, context), context);
    }
    if (Registry* registry = survey.recalls ? registry_of(survey.space) : nullptr) registry->recall_quota();
    std::vector<Origin> sharers;
    if constexpr (kIsSegment) {
      for (const auto& [id, entry] : entries_) {
        if (entry.object.header.space == survey.space && (entry.object.header.mode & SHM_DEST) != 0)
          std::ranges::copy(entry.object.sharers(), std::back_inserter(sharers));
      }
    }
    if (!recount_.hold_survey(from, survey, std::move(sharers), context))
      context.tell(from, survey.call, tally(survey, context));
  }

  void set_standing(const Origin& origin, Standing standing, const StepContext& context) {
    const bool expelled = standing == Standing::Expelled;
    std::vector<Call> rivals;
    for (auto& [space, registry] : registries_)
      std::ranges::move(registry.set_standing(origin, standing), std::back_inserter(rivals));
    for_each([&](Entry& entry) {
      if constexpr (kIsSegment) {
        if (expelled) entry.object.drop_mappings(origin, context);
      } else {
        std::erase_if(entry.backlog, [&](const Task& task) {
          return expelled && std::holds_alternative<Call>(task) && std::get<Call>(task).from == origin;
        });
        entry.object.set_standing(origin, standing, context);
      }
      if constexpr (kIsSet) {
        if (expelled) entry.enqueue({origin, std::nullopt}, context);
      }
      drain(entry, context);
    });
    if (expelled) recount_.expel(origin);
    for (Call& rival : rivals) get(std::move(rival), context);
    resume(context);
    go_on(standstill_.set_standing(origin, standing), context);
  }

  void hear(const Origin& from, const AttachNews& news, const StepContext& context) {
    if (Entry* entry = find(news.segment, false)) entry->object.hear(from, news, context);
  }

  // These seven are for ShardSnapshots. `adopt` gives the id, or -errno.
  void visit(KeySpaceId space, absl::FunctionRef<void(const Object&)> look) const {
    for (const auto& [id, entry] : entries_) {
      if (entry.object.header.space == space) look(entry.object);
    }
  }

  void end_stillness(KeySpaceId space, const StepContext& context) {
    for_each([&](Entry& entry) {
      if (entry.object.header.space != space) return;
      entry.object.go_on(context);
      drain(entry, context);
    });
  }

  int32_t adopt(Object object, bool may_renumber, const StepContext& context) {
    Header& header = object.header;
    Registry& registry = *registry_of(header.space);
    if (registry.id_of(header.key)) return -EEXIST;
    const auto on_move = [&](int32_t other) {
      if (Registry* others = registry_of(entries_.at(other).object.header.space))
        others->move_slot(header.id, slots_.slot(other));
    };
    if (!slots_.claim(header.id, header.space, on_move))
      header.id = may_renumber ? slots_.take(header.space).value_or(-ENOSPC) : -EADDRINUSE;
    if (header.id < 0) return header.id;
    registry.add(header, slots_.slot(header.id), cost_of(Object::kKind, object.size(), header.mode));
    Entry& entry = entries_[header.id];
    entry.object = std::move(object);
    entry.charge(context);
    return entry.object.header.id;
  }

  std::vector<int32_t> last_ids(KeySpaceId space) const { return slots_.last_ids(space); }
  void resume_ids(KeySpaceId space, const std::vector<int32_t>& last_ids, const StepContext& context) {
    slots_.resume(space, last_ids, chance(context));
  }

  Object* find_object(int32_t id) {
    Entry* entry = find(id, false);
    return entry != nullptr ? &entry->object : nullptr;
  }

  void amend(int32_t id, const StepContext& context, absl::FunctionRef<void(Object&)> change) {
    if (Entry* entry = find(id, false)) {
      change(entry->object);
      entry->charge(context);
    }
  }

  void discard(int32_t id, const StepContext& context) {
    if (Entry* entry = find(id, false)) {
      administer(*entry, {Object::kKind, id, IPC_RMID}, {.cap_sys_admin = true}, context);
      drain(*entry, context);
    }
  }

  // The space's limits have changed, so nothing is created without the quota server's word.
  void recall_quota(KeySpaceId space) { registry_of(space)->recall_quota(); }

  Tally tally(const Survey& survey, const StepContext& context) const {
    const auto registry = registries_.find(survey.space);
    Tally tally = (registry == registries_.end() ? blank_ : registry->second).tally();
    tally.limits = context.spaces.own_limits(survey.space);
    if constexpr (Object::kKind == Kind::Queue) {
      for (const auto& [id, entry] : entries_) {
        if (entry.object.header.space != survey.space) continue;
        tally.messages += entry.object.totals().messages;
        tally.message_bytes += entry.object.totals().bytes;
      }
    } else if constexpr (kIsSegment) {
      for (const auto& [id, entry] : entries_) {
        if (survey.lists_segments && entry.object.header.space == survey.space &&
            (entry.object.header.mode & kNamedSemaphore) == 0 && entry.object.may_have_pages())
          tally.segments.push_back(entry.object.info());
        if (const auto& wanted = survey.lists_semaphores;
            wanted && id >= wanted->second && entry.object.header.space == survey.space &&
            entry.object.shows_name_to(wanted->first) && tally.semaphores.size() < kMostListedSemaphores)
          tally.semaphores.push_back(id);
      }
    }
    return tally;
  }

  // They have been added to the closed spaces. Their objects stay until each is removed.
  void close(const SpaceRange& spaces, const StepContext& context) {
    for (auto at = registries_.lower_bound(spaces.first); at != registries_.end() && at->first <= spaces.last;
         at = registries_.erase(at)) {
      at->second.dismiss_rivals(context);
    }
  }

  std::vector<uint32_t> slots_in(KeySpaceId space) const {
    const auto registry = registries_.find(space);
    if (registry == registries_.end()) return {};
    return {registry->second.slots().begin(), registry->second.slots().end()};
  }

  void add_keys(KeySpaceId space, std::vector<LentKey>& keys, const StepContext& context) const {
    const auto registry = registries_.find(space);
    if (registry == registries_.end()) return;
    for (const auto& [key, id] : registry->second.keys()) {
      if (keys.size() == KeyLender::kMostKeys) return;
      keys.push_back(as_lent(id, context));
    }
  }

  void list(Lister& lister) const {
    for (const auto& [id, entry] : entries_) {
      if (lister.is_crowded()) return;
      bool has_sleepers = false;
      if constexpr (!kIsSegment) has_sleepers = entry.object.has_sleepers();
      if (lister.may_want(entry.object.header, Object::kKind, has_sleepers))
        lister.add(entry.object.status(), entry.footprint());
    }
  }

  void check_invariants(const StepContext& context) const;

  KS_FIELDS(registries_, slots_, entries_, recount_, standstill_)

 private:
  static constexpr bool kIsSet = Object::kKind == Kind::Set;
  static constexpr bool kIsSegment = Object::kKind == Kind::Segment;

  using Entry = ObjectEntry<Object>;
  using Task = typename Entry::Task;

  static uint64_t chance(const StepContext& context) { return context.step.wall.time_since_epoch() / 1us; }

  // Null if the space is closed.
  Registry* registry_of(KeySpaceId space) {
    return closed_.contains(space) ? nullptr : &registries_.try_emplace(space, blank_).first->second;
  }

  Registry::Objects objects(const StepContext& context) {
    return {[this](int32_t id) {
              const Object& object = entries_.at(id).object;
              return std::pair(&object.header, object.size());
            },
            [this, &context](Header header, const Call& call) {
              const std::optional<int32_t> id = slots_.take(header.space, chance(context));
              if (!id) return -ENOSPC;
              header.id = *id;
              Entry& entry = entries_[header.id];
              entry.object = make_(call, context);
              entry.object.header = header;
              entry.charge(context);
              return *id;
            },
            [this](int32_t id) { return slots_.slot(id); }};
  }

  LentKey as_lent(int32_t id, const StepContext& context) const {
    const Object& object = entries_.at(id).object;
    return KeyLender::describe(Object::kKind, object.header, object.size(), context);
  }

  Entry* find(int32_t id, bool by_slot) {
    const auto found = entries_.find(by_slot ? slots_.occupant(id).value_or(id) : id);
    return found != entries_.end() ? &found->second : nullptr;
  }

  Entry* find(const Call& call) {
    const auto* control = std::get_if<Control>(&call.request);
    Entry* entry =
        find(target_of(call.request).id, control != nullptr && stat_by_slot(*control) != StatBySlot::No);
    if (entry == nullptr || entry->object.header.space == call.subject.credentials.space) return entry;
    // These two are a node's own, about a segment that it maps.
    return std::holds_alternative<CountMappings>(call.request) ||
                   std::holds_alternative<FindSharers>(call.request)
               ? entry
               : nullptr;
  }

  void get(Call&& call, const StepContext& context) {
    Registry* registry = registry_of(call.subject.credentials.space);
    if (registry == nullptr) return context.reply(call, -EIDRM);
    if (hold_(call) || standstill_.hold(call)) return;
    if (const auto id = lender_.is_idle() ? std::nullopt : registry->id_of(std::get<Get>(call.request).key))
      lender_.note_get(call.from, as_lent(*id, context), context);
    for (Call& rival : registry->get(std::move(call), objects(context), context))
      get(std::move(rival), context);
  }

  void admit(Entry& entry, Call&& call, const StepContext& context) {
    if (!entry.holds_up(call, context) && entry.may_pass_backlog(call)) {
      run(entry, std::move(call), context);
    } else {
      KS_PROBE("sysv: a call waits behind an offer");
      entry.backlog.emplace_back(std::move(call));
    }
    if (kIsSet && entry.object.has_offers()) return entry.release_interrupted(context);  // it closed none
    drain(entry, context);
  }

  void apply(Entry& entry, const Origin& from, const Update& update, const StepContext& context) {
    if constexpr (kIsSet) {
      const size_t doubts = entry.object.doubts();
      entry.object.update(from, update, context);
      if (update.is<verb::Alive>()) return;
      if (update.is<verb::Claim>() && entry.object.doubts() == doubts) return pay(entry, context);
    } else if constexpr (!kIsSegment) {
      entry.object.update(from, update, context);
    }
    drain(entry, context);
  }

  void confirm(const SemaphoreSet::Owed& owed, const StepContext& context) {
    for (auto at = entries_.begin(); owed.for_end && at != entries_.end(); ++at) {
      if (at->second.object.awaits_counted_sleeper()) return at->second.object.owe(owed);
    }
    context.tell(owed.to, owed.call, Done{owed.value, {}, std::nullopt});
  }

  void confirm_end(const Undo& undo, CallId end, const StepContext& context) {
    for (auto& [id, entry] : entries_) {
      for (Undo& waiting : entry.undos()) {
        const bool may_serve = !entry.removed && !waiting.deferred && entry.object.has_counted_sleepers() &&
                               entry.object.has_list(waiting);
        if ((waiting.yields || may_serve) && waiting.owed == 0 && waiting.origin == undo.origin &&
            waiting.list == undo.list) {
          KS_PROBE("sysv: an end waits for its undo");
          waiting.owed = end;
          return;
        }
      }
    }
    confirm({undo.origin, end, 0, true}, context);
  }

  void stop_yielding(Undo& undo, const StepContext& context) {
    undo.yields = false;
    if (undo.owed != 0) confirm_end(undo, std::exchange(undo.owed, 0), context);
  }

  void pay(Entry& entry, const StepContext& context) {
    for (const SemaphoreSet::Owed& owed : entry.object.take_due()) confirm(owed, context);
    entry.object.answer_askers(entry.removed, context);
  }

  void readmit(Call&& call, const StepContext& context) {
    if (std::holds_alternative<Get>(call.request)) return get(std::move(call), context);
    if (hold_(call)) return;
    Entry* entry = find(call);
    entry != nullptr ? admit(*entry, std::move(call), context) : context.reply(call, -EINVAL);
  }

  void go_on(std::list<Call> held, const StepContext& context) {
    for (Call& waited : held) readmit(std::move(waited), context);
  }

  void resume(const StepContext& context) {
    for (Recount::Held& held : recount_.release(context)) {
      if (const auto* asked = std::get_if<Recount::HeldSurvey>(&held)) {
        context.tell(asked->from, asked->survey.call, tally(asked->survey, context));
      } else {
        readmit(std::get<Call>(std::move(held)), context);
      }
    }
  }

  // `visit` may remove the entry.
  void for_each(const std::function<void(Entry&)>& visit) {
    for (auto at = entries_.begin(); at != entries_.end();) visit((at++)->second);
  }

  void run_backlog(Entry& entry, const StepContext& context) {
    Object& object = entry.object;
    if (context.spaces.is_still(object.header.space)) return;
    bool may_sleep = true;
    entry.release_interrupted(context);
    for (auto task = entry.backlog.begin(); task != entry.backlog.end() && !entry.removed;) {
      auto* call = std::get_if<Call>(&*task);
      if (call != nullptr && entry.holds_up(*call, context)) {
        ++task;
        continue;
      }
      if (call != nullptr && entry.may_run(*call, may_sleep)) {
        if (entry.has_parked_offer()) return;
        run(entry, std::move(*call), context);
      } else if constexpr (!kIsSet) {
        return;
      } else if (call == nullptr) {
        Undo& undo = std::get<Undo>(*task);
        if (!object.commutes(undo) || object.holds_up(undo, context)) return;
        object.apply_one(undo, context);
        if (object.has_list(undo)) continue;
        stop_yielding(undo, context);
        --entry.undos_waiting;
      } else {
        may_sleep &= !object.needs_several_groups(*call);
        ++task;
        continue;
      }
      task = entry.backlog.erase(task);
      entry.release_interrupted(context);
    }
  }

  void wake_senders(Entry& entry, const StepContext& context) {
    if constexpr (Object::kKind == Kind::Queue) {
      if (!entry.removed) entry.object.wake_senders(context);
    }
  }

  // Runs what has waited, as far as it can, then deletes the entry if the object is gone.
  void drain(Entry& entry, const StepContext& context) {
    Object& object = entry.object;
    wake_senders(entry, context);  // before an interrupted one fails
    run_backlog(entry, context);
    wake_senders(entry, context);
    if constexpr (kIsSet) {
      if (entry.undos_waiting > 0 && (entry.removed || !object.hides_ends(context))) {
        for (Undo& undo : entry.undos()) stop_yielding(undo, context);
      }
      pay(entry, context);
    }
    if constexpr (Object::kKind == Kind::Queue) {
      object.answer_senders(entry.removed, context);
      object.answer_askers(entry.removed, context);
    }
    if constexpr (kIsSegment) entry.removed = object.abandoned();
    entry.charge(context);
    if (!entry.removed) return;
    for (const Task& task : entry.backlog) {
      if (const auto* late = std::get_if<Call>(&task)) context.reply(*late, -EINVAL);
    }
    if (bury_) bury_(object, context);
    if (Registry* registry = registry_of(object.header.space))
      registry->free_slot(slots_.slot(object.header.id),
                          cost_of(Object::kKind, object.size(), object.header.mode));
    slots_.give_back(object.header.id, object.header.space);
    entries_.erase(int32_t{object.header.id});
  }

  void run(Entry& entry, Call&& call, const StepContext& context) {
    if (standstill_.hold(call)) return;
    if constexpr (kIsSegment) {
      if (entry.object.is_awaited_last_detach(call) &&
          standstill_.hold_detach(call, entry.object.header.space))
        return;
    }
    if constexpr (kIsSegment) {
      entry.object.count_fork(call, context);
      if (recount_.hold_call(entry.object, call, context)) return;
    } else if (call.expiry && call.expiry->has_passed(context.step.wall) &&
               entry.object.would_succeed(call)) {
      KS_PROBE("sysv: a call expires");
      return context.tell(call.from, call.id, Expired{context.step.wall});
    }
    if constexpr (kIsSet) {
      if (recount_.hold_call(entry.object, call, context)) return;
    }
    const uint32_t mode = entry.object.header.mode;
    const bool is_named = (mode & kNamedSemaphore) != 0;
    if (is_named) call.subject.credentials = for_files(std::move(call.subject.credentials));
    if (const auto* control = std::get_if<Control>(&call.request)) {
      if (is_named && stat_by_slot(*control) != StatBySlot::No) return context.reply(call, -EINVAL);
      if (control->command == IPC_STAT || stat_by_slot(*control) != StatBySlot::No) {
        return answer_stat(entry.object, call, stat_by_slot(*control), context);
      }
      const bool unlinks = is_named && control->command == kUnlinkSemaphore && (mode & SHM_DEST) == 0;
      if (control->command == IPC_SET || control->command == IPC_RMID || unlinks) {
        const Credentials& who = call.subject.credentials;
        if (!owns(entry.object.header, who) && !who.cap_sys_admin) return context.reply(call, -EPERM);
        if (lender_.hold_change(call, Object::kKind, entry.object.header, context)) return;
        return context.reply(call, administer(entry, *control, who, context));
      }
    }
    entry.object.run(std::move(call), context);
    entry.charge(context);
  }

  // Gives the call's result.
  int administer(Entry& entry, const Control& control, const Credentials& who, const StepContext& context) {
    Object& object = entry.object;
    if (control.command == IPC_SET) {
      typename Object::Description wanted{};
      if (control.input.size() != sizeof(wanted)) return -EFAULT;
      copy_out(control.input, &wanted);
      return -object.reconfigure(wanted, who, context);
    }
    if (Registry* registry = registry_of(object.header.space)) registry->free_key(object.header.key);
    object.header.key = IPC_PRIVATE;
    if constexpr (kIsSegment) {
      object.header.mode |= SHM_DEST;
      if (control.command == kUnlinkSemaphore && object.was_listed()) return kWasListed;
    } else {
      object.dismiss_sleepers(context);
      entry.removed = true;
    }
    return 0;
  }

  Gate hold_;
  Factory make_;
  Undertaker bury_;
  const ClosedSpaces& closed_;
  KeyLender& lender_;
  const Registry blank_;  // what each space starts with
  std::map<KeySpaceId, Registry> registries_;
  Slots slots_;
  std::map<int32_t, Entry> entries_;  // by id
  Recount recount_{Object::kKind};
  Standstill standstill_;
};

}  // namespace keyspan::sysv
