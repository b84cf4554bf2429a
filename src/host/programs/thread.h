#pragma once

#include <optional>

#include "programs/credentials.h"
#include "programs/lives.h"
#include "programs/shared_memory.h"
#include "programs/switchboard.h"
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
    bool interrupted = false;  // as Linux would have
    bool disturbed = false;    // the thread has been stopped, and runs again
    bool handler_due = false;
    bool yields_to_handler = false;  // it has refused an offer for that reason
    bool barred = false;             // by a truce
    sysv::Target target;
    bool seen_traced = false;    // at the last sweep
    bool maps_ids = false;       // its result is a status, for another user namespace
    bool replaced = false;       // another thread's exec has ended this one
    std::shared_ptr<void> stop;  // the last call to let go of it completes Dispatcher::notice_stop
  };

  Thread(Process& owner, pid_t tid, size_t capacity)
      : process(owner),
        host_tid(tid),
        slot("keyspan-slot", sizeof(Slot) + capacity),
        probe(owner.host_pid, tid) {}

  Process& process;
  const pid_t host_tid;
  SharedMemory<Slot> slot;
  proc::ThreadProbe probe;
  Switchboard::Line line;
  sysv::Subject subject;
  CredentialStamp stamp;  // of the credentials that the slot was given for
  uint32_t real_uid = 0;
  bool cap_kill = false;
  bool has_user_namespace = false;
  bool is_new = true;
  bool was_held = false;       // by a tracer, so that a call was handed back
  bool uses_objects = false;   // a shell has a slot too, for its stat and wait
  bool has_undo_list = false;  // of its own
  uint32_t taken = 0;          // Slot::submitted of the last call
  uint64_t last_intent = 0;    // see Precedence
  uint64_t truce = 0;          // that it has called
  std::optional<Call> call;
};

}  // namespace keyspan::programs
