// held CASE: a call is one step of the kernel's, whatever the program does around it. Prints what went wrong.
//
//   jump      a handler that jumps out of msgrcv finds each message that was taken in the buffer
//   large     the same for a message that one ioctl cannot carry, and all or none of GETALL's values
//   shared    the same, with the buffer in a segment's untouched pages
//   secret    memory that no other process can write takes a small result, and is refused for a large one
//   cancel    a thread that is cancelled in msgrcv has taken nothing, and in msgsnd has sent nothing
//   nested    a handler's calls change neither the arguments nor the output of the call that it interrupts
//   fork      the child of a handler returns from the interrupted call too
//   context   a handler for a real-time signal changes the mask that the call returns to
//   pending   calls wake each other with RLIMIT_SIGPENDING at 0
//   group     permissions go by the group of setfsgid, and ownership does not
//   jail      a daemon changes its root, closes every descriptor and changes its user
//   place     a sleeper keeps its place through signals that it ignores
//   socket    and through another thread's first time-out on a socket, at which Keyspan's tracer stops it

#include <errno.h>
#include <fcntl.h>
#include <grp.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/fsuid.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#define REQUIRE(condition) ((condition) ? (void)0 : fail(#condition))

static void fail(const char* what) {
  printf("%s: %s\n", what, strerror(errno));
  exit(1);
}

static int set;
static volatile sig_atomic_t handled;
static sigjmp_buf way_out;

static int change(int number, int by) { return semop(set, &(struct sembuf){number, by, 0}, 1); }

static void ring_in(long microseconds) {
  setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {0, microseconds}}, NULL);
}

static pid_t start_child(void) {
  const pid_t child = fork();
  if (child == 0) prctl(PR_SET_PDEATHSIG, SIGKILL);
  return child;
}

static void await_sleepers(int count) {
  while (semctl(set, 0, GETNCNT) != count) usleep(200);
}

static void jump_out(int signal) { siglongjmp(way_out, signal); }

static void jump(void) {
  static volatile long sent, received;
  const int queue = msgget(IPC_PRIVATE, 0600);
  signal(SIGALRM, jump_out);
  for (sent = 1; sent <= 1000; ++sent) {
    REQUIRE(msgsnd(queue, (long*)&sent, 0, 0) == 0);
    if (sigsetjmp(way_out, 1) == 0) {
      ring_in(1 + sent % 300);
      for (;;) msgrcv(queue, (long*)&received, 0, 0, 0);
    }
    if (received != sent) REQUIRE(msgrcv(queue, (long*)&received, 0, 0, IPC_NOWAIT) == 0);
    REQUIRE(received == sent);
  }
}

enum { kMany = 20000 };  // more values than an ioctl carries

struct Large {
  long type;
  unsigned short values[kMany];
};

enum { kLargeRounds = 200 };

static void jump_with(struct Large* buffers) {
  static struct Large sent;
  const int queue = msgget(IPC_PRIVATE, 0600);
  set = semget(IPC_PRIVATE, kMany, 0600);
  signal(SIGALRM, jump_out);
  for (sent.type = 1; sent.type <= kLargeRounds; ++sent.type) {
    struct Large* volatile got = &buffers[sent.type - 1];
    for (int i = 0; i < kMany; ++i) sent.values[i] = sent.type + i;
    REQUIRE(msgsnd(queue, &sent, sizeof sent.values, 0) == 0 && semctl(set, 0, SETALL, sent.values) == 0);
    if (sigsetjmp(way_out, 1) == 0) {
      ring_in(3 * sent.type);
      for (;;) msgrcv(queue, got, sizeof sent.values, 0, 0);
    }
    if (got->type == 0) REQUIRE(msgrcv(queue, got, sizeof sent.values, 0, IPC_NOWAIT) == sizeof sent.values);
    REQUIRE(memcmp(got, &sent, sizeof sent) == 0);
    memset(got, 0, sizeof sent);
    if (sigsetjmp(way_out, 1) == 0) {
      ring_in(3 * sent.type);
      for (;;) semctl(set, 0, GETALL, got->values);
    }
    REQUIRE((got->values[0] == 0) == (got->values[kMany - 1] == 0));
  }
}

static void large(void) {
  static struct Large buffers[kLargeRounds];
  jump_with(buffers);
}

static void shared(void) {
  jump_with(shmat(shmget(IPC_PRIVATE, kLargeRounds * sizeof(struct Large), 0600), NULL, 0));
}

static void secret(void) {
  static struct Large sent = {1, {7}};
  const int file = syscall(SYS_memfd_secret, 0);
  if (file < 0 || ftruncate(file, sizeof sent) != 0) exit(3);
  struct Large* got = mmap(NULL, sizeof sent, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (got == MAP_FAILED) exit(3);
  const int queue = msgget(IPC_PRIVATE, 0600);
  REQUIRE(msgsnd(queue, &sent, sizeof sent.values, 0) == 0 && msgsnd(queue, &sent, 16000, 0) == 0);
  REQUIRE(msgrcv(queue, got, sizeof sent.values, 0, 0) == -1 && errno == EFAULT && got->type == 0);
  static struct Large kept;
  REQUIRE(msgrcv(queue, &kept, sizeof sent.values, 0, 0) == sizeof sent.values && kept.values[0] == 7);
  REQUIRE(msgrcv(queue, got, sizeof sent.values, 0, 0) == 16000 && got->values[0] == 7);
}

// The buffer lies below a mapping that grows down, and then where nothing is mapped.
static void ungrown(void) {
  enum { kRoom = 8 << 20 };
  static struct Large sent = {1, {7}};
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS, queue = msgget(IPC_PRIVATE, 0600);
  REQUIRE(msgsnd(queue, &sent, sizeof sent.values, 0) == 0);
  char* top = (char*)mmap(NULL, kRoom, PROT_NONE, flags, -1, 0) + kRoom - 4096;
  munmap(top + 4096 - kRoom, kRoom);
  REQUIRE(mmap(top, 4096, PROT_READ | PROT_WRITE, flags | MAP_FIXED | MAP_GROWSDOWN, -1, 0) == top);
  struct Large* got = (struct Large*)top - 2;
  REQUIRE(msgrcv(queue, got, sizeof sent.values, 0, 0) == sizeof sent.values && got->values[0] == 7);
  REQUIRE(munmap(top + 4096 - kRoom, kRoom) == 0 && msgsnd(queue, &sent, sizeof sent.values, 0) == 0);
  REQUIRE(msgrcv(queue, got, sizeof sent.values, 0, 0) == -1 && errno == EFAULT);
  REQUIRE(msgrcv(queue, &sent, sizeof sent.values, 0, IPC_NOWAIT) == -1 && errno == ENOMSG);
}

static _Atomic long queued;  // by the calls that have returned

static void* receive_all(void* queue) {
  for (long type = 0;; --queued) REQUIRE(msgrcv(*(int*)queue, &type, 0, 0, 0) == 0);
  return NULL;
}

static void* send_for_ever(void* queue) {
  for (const long type = 1;; ++queued) REQUIRE(msgsnd(*(int*)queue, &type, 0, 0) == 0);
  return NULL;
}

// Each child's first cancellation is the one in which glibc sets its handler.
static void cancel(void) {
  for (int child = 0, status = 0; child < 20; ++child) {
    if (start_child() != 0) {
      REQUIRE(wait(&status) > 0 && status == 0);
      continue;
    }
    int queue = msgget(IPC_PRIVATE, 0600);
    for (int round = child; round < child + 10; ++round) {
      for (; queued < child; ++queued) REQUIRE(msgsnd(queue, &(long){1}, 0, 0) == 0);
      pthread_t thread;
      REQUIRE(pthread_create(&thread, NULL, round % 2 ? receive_all : send_for_ever, &queue) == 0);
      usleep(round * 100);
      void* result = NULL;
      REQUIRE(pthread_cancel(thread) == 0 && pthread_join(thread, &result) == 0 &&
              result == PTHREAD_CANCELED);
      struct msqid_ds found;
      REQUIRE(msgctl(queue, IPC_STAT, &found) == 0 && (long)found.msg_qnum == queued);
    }
    exit(0);
  }
}

static void post_and_read(int signal) {
  static unsigned short values[kMany];
  REQUIRE(change(1, 1) == 0 && semctl(set, 0, GETALL, values) == 0 && values[1] == handled + 1);
  handled += signal != 0;
}

static void nested(void) {
  static unsigned short values[kMany];
  const int other = semget(IPC_PRIVATE, kMany, 0600);
  set = semget(IPC_PRIVATE, kMany, 0600);
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = post_and_read}, NULL);
  for (int round = 1; round <= 400; ++round) {
    ring_in(1 + round % 20 * (round % 37));
    REQUIRE(semop(other, (struct sembuf[]){{0, 1, 0}, {kMany - 1, 1, 0}}, 2) == 0);
    REQUIRE(semctl(other, 0, GETALL, values) == 0);
    REQUIRE(values[0] == round && values[1] == 0 && values[kMany - 1] == round);
    while (handled < round) usleep(50);
  }
}

static void split(int signal) { handled = signal != 0 && fork() == 0; }

static void fork_in_handler(void) {
  signal(SIGUSR1, split);
  if (start_child() == 0) {
    await_sleepers(1);
    _exit(kill(getppid(), SIGUSR1));
  }
  REQUIRE(change(0, -1) == -1 && errno == EINTR);
  REQUIRE(change(1, 1) == 0);
  if (handled) _exit(0);
  for (int status = 0; wait(&status) > 0;) REQUIRE(status == 0);
  REQUIRE(semctl(set, 1, GETVAL) == 2);
}

static void block_on_return(int signal, siginfo_t* info, void* context) {
  if (signal == info->si_signo) sigaddset(&((ucontext_t*)context)->uc_sigmask, SIGUSR2);
}

static void context(void) {
  sigaction(SIGRTMIN, &(struct sigaction){.sa_sigaction = block_on_return, .sa_flags = SA_SIGINFO}, NULL);
  if (start_child() == 0) {
    await_sleepers(1);
    _exit(kill(getppid(), SIGRTMIN));
  }
  REQUIRE(change(0, -1) == -1 && errno == EINTR);
  sigset_t mask;
  REQUIRE(sigprocmask(SIG_BLOCK, NULL, &mask) == 0 && sigismember(&mask, SIGUSR2));
}

static void pending(void) {
  REQUIRE(setrlimit(RLIMIT_SIGPENDING, &(struct rlimit){0, 0}) == 0);
  const pid_t child = start_child();
  for (int round = 0; round < 200; ++round) {
    if (child == 0) await_sleepers(1);
    REQUIRE(change(0, child == 0 ? 1 : -1) == 0);
  }
}

static void group(void) {
  REQUIRE(setgroups(0, NULL) == 0 && setegid(70) == 0);
  const int of_70 = semget(IPC_PRIVATE, 1, 0060);
  REQUIRE(setegid(71) == 0);
  const int of_71 = semget(IPC_PRIVATE, 1, 0060);
  REQUIRE(setresgid(70, 71, 70) == 0 && setuid(61003) == 0);
  REQUIRE(semctl(of_70, 0, GETVAL) == -1 && semctl(of_71, 0, GETVAL) == 0);
  setfsgid(70);
  REQUIRE(semctl(of_70, 0, GETVAL) == 0 && semctl(of_71, 0, GETVAL) == -1);
  struct semid_ds status;
  REQUIRE(semctl(semget(IPC_PRIVATE, 1, 0600), 0, IPC_STAT, &status) == 0 && status.sem_perm.gid == 71);
}

static void jail(void) {
  REQUIRE(chroot("/dev") == 0 && close_range(3, ~0U, 0) == 0);
  REQUIRE(change(0, 1) == 0);
  const int null = open("/null", O_RDONLY);
  REQUIRE(null == 3);
  for (int number = 900; number < 1024; ++number) REQUIRE(dup2(null, number) == number);
  REQUIRE(change(0, 1) == 0 && semctl(set, 0, GETVAL) == 2);
  REQUIRE(setuid(61003) == 0 && change(0, 1) == -1 && errno == EACCES);
}

static void place(void) {
  pid_t sleepers[2];
  for (int i = 0; i < 2; ++i) {
    sleepers[i] = start_child();
    if (sleepers[i] == 0) _exit(change(0, -1));
    await_sleepers(i + 1);
  }
  for (int round = 0; round < 20; ++round, usleep(1000)) {
    kill(sleepers[0], SIGWINCH);
    REQUIRE(semctl(set, 0, GETNCNT) == 2);
  }
  for (int i = 0, status = 0; i < 2; ++i)
    REQUIRE(change(0, 1) == 0 && wait(&status) == sleepers[i] && status == 0);
}

static void* take_and_pass_on(void* unused) {
  REQUIRE(change(0, -1) == 0 && change(1, 1) == 0 && change(0, 1) == 0);
  return unused;
}

static void time_a_socket(void) {
  pthread_t first;
  REQUIRE(pthread_create(&first, NULL, take_and_pass_on, NULL) == 0);
  await_sleepers(1);
  if (start_child() == 0) _exit(change(0, -1) != 0 || semctl(set, 1, GETVAL) != 1);
  await_sleepers(2);
  const struct timeval patience = {1, 0};
  REQUIRE(setsockopt(socket(AF_UNIX, SOCK_STREAM, 0), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience) ==
          0);
  for (int round = 0; round < 20; ++round, usleep(1000)) REQUIRE(semctl(set, 0, GETNCNT) == 2);
  int status = 0;
  REQUIRE(change(0, 1) == 0 && wait(&status) > 0 && status == 0);
}

int main(int argc, char** words) {
  static const struct {
    const char* name;
    void (*run)(void);
  } kCases[] = {{"jump", jump},       {"nested", nested},   {"fork", fork_in_handler},
                {"context", context}, {"pending", pending}, {"group", group},
                {"jail", jail},       {"place", place},     {"large", large},
                {"shared", shared},   {"cancel", cancel},   {"socket", time_a_socket},
                {"secret", secret},   {"ungrown", ungrown}};
  set = semget(IPC_PRIVATE, 2, 0600);
  for (size_t i = 0; argc == 2 && i < sizeof kCases / sizeof *kCases; ++i) {
    if (strcmp(words[1], kCases[i].name) != 0) continue;
    kCases[i].run();
    return 0;
  }
  return 2;
}
