#pragma once

// What the shim and the agent share. Needs no C++ runtime.
//
// A thread connects once, sends a Hello, and gets a Welcome with two memfds: its Slot, and its user's Bell.
// It maps them and closes every descriptor. To call, it fills the slot, marks it in the bell, and sends a
// datagram if the agent is asleep. The agent wakes a sleeping thread with a signal that it takes by
// sigtimedwait, so that one wait covers both the result and the program's own signals.

#include <atomic>
#include <csignal>
#include <cstddef>
#include <cstdint>

namespace keyspan::programs {

inline constexpr uint32_t kSlotProtocol = 2;

// Names in the node's run folder.
inline constexpr char kSocketName[] = "programs.sock";
inline constexpr char kDoorbellName[] = "programs.bell";

inline constexpr size_t kMaxSlotsPerProcess = 4096;
inline constexpr size_t kMaxSlotsPerUser = 8192;
inline constexpr size_t kMaxSlots = 24576;

// glibc keeps this signal for itself, so no program blocks it, waits for it or ignores it. The value tells
// the agent's from glibc's.
inline constexpr int kWakeSignal = 33;
inline constexpr int kWakeValue = 0x6b737770;

// A result that never reaches the program: submit the frame again.
inline constexpr int64_t kResubmit = -514;

// Nor does this: let the handlers that are due run, then make the call again, without sleeping.
inline constexpr int64_t kHandleFirst = -513;

// Nor this: the thread's credentials have changed. Ask for a new slot, and submit the frame there.
inline constexpr int64_t kRenewSlot = -515;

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
  Ftok,      // the data is a sysv::Sighting or a sysv::Memo
  Resident,  // id: a segment, whose pages in memory are counted

  Kill,      // id: a pid of another node, or minus a process group; number: the signal
  Sigqueue,  // the same, with a value
  Mirror,    // id: a pid of another node, whose /proc/PID is to be copied
  FindNode,  // id: a pid of another node; ESRCH if that node is gone
  Asleep,    // id: a thread of this node that shows state S; EAGAIN if on Linux it would be running
  Stopped,   // id: a pid of this node that was just sent SIGSTOP, or seen to stop
  Reaped,    // a child has ended: answer once its exit step is confirmed
  Exec,      // number: 1 before execve, 0 after it has failed
  Clone,     // before and after making a process with CLONE_SYSVSEM
  Device,    // flags: a device; value, size: its mount's two ids. See abi/device_table.h; the result is the
             // user
  Unshare,   // after unshare(CLONE_SYSVSEM)

  Signalling,  // id: as for kill, on this node. Those threads are about to be ended or stopped; see Truces
  Signalled,   // follows if that gave 1
};

constexpr bool names_object(Op op) { return op <= Op::Msgrcv; }

// The signals that programs send to end or stop others. Each costs a truce.
constexpr bool calls_for_truce(int signal) {
  return signal == SIGKILL || signal == SIGSTOP || signal == SIGTERM || signal == SIGINT ||
         signal == SIGHUP || signal == SIGQUIT || signal == SIGABRT || signal == SIGTSTP;
}

// A call's scalar arguments and result. What it reads or writes through pointers follows as data.
struct Frame {
  Op op{};
  int32_t id = 0;        // or the key
  int32_t flags = 0;     // or the command
  int32_t number = 0;    // of a semaphore; after a get, 1 if it created the object
  int64_t value = 0;     // a message's type, or for SETVAL
  uint64_t size = 0;     // of a new object, or of a receive buffer
  int64_t timeout = -1;  // nanoseconds left; negative for none
  int64_t result = 0;    // or -errno
  uint64_t length = 0;   // of the data: the call's, then the result's
};

// How long a thread polls for its result before it sleeps.
inline constexpr int64_t kPollNanoseconds = 200'000;

enum class Progress : uint32_t {
  Polling,   // the thread watches this word; the agent may set it, with a wake signal, just before a result
  Sleeping,  // the thread wants the wake signal, and stays until it has taken it
  Done,      // the thread puts Polling back once it has seen this or the next
  DoneWithoutSignal,  // the signal could not be sent
};

// Bits of Slot::attention.
inline constexpr uint32_t kSignalled = 1;   // a signal must be handled: end the call if it sleeps
inline constexpr uint32_t kDisturbed = 2;   // the thread was stopped or frozen, and runs again
inline constexpr uint32_t kHandlerDue = 4;  // with kSignalled: take no offer before the handler has run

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

// The program may write anything here at any time. The agent copies what it needs, then checks the copy.
struct alignas(64) Slot {
  std::atomic<uint32_t> submitted;  // counts calls
  std::atomic<uint32_t> attention;
  std::atomic<Progress> progress;
  std::atomic<uint32_t> closed;          // the agent has forgotten this slot's thread
  std::atomic<uint64_t> began;           // as in Intent, of the last call that was submitted
  std::atomic<uint64_t> intended_since;  // with intended_id, an Intent that is open
  std::atomic<int32_t> intended_id;
  Frame frame;
  CallSite site;

  void announce(const Intent& intent) {
    intended_id.store(intent.id, std::memory_order_relaxed);
    intended_since.store(intent.began, std::memory_order_release);
  }

  std::byte* data() { return reinterpret_cast<std::byte*>(this + 1); }
};

// Says which of one user's slots need a look. Each user has their own, so none can hide another's call.
struct Bell {
  static constexpr size_t kWords = kMaxSlotsPerUser / 64;

  // Nonzero while the agent sleeps, and different for each sleep. Cleared by whoever has woken it.
  alignas(64) std::atomic<uint32_t> asleep;
  std::atomic<uint32_t>
      polling;  // the agent expects quick answers and has cores to spare, so threads may poll too
  std::atomic<uint32_t> unrung;  // a thread could not wake the agent, which then only naps for a while
  alignas(64) std::atomic<uint64_t> marked_words[kWords / 64];
  std::atomic<uint64_t> marked_slots[kWords];

  void mark(uint32_t slot) {
    const uint32_t word = slot / 64;
    marked_slots[word].fetch_or(uint64_t{1} << slot % 64);
    marked_words[word / 64].fetch_or(uint64_t{1} << word % 64);
  }
};

// The cluster's limits that decide how much of a program's memory a call reads.
struct CallLimits {
  uint32_t semopm = 0;
  uint32_t msgmax = 0;
  uint64_t capacity = 0;  // of a slot's data; enough for any call and any result
};

struct Hello {
  uint32_t protocol = kSlotProtocol;
  int32_t tid = 0;
  uint64_t image = 0;  // nonzero, and changed by exec
  Intent intent;
};

struct Welcome {
  int32_t error = 0;  // ENOMEM: out of slots; another errno: the process cannot be served
  uint32_t slot = 0;  // its place in the bell
  CallLimits limits;
  uint32_t first_pid = 0;
  uint32_t pid_count = 0;
  uint16_t exit_semaphore = 0;  // see ExitBell
  char refusal[256] = {};
};

// The real semaphore set that the warden leaves in the node's IPC namespace.
inline constexpr int kExitBellId = 0;

}  // namespace keyspan::programs
