#pragma once

// What a profile is told of the times that programs' threads spend waiting for the agent.

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include "abi/slot.h"
#include "base/time.h"
#include "sysv/keyspaces/space.h"

namespace keyspan::programs {

enum class Cause : uint8_t {
  None,  // the thread is not waiting
  Page,
  Take,  // a semop that lowers a semaphore
  Zero,
  Post,
  Lock,  // a futex in a segment, or a named semaphore
  Receive,
  Send,
  Save,  // a call, until the node's writes are saved
  OtherCall,
};

// Why a node gave back its right to write a page of a strict segment, which it now wants again.
enum class SavedBy : uint8_t { Nothing, Release, Node };

struct Wait {
  uint32_t uid = 0;
  int32_t pid = 0;  // as the program sees them
  int32_t tid = 0;
  pid_t host_pid = 0;
  sysv::KeySpaceId space = sysv::kDefaultSpace;
  Cause cause = Cause::None;
  Time since;
  int32_t object = -1;
  int64_t which = 0;       // the offset in a segment, a semaphore's number, or a message type
  bool may_write = false;  // to the page
  CallSite site;           // zeros for a fault
  SavedBy saved_by = SavedBy::Nothing;
  bool continues = false;  // a wait that began before `since`
};

using WaitVisitor = absl::FunctionRef<void(const Wait&)>;

// Also gets how many sleeps the thread has ever begun.
using SleeperVisitor = absl::FunctionRef<void(Wait, uint64_t sleeps)>;

class WaitObserver {
 public:
  virtual ~WaitObserver() = default;

  // The thread has not yet been let go.
  virtual void on_wait_end(const Wait& wait) = 0;
};

struct Thread;

// What the thread's call is waiting for, if it has one.
Wait wait_of(const Thread& thread, bool saving);

}  // namespace keyspan::programs
