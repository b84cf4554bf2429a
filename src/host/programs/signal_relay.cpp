#include "programs/signal_relay.h"

#include <fcntl.h>
#include <linux/sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "base/check.h"
#include "os/pidfd.h"
#include "os/spare_pids.h"

namespace keyspan::programs {
namespace {

// Returns the child's pid or -errno. The child shares the agent's memory, since copying it would be slow,
// and so touches no stack: it takes the user ids, makes one call, and exits with that call's errno. Its saved
// uid stays root's, so the user cannot trace it.
long clone_and_call(clone_args& child, long real_uid, long effective_uid, long call, long target, long signal,
                    const siginfo_t* info) {
  long result = SYS_clone3;
  asm volatile(
      "syscall\n test %%rax, %%rax\n jnz 2f\n"
      "mov %[real], %%rdi\n mov %[effective], %%rsi\n xor %%edx, %%edx\n mov %[setresuid], %%eax\n syscall\n"
      "test %%rax, %%rax\n jnz 1f\n"
      "mov %[target], %%rdi\n mov %[signal], %%rsi\n mov %[info], %%rdx\n mov %[call], %%rax\n syscall\n"
      "1: neg %%eax\n mov %%eax, %%edi\n mov %[exit], %%eax\n syscall\n"
      "2:"
      : "+&a"(result)
      : "D"(&child), "S"(sizeof(child)), [real] "r"(real_uid), [effective] "r"(effective_uid),
        [call] "r"(call), [target] "r"(target), [signal] "r"(signal), [info] "r"(info),
        [setresuid] "i"(SYS_setresuid), [exit] "i"(SYS_exit)
      : "rcx", "rdx", "r11", "memory");
  return result;
}

// Returns the errno of the process's call, or nothing if it was killed.
std::optional<int> reap(const os::Fd& pidfd) {
  siginfo_t end{};
  waitid(P_PIDFD, pidfd.get(), &end, WEXITED | __WALL);
  prctl(PR_SET_DUMPABLE, 1);  // its change of uid turned off the agent's core dumps too
  return end.si_code == CLD_EXITED ? std::optional(end.si_status) : std::nullopt;
}

}  // namespace

SignalRelay::SignalRelay(os::EventLoop& loop, int pid_namespace)
    : loop_(loop),
      pid_namespace_(pid_namespace),
      own_pid_namespace_(
          os::must(open("/proc/self/ns/pid", O_RDONLY | O_CLOEXEC), "open the pid namespace")) {}

SignalRelay::~SignalRelay() {
  for (const auto& [pid, sender] : senders_) {
    os::send_signal(sender.pidfd.get(), SIGKILL);
    reap(sender.pidfd);
  }
}

void SignalRelay::deliver(const Signal& signal, std::function<void(int)> done) {
  if (deliveries_ >= kMaxDeliveries) return done(EAGAIN);
  ++deliveries_;
  const auto [entry, idle] = senders_.try_emplace(signal.sender);
  entry->second.deliveries.push_back({signal, std::move(done)});
  if (idle) run_next(signal.sender);
}

void SignalRelay::run_next(int32_t pid) {
  Sender& sender = senders_.at(pid);
  while (!sender.deliveries.empty()) {
    if (const int error = spawn(sender); error != 0) {
      finish_first(sender, error);
      continue;
    }
    try {
      sender.watch = loop_.watch(sender.pidfd.get(), EPOLLIN, [this, pid, &sender](uint32_t) {
        sender.watch = {};
        // If the node is losing its programs, the next try says so.
        if (const std::optional<int> error = reap(sender.pidfd)) finish_first(sender, *error);
        run_next(pid);
      });
      return;
    } catch (const std::exception&) {  // the kernel has no room for another watch
      os::send_signal(sender.pidfd.get(), SIGKILL);
      finish_first(sender, reap(sender.pidfd).value_or(EAGAIN));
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
  int pidfd = -1;
  const clone_args relay{.flags = CLONE_VM | CLONE_FILES | CLONE_FS | CLONE_PIDFD,
                         .pidfd = reinterpret_cast<uintptr_t>(&pidfd)};

  if (setns(pid_namespace_, CLONE_NEWPID) < 0) return ESRCH;
  uint64_t blocked = ~uint64_t{0};  // a handler would run on the agent's stack
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &blocked, &blocked, sizeof(blocked));
  const long pid = os::clone_with_pid(relay, signal.sender, [&](clone_args& child) {
    return clone_and_call(child, signal.real_uid, signal.cap_kill ? 0 : signal.effective_uid,
                          signal.queued ? SYS_rt_sigqueueinfo : SYS_kill, signal.target, signal.number,
                          &sender.info);
  });
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &blocked, nullptr, sizeof(blocked));
  KS_CHECK(setns(own_pid_namespace_.get(), CLONE_NEWPID) == 0);

  if (pid == -EEXIST) return EPERM;  // this node has outgrown its range, and given out the sender's pid
  if (pid < 0) return pid == -ENOMEM ? ESRCH : EAGAIN;  // ENOMEM: the namespace has ended
  sender.pidfd = os::Fd(pidfd);
  return 0;
}

}  // namespace keyspan::programs
