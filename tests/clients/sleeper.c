// sleeper CASE: signals that Linux hides from a call. Prints what went wrong.
//
//   ignored   no handler exists, so no thread gets EINTR, while the first makes calls and signals rain
//   ftok      a handled signal for which Keyspan holds calls back does not make ftok fail
//   name      nor does a timer make sem_open fail
//   profile   a timer of processor time ends no sleep
//   clock     nor does one from timer_create
//   long-clock  the same, for 1,000 ticks
//   alarm     but a wall clock's timer does, even after that one has sent the same signal
//   other     and so does a timer of another process's time
//   continue  SIGCONT undoes a SIGTSTP that was sent just before it
//   order     real-time signals that interrupt a call come in order, on the alternate stack
//   jump      a handler with SA_NODEFER jumps out of a call, and its signal is not left blocked
//   inline    an inline call that cannot sleep gives EINTR at most as the program's first
//   first     nor as its first
//   late      a signal that gets its handler while a call sleeps interrupts that call
//   first-thread  a signal for the process is left to the first thread, while another ends a call
//   attach    the same, while another attaches a segment
//   system    no handler runs inside a call, while another thread ignores its signal at times, as system does
//   fickle    the same for SIGWINCH
//   raw       the same, if the handler is set without libc
//   once      a handler that is set among threads for one signal only runs once, and sigaction shows it as
//   given shmat, shmdt, kill   prints a line and reads one, before a call in which a signal is to kill it

#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <setjmp.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/msg.h>
#include <sys/prctl.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

static int set;
static atomic_int handled;

static void fail(const char* what) {
  printf("%s: %s\n", what, strerror(errno));
  exit(1);
}

static void* sleep_in_semop(void* unused) {
  semop(set, &(struct sembuf){0, -1, 0}, 1);
  fail("semop");
  return unused;
}

static void* sleep_in_epoll(void* unused) {
  epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, -1);
  fail("epoll_wait");
  return unused;
}

static void start_rain(int signal, int other) {
  const pid_t parent = getpid();
  if (fork() != 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  while (kill(parent, signal) == 0 && kill(parent, other) == 0) usleep(200);
  _exit(0);
}

static void ignore_signals(void) {
  signal(SIGUSR1, SIG_IGN);
  set = semget(IPC_PRIVATE, 1, 0600);
  pthread_t thread;
  pthread_create(&thread, NULL, sleep_in_epoll, NULL);
  pthread_create(&thread, NULL, sleep_in_semop, NULL);
  start_rain(SIGUSR1, SIGWINCH);  // only now, since pthread_create blocks every signal for a moment
  for (int round = 0; round < 300; ++round) {
    const pid_t child = fork();
    if (child == 0) _exit(0);
    do {
      if (semctl(set, 0, GETVAL) != 0) fail("semctl");
    } while (waitpid(child, NULL, WNOHANG) == 0);
  }
}

static void count(int signal) { handled += signal != 0; }

static void make_keys(void) {
  signal(SIGHUP, count);
  const key_t key = ftok("/", 1);
  start_rain(SIGHUP, 0);
  while (handled < 300) {
    if (ftok("/", 1) != key) fail("ftok");
  }
}

static void make_names(void) {
  signal(SIGALRM, count);
  for (int round = 0; round < 80; ++round) {
    setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {0, 1 + 3L * round}}, NULL);
    sem_t* made = sem_open("/sleeper", O_CREAT, 0600, 0);
    if (made == SEM_FAILED || sem_close(made) != 0) fail("sem_open");
    if (sem_unlink("/sleeper") != 0 && errno != ENOENT) fail("sem_unlink");
  }
}

static void sleep_under_profiler(void) {
  set = semget(IPC_PRIVATE, 1, 0600);
  signal(SIGPROF, count);
  setitimer(ITIMER_PROF, &(struct itimerval){{0, 1000}, {0, 1000}}, NULL);
  for (int round = 0; round < 4000 && handled < 20; ++round) {
    semtimedop(set, &(struct sembuf){0, -1, 0}, 1, &(struct timespec){0, 100000});
    if (errno != EAGAIN) fail("semtimedop");
  }
}

static void start_timer(clockid_t clock) {
  timer_t timer;
  const struct itimerspec period = {{0, 1000000}, {0, 1000000}};
  if (timer_create(clock, NULL, &timer) != 0 || timer_settime(timer, 0, &period, NULL) != 0)
    fail("the timer");
}

static void sleep_under_processor_clock(long rounds, int ticks) {
  set = semget(IPC_PRIVATE, 1, 0600);
  signal(SIGALRM, count);
  start_timer(CLOCK_PROCESS_CPUTIME_ID);
  for (long round = 0; round < rounds && handled < ticks; ++round) {
    semtimedop(set, &(struct sembuf){0, -1, 0}, 1, &(struct timespec){0, 100000});
    if (errno != EAGAIN) fail("semtimedop");
  }
}

static void sleep_until_timer(clockid_t clock) {
  set = semget(IPC_PRIVATE, 1, 0600);
  signal(SIGALRM, count);
  start_timer(CLOCK_THREAD_CPUTIME_ID);
  start_timer(clock);
  for (int round = 0; round < 200; ++round) {
    semtimedop(set, &(struct sembuf){0, -1, 0}, 1, &(struct timespec){60, 0});
    if (errno != EINTR) fail("semtimedop");
  }
}

static clockid_t clock_of_busy_child(void) {
  const pid_t child = fork();
  if (child == 0) {
    for (prctl(PR_SET_PDEATHSIG, SIGKILL);;) {
    }
  }
  clockid_t clock = 0;
  if (clock_getcpuclockid(child, &clock) != 0) fail("the clock");
  return clock;
}

// The child answers each message, so one that stays stopped is ended by the alarm.
static void stop_and_continue(void) {
  const int queue = msgget(IPC_PRIVATE, 0600);
  long type = 1;
  const pid_t child = fork();
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    setpgid(0, 0);  // an orphaned group cannot be stopped
    while (msgrcv(queue, &type, 0, 1, 0) == 0) msgsnd(queue, &(long){2}, 0, 0);
    fail("msgrcv");
  }
  for (int round = 0; round < 1500; ++round) {
    alarm(20);
    if (msgsnd(queue, &(long){1}, 0, 0) != 0 || msgrcv(queue, &type, 0, 2, 0) != 0) fail("a message");
    usleep(500);
    kill(child, round % 2 == 0 ? SIGTSTP : SIGTTIN);
    for (volatile int spins = round * 20; spins > 0;) spins = spins - 1;
    kill(child, SIGCONT);
  }
}

static char other_stack[1 << 16];
static sigjmp_buf way_out;

static void check_turn(int signal, siginfo_t* info, void* context) {
  const char* frame = __builtin_frame_address(0);
  if (signal != SIGRTMIN || context == NULL || info->si_value.sival_int != handled++) fail("the order");
  if (frame < other_stack || frame >= other_stack + sizeof other_stack) fail("the stack");
}

static void jump_out(int signal) {
  ++handled;
  siglongjmp(way_out, signal);
}

static void* sleep_for_ever(void* unused) {
  sigaltstack(&(stack_t){.ss_sp = other_stack, .ss_size = sizeof other_stack}, NULL);
  if (sigsetjmp(way_out, 0) == 0) handled = 0;
  while (semop(set, &(struct sembuf){0, -1, 0}, 1) != 0) {
  }
  return unused;
}

static void queue_signals(const struct sigaction* action, int at_once) {
  set = semget(IPC_PRIVATE, 1, 0600);
  sigaction(SIGRTMIN, action, NULL);
  pthread_t thread;
  pthread_create(&thread, NULL, sleep_for_ever, NULL);
  alarm(20);
  for (int sent = 0; sent < 40;) {
    while (semctl(set, 0, GETNCNT) == 0) usleep(100);
    for (int i = 0; i < at_once; ++i) pthread_sigqueue(thread, SIGRTMIN, (union sigval){sent++});
    while (handled < sent) usleep(100);
  }
}

// The storm must end by itself, since a traced program gets nothing else done during it.
static void count_a_storm(int signal) {
  count(signal);
  if (handled == 200) setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, NULL);
}

static void read_inline(int from_the_first) {
  const long file = open("/proc/self/exe", O_RDONLY);
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = count_a_storm}, NULL);
  if (from_the_first) setitimer(ITIMER_REAL, &(struct itimerval){{0, 15}, {0, 15}}, NULL);
  for (int round = 0; handled < 300; ++round) {
    long result = SYS_read;
    __asm__ volatile("syscall"
                     : "+a"(result)
                     : "D"(file), "S"(other_stack), "d"(0L)
                     : "rcx", "r11", "memory");
    errno = (int)-result;
    if (result != 0) fail("read");
    if (round == 0) setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, NULL);
  }
}

// Inside a call, Keyspan has blocked signals that this program never does.
static void check_outside(int signal, siginfo_t* info, void* context) {
  const sigset_t* mask = &((ucontext_t*)context)->uc_sigmask;
  if (sigismember(mask, SIGUSR2) || sigismember(mask, SIGALRM)) fail("a handler ran inside a call");
  handled += signal == info->si_signo;
}

static const struct sigaction kChecking = {.sa_sigaction = check_outside, .sa_flags = SA_SIGINFO};

static void* handle_late(void* sleeper) {
  while (semctl(set, 0, GETNCNT) == 0) usleep(100);
  usleep(100000);
  sigaction(SIGWINCH, &kChecking, NULL);
  pthread_kill(*(pthread_t*)sleeper, SIGWINCH);
  return NULL;
}

static void sleep_before_handler(void) {
  set = semget(IPC_PRIVATE, 1, 0600);
  pthread_t self = pthread_self();
  pthread_t thread;
  pthread_create(&thread, NULL, handle_late, &self);
  alarm(20);
  if (semop(set, &(struct sembuf){0, -1, 0}, 1) == 0 || errno != EINTR || handled != 1) fail("semop");
}

static _Thread_local volatile sig_atomic_t handled_here;

static void note_thread(int signal) { handled_here = signal; }

static atomic_int has_returned;
static int attaches;

static void* wait_once(void* unused) {
  semop(set, &(struct sembuf){0, -1, 0}, 1);
  if (attaches) shmat(shmget(IPC_PRIVATE, 1, 0600), NULL, 0);
  has_returned = 1;
  return unused;
}

static int signal_and_post(void* unused) {
  kill(getppid(), SIGUSR1);
  syscall(SYS_semop, set, &(struct sembuf){0, 1, 0}, 1);
  while (!has_returned) sched_yield();
  return unused != NULL;
}

// Until its child ends, the first thread cannot come for the signal.
static void signal_slow_first_thread(void) {
  set = semget(IPC_PRIVATE, 1, 0600);
  signal(SIGUSR1, note_thread);
  pthread_t thread;
  pthread_create(&thread, NULL, wait_once, NULL);
  while (semctl(set, 0, GETNCNT) == 0) usleep(100);
  clone(signal_and_post, other_stack + sizeof other_stack, CLONE_VM | CLONE_VFORK, NULL);
  if (handled_here == 0) fail("another thread took the signal");
}

static int bypasses_libc;

static void* ignore_at_times(void* signal) {
  long handling[4];  // in the kernel's form
  syscall(SYS_rt_sigaction, *(int*)signal, NULL, handling, 8);
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, NULL);
  for (;; usleep(50)) {
    sigaction(*(int*)signal, &(struct sigaction){.sa_handler = SIG_IGN}, NULL);
    usleep(50);
    if (bypasses_libc) syscall(SYS_rt_sigaction, *(int*)signal, handling, NULL, 8);
    if (!bypasses_libc) sigaction(*(int*)signal, &kChecking, NULL);
  }
  return NULL;
}

static void call_while_action_changes(int signal) {
  static int changing;
  changing = signal;
  sigaction(signal, &kChecking, NULL);
  set = semget(IPC_PRIVATE, 1, 0600);
  start_rain(signal, 0);
  pthread_t thread;
  pthread_create(&thread, NULL, ignore_at_times, &changing);
  while (handled < (signal == SIGINT ? 500 : 3000)) semctl(set, 0, GETVAL);
}

static void* handle_once_at_a_time(void* caller) {
  struct sigaction once = kChecking;
  once.sa_flags |= SA_RESETHAND | SA_NODEFER;
  for (int round = 0; round < 1000; ++round) {
    struct sigaction shown;
    sigaction(SIGWINCH, &once, NULL);
    sigaction(SIGWINCH, NULL, &shown);
    if (shown.sa_sigaction != check_outside) fail("the handler that sigaction shows");
    pthread_kill(*(pthread_t*)caller, SIGWINCH);
    while (handled == round) usleep(20);
    if (signal(SIGWINCH, count) != SIG_DFL || signal(SIGWINCH, SIG_DFL) != count) fail("signal");
    usleep(round % 200);
  }
  exit(0);
}

static void call_while_handled_once(void) {
  set = semget(IPC_PRIVATE, 1, 0600);
  pthread_t self = pthread_self();
  pthread_t thread;
  pthread_create(&thread, NULL, handle_once_at_a_time, &self);
  signal(SIGALRM, _exit);  // a wait for an attachment blocks only the signals that have a handler
  alarm(40);
  for (const int segment = shmget(IPC_PRIVATE, 1, 0600);;) {
    if (semctl(set, 0, GETVAL) != 0 || shmdt(shmat(segment, NULL, 0)) != 0) fail("a call");
  }
}

static void call_when_told(const char* call) {
  const int segment = shmget(IPC_PRIVATE, 1, 0600);
  void* attached = shmat(segment, NULL, 0);
  if (puts("ready") < 0 || fflush(stdout) != 0 || getchar() == EOF) fail("the pipe");
  if (strcmp(call, "shmat") == 0) shmat(segment, NULL, 0);
  if (strcmp(call, "shmdt") == 0) shmdt(attached);
  if (strcmp(call, "kill") == 0) kill(1 << 21, 0);  // no process of this node
}

int main(int argc, char** words) {
  if (argc != 2) return 2;
  if (strcmp(words[1], "ignored") == 0) ignore_signals();
  if (strcmp(words[1], "ftok") == 0) make_keys();
  if (strcmp(words[1], "name") == 0) make_names();
  if (strcmp(words[1], "profile") == 0) sleep_under_profiler();
  if (strcmp(words[1], "clock") == 0) sleep_under_processor_clock(4000, 100);
  if (strcmp(words[1], "long-clock") == 0) sleep_under_processor_clock(1L << 40, 1000);
  if (strcmp(words[1], "alarm") == 0) sleep_until_timer(CLOCK_MONOTONIC);
  if (strcmp(words[1], "other") == 0) sleep_until_timer(clock_of_busy_child());
  if (strcmp(words[1], "continue") == 0) stop_and_continue();
  if (strcmp(words[1], "order") == 0)
    queue_signals(&(struct sigaction){.sa_sigaction = check_turn, .sa_flags = SA_SIGINFO | SA_ONSTACK}, 4);
  if (strcmp(words[1], "jump") == 0)
    queue_signals(&(struct sigaction){.sa_handler = jump_out, .sa_flags = SA_NODEFER}, 1);
  if (strcmp(words[1], "inline") == 0) read_inline(0);
  if (strcmp(words[1], "first") == 0) read_inline(1);
  if (strcmp(words[1], "late") == 0) sleep_before_handler();
  attaches = strcmp(words[1], "attach") == 0;
  if (strcmp(words[1], "first-thread") == 0 || attaches) signal_slow_first_thread();
  if (strcmp(words[1], "system") == 0) call_while_action_changes(SIGINT);
  bypasses_libc = strcmp(words[1], "raw") == 0;
  if (strcmp(words[1], "fickle") == 0 || bypasses_libc) call_while_action_changes(SIGWINCH);
  if (strcmp(words[1], "once") == 0) call_while_handled_once();
  if (strncmp(words[1], "shm", 3) == 0 || strcmp(words[1], "kill") == 0) call_when_told(words[1]);
  return 0;
}
