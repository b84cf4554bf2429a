#pragma once

#include <algorithm>
#include <list>
#include <ranges>

#include "sysv/objects/semaphore_set.h"
#include "sysv/rules.h"

namespace keyspan::sysv {

// An object, and the backlog of what must not run yet because it could observe the fate of an open offer.
template <class Object>
struct ObjectEntry {
  static constexpr bool kIsSet = Object::kKind == Kind::Set;

  using Task = std::variant<Call, Undo>;

  auto undos() {
    return backlog | std::views::take(undos_waiting) |
           std::views::transform([](Task& task) -> Undo& { return std::get<Undo>(task); });
  }

  // An undo goes before the calls that wait, since they may have heard of that end. An expelled node's also
  // goes before the undos that yield. Those came while a holder was suspected, and nobody has seen their ends
  // yet.
  void enqueue(Undo undo, const StepContext& context) {
    if (!object.has_list(undo) || (undo.deferred && object.semaphores().adjusted(undo).empty())) return;
    uint32_t place = 0;
    for (Undo& earlier : undos()) {
      place += undo.list || !earlier.yields ? 1 : 0;
      if (earlier.origin == undo.origin && (!undo.list || earlier.list == undo.list))
        earlier.deferred = undo.deferred;
    }
    undo.yields = undo.list && object.hides_ends(context);
    backlog.emplace(std::next(backlog.begin(), place), undo);
    ++undos_waiting;
  }

  // An interrupt, a withdrawal or news of parking, if its call is in the backlog.
  void update_backlog(const Origin& from, const Update& update, const StepContext& context) {
    const auto task = std::ranges::find_if(backlog, [&](const Task& waiting) {
      const auto* call = std::get_if<Call>(&waiting);
      return call != nullptr && call->from == from && call->id == update.call;
    });
    if (task == backlog.end()) return;
    if (!update.is<verb::Withdraw>()) return std::get<Call>(*task).note(update);
    context.reply(std::get<Call>(*task), -kNeverSlept);
    backlog.erase(task);
  }

  bool holds_up(const Call& call, const StepContext& context) {
    if constexpr (kIsSet) return object.holds_up(call, context);
    return false;
  }

  bool has_parked_offer() const {
    if constexpr (kIsSet) return object.has_parked_offer();
    return false;
  }

  // A queue gains sleepers while offers are open, so nothing passes its backlog. A set's group does not, so a
  // call that waits for one group gets its turn. One that needs several might never find them all closed, so
  // behind it no call may go to sleep. An undo has been confirmed already, so nothing may pass it.
  bool may_pass_backlog(const Call& call) const {
    if (!object.has_offers()) return undos_waiting == 0;
    if constexpr (kIsSet) {
      const auto needs_several_groups = [&](const Task& task) {
        return object.needs_several_groups(std::get<Call>(task));
      };
      return undos_waiting == 0 && !has_parked_offer() &&
             (object.commutes(call) ||
              (object.stands_apart(call) && std::ranges::none_of(backlog, needs_several_groups)));
    } else {
      return backlog.empty() && object.commutes(call);
    }
  }

  bool may_run(const Call& call, bool may_sleep) const {
    if (!object.has_offers() || object.commutes(call)) return true;
    if constexpr (kIsSet) return may_sleep && object.stands_apart(call);
    return false;
  }

  void release_interrupted(const StepContext& context) {
    if constexpr (Object::kKind != Kind::Segment) {
      if (undos_waiting == 0 && !removed) object.release_interrupted(context);
    }
  }

  void charge(const StepContext& context) {
    int64_t bytes = kBytesPerObject;
    if constexpr (Object::kKind != Kind::Segment) bytes += object.footprint();
    context.step.settle(object.header.account(), charged, removed ? 0 : bytes);
    uint64_t cost = quota_cost(Object::kKind, object.size());
    if constexpr (Object::kKind == Kind::Queue) cost += object.stored_bytes();
    context.spaces.settle(object.header.space, counted, removed ? 0 : cost);
    if constexpr (kIsSet) {
      for (const auto& [user, lists] : object.semaphores().openers()) lists_charged.try_emplace(user);
      for (auto& [user, paid] : lists_charged) {
        context.step.settle(undo_account_of(user, object.header.space), paid,
                            removed ? 0 : object.semaphores().list_bytes(user));
      }
      absl::erase_if(lists_charged, [](const auto& entry) { return entry.second == 0; });
    }
  }

  int64_t footprint() const {
    int64_t bytes = charged;
    for (const auto& [user, paid] : lists_charged) bytes += paid;
    return bytes;
  }

  Object object;
  int64_t charged = 0;   // to its creator
  uint64_t counted = 0;  // against its space's quota
  absl::btree_map<Uid, int64_t> lists_charged;
  std::list<Task> backlog;  // empty unless some node's word is awaited
  uint32_t undos_waiting = 0;
  bool removed = false;  // only within a step

  KS_FIELDS(object, charged, counted, lists_charged, backlog, undos_waiting)
};

}  // namespace keyspan::sysv
