// Waits on words in a segment, and prints how many waits went wrong.
// Usage: word-waiter signals|main-blocks|child|alarms|full-mask|chroot|filter
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/futex.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

static struct {
  sem_t semaphore;
  int word;
  atomic_int round;
}* shared;

static _Thread_local volatile sig_atomic_t handled;
static atomic_int wrong, dozers, done;

static void count(int signal) { handled += signal; }

static void* doze(void* unused) {
  dozers++;
  while (!done) {
    const int before = handled;
    const struct timespec moment = {0, 500000};
    if (syscall(SYS_futex, &shared->word, FUTEX_WAIT, 0, &moment) != 0 && errno == EINTR)
      wrong += handled == before;
  }
  return unused;
}

// EINTR is wrong in a thread that has run no handler.
static int wait_among_signals(int main_blocks) {
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = count}, NULL);
  const pid_t parent = getpid();
  if (fork() == 0) {
    for (int i = 0; i < 1000 && kill(parent, SIGUSR1) == 0; i++) usleep(1000);
    _exit(0);
  }
  pthread_t threads[4];
  for (int i = 0; i < 4; i++) pthread_create(&threads[i], NULL, doze, NULL);
  sigset_t blocked;
  sigemptyset(&blocked);
  if (main_blocks) sigaddset(&blocked, SIGUSR1);
  pthread_sigmask(SIG_BLOCK, &blocked, NULL);
  while (wait(NULL) < 0) continue;
  done = 1;
  for (int i = 0; i < 4; i++) pthread_join(threads[i], NULL);
  return wrong;
}

static void post(int signal) {
  handled += signal;
  sem_post(&shared->semaphore);
}

// Linux wakes only this thread for the child's end.
static void* await_child(void* unused) {
  signal(SIGCHLD, post);
  if (fork() == 0) _exit(usleep(300000));
  struct timespec deadline;
  clock_gettime(CLOCK_REALTIME, &deadline);
  deadline.tv_sec += 20;
  while (sem_timedwait(&shared->semaphore, &deadline) != 0) {
    if (errno == EINTR) continue;
    wrong++;
    break;
  }
  return unused;
}

static int sleeps_in_futex(pid_t process) {
  char text[64] = {0};
  snprintf(text, sizeof text, "/proc/%d/wchan", process);
  const int file = open(text, O_RDONLY);
  const int found = read(file, text, sizeof text - 1) > 0 && strstr(text, "futex") != NULL;
  close(file);
  return found;
}

// Each alarm must end the first thread's wait, although others wait too.
static int wait_for_alarms(void) {
  enum { kAlarms = 100 };
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = count}, NULL);
  const pid_t parent = getpid();
  if (fork() == 0) {
    for (int i = 0; i < kAlarms && shared->round >= 0; i++) {
      while (shared->round >= 0 && (shared->round != i || !sleeps_in_futex(parent))) usleep(1000);
      if (shared->round >= 0) kill(parent, SIGALRM);
    }
    _exit(0);
  }
  pthread_t thread;
  for (int i = 0; i < 4; i++) pthread_create(&thread, NULL, doze, NULL);
  while (dozers < 4) usleep(1000);  // a thread that starts takes any pending signal, on Linux too
  const struct timespec patience = {20, 0};
  while (shared->round < kAlarms && syscall(SYS_futex, &shared->word, FUTEX_WAIT, 0, &patience) != 0 &&
         errno == EINTR)
    shared->round++;
  return atomic_exchange(&shared->round, -1) != kAlarms;
}

static void* wait_for_ever(void* unused) {
  while (sem_wait(&shared->semaphore) != 0) continue;
  return unused;
}

static void count_round(int signal) { shared->round += signal != 0; }

// Each signal is sent once the last was handled. Held back for the first thread, they would take over 3
// minutes.
static int leave_signals_to_waiter(void) {
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = count_round}, NULL);
  pthread_t thread;
  pthread_create(&thread, NULL, wait_for_ever, NULL);
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &(long){-1}, NULL, sizeof(long));
  const pid_t parent = getpid();
  if (fork() == 0) {
    for (int i = 0; i < 400 && kill(parent, SIGUSR1) == 0; i++) {
      while (shared->round == i && getppid() == parent) usleep(500);
      usleep(1000);
    }
    _exit(0);
  }
  return wait(NULL) < 0;
}

static int allow_only_futexes(void) {
  struct sock_filter code[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),        BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_futex, 3, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_write, 2, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_exit_group, 1, 0),
      BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS),  BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){sizeof code / sizeof *code, code});
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  const int id = shmget(IPC_PRIVATE, sizeof *shared, 0600);
  shared = shmat(id, NULL, 0);
  shmctl(id, IPC_RMID, NULL);
  sem_init(&shared->semaphore, 1, 0);
  if (strcmp(argv[1], "child") == 0) {
    pthread_t thread;
    pthread_create(&thread, NULL, await_child, NULL);
    pthread_join(thread, NULL);
    printf("%d\n", wrong);
    return 0;
  }
  if (strcmp(argv[1], "alarms") == 0) return printf("%d\n", wait_for_alarms()) < 0;
  if (strcmp(argv[1], "full-mask") == 0) return printf("%d\n", leave_signals_to_waiter()) < 0;
  const int chroots = strcmp(argv[1], "chroot") == 0;
  if (!chroots && strcmp(argv[1], "filter") != 0) {
    printf("%d\n", wait_among_signals(strcmp(argv[1], "main-blocks") == 0));
    return 0;
  }
  if (fork() == 0) _exit(usleep(300000) || sem_post(&shared->semaphore));
  if ((chroots ? chroot(".") : allow_only_futexes()) != 0) return 2;
  _exit(write(STDOUT_FILENO, sem_wait(&shared->semaphore) == 0 ? "0\n" : "1\n", 2) != 2);
}
