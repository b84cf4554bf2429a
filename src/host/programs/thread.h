#pragma once

#include <optional>

#include "abi/shown_keys.h"
#include "programs/call_file.h"
#include "programs/credentials.h"
#include "programs/lives.h"
#include "programs/shared_memory.h"
#include "sysv/held/held_thread.h"
#include "sysv/rules.h"

namespace keyspan::programs {

// A program's thread that has a slot.
struct Thread {
  // The agent's own record of the call in the slot. See also sysv::HeldCall.
  struct Call {
    uint64_t serial = 0;  // never reused by a server
    sysv::CallId id = 0;  // 0 unless the Caller has it
    Op op{};
    Time start;
    Time saved;  // when it stopped waiting for a save
    sysv::Target target;
    std::optional<Ioctl> ioctl;  // that holds the thread; none while the call is parked
    Time woken_at = kNever;      // by the ioctl's one interrupt
    sysv::HeldThread::Delivery delivery;
    Time kept_until;        // even if it is killed
    bool inert = true;      // the agent serves it itself, and nobody else could tell if it were dropped
    bool maps_ids = false;  // its result is a status, for another user namespace
  };

  Thread(Process& owner, pid_t tid, const CallLimits& own_limits)
      : process(owner), host_tid(tid), limits(own_limits), slot("keyspan-slot", slot_size(limits)) {}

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
  bool uses_objects = false;   // a shell has a slot too, for its stat and wait
  bool has_undo_list = false;  // of its own
  uint64_t last_intent = 0;    // see Precedence
  uint32_t loan_hits = 0;      // see KeyDisplay
  uint64_t turn = 0;           // see CallGate
  std::string cgroup;          // read when the gate first needs it
  std::optional<Call> call;
  std::unique_ptr<sysv::HeldThread> held;
};

}  // namespace keyspan::programs
