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
  Save,     // a call, until the node's writes are saved
  Handler,  // a signal's, until the process's unused rights to write are back
  OtherCall,
};

// Why a node gave back its right to write a page of a strict segment, which it now wants again.
enum class SavedBy : uint8_t { Nothing, Release, Node };

// What a fault waits for.
enum class Need : uint8_t {
  None,
  Visit,    // to a page that stays at its shard
  Mapping,  // of a page that the node has
  Return,   // of a page that another node took from this one
  Copy,     // of any other page
  Right,    // to write any other page
};

// Why the pages that a thread writes next could not be asked for along with this one.
enum class Obstacle : uint8_t {
  None,  // they were, or it is not known
  SystemCall,
  Atomic,
  ForeignStore,  // to shared memory that is no segment
  DataAddress,
  DataBranch,
  DataLoop,
  Instruction,
  LongGap,  // between its stores
  Handler,
  Debugger,
  KernelStore,  // the fault is inside a system call
};

struct Wait {
  uint32_t uid = 0;
  int32_t pid = 0;  // as the program sees them
  int32_t tid = 0;
  pid_t host_pid = 0;
  sysv::KeySpaceId space = sysv::kDefaultSpace;
  Cause cause = Cause::None;
  Time since;
  int32_t object = -1;
  int64_t which = 0;       // an offset, a semaphore's number, a message type, or a handler's signals as bits
  bool may_write = false;  // to the page
  CallSite site;           // zeros for a fault
  SavedBy saved_by = SavedBy::Nothing;
  bool continues = false;  // a wait that began before `since`
  Need need = Need::None;
  Obstacle obstacle = Obstacle::None;
  uint64_t code = 0;  // the address of the obstacle, or of the handler or its guard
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
