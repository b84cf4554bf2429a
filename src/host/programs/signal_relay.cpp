#include "programs/signal_relay.h"

#include <fcntl.h>
#include <linux/sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <thread>

#include "os/capabilities.h"
#include "os/pidfd.h"
#include "os/spare_pids.h"

namespace keyspan::programs {
namespace {

// Returns the child's pid or -errno. The child shares the agent's memory, since copying it would be slow,
// and so touches no stack: it takes the user ids, makes one call, and exits with that call's errno. Its saved
// uid stays root's, so the user cannot trace it.
long clone_and_call(clone_args& child, long real_uid, long effective_uid, long call, long first, long second,
                    long third) {
  long result = SYS_clone3;
  asm volatile(
      "syscall\n test %%rax, %%rax\n jnz 2f\n"
      "mov %[real], %%rdi\n mov %[effective], %%rsi\n xor %%edx, %%edx\n mov %[setresuid], %%eax\n syscall\n"
      "test %%rax, %%rax\n jnz 1f\n"
      "mov %[first], %%rdi\n mov %[second], %%rsi\n mov %[third], %%rdx\n mov %[call], %%rax\n syscall\n"
      "1: neg %%eax\n mov %%eax, %%edi\n mov %[exit], %%eax\n syscall\n"
      "2:"
      : "+&a"(result)
      : "D"(&child), "S"(sizeof(child)), [real] "r"(real_uid), [effective] "r"(effective_uid),
        [call] "r"(call), [first] "r"(first), [second] "r"(second), [third] "r"(third),
        [setresuid] "i"(SYS_setresuid), [exit] "i"(SYS_exit)
      : "rcx", "rdx", "r11", "memory");
  return result;
}

// Returns clone(), called on a thread that has no descriptors and whose children are born in the namespace.
// An exit there waits for the agent, so a process that shared its descriptors would wait for good if it died.
long from_namespace(int pid_namespace, const std::function<long()>& clone) {
  long pid = -ENOMEM;
  const auto work = [&] {
    const uint64_t all = ~uint64_t{0};  // a handler would run on this thread's stack
    syscall(SYS_rt_sigprocmask, SIG_SETMASK, &all, nullptr, sizeof(all));
    if (setns(pid_namespace, CLONE_NEWPID) == 0 && close_range(0, ~0U, CLOSE_RANGE_UNSHARE) == 0)
      pid = clone();
  };
  try {
    std::thread(work).join();
  } catch (const std::system_error&) {
    return -EAGAIN;
  }
  return pid;
}

// Returns the errno of the process's call, or nothing if it was killed.
std::optional<int> reap(pid_t relay) {
  siginfo_t end{};
  waitid(P_PID, relay, &end, WEXITED | __WALL);
  prctl(PR_SET_DUMPABLE, 1);  // its change of uid turned off the agent's core dumps too
  return end.si_code == CLD_EXITED ? std::optional(end.si_status) : std::nullopt;
}

}  // namespace

SignalRelay::SignalRelay(os::EventLoop& loop, int pid_namespace)
    : loop_(loop), pid_namespace_(pid_namespace) {}

SignalRelay::~SignalRelay() {
  for (const auto& [pid, sender] : senders_) {
    if (sender.relay == 0) continue;
    os::send_signal(sender.pidfd.get(), SIGKILL);
    reap(sender.relay);
  }
  for (const pid_t relay : unwatched_) reap(relay);
}

void SignalRelay::deliver(const Signal& signal, std::function<void(int)> done) {
  std::erase_if(unwatched_, [](pid_t relay) { return waitpid(relay, nullptr, WNOHANG | __WALL) != 0; });
  if (deliveries_ >= kMaxDeliveries) return done(EAGAIN);
  enqueue(signal.sender, {signal, std::move(done)});
}

void SignalRelay::lend(int32_t pid, Borrow borrow) {
  enqueue(pid, {{}, [](int) {}, std::move(borrow)});
}

void SignalRelay::enqueue(int32_t pid, Delivery delivery) {
  ++deliveries_;
  const auto [entry, idle] = senders_.try_emplace(pid);
  entry->second.deliveries.push_back(std::move(delivery));
  if (idle) run_next(pid);
}

void SignalRelay::run_next(int32_t pid) {
  Sender& sender = senders_.at(pid);
  while (!sender.deliveries.empty()) {
    if (const Borrow borrow = sender.deliveries.front().borrow) {
      sender.relay = 0;
      return borrow({this, [this, pid, alive = std::weak_ptr(alive_)](void*) {
                       if (alive.expired()) return;
                       finish_first(senders_.at(pid), 0);
                       run_next(pid);
                     }});
    }
    if (const int error = spawn(sender); error != 0) {
      finish_first(sender, error);
      continue;
    }
    try {
      sender.watch = loop_.watch(sender.pidfd.get(), EPOLLIN, [this, pid, &sender](uint32_t) {
        sender.watch = {};
        // If the node is losing its programs, the next try says so.
        if (const std::optional<int> error = reap(sender.relay)) finish_first(sender, *error);
        run_next(pid);
      });
      return;
    } catch (const std::exception&) {  // the kernel has no room for another watch
      kill(sender.relay, SIGKILL);
      unwatched_.push_back(sender.relay);  // its exit waits for this thread
      finish_first(sender, EAGAIN);
    }
  }
  senders_.erase(pid);
}

void SignalRelay::finish_first(Sender& sender, int error) {
  const std::function<void(int)> done = std::move(sender.deliveries.front().done);
  sender.deliveries.pop_front();
  --deliveries_;
  done(error);
}

int SignalRelay::spawn(Sender& sender) {
  const Signal& signal = sender.deliveries.front().signal;
  sender.info = {.si_signo = signal.number, .si_code = SI_QUEUE};
  sender.info.si_pid = signal.sender;
  sender.info.si_uid = signal.real_uid;
  sender.info.si_value.sival_ptr = reinterpret_cast<void*>(signal.value);

  os::Fd room(dup(pid_namespace_));  // for the pidfd
  if (!room) return EAGAIN;
  const long pid = from_namespace(pid_namespace_, [&]() -> long {
    const os::CapabilitiesLowered lowered(
        signal.is_privileged() ? 0 : CAP_TO_MASK(CAP_KILL) | CAP_TO_MASK(CAP_SYS_NICE));
    if (!lowered) return -EAGAIN;
    return os::clone_with_pid(
        {.flags = CLONE_VM | CLONE_FILES | CLONE_FS}, signal.sender, [&](clone_args& child) {
          const uid_t effective_uid = signal.is_privileged() ? 0 : signal.effective_uid;
          if (signal.nice) {
            return clone_and_call(child, signal.real_uid, effective_uid, SYS_setpriority, PRIO_PROCESS,
                                  signal.target, *signal.nice);
          }
          return clone_and_call(child, signal.real_uid, effective_uid,
                                signal.queued ? SYS_rt_sigqueueinfo : SYS_kill, signal.target, signal.number,
                                reinterpret_cast<long>(&sender.info));
        });
  });
  if (pid == -EEXIST) return EPERM;  // this node has outgrown its range, and given out the sender's pid
  if (pid < 0) return pid == -ENOMEM ? ESRCH : EAGAIN;  // ENOMEM: the namespace has ended
  room = {};
  sender.relay = static_cast<pid_t>(pid);
  sender.pidfd = os::Fd(os::open_pidfd(sender.relay));
  return 0;
}

}  // namespace keyspan::programs
