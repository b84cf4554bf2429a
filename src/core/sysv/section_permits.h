#pragma once

// A section permit lets a process skip a lock and its unlock, when all that it does between them takes effect
// in one step somewhere else. Any number of processes may have one for the same lock, since such steps cannot
// overlap. See journal/sections-at-their-pages.md.
//
// Meanwhile the semaphore stands still, at a value that lets the lock succeed, with no sleeper and no
// adjustment. The home recalls the permits before any call that could change it, or ask who used it last.

#include <absl/container/btree_map.h>

#include <functional>

#include "sysv/semaphores.h"

namespace keyspan::sysv {

// Runs a lock's critical section in one step, and later says when that was. With no time, it did nothing.
using SectionStarter = std::function<void(std::function<void(std::optional<WallTime>)> done)>;

// The operation that would give the lock back. Empty unless the ops lower one semaphore, or wait for its zero
// and raise it.
std::optional<SemOp> unlock_of(std::span<const SemOp> ops);

bool asks_for_section(const Call& call);

// The home's record, for one set.
class IssuedSectionPermits {
 public:
  // Locks that go the ordinary way after a semop's recall, since it may be the first of many.
  static constexpr uint32_t kPauseAfterRecall = 8;

  struct User {
    Origin origin;
    int32_t pid = 0;

    KS_FIELDS(origin, pid)
  };

  // For each semop that gets no permit, and each that is then applied. `latest` is the newest sleeper's
  // ticket, or any later one.
  void note_call(const Call& call);
  void note_effect(const Call& call, Ticket latest);
  void note_change(uint16_t number, Ticket latest);  // by anything else

  // Whether its last taker had a section ready, and so gives it back at once.
  bool was_held_briefly(uint16_t number) const;

  // Whether the sleeper has waited behind some other kind of holder, for who knows how long.
  bool keeps_its_turn(uint16_t number, Ticket sleeper) const { return sleeper <= locks_.at(number).in_order; }

  bool may_issue(uint16_t number) const;
  void issue(const Call& call, Ticket ticket);

  bool is_in_the_way_of(const Call& call) const { return !in_the_way_of(call).empty(); }
  void recall_for(const Call& call, int32_t set, const StepContext& context);
  bool any_recalled() const { return recalled_ > 0; }

  // Returns the permit's user, if its last section is the latest so far.
  std::optional<User> end(const PermitName& name, std::optional<WallTime> last_section);

  // Returns the semaphores for which the node had permits.
  std::vector<uint16_t> expel(const Origin& origin);

  KS_FIELDS(locks_, recalled_)

 private:
  struct Lock {
    absl::btree_map<Ticket, User> permits;
    bool recalled = false;
    WallTime last_section;  // since it last had none
    uint32_t pause = 0;
    bool brief = false;
    Ticket in_order = 0;

    KS_FIELDS(permits, recalled, last_section, pause, brief, in_order)
  };

  std::vector<uint16_t> in_the_way_of(const Call& call) const;
  void tidy(Lock& lock);

  absl::btree_map<uint16_t, Lock> locks_;  // that a section has been offered for
  uint32_t recalled_ = 0;                  // of those
};

// A node's permits.
class HeldSectionPermits {
 public:
  PermitName add(const Invoke& lock, Ticket ticket);
  std::optional<PermitName> find(const Invoke& lock) const;

  // A permit is not surrendered between these two.
  void begin(const PermitName& name);
  void end(const PermitName& name, std::optional<WallTime> ran_at);

  // These take permits out of use. The first is false if it has no such permit.
  bool recall(const PermitName& name);
  void give_up(UndoList list);
  void give_up_idle();

  std::vector<Surrender> take_surrenders();
  void drop_if(absl::FunctionRef<bool(int32_t set)> matches);

 private:
  static constexpr unsigned kMostIdle = 3;  // calls of give_up_idle()

  using Key = std::tuple<int32_t, uint16_t, Ticket>;

  struct Held {
    Subject subject;
    Operate lock;
    unsigned running = 0;
    unsigned idle = 0;
    bool ending = false;
    std::optional<WallTime> last_section;
  };

  static Key key_of(const PermitName& name) { return {name.set, name.number, name.ticket}; }
  void give_up(const Key& key, Held& held);

  absl::btree_map<Key, Held> permits_;
  std::vector<Key> ending_;
};

}  // namespace keyspan::sysv
