#include "shim/move/departure.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <cstring>
#include <utility>

#include "abi/move.h"
#include "abi/spread_plan.h"
#include "shim/files/network_files.h"
#include "shim/ipc/call_file.h"
#include "shim/ipc/seat.h"
#include "shim/move/attachments.h"
#include "shim/move/kernel_state.h"
#include "shim/process/groups.h"
#include "shim/process/process.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/descriptors.h"
#include "shim/runtime/numbered_path.h"
#include "shim/runtime/own_area.h"
#include "shim/runtime/questions.h"

// The first notes where to go on, and calls `leave`. It gives -1 if that returns, and returns again in the
// copy. The second is a vfork that calls `run` on another stack, and gives the child's pid or -errno.
extern "C" [[gnu::visibility("hidden")]] long keyspan_capture(keyspan::spread::Departure* departure,
                                                              void (*leave)(void*), void* argument);
extern "C" [[gnu::visibility("hidden")]] long keyspan_spawn(long flags, void* stack, void (*run)(void*),
                                                            void* argument);
asm(R"(
  .pushsection .text
keyspan_capture:
  .irp word, rbx, rbp, r12, r13, r14, r15, rax
  push %\word
  .endr
  mov %rsp, (%rdi)
  lea 1f(%rip), %rax
  mov %rax, 8(%rdi)
  mov %rdx, %rdi
  call *%rsi
  mov $-1, %rax
1:.irp word, rcx, r15, r14, r13, r12, rbp, rbx
  pop %\word
  .endr
  ret
keyspan_spawn:
  mov %rdx, %r8
  mov %rcx, %r10
  mov $56, %eax  # clone
  syscall
  test %rax, %rax
  jz 1f
  ret
1:mov %r10, %rdi
  call *%r8
  xor %edi, %edi
  mov $60, %eax  # exit
  syscall
  .popsection
)");

// From the linker; see runtime/node_state.h.
extern "C" [[gnu::visibility("hidden")]] char __start_keyspan_of_node[], __stop_keyspan_of_node[];

namespace keyspan::shim {
namespace {

using spread::Departure;
using spread::Verdict;

static_assert(offsetof(Departure, stack) == 0 && offsetof(Departure, code) == 8);

constexpr long kAsVfork = CLONE_VM | CLONE_VFORK;

// Only in the child, and never in its copy.
struct Descriptors {
  long program = -1;
  long agent = -1;
  long memory = -1;
  int mover[2] = {-1, -1};  // the child's end, and the mover's

  void close() const {
    for (const long each : {program, agent, memory, long{mover[0]}, long{mover[1]}}) {
      if (each >= 0) raw(SYS_close, each);
    }
  }
};

// In a mapping of its own, which starts as zeros and travels with the rest.
struct Move {
  const char* save();
  void leave();
  void arrive(int report);

  bool open_descriptors();
  void execute_mover() const;
  std::optional<Verdict> await_mover();
  const char* become_stand_in();

  const Master* master;
  Departure departure;
  KernelState state;
  Attachments attachments;
  Descriptors own;
  char command_line[16 << 10];
  char* words[256];
  struct alignas(16) {
    char bytes[16 << 10];
  } stacks[2];
};

pid_t own_id(long number) { return static_cast<pid_t>(group_call({number}).value_or(0)); }

// Returns why it must stay, or null.
const char* Move::save() {
  if (!is_single_threaded()) return "it has threads";
  if (ask_tracer(Question::IsTraced) != 0)
    return "it is under a debugger, or makes system calls without libc";
  // The mover names no Launch::outer_worker, so the copy's signals for the group would reach only this node.
  if (own_stand_in()) return "it is in the process group of a worker that has been spread itself";
  // What it has written before must be safe by its first release on the other node.
  flush_network_files();
  if (const char* obstacle = attachments.save()) return obstacle;
  close_call_file();
  if (const char* obstacle = state.save()) return obstacle;
  departure.attachments = attachments.count();
  departure.read_only_attachments = attachments.count_read_only();
  departure.heap_end = raw(SYS_brk, 0);
  asm("mov %%fs:0, %0" : "=r"(departure.thread_pointer));
  departure.parent = parent();
  departure.group = own_id(SYS_getpgid);
  departure.session = own_id(SYS_getsid);
  departure.has_strict_saves = ask_tracer(Question::InheritsStrictSaves) != 0;
  return nullptr;
}

// The agent takes the process that has connected for the worker, and the kernel checks who opens its memory.
bool Move::open_descriptors() {
  own = {.program = ask_tracer(Question::SpreadProgram),
         .agent = try_to_connect(spread::kSpreadSocket, SOCK_STREAM),
         .memory = marked(SYS_open, "/proc/self/mem", O_RDONLY | O_CLOEXEC)};
  departure.agent = static_cast<int32_t>(own.agent);
  departure.memory = static_cast<int32_t>(own.memory);
  const bool are_open = own.program >= 0 && own.agent >= 0 &&
                        raw(SYS_socketpair, AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, own.mover) == 0;
  judge_standard_error();
  return are_open;
}

void Move::execute_mover() const {
  state.set_close_on_exec(false);
  for (const long each : {own.agent, own.memory, long{own.mover[1]}}) marked(SYS_fcntl, each, F_SETFD, 0);
  const NumberedPath mark(spread::kMoverMark, own.mover[1]);
  char preload[64];
  stpcpy(stpcpy(preload, "LD_PRELOAD="), warden::kShimPath);
  const char* const arguments[] = {"keyspan-mover", nullptr};
  const char* const environment[] = {mark.text, preload, master->plan_variable, nullptr};
  raw(SYS_execveat, own.program, "", arguments, environment, AT_EMPTY_PATH);
}

// A fork would count the attachments once more. An exec makes a child's end send SIGCHLD, so the mover is an
// orphaned grandchild. It has a group of its own, which the job's stops do not reach.
std::optional<Verdict> Move::await_mover() {
  const auto start = [](void* move) {
    marked(SYS_setpgid, 0, 0);
    const auto execute = [](void* same) { static_cast<Move*>(same)->execute_mover(); };
    keyspan_spawn(kAsVfork | SIGCHLD, std::end(static_cast<Move*>(move)->stacks[1].bytes), execute, move);
  };
  send_packet(own.mover[0], &departure, sizeof(departure));
  const long starter = keyspan_spawn(kAsVfork, std::end(stacks[0].bytes), start, this);
  if (starter > 0) persist(SYS_wait4, starter, nullptr, __WALL, nullptr);
  raw(SYS_close, std::exchange(own.mover[1], -1));
  Verdict verdict{};
  if (receive_packet(own.mover[0], &verdict, sizeof(verdict)) != sizeof(verdict)) return std::nullopt;
  return verdict;
}

// Returns only if it cannot, with why. It has the same arguments, so that `ps` shows them.
const char* Move::become_stand_in() {
  if (own_id(SYS_getpgid) != departure.group) return "its process group has changed as it moved";
  if (pollfd news{static_cast<int>(own.agent), POLLIN}; raw(SYS_poll, &news, 1, 0) != 0)
    return "its copy on another node was killed";
  const long file = marked(SYS_open, "/proc/self/cmdline", O_RDONLY | O_CLOEXEC);
  const long size = marked(SYS_read, file, command_line, sizeof(command_line) - 1);
  raw(SYS_close, file);
  words[0] = command_line;
  size_t count = 1;
  for (long at = 1; at < size && count < std::size(words) - 1; ++at) {
    if (command_line[at - 1] == 0) words[count++] = &command_line[at];
  }
  NumberedPath mark(spread::kMovedMark, own.agent);
  char* const environment[] = {mark.text, nullptr};
  marked(SYS_fcntl, own.agent, F_SETFD, 0);
  state.set_close_on_exec(false);
  execute(static_cast<int>(own.program), "", words, environment, AT_EMPTY_PATH);
  state.set_close_on_exec(true);
  return "it cannot run keyspan-spread";
}

// The mover reads this process's memory, so nothing that the copy needs may change until its verdict.
void Move::leave() {
  if (!open_descriptors()) {
    own.close();
    return say_stays(*master, "it cannot reach the agent");
  }
  const std::optional<Verdict> verdict = await_mover();
  const char* why = !verdict                   ? "its mover has failed"
                    : verdict == Verdict::Move ? become_stand_in()
                                               : nullptr;
  // The agent hangs up once any copy has gone.
  raw(SYS_shutdown, own.agent, SHUT_WR);
  while (persist(SYS_read, own.agent, command_line, sizeof(command_line)) > 0) continue;
  own.close();
  if (why != nullptr) say_stays(*master, why);
}

// As after a fork, the seats and the door are empty.
void Move::arrive(int report) {
  raw(SYS_munmap, spread::kStage, spread::kStageSize);
  std::memset(__start_keyspan_of_node, 0, __stop_keyspan_of_node - __start_keyspan_of_node);
  note_new_descriptors();
  inherit_seat();
  const char* obstacle = state.restore();
  if (obstacle == nullptr) obstacle = attachments.restore();
  if (obstacle != nullptr) {
    raw(SYS_write, report, obstacle, std::strlen(obstacle));
    raw(SYS_exit_group, 1);
  }
  state.catch_up_processor_time();
  raw(SYS_close, report);
  raw(SYS_tgkill, departure.pid, departure.pid, SIGSTOP);
}

}  // namespace

void say_stays(const Master& master, const char* why) {
  char start[320];
  stpcpy(stpcpy(stpcpy(stpcpy(start, "a child of \""), master.name), "\" "), spread::kStays);
  warn(start, why);
}

void depart(const Master& master) {
  // It would adopt the mover.
  if (ask_tracer(Question::HasSubreaper) != 0)
    return say_stays(master, "its job has a subreaper, which could not adopt its orphans on another node");
  const long room = map_own(sizeof(Move), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
  if (failed(room)) return say_stays(master, "it is short of memory");
  Move& move = *reinterpret_cast<Move*>(room);
  move.master = &master;
  move.departure.pid = static_cast<int32_t>(raw(SYS_getpid));
  stpcpy(move.departure.master, master.name);
  if (const char* obstacle = move.save()) stpcpy(move.departure.obstacle, obstacle);
  bequeath_seat();
  const auto leave = [](void* same) {
    const DescriptorsBorrowed borrowed;
    static_cast<Move*>(same)->leave();
  };
  if (const long report = keyspan_capture(&move.departure, leave, &move); report >= 0)
    move.arrive(static_cast<int>(report));
  raw(SYS_munmap, room, sizeof(Move));
}

}  // namespace keyspan::shim
