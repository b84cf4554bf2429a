#pragma once

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <list>
#include <map>

#include "base/probe.h"
#include "sysv/address.h"
#include "sysv/inquiry.h"
#include "sysv/message_queue.h"
#include "sysv/permissions.h"
#include "sysv/registry.h"
#include "sysv/rules.h"
#include "sysv/segment.h"
#include "sysv/semaphore_set.h"

namespace keyspan::sysv {

// One shard's objects of one kind: finds a call's object, holds the call back while it could observe the
// fate of an open offer or an unreported death, and does what is the same for all kinds (IPC_STAT, IPC_SET,
// IPC_RMID).
template <class Object>
class ObjectTable {
 public:
  using Factory = std::function<Object(const Call&, const StepContext&)>;
  using Undertaker = std::function<void(const Object&, const StepContext&)>;

  ObjectTable(const Birth& birth, Factory make, Undertaker bury = {})
      : make_(std::move(make)), bury_(std::move(bury)), registry_(birth) {}

  void call(Call call, const StepContext& context) {
    if (std::holds_alternative<Get>(call.request))
      return registry_.get(std::move(call), objects(context), context);
    Entry* entry = find(call);
    if (entry == nullptr) return context.reply(call, -EINVAL);
    ++entry->object.header.calls;
    if (entry->callers[0].origin != call.from) entry->callers[1] = entry->callers[0];
    entry->callers[0] = {call.from, call.subject.pid};
    call.arrived = inquiry_.stamp();
    admit(*entry, std::move(call), context);
  }

  void update(const Origin& from, const Update& update, const StepContext& context) {
    const bool ends = update.verb == Update::Verb::Interrupt || update.verb == Update::Verb::Withdraw;
    if (Call* held = ends ? inquiry_.find(from, update.call) : nullptr) {
      if (end_early(*held, update, context)) inquiry_.erase(*held);
      return;
    }
    Entry* entry = find(update.object, false);
    if (entry == nullptr) return;
    if (update.verb == Update::Verb::Late) return caution_of_late_call(*entry, from, context);
    if (ends) {
      const auto task = std::ranges::find_if(entry->backlog, [&](const Task& waiting) {
        const auto* call = std::get_if<Call>(&waiting);
        return call != nullptr && call->from == from && call->id == update.call;
      });
      if (task != entry->backlog.end() && end_early(std::get<Call>(*task), update, context))
        entry->backlog.erase(task);
    }
    if constexpr (kIsSet) {
      if (update.verb == Update::Verb::Interrupt &&
          hold({from, update}, without_expelled(*entry, entry->object.demand(from, update)), context)) {
        return;
      }
      if (update.verb == Update::Verb::Withdraw) {
        const Ticket arrived = inquiry_.stamp();
        ask_after(*entry, entry->object.note_withdrawal(from, update.call, arrived), arrived, context);
      }
    }
    pass_on(*entry, from, update, context);
  }

  // Confirmed at once, even if a set must put it off: no later call can pass it there.
  void undo(const Origin& from, const EndUndo& end, const StepContext& context) {
    const Undo undo = stamped({from, end.list, end.pid});
    for_each([&](Entry& entry) {
      ask_after(entry, entry.object.demand_after(undo), undo.arrived, context);
      enqueue(entry, undo);
      drain(entry, context);
    });
    confirm({from, end.call, 0, true}, context);
  }

  void hear(const Origin& from, const Answer& answer, const StepContext& context) {
    inquiry_.on_answer(from, answer, context);
    resume(context);
  }

  void survey(const Origin& from, const Survey& survey, const StepContext& context) {
    Demand demand;
    if constexpr (kIsSegment) {
      for (const auto& [slot, entry] : entries_) {
        if ((entry.object.header.mode & SHM_DEST) != 0)
          std::ranges::copy(entry.object.sharers(), std::back_inserter(demand.witnesses));
      }
    }
    if (!hold({from, survey}, std::move(demand), context))
      context.tell(from, survey.call, tally(survey.lists_segments));
  }

  void set_standing(const Origin& origin, Standing standing, const StepContext& context) {
    registry_.set_standing(origin, standing, objects(context), context);
    const bool expelled = standing == Standing::Expelled;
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
        if (expelled) enqueue(entry, stamped({origin, std::nullopt, 0}));
      }
      drain(entry, context);
    });
    if (expelled) inquiry_.expel(origin);
    resume(context);
  }

  void hear(const Origin& from, const AttachNews& news, const StepContext& context) {
    if (Entry* entry = find(news.segment, false)) entry->object.hear(from, news, context);
  }

  Tally tally(bool lists_segments) const {
    Tally tally = registry_.tally();
    if constexpr (Object::kKind == Kind::Queue) {
      for (const auto& [slot, entry] : entries_) {
        tally.messages += entry.object.totals().messages;
        tally.message_bytes += entry.object.totals().bytes;
      }
    } else if constexpr (kIsSegment) {
      for (const auto& [slot, entry] : entries_) {
        if (lists_segments && entry.object.may_have_pages()) tally.segments.push_back(entry.object.info());
      }
    }
    return tally;
  }

  void list(std::vector<ObjectStatus>& out) const {
    for (const auto& [slot, entry] : entries_) out.push_back(entry.object.status());
  }

  KS_FIELDS(registry_, entries_, inquiry_)

 private:
  static constexpr bool kIsSet = Object::kKind == Kind::Set;
  static constexpr bool kIsSegment = Object::kKind == Kind::Segment;

  using Description = typename Object::Description;
  using Task = std::variant<Call, Undo>;

  struct User {
    Origin origin;
    int32_t pid = 0;

    KS_FIELDS(origin, pid)
  };

  struct Entry {
    Object object;
    std::list<Task> backlog;  // empty unless offers are open
    uint32_t undos_waiting = 0;
    Ticket last_call = 0;  // the latest arrival that has run
    Ticket last_change = 0;
    std::array<User, 2> callers;  // the last, and the last from another node than that
    bool removed = false;         // only within a step

    KS_FIELDS(object, backlog, undos_waiting, callers, last_call, last_change)
  };

  Registry::Objects objects(const StepContext& context) {
    return {[this](uint32_t slot) {
              const Object& object = entries_.at(slot).object;
              return std::pair(&object.header, object.size());
            },
            [this, &context](const Header& header, const Call& call) {
              Object& object = entries_[slot_of(header.id)].object = make_(call, context);
              object.header = header;
            }};
  }

  Entry* find(int32_t id, bool by_slot) {
    auto found = entries_.find(slot_of(id));
    return found != entries_.end() && (by_slot || found->second.object.header.id == id) ? &found->second
                                                                                        : nullptr;
  }

  Entry* find(const Call& call) {
    const auto* control = std::get_if<Control>(&call.request);
    return find(target_of(call.request).id, control != nullptr && stat_by_slot(*control) != StatBySlot::No);
  }

  void admit(Entry& entry, Call&& call, const StepContext& context) {
    if (may_pass_backlog(entry, call)) {
      run(entry, std::move(call), context);
    } else {
      KS_PROBE("sysv: a call waits behind an offer");
      entry.backlog.emplace_back(std::move(call));
    }
    if (kIsSet && entry.object.has_offers()) return release_interrupted(entry, context);  // it closed none
    drain(entry, context);
  }

  // An interrupt or a withdrawal of a call that has not yet run. True if that is the end of it.
  bool end_early(Call& call, const Update& update, const StepContext& context) {
    if (update.verb == Update::Verb::Withdraw) {
      context.reply(call, -EINTR);
      return true;
    }
    call.interrupted = update.error;
    call.arrived = inquiry_.stamp();
    call.heard = false;
    return false;
  }

  void pass_on(Entry& entry, const Origin& from, const Update& update, const StepContext& context) {
    if constexpr (kIsSet) {
      if (update.verb == Update::Verb::Interrupt || update.verb == Update::Verb::Withdraw)
        note_run(entry, inquiry_.stamp(), true);
      const size_t doubts = entry.object.groups_in_doubt();
      entry.object.update(from, update, context);
      if (update.verb == Update::Verb::Claim && entry.object.groups_in_doubt() == doubts)
        return pay(entry, context);
    } else if constexpr (!kIsSegment) {
      entry.object.update(from, update, context);
    }
    drain(entry, context);
  }

  static void caution_of_late_call(const Entry& entry, const Origin& from, const StepContext& context) {
    const User& other = entry.callers[entry.callers[0].origin == from ? 1 : 0];
    if (other.pid == 0) return;
    context.tell(other.origin, 0,
                 Caution{Caution::Cause::LateCall, other.pid, Object::kKind, entry.object.header.id});
  }

  static void caution_of_overtaking(const Object& object, const Call& call, const StepContext& context) {
    context.tell(call.from, 0,
                 Caution{Caution::Cause::Overtaken, call.subject.pid, Object::kKind, object.header.id});
  }

  static Demand without_expelled(const Entry& entry, Demand demand) {
    for (const Task& task : entry.backlog) {
      const auto* undo = std::get_if<Undo>(&task);
      if (undo == nullptr || undo->list) break;
      std::erase(demand.witnesses, Witness{undo->origin, Matter::Undo});
    }
    return demand;
  }

  Undo stamped(Undo undo) {
    undo.arrived = inquiry_.stamp();
    undo.vouched = inquiry_.vouched({undo.origin, Matter::Undo});
    return undo;
  }

  void confirm(const SemaphoreSet::Owed& owed, const StepContext& context) {
    for (auto at = entries_.begin(); owed.for_end && at != entries_.end(); ++at) {
      if (at->second.object.awaits_counted_sleeper()) return at->second.object.owe(owed);
    }
    context.tell(owed.to, owed.call, Done{owed.value, {}, std::nullopt});
  }

  void pay(Entry& entry, const StepContext& context) {
    for (const SemaphoreSet::Owed& owed : entry.object.take_due()) confirm(owed, context);
  }

  // Nothing waits for these answers. They show that a later end really is later.
  void ask_after(Entry& entry, Demand demand, Ticket arrived, const StepContext& context) {
    demand = without_expelled(entry, std::move(demand));
    if (inquiry_.narrow(demand, arrived, context))
      entry.object.spend(inquiry_.ask(demand, arrived, context), context);
  }

  // These two are true if it must wait for witnesses, and then take it.
  bool hold(Inquiry::HeldCommand command, Demand demand, const StepContext& context) {
    if (demand.witnesses.empty()) return false;
    const Ticket arrived = inquiry_.stamp();
    inquiry_.narrow(demand, arrived, context);
    inquiry_.hold(command, std::move(demand), arrived, context);
    return true;
  }

  bool hold(Entry& entry, Call& call, const StepContext& context) {
    Object& object = entry.object;
    if (kIsSet && inquiry_.hold_behind_barrier(call, context)) return true;
    // A call that has overtaken this one may follow from a death that came after the witnesses spoke.
    const Ticket since = std::max(call.arrived, releases(call.request) ? entry.last_call : entry.last_change);
    if (call.heard && since == call.arrived) return false;
    Demand demand;
    if constexpr (kIsSet) demand = object.demand(call, context);
    if constexpr (kIsSegment) demand = object.demand(call, inquiry_, context);
    const bool binding = demand.binding;
    const Ticket arrived = binding ? since : call.arrived;
    if (demand.witnesses.empty() || !inquiry_.narrow(demand, arrived, context)) return false;
    if (call.heard && call.hearings >= Inquiry::kMaxHearings) {
      if (binding) caution_of_overtaking(object, call, context);
      return false;
    }
    call.arrived = arrived;
    call.hearings += binding ? 1 : 0;
    const uint32_t questions = inquiry_.hold(std::move(call), std::move(demand), arrived, context);
    if constexpr (kIsSet || kIsSegment) object.spend(binding ? 0 : questions, context);
    return true;
  }

  static void note_run(Entry& entry, Ticket arrived, bool changes) {
    entry.last_call = std::max(entry.last_call, arrived);
    if (changes) entry.last_change = std::max(entry.last_change, arrived);
  }

  void resume(const StepContext& context) {
    for (Inquiry::Held& held : inquiry_.release(context)) {
      if (auto* call = std::get_if<Call>(&held)) {
        Entry* entry = find(*call);
        entry != nullptr ? admit(*entry, std::move(*call), context) : context.reply(*call, -EINVAL);
        continue;
      }
      const auto& [from, command] = std::get<Inquiry::HeldCommand>(held);
      if (const auto* survey = std::get_if<Survey>(&command)) {
        context.tell(from, survey->call, tally(survey->lists_segments));
      } else if (Entry* entry = find(std::get<Update>(command).object, false)) {
        pass_on(*entry, from, std::get<Update>(command), context);
      }
    }
  }

  // `visit` may remove the entry.
  void for_each(const std::function<void(Entry&)>& visit) {
    for (auto at = entries_.begin(); at != entries_.end();) visit((at++)->second);
  }

  // An undo goes before the calls that wait, since they may have heard of that end. An expelled node's goes
  // first of all.
  static void enqueue(Entry& entry, const Undo& undo) {
    if (!entry.object.has_list(undo)) return;
    entry.backlog.emplace(std::next(entry.backlog.begin(), undo.list ? entry.undos_waiting : 0), undo);
    ++entry.undos_waiting;
  }

  // A queue gains sleepers while offers are open, so nothing passes its backlog. A set's group does not, so a
  // call that waits for one group gets its turn. One that needs several might never find them all closed, so
  // behind it no call may go to sleep. An undo has been confirmed already, so nothing may pass it.
  static bool needs_several_groups(const Task& task) { return !concerns_one_semaphore(std::get<Call>(task)); }

  static bool may_pass_backlog(const Entry& entry, const Call& call) {
    const Object& object = entry.object;
    if (!object.has_offers()) return true;
    if constexpr (kIsSet) {
      return entry.undos_waiting == 0 &&
             (object.commutes(call) ||
              (object.stands_apart(call) && std::ranges::none_of(entry.backlog, needs_several_groups)));
    } else {
      return entry.backlog.empty() && object.commutes(call);
    }
  }

  static bool may_run(const Object& object, const Call& call, bool may_sleep) {
    if (!object.has_offers() || object.commutes(call)) return true;
    if constexpr (kIsSet) return may_sleep && object.stands_apart(call);
    return false;
  }

  static void release_interrupted(Entry& entry, const StepContext& context) {
    if constexpr (!kIsSegment) {
      if (entry.undos_waiting == 0 && !entry.removed) entry.object.release_interrupted(context);
    }
  }

  void run_backlog(Entry& entry, const StepContext& context) {
    Object& object = entry.object;
    bool may_sleep = true;
    release_interrupted(entry, context);
    for (auto task = entry.backlog.begin(); task != entry.backlog.end() && !entry.removed;) {
      auto* call = std::get_if<Call>(&*task);
      if (call != nullptr && may_run(object, *call, may_sleep)) {
        run(entry, std::move(*call), context);
      } else if constexpr (!kIsSet) {
        return;
      } else if (call == nullptr) {
        const Undo& undo = std::get<Undo>(*task);
        if (!object.commutes(undo)) return;
        note_run(entry, undo.arrived, true);
        object.apply_one(undo, context);
        if (object.has_list(undo)) continue;
        --entry.undos_waiting;
      } else {
        may_sleep &= !needs_several_groups(*task++);
        continue;
      }
      task = entry.backlog.erase(task);
      release_interrupted(entry, context);
    }
  }

  // Runs what has waited, as far as it can, then deletes the entry if the object is gone.
  void drain(Entry& entry, const StepContext& context) {
    Object& object = entry.object;
    run_backlog(entry, context);
    if constexpr (kIsSet) pay(entry, context);
    if constexpr (kIsSegment) entry.removed = object.abandoned();
    if (!entry.removed) return;
    for (const Task& task : entry.backlog) {
      if (const auto* late = std::get_if<Call>(&task)) context.reply(*late, -EINVAL);
    }
    if (bury_) bury_(object, context);
    registry_.free_id(object.header.id, units_of(Object::kKind, object.size()));
    entries_.erase(slot_of(object.header.id));
  }

  void run(Entry& entry, Call&& call, const StepContext& context) {
    if (hold(entry, call, context)) return;
    note_run(entry, call.arrived, !std::holds_alternative<Control>(call.request) || releases(call.request));
    if constexpr (kIsSegment)
      ask_after(entry, entry.object.note_use(call, inquiry_, context), call.arrived, context);
    if (const auto* control = std::get_if<Control>(&call.request)) {
      if (control->command == IPC_STAT || stat_by_slot(*control) != StatBySlot::No) {
        return stat(entry.object, call, stat_by_slot(*control), context);
      }
      if (control->command == IPC_SET || control->command == IPC_RMID) {
        return context.reply(call, -administer(entry, *control, call.subject.credentials, context));
      }
    }
    entry.object.run(std::move(call), context);
  }

  static void stat(Object& object, const Call& call, StatBySlot by_slot, const StepContext& context) {
    if (by_slot != StatBySlot::Unchecked && !permits(object.header, call.subject.credentials, kRead)) {
      return context.reply(call, -EACCES);
    }
    Description description;
    std::memset(&description, 0, sizeof(description));  // padding too: it leaves this process
    object.describe(description);
    const int32_t value = by_slot == StatBySlot::No ? 0 : object.header.id;
    if constexpr (kIsSegment) return object.answer(call, value, description, context);
    context.reply(call, value, bytes_of(description));
  }

  int administer(Entry& entry, const Control& control, const Credentials& who, const StepContext& context) {
    Object& object = entry.object;
    if (!owns(object.header, who) && !who.cap_sys_admin) return EPERM;
    if (control.command == IPC_SET) {
      Description wanted{};
      if (control.input.size() != sizeof(wanted)) return EFAULT;
      copy_out(control.input, &wanted);
      return object.reconfigure(wanted, who, context);
    }
    registry_.free_key(object.header);
    if constexpr (kIsSegment) {
      object.header.mode |= SHM_DEST;
    } else {
      object.dismiss_sleepers(context);
      entry.removed = true;
    }
    return 0;
  }

  Factory make_;
  Undertaker bury_;
  Registry registry_;
  std::map<uint32_t, Entry> entries_;  // by slot
  Inquiry inquiry_;
};

}  // namespace keyspan::sysv
