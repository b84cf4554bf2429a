// What a library that stands in for the kernel could disturb: signal routing and order, threads, descriptors.
#include <pthread.h>
#include <stdatomic.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include "harness/ipc.h"

static int set;
static pthread_t main_thread;

static pthread_t start(void* (*body)(void*)) {
  pthread_t thread;
  EQ(pthread_create(&thread, NULL, body, NULL), 0);
  return thread;
}

static void* signal_the_process(void* unused) {
  AWAIT(sleepers(set) == 1);
  usleep(100000);  // A sleeper is counted a moment before its thread sleeps.
  OK(kill(getpid(), SIGUSR1));
  return unused;
}

CASE(interference, a_signal_prefers_the_sleeping_main_thread) {
  set = new_set(1);
  on_signal(SIGUSR1, do_nothing);
  ON(1) {
    start(signal_the_process);
    FAILS(SEMOP(set, {0, -1}), EINTR);
  }
}

enum { kQueued = 50 };
static atomic_int next_value;

static void check_order(int signal, siginfo_t* info, void* context) {
  (void)signal, (void)context;
  EQ(info->si_value.sival_int, next_value++);
}

static void* queue_signals(void* unused) {
  AWAIT(sleepers(set) == 1);
  for (int i = 0; i < kQueued; i++) EQ(pthread_sigqueue(main_thread, SIGRTMIN, (union sigval){i}), 0);
  return unused;
}

CASE(interference, queued_signals_keep_their_order) {
  set = new_set(1);
  main_thread = pthread_self();
  OK(sigaction(SIGRTMIN, &(struct sigaction){.sa_sigaction = check_order, .sa_flags = SA_SIGINFO}, NULL));
  ON(1) for (int round = 0; round < 200; round++) {
    next_value = 0;
    pthread_t sender = start(queue_signals);
    FAILS(SEMOP(set, {0, -1}), EINTR);
    EQ(pthread_join(sender, NULL), 0);
    AWAIT(next_value == kQueued);
  }
}

static void* take(void* unused) {
  OK(SEMOP(set, {0, -1}));
  return unused;
}

_Noreturn static int pester(pid_t pid, int cue) {
  EQ(read(cue, &(char){0}, 1), 1);
  EQ(write(cue, "", 1), 1);
  for (;; usleep(20)) kill(pid, SIGWINCH);
}

CASE(interference, ignored_signals_disturb_no_thread) {
  set = new_set(2);
  int cue[2];  // Not a semaphore, so that the main thread's first call meets the signals too.
  OK(socketpair(AF_UNIX, SOCK_STREAM, 0, cue));
  Task pest = SPAWN(1, pester(getppid(), cue[1]));
  ON(1) {
    pthread_t sleeper = start(take);
    // The signals begin only now: pthread_create blocks them, and Linux does not drop a blocked signal.
    EQ(write(cue[0], "", 1), 1);
    EQ(read(cue[0], &(char){0}, 1), 1);
    for (int i = 0; i < 5000; i++) OK(SEMOP(set, {1, 1}));
    OK(SEMOP(set, {0, 1}));
    EQ(pthread_join(sleeper, NULL), 0);
  }
  kill_task(pest);
}

static void* post(void* unused) {
  OK(SEMOP(set, {0, 1}));
  return unused;
}

// More threads than a node has pids, so their ids come round again.
CASE_WITHIN(interference, short_lived_threads, 600) {
  enum { kThreads = 9000 };
  set = new_set(1);
  ON(1) for (int i = 0; i < kThreads; i++) EQ(pthread_join(start(post), NULL), 0);
  EQ(value(set, 0), kThreads);
}

static int call_without_descriptors(void) {
  OK(SEMOP(set, {0, 1}));
  OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){0, 0}));
  usleep(10000);
  return SEMOP(set, {0, 1});
}

CASE(interference, no_descriptor_left_after_the_first_call) {
  set = new_set(1);
  EQ(join(SPAWN(1, call_without_descriptors())), 0);
  EQ(value(set, 0), 2);
}

static int kill_and_wait_in_a_jail(void) {
  OK(chroot("/dev"));
  pid_t child = OK(fork());
  if (child == 0) _exit(pause());
  OK(kill(child, SIGKILL));
  return waitpid(child, NULL, 0) == child ? 0 : -1;
}

CASE(interference, kill_and_wait_after_chroot) { EQ(join(SPAWN(1, kill_and_wait_in_a_jail())), 0); }

CASE(interference, a_reply_reaches_the_sender_of_a_signal) {
  sigset_t wanted;
  siginfo_t info = {0};
  sigemptyset(&wanted);
  sigaddset(&wanted, SIGUSR1);
  OK(sigprocmask(SIG_BLOCK, &wanted, NULL));
  pid_t echo = AT(1, getpid());
  for (int round = 0; round < 200 && me != 0; round++) {
    if (me == 2) OK(sigqueue(echo, SIGUSR1, (union sigval){round}));
    OK(sigwaitinfo(&wanted, &info));
    EQ(info.si_value.sival_int, round);
    if (me == 1) OK(sigqueue(info.si_pid, SIGUSR1, info.si_value));
  }
}
