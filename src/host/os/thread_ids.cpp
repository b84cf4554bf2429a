#include "os/thread_ids.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/sched.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <cstring>

#include "base/check.h"
#include "os/spare_pids.h"

namespace keyspan::os {
namespace {

// Too short for the machine's ids to come round.
constexpr std::chrono::milliseconds kNoReuseWithin{10};

constexpr int kMostAttempts = 8;
constexpr size_t kMostKnown = 1 << 16;

struct Credentials {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred))> control{};
  msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};

  cmsghdr* header() const { return CMSG_FIRSTHDR(&message); }
};

ino_t life_of(pid_t thread) {
  struct stat folder{};
  return stat(fmt::format("/proc/{}", thread).c_str(), &folder) == 0 ? folder.st_ino : 0;
}

// The child shares the caller's memory, so it uses no stack. It sends the message and exits.
long clone_and_send(const clone_args& child, long socket, const msghdr& message) {
  long result = SYS_clone3;
  asm volatile(
      "syscall\n test %%rax, %%rax\n jnz 1f\n"
      "mov %[socket], %%rdi\n mov %[message], %%rsi\n xor %%edx, %%edx\n mov %[sendmsg], %%eax\n syscall\n"
      "mov %[exit], %%eax\n syscall\n"
      "1:"
      : "+&a"(result)
      : "D"(&child), "S"(sizeof(child)), [socket] "r"(socket), [message] "r"(&message),
        [sendmsg] "i"(SYS_sendmsg), [exit] "i"(SYS_exit)
      : "rcx", "rdx", "r11", "memory");
  return result;
}

// Has a process in the namespace send the message. False if a signal from there got in its way.
bool send_from(int pid_namespace, int socket, const msghdr& message) {
  const Fd before(open("/proc/thread-self/ns/pid_for_children", O_RDONLY | O_CLOEXEC));
  if (!before || setns(pid_namespace, CLONE_NEWPID) < 0) return false;
  uint64_t blocked = ~uint64_t{0};  // a handler would run on the caller's stack
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &blocked, &blocked, sizeof(blocked));
  long messenger = -EEXIST;  // it takes a reserved pid, so as to use up none of the node's
  for (pid_t pid = kReservedPids - 1; pid > 1 && messenger == -EEXIST; --pid) {
    messenger =
        clone_with_pid({.flags = CLONE_VM | CLONE_FILES | CLONE_FS}, pid,
                       [&](const clone_args& child) { return clone_and_send(child, socket, message); });
  }
  siginfo_t end{};
  const auto id = static_cast<pid_t>(messenger);
  while (id > 0 && waitid(P_PID, id, &end, WEXITED | WSTOPPED | __WALL) == 0 && end.si_code == CLD_STOPPED)
    kill(id, SIGKILL);
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &blocked, nullptr, sizeof(blocked));
  KS_CHECK(setns(before.get(), CLONE_NEWPID) == 0);
  return end.si_code == CLD_EXITED;
}

// The kernel reads SCM_CREDENTIALS in the sender's namespace, and writes them in the receiver's.
pid_t translate(int pid_namespace, pid_t inner) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()) < 0) return 0;
  const Fd sender(ends[0]);
  const Fd receiver(ends[1]);
  const int on = 1;
  setsockopt(receiver.get(), SOL_SOCKET, SO_PASSCRED, &on, sizeof(on));

  Credentials packet;
  ucred ids{inner, getuid(), getgid()};
  *packet.header() = {
      .cmsg_len = CMSG_LEN(sizeof(ids)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_CREDENTIALS};
  std::memcpy(CMSG_DATA(packet.header()), &ids, sizeof(ids));
  for (int attempt = 0; attempt < kMostAttempts; ++attempt) {
    if (send_from(pid_namespace, sender.get(), packet.message)) break;
  }
  if (recvmsg(receiver.get(), &packet.message, 0) < 0) return 0;
  std::memcpy(&ids, CMSG_DATA(packet.header()), sizeof(ids));
  return ids.pid;
}

}  // namespace

pid_t ThreadIds::recall(pid_t inner) {
  const auto found = known_.find(inner);
  if (found == known_.end()) return 0;
  Known& known = found->second;
  const auto now = std::chrono::steady_clock::now();
  if (now - known.checked < kNoReuseWithin && syscall(SYS_tkill, known.outer, 0) == 0) return known.outer;
  known.checked = now;
  if (life_of(known.outer) == known.life) return known.outer;
  known_.erase(found);
  return 0;
}

pid_t ThreadIds::find(pid_t inner) {
  if (inner <= 0 || !namespace_) return 0;
  if (const pid_t known = recall(inner)) return known;
  const pid_t outer = translate(namespace_.get(), inner);
  const ino_t life = life_of(outer);
  if (life == 0) return 0;
  if (known_.size() >= kMostKnown) known_.clear();
  known_[inner] = {outer, life, std::chrono::steady_clock::now()};
  return outer;
}

}  // namespace keyspan::os
