// Attaches a segment, then obeys one command a line and answers each with a number.
// Usage: memory_puppet KEY [SHMAT_FLAGS [FILE]]

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/futex.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csetjmp>
#include <functional>
#include <iostream>
#include <map>
#include <string>
#include <thread>
#include <utility>

#include "shim/runtime/kernel.h"

namespace {

using keyspan::shim::marked;  // past the tracer too, as under a debugger
using keyspan::shim::raw;

constexpr long kPage = 4096;
constexpr long kPages = 4096;

sigjmp_buf recovery;
char* base = nullptr;
char* second_view = nullptr;
const char* file = nullptr;
std::array<int, 2> lender{};
std::thread churner;
std::atomic<bool> resting = false;
bool waits_inline = false;
long wait_bits = 0;

volatile int& word(long page) { return *reinterpret_cast<volatile int*>(base + page * kPage); }

long store(long page, long value) {
  word(page) = static_cast<int>(value);
  return value;
}

// No loop is proven beside a handler that jumps.
struct Provable {
  ~Provable() { std::signal(SIGBUS, handler); }

  sighandler_t handler = std::signal(SIGBUS, SIG_DFL);
};

// Each page gets its own number.
long fill(long first, long count) {
  const Provable provable;
  for (long page = first; page < first + count; ++page) store(page, page);
  return count;
}

// A thread stores -1 to each page while a flag on its stack is clear. Sets that flag after the first store.
long cancel_a_fill(long first, long count) {
  const Provable provable;
  static std::atomic<std::atomic<int>*> flag;
  std::thread([=] {
    std::atomic<int> cancelled = 0;
    flag = &cancelled;
    char* next = base + first * kPage;
    asm volatile("1: movl $-1, (%0); add $4096, %0; cmpl $0, %2; jne 2f; cmp %1, %0; jb 1b; 2:"
                 : "+r"(next)
                 : "r"(next + count * kPage), "m"(cancelled)
                 : "cc", "memory");
    for (;;) pause();
  }).detach();
  while (word(first) != -1) usleep(1000);
  *flag = 1;
  return 0;
}

long in_child(const std::function<long()>& action) {
  if (fork() == 0) {
    std::signal(SIGBUS, SIG_DFL);
    _exit(static_cast<int>(action()));
  }
  int status = 0;
  wait(&status);
  return WIFSIGNALED(status) ? -WTERMSIG(status) : WEXITSTATUS(status);
}

// The kernel keeps the lock of this address space until the file's page has come.
long read_file_under_lock(long, long) {
  const int descriptor = open(file, O_RDONLY);
  void* page = mmap(nullptr, kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE, descriptor, 0);
  close(descriptor);
  std::thread([=] { raw(SYS_futex, page, FUTEX_TRYLOCK_PI_PRIVATE); }).detach();
  return page == MAP_FAILED ? -errno : 0;
}

// Starts a thread that waits for a message for ever.
long await_message(long, long) {
  std::thread([] {
    long type = 0;
    msgrcv(msgget(IPC_PRIVATE, 0600), &type, 0, 0, 0);
  }).detach();
  return 0;
}

// Leaves a thread asleep on the first word of a second attachment. It answers when it wakes.
long sleep_in_second_view(long through_libc, long id) {
  second_view = static_cast<char*>(shmat(static_cast<int>(id), nullptr, 0));
  std::thread([=] {
    std::cout << (through_libc != 0 ? syscall(SYS_futex, second_view, FUTEX_WAIT, 0, nullptr)
                                    : raw(SYS_futex, second_view, FUTEX_WAIT, 0, nullptr))
              << '\n';
  }).detach();
  return 0;
}

long move_second_view(long, long) {
  void* place = mmap(nullptr, kPages * kPage, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return mremap(second_view, kPages * kPage, kPages * kPage, MREMAP_MAYMOVE | MREMAP_FIXED, place) == place
             ? 0
             : -errno;
}

// To this page and the next but one. The answer is in bytes, or -errno.
long advise_process(long page, long advice) {
  const std::array<iovec, 2> ranges = {{{base + page * kPage, kPage}, {base + (page + 2) * kPage, kPage}}};
  const long result =
      syscall(SYS_process_madvise, raw(SYS_pidfd_open, getpid(), 0), ranges.data(), ranges.size(), advice, 0);
  return result < 0 ? -errno : result;
}

// Gives the process the page tables of a large heap, without the memory.
long grow(long, long megabytes) {
  const size_t size = megabytes << 20;
  void* heap =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  madvise(heap, size, MADV_NOHUGEPAGE);
  *static_cast<volatile char*>(heap) = 1;
  return madvise(heap, size, MADV_POPULATE_READ);
}

// Sends pages without a copy to a peer that reads nothing, until the socket is full. Answers with the bytes.
long send_unread(long first, long count, long (*send_some)(int socket, char* data, long size, int flags)) {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* name = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const int sender = socket(AF_INET, SOCK_STREAM, 0);
  const int on = 1;
  if (bind(listener, name, size) != 0 || listen(listener, 1) != 0 ||
      getsockname(listener, name, &size) != 0 ||
      setsockopt(sender, SOL_SOCKET, SO_ZEROCOPY, &on, sizeof(on)) != 0 || connect(sender, name, size) != 0)
    return -errno;
  long total = 0;
  for (long sent = 0; sent >= 0;
       sent = send_some(sender, base + first * kPage, count * kPage, MSG_ZEROCOPY | MSG_DONTWAIT))
    total += sent;
  return total;
}

// Makes a call that blocks, and runs `action` in a handler meanwhile. The answer is the call's, or -errno.
long interrupt(const std::function<long()>& call, int flags, const std::function<void()>& action) {
  static std::function<void()> handler;
  handler = action;
  struct sigaction handling{};
  handling.sa_handler = [](int) { handler(); };
  handling.sa_flags = flags;
  const itimerval often{{0, 200'000}, {0, 200'000}};
  const itimerval never{};
  sigaction(SIGALRM, &handling, nullptr);
  setitimer(ITIMER_REAL, &often, nullptr);
  const long result = call() < 0 ? -errno : 0;
  setitimer(ITIMER_REAL, &never, nullptr);
  return result;
}

// From now on SIGUSR1 interrupts calls.
long handle_signal() {
  struct sigaction handling{};
  handling.sa_handler = [](int) {};
  return sigaction(SIGUSR1, &handling, nullptr);
}

long wait_for(long page, long value, const timespec* timeout = nullptr) {
  const int operation = wait_bits != 0 ? FUTEX_WAIT_BITSET : FUTEX_WAIT;
  timespec deadline{};
  if (wait_bits != 0 && timeout != nullptr) {
    clock_gettime(CLOCK_MONOTONIC, &deadline);
    const long nanoseconds = deadline.tv_nsec + timeout->tv_nsec;
    deadline = {deadline.tv_sec + timeout->tv_sec + nanoseconds / std::nano::den,
                nanoseconds % std::nano::den};
    timeout = &deadline;
  }
  return waits_inline
             ? keyspan::shim::to_libc(raw(SYS_futex, &word(page), operation, value, timeout, 0, wait_bits))
             : syscall(SYS_futex, &word(page), operation, value, timeout, 0, wait_bits);
}

// Whether the place that the kernel has for so many pages stays free during the call.
long leaves_hole(size_t pages, const std::function<long()>& call) {
  const auto find_hole = [=] {
    void* hole = mmap(nullptr, pages * kPage, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    munmap(hole, pages * kPage);
    return hole;
  };
  const void* before = find_hole();
  const void* during = nullptr;
  interrupt(call, 0, [&] { during = find_hole(); });
  return before == during ? 1 : 0;
}

long vmsplice_beside_hole(long page, long pages) {
  const iovec part{base + page * kPage, 1};
  if (pipe(lender.data()) != 0) return -errno;
  while (vmsplice(lender[1], &part, 1, SPLICE_F_NONBLOCK) == 1) continue;
  return leaves_hole(pages, [&] { return vmsplice(lender[1], &part, 1, 0); });
}

// The handler answers 1, and the wait is restarted after the next word of input.
long wait_across_handler(long page, long value) {
  bool first = true;
  return interrupt([=] { return wait_for(page, value); }, SA_RESTART,
                   [&] {
                     std::string ignored;
                     if (std::exchange(first, false) && std::cout << "1\n")
                       std::cin >> ignored >> ignored >> ignored;
                   });
}

const std::map<std::string, std::function<long(long page, long value)>> kCommands = {
    {"load", [](long page, long) { return word(page); }},
    {"store", store},
    {"read-file-under-lock", read_file_under_lock},
    {"await-message", await_message},
    {"grow", grow},
    {"address", [](long page, long) { return reinterpret_cast<long>(&word(page)); }},
    {"attach-read-only",
     [](long page, long id) {
       return reinterpret_cast<long>(shmat(id, nullptr, SHM_RDONLY)) + page * kPage;
     }},
    {"load-at", [](long, long address) { return word((address - reinterpret_cast<long>(base)) / kPage); }},
    {"allow-dump", [](long, long) { return madvise(base, kPages * kPage, MADV_DODUMP); }},
    // Dumps core in the folder FILE.
    {"abort",
     [](long, long) -> long {
       const rlimit unlimited{RLIM_INFINITY, RLIM_INFINITY};
       if (chdir(file) != 0 || setrlimit(RLIMIT_CORE, &unlimited) != 0) return -errno;
       abort();
     }},
    {"load-in-child", [](long page, long) { return in_child([=] { return word(page); }); }},
    // The kernel reads the page. The answer is 0 or -errno.
    {"send",
     [](long page, long) { return std::min(0L, raw(SYS_write, memfd_create("sink", 0), &word(page), 4)); }},
    {"go-on-in-namespace",
     [](long, long) {
       if (unshare(CLONE_NEWPID) != 0 || fork() != 0) _exit(wait(nullptr) < 0 ? 1 : 0);
       return 0;
     }},
    // Keeps the page changing, so that it is never saved.
    {"churn",
     [](long page, long value) {
       store(page, value);
       std::thread([=] {
         for (int i = 0;; usleep(1000)) (&word(page))[1] = ++i;
       }).detach();
       return value;
     }},
    {"fill", fill},
    {"cancel-a-fill", cancel_a_fill},
    {"churn-run",
     [](long first, long count) {
       fill(first, count);
       churner = std::thread([=] {
         for (int i = 0; !resting; usleep(1000)) {
           for (long page = first; page < first + count; ++page) (&word(page))[1] = ++i;
         }
       });
       return count;
     }},
    {"rest",
     [](long, long) {
       resting = true;
       churner.join();
       resting = false;
       return 0;
     }},
    // Lends a page to a pipe past the shim, which takes a plain reference as an exiting process does.
    {"lend",
     [](long page, long) {
       const iovec part{base + page * kPage, 1};
       return pipe(lender.data()) == 0 ? marked(SYS_vmsplice, lender[1], &part, 1, 0) : -errno;
     }},
    {"send-unread",
     [](long first, long count) {
       return send_unread(first, count, [](int to, char* data, long size, int flags) {
         return send(to, data, size, flags);
       });
     }},
    {"sendmmsg-unread",
     [](long first, long count) {
       return send_unread(first, count, [](int to, char* data, long size, int flags) -> long {
         iovec part{data, static_cast<size_t>(size)};
         mmsghdr message{{.msg_iov = &part, .msg_iovlen = 1}};
         return sendmmsg(to, &message, 1, flags) == 1 ? message.msg_len : -1L;
       });
     }},
    {"syscall-unread",
     [](long first, long count) {
       return send_unread(first, count, [](int to, char* data, long size, int flags) {
         return syscall(SYS_sendto, to, data, size, flags, nullptr, 0);
       });
     }},
    {"inline-sendmsg-unread",
     [](long first, long count) {
       return send_unread(first, count, [](int to, char* data, long size, int flags) {
         iovec part{data, static_cast<size_t>(size)};
         const msghdr message{.msg_iov = &part, .msg_iovlen = 1};
         return raw(SYS_sendmsg, to, &message, flags);
       });
     }},
    {"inline-unread",
     [](long first, long count) {
       return send_unread(first, count, [](int to, char* data, long size, int flags) {
         return raw(SYS_sendto, to, data, size, flags, nullptr, 0);
       });
     }},
    // Leaves a thread writing pages directly to a new file in the folder FILE.
    {"write-direct",
     [](long first, long count) {
       const int sink = open(file, O_WRONLY | O_TMPFILE | O_DIRECT, 0600);
       if (sink < 0) return -errno;
       std::thread([=] { return pwrite(sink, base + first * kPage, count * kPage, 0); }).detach();
       return 0;
     }},
    // Writes a page directly to a new file in the folder FILE, under a timer. The answer is bytes or -errno.
    {"write-direct-ticking",
     [](long page, long microseconds) -> long {
       const int sink = open(file, O_WRONLY | O_TMPFILE | O_DIRECT, 0600);
       if (sink < 0) return -errno;
       std::signal(SIGALRM, [](int) {});
       ualarm(microseconds, microseconds);
       const long written = pwrite(sink, base + page * kPage, kPage, 0);
       ualarm(0, 0);
       close(sink);
       return written;
     }},
    {"take-back", [](long, long) { return close(lender[0]) | close(lender[1]); }},
    {"msgsnd", [](long, long type) { return msgsnd(msgget(IPC_PRIVATE, 0600), &type, 0, 0); }},
    {"semop",
     [](long, long change) {
       sembuf operation{0, static_cast<int16_t>(change), SEM_UNDO};
       return semop(semget(IPC_PRIVATE, 1, 0600), &operation, 1);
     }},
    {"setval", [](long, long value) { return semctl(semget(IPC_PRIVATE, 1, 0600), 0, SETVAL, value); }},
    {"shmdt", [](long, long) { return shmdt(shmat(shmget(IPC_PRIVATE, 1, 0600), nullptr, 0)); }},
    {"sleep-while",
     [](long page, long value) {
       while (word(page) == value) raw(SYS_futex, &word(page), FUTEX_WAIT, value, nullptr);
       return word(page);
     }},
    {"sleep-once",
     [](long page, long value) { return raw(SYS_futex, &word(page), FUTEX_WAIT, value, nullptr); }},
    {"sleep-in-second-view", sleep_in_second_view},
    {"move-second-view", move_second_view},
    {"detach-second-view", [](long, long) { return shmdt(second_view); }},
    {"detach-both-views", [](long, long) { return shmdt(base) | shmdt(second_view); }},
    // Until the word changes, in short waits.
    {"doze-while",
     [](long page, long value) {
       const timespec moment{0, 5'000'000};
       while (wait_for(page, value, &moment) == 0 || errno == ETIMEDOUT) continue;
       return word(page);
     }},
    {"wait-inline", [](long, long is_inline) { return waits_inline = is_inline != 0; }},
    {"wait-bits", [](long, long bits) { return wait_bits = bits; }},
    {"wake-bits",
     [](long page, long bits) { return syscall(SYS_futex, &word(page), FUTEX_WAKE_BITSET, 1, 0, 0, bits); }},
    {"wait-for-bit",
     [](long page, long value) { return raw(SYS_futex, &word(page), FUTEX_WAIT_BITSET, value, 0, 0, 1); }},
    // With a handler for SIGUSR1. The answer is 0 or -errno.
    {"wait-for-signal",
     [](long page, long value) {
       handle_signal();
       const timespec patience{20};
       return wait_for(page, value, &patience) < 0 ? -errno : 0;
     }},
    {"handle-signal", [](long, long) { return handle_signal(); }},
    // Sets a seccomp filter that allows everything.
    {"sandbox",
     [](long, long) {
       sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
       const sock_fprog program{1, &allow};
       prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
       return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program);
     }},
    {"wait-once", [](long page, long value) { return wait_for(page, value); }},
    {"wait-across-handler", wait_across_handler},
    {"wait-a-minute",
     [](long page, long handler_flags) {
       const timespec minute{60};
       return interrupt([&] { return wait_for(page, 0, &minute); }, static_cast<int>(handler_flags), [] {});
     }},
    {"wait-beside-hole",
     [](long page, long pages) { return leaves_hole(pages, [=] { return wait_for(page, 0); }); }},
    {"vmsplice-beside-hole", vmsplice_beside_hole},
    {"wake", [](long page, long count) { return syscall(SYS_futex, &word(page), FUTEX_WAKE, count); }},
    {"remove", [](long page, long) { return madvise(base + page * kPage, kPage, MADV_REMOVE); }},
    {"advise",
     [](long page, long advice) {
       return madvise(base + page * kPage, kPage, static_cast<int>(advice)) == 0 ? 0 : -errno;
     }},
    {"advise-process", advise_process},
    {"release", [](long, long) { return shmdt(shmat(shmget(IPC_PRIVATE, 1, 0600), nullptr, 0)); }},
    {"raw-remove", [](long page, long) { return marked(SYS_madvise, &word(page), kPage, MADV_REMOVE); }},
    {"make-read-only", [](long page, long) { return mprotect(base + page * kPage, kPage, PROT_READ); }},
    // Leaves a read-only attachment with a private copy of the page.
    {"raw-make-copy",
     [](long page, long) {
       marked(SYS_mprotect, &word(page), kPage, PROT_READ | PROT_WRITE);
       store(page, word(page));
       return marked(SYS_mprotect, &word(page), kPage, PROT_READ);
     }},
    {"raw-make-writable",
     [](long page, long) { return marked(SYS_mprotect, &word(page), kPage, PROT_READ | PROT_WRITE); }},
};

[[noreturn]] void serve() {
  std::string command;
  for (long page = 0, value = 0; std::cin >> command >> page >> value;) {
    if (command == "end-first-thread") {
      std::thread(serve).detach();
      raw(SYS_exit, 0);
    }
    if (sigsetjmp(recovery, 1) == 0) {
      const long answer = kCommands.at(command)(page, value);
      std::cout << answer << '\n';
    } else {
      std::cout << -SIGBUS << '\n';
    }
  }
  _exit(0);
}

}  // namespace

int main(int count, char** arguments) {
  const int id = shmget(std::stoi(arguments[1]), kPages * kPage, IPC_CREAT | 0666);
  base = static_cast<char*>(shmat(id, nullptr, count > 2 ? std::stoi(arguments[2]) : 0));
  if (base == MAP_FAILED) return 1;
  if (count > 3) file = arguments[3];
  std::signal(SIGBUS, [](int) { siglongjmp(recovery, 1); });
  std::cout << std::unitbuf << id << '\n';

  serve();
}
