// Has the kernel copy a file's start into a segment by a route that pins the page. Most calls are inline,
// where the shim cannot see them. Usage: pinner ACTION KEY [ROUTE FILE]
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/openat2.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kPage = 4096, kPages = 8, kPart = 1024, kRounds = 200, kUnsupported = 77 };

static const char *route, *path;
static char* memory;
static char expected[kPart];

static long call(long number, long a, long b, long c, long d, long e) {
  register long r10 __asm__("r10") = d, r8 __asm__("r8") = e, r9 __asm__("r9") = 0;
  __asm__ volatile("syscall"
                   : "+a"(number)
                   : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9)
                   : "rcx", "r11", "memory");
  return number;
}

static int is(const char* name) { return strcmp(route, name) == 0; }

static int writes(void) { return is("write") || is("aio_write") || is("libc_write") || is("libaio_write"); }

static int receive_direct_file(void) {
  int ends[2], fd = -1;
  char byte = 0;
  _Alignas(struct cmsghdr) char control[CMSG_SPACE(sizeof fd)];
  struct msghdr message = {.msg_iov = &(struct iovec){&byte, 1},
                           .msg_iovlen = 1,
                           .msg_control = control,
                           .msg_controllen = sizeof control};
  struct cmsghdr* rights = CMSG_FIRSTHDR(&message);
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
  if (fork() == 0) {
    fd = open(path, O_RDONLY | O_DIRECT);
    *rights = (struct cmsghdr){CMSG_LEN(sizeof fd), SOL_SOCKET, SCM_RIGHTS};
    memcpy(CMSG_DATA(rights), &fd, sizeof fd);
    _exit(sendmsg(ends[1], &message, 0) < 0);
  }
  close(ends[1]);
  if (recvmsg(ends[0], &message, 0) == 1) memcpy(&fd, CMSG_DATA(rights), sizeof fd);
  return fd;
}

static int open_source(void) {
  const struct open_how how = {.flags = is("write") ? O_WRONLY : (writes() ? O_WRONLY : O_RDONLY) | O_DIRECT};
  if (is("passed")) return receive_direct_file();
  if (is("read") || is("process_vm_writev") || is("child")) return open(path, O_RDONLY);
  return call(SYS_openat2, AT_FDCWD, (long)path, (long)&how, sizeof how, 0);
}

static long submit_and_wait(int operation, int fd, char* target) {
  static _Thread_local aio_context_t context;
  struct iocb request = {
      .aio_lio_opcode = operation, .aio_fildes = fd, .aio_buf = (long)target, .aio_nbytes = kPart};
  struct io_event event;
  if (context == 0 && call(SYS_io_setup, 1, (long)&context, 0, 0, 0) != 0) exit(kUnsupported);
  struct iocb* list = &request;
  if ((is("libaio_write") ? syscall(SYS_io_submit, context, 1, &list)
                          : call(SYS_io_submit, context, 1, (long)&list, 0, 0)) != 1)
    return -1;
  return call(SYS_io_getevents, context, 1, 1, (long)&event, 0) == 1 ? event.res : -1;
}

// The source is absent, so the kernel waits for the file with the target pinned.
static long write_from_outside(pid_t process, int fd, char* target) {
  const struct iovec from = {mmap(NULL, kPage, PROT_READ, MAP_PRIVATE, fd, 0), kPart}, to = {target, kPart};
  const long count = call(SYS_process_vm_writev, process, (long)&from, 1, (long)&to, 1);
  munmap(from.iov_base, kPage);
  return count;
}

static long write_from_child(int fd, char* target) {
  const pid_t parent = getpid(), child = fork();
  if (child == 0) _exit(shmdt(memory) != 0 || write_from_outside(parent, fd, target) != kPart);
  int status = 0;
  return waitpid(child, &status, 0) == child && status == 0 ? kPart : -1;
}

static int transfer(int fd, char* target) {
  if (is("write")) return call(SYS_pwrite64, fd, (long)target, kPart, 0, 0) == kPart;
  if (is("libc_write")) return pwrite(fd, target, kPart, 0) == kPart;
  if (writes()) return submit_and_wait(IOCB_CMD_PWRITE, fd, target) == kPart;
  memset(target, 0, kPart);
  const long count = is("aio")                 ? submit_and_wait(IOCB_CMD_PREAD, fd, target)
                     : is("process_vm_writev") ? write_from_outside(getpid(), fd, target)
                     : is("child")             ? write_from_child(fd, target)
                                               : call(SYS_pread64, fd, (long)target, kPart, 0, 0);
  return count == kPart && memcmp(target, expected, kPart) == 0;
}

static int prepare(void) {
  const int fd = open_source();
  if (fd < 0 || read(open("/proc/self/exe", O_RDONLY), expected, kPart) != kPart) exit(kUnsupported);
  return fd;
}

// Prints how many transfers lost data while another node kept taking the page.
static void contend(void) {
  const int fd = prepare();
  while (((volatile char*)memory)[kPage - 1] == 0) usleep(1000);
  int lost = 0;
  for (int round = 0; round < kRounds; round++) lost += !transfer(fd, memory);
  printf("%d\n", lost);
}

// One read fills this node's part of every page, so it keeps some pinned while it waits for the next.
static void scatter(long part) {
  const int fd = prepare();
  static char whole[kPages * kPart];
  if (read(open("/proc/self/exe", O_RDONLY), whole, sizeof whole) != sizeof whole) exit(kUnsupported);
  struct iovec parts[kPages];
  for (long i = 0; i < kPages; i++) parts[i] = (struct iovec){memory + i * kPage + part * kPart, kPart};
  int lost = 0;
  for (int round = 0; round < kRounds; round++) {
    for (int i = 0; i < kPages; i++) memset(parts[i].iov_base, round, kPart);
    lost += preadv(fd, parts, kPages, 0) != sizeof whole;
    for (long i = 0; i < kPages; i++) lost += memcmp(parts[i].iov_base, whole + i * kPart, kPart) != 0;
  }
  printf("%d\n", lost);
}

// The kernel refuses to write-protect a process that is inside fork, which this makes slow.
static void* fork_for_ever(void* unused) {
  const size_t size = 64 << 20;
  memset(mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, size);
  for (;;) {
    const pid_t child = fork();
    if (child == 0) _exit(0);
    waitpid(child, NULL, 0);
  }
  return unused;
}

static void* transfer_for_ever(void* target) {
  for (const int fd = prepare(); transfer(fd, target);) continue;
  exit(1);
}

static void* transfer_once(void* unused) {
  printf("%s\n", transfer(prepare(), memory) ? "right" : "wrong");
  return unused;
}

// Goes on beside one transfer, for each line of input.
static void work_beside(void) {
  const int set = semget(IPC_PRIVATE, 1, 0600);
  pthread_t thread;
  pthread_create(&thread, NULL, transfer_once, NULL);
  for (char line[16]; fgets(line, sizeof line, stdin) != NULL;) {
    memory[kPage - 2]++;
    puts("stored");
    printf("%d\n", semop(set, &(struct sembuf){0, 1, 0}, 1));
  }
  pthread_join(thread, NULL);
}

static int post(void) { return semop(semget(IPC_PRIVATE, 1, 0600), &(struct sembuf){0, 1, 0}, 1); }

// Releases with a written page in a pipe, and reads the pipe after a line of input.
static void lend_to_a_pipe(void) {
  int ends[2];
  char lent[4] = "";
  strcpy(memory + 1, "ELF");
  if (pipe(ends) != 0 || vmsplice(ends[1], &(struct iovec){memory + 1, 3}, 1, 0) != 3) exit(1);
  memory[0] = 1;
  printf("%d\n", post());
  getchar();
  if (read(ends[0], lent, 3) == 3) puts(lent);
}

// Stores and releases, for each line of input, while threads keep transferring the page.
static void release_beside_many(void) {
  pthread_t thread;
  for (long i = 0; i < (writes() ? 8 : 3); i++)
    pthread_create(&thread, NULL, transfer_for_ever, memory + i % 3 * kPart);
  while (getchar() != EOF) {
    memory[kPage - 2]++;
    printf("%d\n", post());
  }
}

static void* fill_a_pipe(void* end) {
  while (write(*(int*)end, memory, kPage) > 0) continue;
  exit(1);
}

// Stores and releases while a thread sleeps in a write of the page to a full pipe.
static void release_beside_a_full_pipe(void) {
  static int ends[2];
  pthread_t thread;
  if (pipe(ends) != 0) exit(1);
  pthread_create(&thread, NULL, fill_a_pipe, &ends[1]);
  while (poll(&(struct pollfd){.fd = ends[1], .events = POLLOUT}, 1, 0) != 0) usleep(1000);
  for (int i = 0; i < 5; i++) {
    memory[kPage - 2]++;
    printf("%d\n", post());
  }
}

static void release_and_detach(void) {
  memory[0]++;
  const int posted = post();
  memory[0]++;
  printf("%d %d\n", posted, shmdt(memory));
}

// Releases, after a line of input, beside a transfer out of a written page.
static void release_beside_a_write(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, transfer_once, NULL);
  getchar();
  strcpy(memory + 1, "ELF");
  printf("%d\n", post());
  getchar();
}

int main(int argc, char** argv) {
  setlinebuf(stdout);
  if (argc != 3 && argc != 5) return 2;
  const char* action = argv[1];
  const int scatters = !strncmp(action, "scatter", 7);
  memory = shmat(shmget(atoi(argv[2]), scatters ? (size_t)kPages * kPage : kPage, IPC_CREAT | 0600), NULL, 0);
  if (argc == 5) route = argv[3], path = argv[4];
  pthread_t thread;
  if (!strcmp(action, "forking")) pthread_create(&thread, NULL, fork_for_ever, NULL);
  if (!strcmp(action, "forking") || !strcmp(action, "contend")) contend();
  if (scatters) scatter(action[7] - '0');
  if (!strcmp(action, "pipe")) lend_to_a_pipe();
  if (!strcmp(action, "sending")) release_beside_a_write();
  if (!strcmp(action, "streaming")) release_beside_many();
  if (!strcmp(action, "piping")) release_beside_a_full_pipe();
  if (!strcmp(action, "release")) release_and_detach();
  if (!strcmp(action, "beside")) work_beside();
  if (!strcmp(action, "dirty")) memory[kPage - 2]++, transfer_once(NULL);
  if (!strcmp(action, "once")) transfer_once(NULL), getchar();
  if (!strcmp(action, "overlap")) {
    for (long i = 0; i < 3; i++) pthread_create(&thread, NULL, transfer_for_ever, memory + i * kPart);
    getchar();
  }
  if (!strcmp(action, "take")) {
    puts("attached");
    memory[kPage - 1]++;
    printf("%.3s\n", memory + 1);
  }
  return 0;
}
