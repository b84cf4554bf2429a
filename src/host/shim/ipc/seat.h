#pragma once

// Each calling thread's slot. Use these, except own_seat, only while signals are blocked.

#include "abi/slot.h"
#include "shim/process/exit_word.h"

namespace keyspan::shim {

struct Seat {
  std::atomic<int32_t> tid;  // 0 if free; negative while its slot is being cleared away
  int32_t pid;
  programs::Slot* slot;  // null until the agent has given one
  programs::CallLimits limits;
  uint32_t first_pid;  // the node's range
  uint32_t pid_count;
  ExitWord exit_word;
  bool was_turned_away;  // when it last asked for a slot, and not for a shortage
  programs::Ticket last_ticket;
  int32_t last_set;                    // that a semget has given
  uint32_t last_set_size;              // as that asked for
  int32_t late_timer;                  // see signals/late_timers.h
  int64_t late_timer_due;              // by then; 0 for none
  int64_t late_timer_earliest;         // it is due between this and that
  std::atomic<uint32_t> handlers_run;  // on top of the shim, for signals that end a sleep
};

// A System V call cannot do without the agent. kill and wait can, for instance after chroot.
enum class Need : uint8_t { Essential, Optional };

// The calling thread's seat, with a slot, and for an essential need a kept call file. Null if resources are
// short. If the agent is absent or refuses, an essential need ends the process, and an optional one quietly
// gets null. If it must wait for a slot, it announces `intent` first.
Seat* take_seat(Need need, programs::Intent intent = {});

// Null unless it has a slot already. It waits for nothing, and uses no thread-local storage.
Seat* own_seat();

// So that the next call asks the agent for another.
void give_up_slot();

// A handler can fork at any step of a call, and the child then goes on with its parent's seat and the address
// of its slot. So the child keeps both, with a closed slot of its own. Call these just before a fork, and
// first in the child.
void bequeath_seat();
void inherit_seat();

// Whether no agent will serve this thread, as in a nested namespace or a jail. A shortage is no such case.
bool is_beyond_cluster();

// The lowest pid of this node, or 0 without an agent.
pid_t first_pid_of_node();

// True without an agent, too.
bool is_of_this_node(pid_t pid);

// While it lives, later calls on the object wait. For a call that does not go through the slot.
class Announcement {
 public:
  explicit Announcement(int32_t id);
  Announcement(const Announcement&) = delete;
  ~Announcement();

  // False if resources are short.
  explicit operator bool() const { return seat_ != nullptr; }

 private:
  Seat* seat_ = nullptr;
};

// Whether any thread of this process has a seat.
bool is_enrolled();

// Gives the calling thread a real undo list, so that the agent can tell by kcmp who shares it.
void make_undo_list();

// As in programs::Hello.
uint64_t own_image();

}  // namespace keyspan::shim
