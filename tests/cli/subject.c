// Small programs for the tests to run on a node: subject MODE [ARGUMENT].

#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sem.h>
#include <sys/sendfile.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static void say(const char* line) { dprintf(STDOUT_FILENO, "%s\n", line); }

// Keeps storing CLOCK_BOOTTIME in the file, with no system call. Ends if `page` stops reading as nonzero.
static int spin(const char* file, const volatile char* page) {
  volatile int64_t* last_alive = mmap(NULL, 8, PROT_READ | PROT_WRITE, MAP_SHARED, open(file, O_RDWR), 0);
  say("ready");
  for (struct timespec now; *page != 0; *last_alive = now.tv_sec * 1000000000 + now.tv_nsec) {
    clock_gettime(CLOCK_BOOTTIME, &now);
  }
  say("read a zero");
  return 1;
}

static pthread_t main_thread;

static void* spin_alone(void* file) {
  pthread_join(main_thread, NULL);
  _exit(spin(file, "x"));
}

static int spin_without_main_thread(char* file) {
  main_thread = pthread_self();
  pthread_t spinner;
  if (pthread_create(&spinner, NULL, spin_alone, file) != 0) return 1;
  pthread_exit(NULL);
}

static int spin_on_segment(const char* file) {
  char* page = shmat(shmget(IPC_PRIVATE, 4096, 0600), NULL, 0);
  *page = 1;
  return spin(file, page);
}

int bare_clone(int (*body)(void*), void* stack, int flags, void* argument) __asm__("__clone");

static int report_page(void* page) {
  getchar();
  say(*(volatile char*)page != 0 ? "read the data" : "read a zero");
  return 0;
}

// The segment with key 1 has one page. "fill" makes it nonzero; "read" prints it when standard input says so.
static int segment(const char* action) {
  volatile char* page = shmat(shmget(1, 4096, IPC_CREAT | 0666), NULL, 0);
  if (strcmp(action, "fill") == 0) {
    *page = 1;
    return 0;
  }
  static _Alignas(16) char stack[1 << 16];
  const int has_child = strcmp(action, "read-in-bare-child") == 0;
  if (has_child) bare_clone(report_page, stack + sizeof stack, SIGCHLD, (void*)page);
  say("ready");
  return has_child ? wait(NULL) < 0 : report_page((void*)page);
}

static void on_continue(int signal) { _exit(signal); }

// Sleeps in a call that the freezer interrupts, until standard input has a byte or SIGUSR1 comes.
static int sleep_in(const char* call) {
  signal(SIGCONT, on_continue);
  sigset_t wanted;
  sigemptyset(&wanted);
  sigaddset(&wanted, SIGUSR1);
  sigprocmask(SIG_BLOCK, &wanted, NULL);
  const int epoll = epoll_create1(0);
  struct epoll_event event = {.events = EPOLLIN};
  epoll_ctl(epoll, EPOLL_CTL_ADD, STDIN_FILENO, &event);
  const struct timeval hour = {.tv_sec = 3600};
  setsockopt(STDIN_FILENO, SOL_SOCKET, SO_RCVTIMEO, &hour, sizeof hour);
  say("ready");
  long result = 0;
  if (strcmp(call, "epoll_wait") == 0) result = epoll_wait(epoll, &event, 1, -1);
  if (strcmp(call, "sigwaitinfo") == 0) result = sigwaitinfo(&wanted, NULL);
  if (strcmp(call, "recv") == 0) result = recv(STDIN_FILENO, &event, 1, 0);
  say(result > 0 ? "woken" : strerror(errno));
  return 0;
}

// Waits for nothing, and prints how many milliseconds that took.
static int time_out(const char* call, int milliseconds) {
  struct timespec start;
  struct timespec end;
  struct epoll_event event;
  const struct timespec span = {milliseconds / 1000, milliseconds % 1000 * 1000000L};
  setsockopt(STDIN_FILENO, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){span.tv_sec, span.tv_nsec / 1000},
             sizeof(struct timeval));
  sigset_t none;
  sigemptyset(&none);
  const int epoll = epoll_create1(0);
  say("ready");
  clock_gettime(CLOCK_MONOTONIC, &start);
  if (strcmp(call, "epoll_wait") == 0 && epoll_wait(epoll, &event, 1, milliseconds) != 0) return 1;
  if (strcmp(call, "epoll_pwait") == 0 && epoll_pwait(epoll, &event, 1, milliseconds, &none) != 0) return 1;
  if (strcmp(call, "epoll_pwait2") == 0 && epoll_pwait2(epoll, &event, 1, &span, &none) != 0) return 1;
  if (strcmp(call, "sigtimedwait") == 0 && (sigtimedwait(&none, NULL, &span) >= 0 || errno != EAGAIN))
    return 1;
  if (strcmp(call, "recv") == 0 && (recv(STDIN_FILENO, &event, 1, 0) >= 0 || errno != EAGAIN)) return 1;
  clock_gettime(CLOCK_MONOTONIC, &end);
  printf("%ld\n", (end.tv_sec - start.tv_sec) * 1000 + (end.tv_nsec - start.tv_nsec) / 1000000);
  return 0;
}

static void on_signal(int signal) { (void)signal; }

// Moves 1 MB through standard input with one call, and prints how much it moved. Byte i is i % 251.
static int transfer(const char* call) {
  static unsigned char bytes[1 << 20];
  for (size_t i = 0; i < sizeof bytes; ++i) bytes[i] = strncmp(call, "recv", 4) == 0 ? 0 : i % 251;
  struct iovec pieces[] = {
      {bytes, 1000}, {bytes + 1000, 500000}, {bytes, 0}, {bytes + 501000, sizeof bytes - 501000}};
  struct msghdr message = {.msg_iov = pieces, .msg_iovlen = 4};
  signal(SIGUSR1, on_signal);
  say("ready");
  long moved = 0;
  if (strcmp(call, "write") == 0) moved = write(STDIN_FILENO, bytes, sizeof bytes);
  if (strcmp(call, "writev") == 0) moved = writev(STDIN_FILENO, pieces, 4);
  if (strcmp(call, "pwritev2") == 0) moved = pwritev2(STDIN_FILENO, pieces, 4, -1, 0);
  if (strcmp(call, "sendmmsg") == 0) {
    struct mmsghdr halves[] = {{.msg_hdr = {.msg_iov = pieces, .msg_iovlen = 2}},
                               {.msg_hdr = {.msg_iov = pieces + 2, .msg_iovlen = 2}}};
    if (sendmmsg(STDIN_FILENO, halves, 2, 0) == 2) moved = halves[0].msg_len + halves[1].msg_len;
  }
  if (strcmp(call, "send") == 0) moved = send(STDIN_FILENO, bytes, sizeof bytes, 0);
  if (strcmp(call, "sendfile") == 0) {
    const int file = memfd_create("bytes", 0);
    if (pwrite(file, bytes, sizeof bytes, 0) > 0) moved = sendfile(STDIN_FILENO, file, NULL, sizeof bytes);
  }
  if (strcmp(call, "sendmsg") == 0) moved = sendmsg(STDIN_FILENO, &message, 0);
  if (strcmp(call, "recv") == 0) moved = recv(STDIN_FILENO, bytes, sizeof bytes, MSG_WAITALL);
  if (strcmp(call, "recvmsg") == 0) moved = recvmsg(STDIN_FILENO, &message, MSG_WAITALL);
  for (long i = 0; i < moved; ++i) {
    if (bytes[i] != i % 251) return 1;
  }
  printf("%ld\n", moved);
  return 0;
}

// After the transfer, returns the errno of the next such call.
static int transfer_twice(const char* call) {
  char byte = 0;
  if (transfer(call) != 0) return 1;
  return (strncmp(call, "recv", 4) == 0 ? read(STDIN_FILENO, &byte, 1) : write(STDIN_FILENO, &byte, 1)) < 0
             ? errno
             : 0;
}

static int transfer_for_a_second(const char* call) {
  const struct timeval second = {.tv_sec = 1};
  setsockopt(STDIN_FILENO, SOL_SOCKET, SO_RCVTIMEO, &second, sizeof second);
  setsockopt(STDIN_FILENO, SOL_SOCKET, SO_SNDTIMEO, &second, sizeof second);
  return transfer(call);
}

// Waits in one call for two things, of which the second is a byte of input. Prints how many it got.
static int await_batch(const char* call) {
  char byte = 0;
  struct iovec piece = {&byte, 1};
  struct mmsghdr messages[] = {{.msg_hdr = {.msg_iov = &piece, .msg_iovlen = 1}},
                               {.msg_hdr = {.msg_iov = &piece, .msg_iovlen = 1}}};
  struct iocb room = {
      .aio_data = 1, .aio_lio_opcode = IOCB_CMD_POLL, .aio_fildes = STDOUT_FILENO, .aio_buf = POLLOUT};
  struct iocb input = {
      .aio_data = 2, .aio_lio_opcode = IOCB_CMD_POLL, .aio_fildes = STDIN_FILENO, .aio_buf = POLLIN};
  struct io_event events[2] = {0};
  aio_context_t context = 0;
  say("ready");
  if (strcmp(call, "recvmmsg") == 0) return printf("%d\n", recvmmsg(STDIN_FILENO, messages, 2, 0, NULL)) < 0;
  if (read(STDIN_FILENO, &byte, 1) != 1 || syscall(SYS_io_setup, 2, &context) != 0 ||
      syscall(SYS_io_submit, context, 2, (struct iocb*[]){&room, &input}) != 2)
    return 1;
  syscall(SYS_io_getevents, context, 2, 2, events, NULL);
  return printf("%d\n", (events[0].data == 1) + (events[1].data == 2)) < 0;
}

static int forbid_poll_and_sendto(void) {
  struct sock_filter rules[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_poll, 1, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_sendto, 0, 1), BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS),
      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, 0,
                 &(struct sock_fprog){sizeof rules / sizeof *rules, rules}) != 0;
}

static void* read_page(void* page) {
  process_vm_readv(getpid(), &(struct iovec){&(char){0}, 1}, 1, &(struct iovec){page, 1}, 1, 0);
  _exit(1);
}

// Leaves a thread waiting in the kernel, as for a disk, so that no freeze is ever complete.
static int strand_thread(void) {
  const int faults = syscall(SYS_userfaultfd, 0);
  void* page = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  struct uffdio_register missing = {.range = {(uintptr_t)page, 4096}, .mode = UFFDIO_REGISTER_MODE_MISSING};
  pthread_t thread;
  struct uffd_msg fault;
  return ioctl(faults, UFFDIO_API, &(struct uffdio_api){.api = UFFD_API}) != 0 ||
         ioctl(faults, UFFDIO_REGISTER, &missing) != 0 ||
         pthread_create(&thread, NULL, read_page, page) != 0 || read(faults, &fault, sizeof fault) <= 0;
}

static void* report_tid(void* unused) {
  (void)unused;
  return (void*)(intptr_t)gettid();
}

// Prints the lowest and highest of `count` new pids, taken by processes and threads in turn.
static int take_pids(int count) {
  long lowest = getpid();
  long highest = lowest;
  for (int i = 0; i < count; ++i) {
    long pid = 0;
    if (i / 5000 % 2 == 0) {
      pid = fork();
      if (pid == 0) _exit(0);
      waitpid(pid, NULL, 0);
    } else {
      pthread_t thread;
      void* tid = NULL;
      if (pthread_create(&thread, NULL, report_tid, NULL) == 0) pthread_join(thread, &tid);
      pid = (intptr_t)tid;
    }
    if (pid < lowest) lowest = pid;
    if (pid > highest) highest = pid;
  }
  printf("%ld %ld\n", lowest, highest);
  return 0;
}

// Prints what a semget that bypasses libc returns.
static int raw_semget(void) {
  long result = SYS_semget;
  __asm__ volatile("syscall" : "+a"(result) : "D"(IPC_PRIVATE), "S"(1), "d"(0600) : "rcx", "r11", "memory");
  printf("%ld\n", result);
  return 0;
}

// The set with key 1 has one semaphore.
static int semaphore(const char* action) {
  const int set = semget(1, 1, IPC_CREAT | 0666);
  if (strcmp(action, "raise-with-undo") == 0 && semop(set, &(struct sembuf){0, 1, SEM_UNDO}, 1) != 0)
    return 1;
  printf("%d\n", semctl(set, 0, GETVAL));
  return 0;
}

int main(int argc, char** argv) {
  if (argc == 2 && strcmp(argv[1], "raw-semget") == 0) return raw_semget();
  if (argc == 4 && strcmp(argv[1], "time-out") == 0) return time_out(argv[2], atoi(argv[3]));
  if (argc != 3) return 2;
  if (strcmp(argv[1], "spin") == 0) return spin(argv[2], "x");
  if (strcmp(argv[1], "spin-without-main-thread") == 0) return spin_without_main_thread(argv[2]);
  if (strcmp(argv[1], "spin-on-segment") == 0) return spin_on_segment(argv[2]);
  if (strcmp(argv[1], "segment") == 0) return segment(argv[2]);
  if (strcmp(argv[1], "sleep-in") == 0) return sleep_in(argv[2]);
  if (strcmp(argv[1], "transfer") == 0) return transfer(argv[2]);
  if (strcmp(argv[1], "transfer-beside-stranded") == 0) return strand_thread() || transfer(argv[2]);
  if (strcmp(argv[1], "transfer-twice") == 0) return transfer_twice(argv[2]);
  if (strcmp(argv[1], "transfer-for-a-second") == 0) return transfer_for_a_second(argv[2]);
  if (strcmp(argv[1], "batch") == 0) return await_batch(argv[2]);
  if (strcmp(argv[1], "transfer-in-sandbox") == 0) return forbid_poll_and_sendto() || transfer(argv[2]);
  if (strcmp(argv[1], "transfer-twice-in-sandbox") == 0)
    return forbid_poll_and_sendto() || transfer_twice(argv[2]);
  if (strcmp(argv[1], "take-pids") == 0) return take_pids(atoi(argv[2]));
  if (strcmp(argv[1], "semaphore") == 0) return semaphore(argv[2]);
  return 2;
}
