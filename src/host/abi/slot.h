#pragma once

// What the shim and the agent share. Needs no C++ runtime.
//
// A thread connects once, sends a Hello, and gets a Welcome with the memfd of its Slot. Its process gets the
// *call file*, which is on the agent's FUSE mount, in the same way. To call, the thread fills the slot and
// makes an ioctl on that file. The kernel then lets it neither end, stop nor run a handler until the agent
// has answered. Results come only through the ioctl, so a handler may use the slot for calls of its own.

#include <linux/ioctl.h>

#include <atomic>
#include <csignal>
#include <cstddef>
#include <cstdint>

namespace keyspan::programs {

inline constexpr uint32_t kSlotProtocol = 4;

// In the node's run folder.
inline constexpr char kSocketName[] = "programs.sock";

inline constexpr size_t kMaxSlotsPerProcess = 4096;
inline constexpr size_t kMaxSlotsPerUser = 8192;
inline constexpr size_t kMaxSlots = 24576;

// Tells one use of a slot from the next. Never 0.
using Ticket = uint8_t;

// The most that the kernel copies to an ioctl's argument.
inline constexpr size_t kLargestOutput = _IOC_SIZEMASK;

constexpr uint32_t ioctl_command(Ticket ticket, size_t output) {
  return _IOC(_IOC_READ, 0xEB, ticket, output);
}

// The ioctl returns a result plus this. So no other file, which the program may have put under the call
// file's number, can seem to have answered.
inline constexpr uint32_t kAnswerBias = 1 << 30;

constexpr int32_t to_answer(int32_t result) { return static_cast<int32_t>(result + kAnswerBias); }
constexpr int32_t from_answer(int64_t answer) { return static_cast<int32_t>(answer - kAnswerBias); }
constexpr bool is_answer(int64_t returned) { return from_answer(returned) > -4096; }

// Results that never reach the program.
inline constexpr int64_t kHandleFirst = -513;  // let the due handlers run, then call again without sleeping
inline constexpr int64_t kResubmit = -514;     // call again
inline constexpr int64_t kNoSlot = -515;       // ask for a slot, then call again

enum class Op : uint32_t {
  // In the order of kCallNames.
  Semget,
  Msgget,
  Shmget,
  Semctl,
  Msgctl,
  Shmctl,
  Semop,
  Msgsnd,
  Msgrcv,
  Ftok,  // the data is a sysv::Sighting or a sysv::Memo; flags: 1 for a memo of the user's, in no key space
  Resident,  // id: a segment, whose pages in memory are counted

  Kill,       // id: a pid of another node, or minus a process group; number: the signal
  Sigqueue,   // the same, with a value
  Mirror,     // id: a pid of another node, whose /proc/PID is to be copied
  FindNode,   // id: a pid of another node; ESRCH if that node is gone
  Asleep,     // id: a thread of this node that shows state S; EAGAIN if on Linux it would be running
  Exec,       // number: 1 before execve, 0 after it has failed
  Clone,      // before and after making a process with CLONE_SYSVSEM
  Device,     // flags: a device; value, size: its mount's two ids. See abi/device_table.h; the result is the
              // user
  FindFile,   // id: a pid of the node to ask, or 0 for all others; the data is a real path. ENOENT if nothing
              // is there
  Unlist,     // id: a named semaphore; the data is its name. Removes the links that listings have made for it
  Unshare,    // after unshare(CLONE_SYSVSEM)
  Announce,   // the slot has an open Intent
  Pager,      // the data is a pager::Request
  Signalled,  // id: as for kill, on this node. Answer once the calls that the signal ends are settled
};

constexpr bool names_object(Op op) { return op <= Op::Msgrcv; }
constexpr bool may_sleep(Op op) { return op >= Op::Semop && op <= Op::Msgrcv; }

// The others' output goes straight to the program's buffer, where a handler that jumps cannot lose it.
constexpr bool gives_outcome(Op op) { return op <= Op::Shmget || !names_object(op); }

// The output of a successful call that has none for the program.
struct Outcome {
  int64_t value = 0;
  uint64_t detail = 0;  // after a get, 1 if it created the object
};

// The signals that programs send to end or stop others.
constexpr bool usually_halts(int signal) {
  return signal == SIGKILL || signal == SIGSTOP || signal == SIGTERM || signal == SIGINT ||
         signal == SIGHUP || signal == SIGQUIT || signal == SIGABRT || signal == SIGTSTP;
}

// A call's scalar arguments. What it reads through pointers follows as data.
struct Frame {
  Op op{};
  int32_t id = 0;        // or the key
  int32_t flags = 0;     // or the command
  int32_t number = 0;    // of a semaphore; for msgrcv, 1 if its buffer is in a segment
  int64_t value = 0;     // a message's type, or for SETVAL
  uint64_t size = 0;     // of a new object, or of a receive buffer
  int64_t timeout = -1;  // nanoseconds left; negative for none
  uint64_t length = 0;   // of the data
  uint32_t handled = 0;  // nonzero if a handler has run since the call began, so that it must not sleep
};

// A call that has begun, but may sleep before the agent has it. See Precedence.
struct Intent {
  uint64_t began = 0;  // by the processor's time-stamp counter; 0 for no call
  int32_t id = 0;      // or the key

  static Intent now(int32_t id) { return {__builtin_ia32_rdtsc(), id}; }
};

// A frame that stays on a thread's stack throughout its call. A profile unwinds from there.
struct CallSite {
  uint64_t pc = 0;
  uint64_t sp = 0;
  uint64_t bp = 0;

  [[gnu::always_inline]] static CallSite here() {
    CallSite site;
    asm volatile("mov %%rbp, %2\n mov %%rsp, %1\n lea (%%rip), %0"
                 : "=r"(site.pc), "=r"(site.sp), "=r"(site.bp));
    return site;
  }
};

// Whether a thread with these registers has run nothing since an ioctl in which a semop, msgsnd or msgrcv
// took effect. Only for those does the shim put the next instruction's address in r10.
constexpr bool has_just_taken_effect(uint64_t rip, uint64_t r10, int64_t rax) {
  return r10 == rip && rax >= kAnswerBias;
}

constexpr bool is_from_timer(const siginfo_t& info) {
  return info.si_code == SI_TIMER || (info.si_signo == SIGALRM && info.si_code == SI_KERNEL);
}

// The program may write anything here at any time. The agent copies what it needs, then checks the copy.
struct alignas(64) Slot {
  // Set before the frame is filled, and cleared by the answer. If the ioctl names another, a handler has used
  // the slot meanwhile.
  std::atomic<Ticket> ticket;
  std::atomic<uint32_t> parked;          // a call is open, though its ioctl has returned; see sysv::HeldCalls
  std::atomic<uint32_t> closed;          // the agent has forgotten this slot's thread
  std::atomic<uint32_t> outdated;        // a new slot would come with other CallLimits
  std::atomic<uint64_t> began;           // as in Intent, of the last call that was submitted
  std::atomic<uint64_t> intended_since;  // with intended_id, an Intent that is open
  std::atomic<int32_t> intended_id;
  // A socket's number plus 1, at which a thread that cannot reach kSocketName wants the call file. The agent
  // clears it once it has tried.
  std::atomic<int32_t> return_address;
  std::atomic<uint32_t> keys_shown;  // differs for each filling of its ShownKeys; 0 while they are hidden
  std::atomic<uint32_t> own_gets;    // that the thread has answered from them
  Frame frame;
  CallSite site;
  int64_t head_start;  // nanoseconds from the last call's start to its answer, or to an earlier signal

  void announce(const Intent& intent) {
    intended_id.store(intent.id, std::memory_order_relaxed);
    intended_since.store(intent.began, std::memory_order_release);
  }

  std::byte* data() { return reinterpret_cast<std::byte*>(this + 1); }
};

// A key space's limits that decide how much of a program's memory a call reads.
struct CallLimits {
  uint32_t semopm = 0;
  uint32_t msgmax = 0;
  uint64_t capacity = 0;  // of a slot's data; enough for any call and any result

  bool operator==(const CallLimits&) const = default;
};

struct Hello {
  uint32_t protocol = kSlotProtocol;
  int32_t tid = 0;
  uint64_t image = 0;  // changed by exec; 0 asks for the call file instead of a slot
  Intent intent;
};

// A program that has no standard error sends this and then a line for the agent's log, in place of a Hello.
inline constexpr char kLogMark[] = "log:";

struct Welcome {
  int32_t error = 0;  // ENOMEM: out of slots; another errno: the process cannot be served
  CallLimits limits;
  uint32_t first_pid = 0;
  uint32_t pid_count = 0;
  char refusal[256] = {};
};

}  // namespace keyspan::programs
