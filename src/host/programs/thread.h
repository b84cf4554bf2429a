#pragma once

#include <optional>

#include "programs/call_file.h"
#include "programs/credentials.h"
#include "programs/disturbance.h"
#include "programs/lives.h"
#include "programs/shared_memory.h"
#include "sysv/rules.h"

namespace keyspan::programs {

// A program's thread that has a slot.
struct Thread {
  // The agent's own record of the call in the slot.
  struct Call {
    uint64_t serial = 0;  // never reused by a server
    sysv::CallId id = 0;  // 0 unless the Caller has it
    Op op{};
    Time start;
    Time saved;  // when it stopped waiting for a save, if a profile saw that
    Time deadline = kNever;
    sysv::Target target;
    std::optional<Ioctl> ioctl;  // that holds the thread; none while the call is parked
    size_t digest = 0;           // of the slot, as it was parked
    Time parked_at;
    std::optional<Duration> processor_time;  // of the thread, at the first look since then
    std::shared_ptr<void> transit;           // while it lasts, its message counts among sysv::Transits
    size_t fetched = 0;                      // bytes of its buffer, for the offer that waits
    Sealer keep;                             // of those pages
    unsigned misses = 0;                     // fetches for that offer that left one missing
    bool is_fetching = false;
    bool has_lost_page = false;  // in that buffer
    Time kept_until;             // even if it is killed
    bool handled = false;        // as in Frame
    bool inert = true;           // nobody else could tell if it were dropped
    bool maps_ids = false;       // its result is a status, for another user namespace
    bool woken = false;          // the ioctl has had its one interrupt
    Time woken_at;
    bool excused = false;                        // the node's own freeze may have sent that
    bool is_chosen = false;                      // by the kernel, to run a handler
    uint64_t sleeps_broken = 0;                  // its process's count, as it was woken
    bool is_catching_up = false;                 // with its home, before it is parked
    bool yields_to_signal = false;               // it has refused an offer for that reason
    std::optional<Disturbance> interrupted;      // why its home was asked to end it
    std::vector<std::shared_ptr<void>> awaited;  // see Dispatcher::settle_signalled
  };

  // The result of a call that ended while it was parked.
  struct Unclaimed {
    size_t digest = 0;
    sysv::Result result;
    std::shared_ptr<void> transit;
  };

  // See kOverflow.
  struct Overflow {
    Ticket ticket = 0;
    sysv::Result result;
  };

  Thread(Process& owner, pid_t tid, const CallLimits& own_limits)
      : process(owner),
        host_tid(tid),
        limits(own_limits),
        slot("keyspan-slot", sizeof(Slot) + limits.capacity) {}

  void set_rights(Rights rights);

  Process& process;
  const pid_t host_tid;
  const CallLimits limits;
  SharedMemory<Slot> slot;
  uint32_t payer = 0;  // the user whose slots it counts among
  sysv::Subject subject;
  CredentialStamp stamp;  // of the credentials in `subject`
  uint32_t real_uid = 0;
  bool cap_kill = false;
  bool cap_nice = false;
  bool has_user_namespace = false;
  bool is_new = true;
  bool may_feel_freeze = false;  // the node's last freeze may yet interrupt its call
  bool uses_objects = false;     // a shell has a slot too, for its stat and wait
  bool has_undo_list = false;    // of its own
  uint64_t last_intent = 0;      // see Precedence
  uint64_t turn = 0;             // see CallGate
  std::string cgroup;            // read when the gate first needs it
  std::optional<Call> call;
  std::optional<Unclaimed> unclaimed;
  std::vector<Overflow> overflows;  // more than one if handlers make calls
};

}  // namespace keyspan::programs
