// Signals and threads around blocked calls.
#include <pthread.h>
#include <setjmp.h>
#include <sys/time.h>

#include "harness/ipc.h"

// The objects of the current case, for its handlers and threads.
static int set, queue;
static sigjmp_buf escape;

static void make_objects(void) {
  set = new_set(2);
  queue = new_queue();
}

static long take(void) { return SEMOP(set, {0, -1}); }
static long take_message(void) { return receive_type(queue, 0, 0); }

// Collective: nobody is left to swallow a post or a message.
static void check_no_waiter(void) {
  EQ(sleepers(set), 0);
  OK(AT(0, SEMOP(set, {0, 1})));
  OK(AT(0, send_message(queue, 1, 0, 0)));
  OK(AT(2, SEMOP(set, {0, -1, IPC_NOWAIT})));
  EQ(AT(2, receive_type(queue, 0, IPC_NOWAIT)), 1);
}

CASE(signals, handler_gives_eintr_despite_sa_restart) {
  make_objects();
  on_signal(SIGUSR1, do_nothing);
  OK(AT(0, set_capacity(queue, 1)));
  Task tasks[] = {SLEEPER(0, set, take()), QUEUED(1, queue, take_message()),
                  QUEUED(2, queue, send_message(queue, 2, 2, 0))};
  for (int i = 0; i < 3; i++) {
    signal_task(tasks[i], SIGUSR1);
    FAILS(join(tasks[i]), EINTR);
  }
  check_no_waiter();
}

static void make_calls(int signal) {
  int error = errno;
  EQ(sleepers(set), 0);
  OK(SEMOP(set, {0, signal}));
  errno = error;
}

CASE(signals, handler_makes_calls) {
  make_objects();
  on_signal(SIGUSR1, make_calls);
  Task task = SLEEPER(1, set, take());
  signal_task(task, SIGUSR1);
  FAILS(join(task), EINTR);
  EQ(value(set, 0), SIGUSR1);
}

static void jump_out(int signal) { siglongjmp(escape, signal); }

static int hold_after_jump(long (*call)(void)) {
  if (sigsetjmp(escape, 1) == 0) fail(HERE, "the call returned %ld", call());
  OK(SEMOP(set, {1, 1}));
  return hold();
}

CASE(signals, handler_longjmps) {
  make_objects();
  on_signal(SIGUSR1, jump_out);
  Task tasks[] = {SLEEPER(1, set, hold_after_jump(take)), QUEUED(1, queue, hold_after_jump(take_message))};
  for (int i = 0; i < 2; i++) signal_task(tasks[i], SIGUSR1);
  for (int i = 0; i < 2; i++) await_holding(tasks[i]);
  EQ(value(set, 1), 2);
  check_no_waiter();
}

CASE(signals, handler_exits) {
  make_objects();
  on_signal(SIGUSR1, _exit);
  Task task = SLEEPER(1, set, take());
  signal_task(task, SIGUSR1);
  EQ(reap(task), SIGUSR1 << 8);
  check_no_waiter();
}

CASE(signals, ignored_and_blocked_interrupt_nothing) {
  make_objects();
  signal(SIGUSR1, SIG_IGN);
  on_signal(SIGUSR2, do_nothing);
  sigset_t blocked;
  sigemptyset(&blocked);
  sigaddset(&blocked, SIGUSR2);
  OK(sigprocmask(SIG_BLOCK, &blocked, NULL));
  Task task = SLEEPER(1, set, take());
  signal_task(task, SIGUSR1);
  signal_task(task, SIGUSR2);
  signal_task(task, SIGWINCH);
  signal_task(task, SIGCONT);
  EQ(sleepers(set), 1);
  OK(AT(2, SEMOP(set, {0, 1})));
  EQ(join(task), 0);
}

static void start_signal_storm(void) {
  on_signal(SIGALRM, do_nothing);
  OK(setitimer(ITIMER_REAL, &(struct itimerval){{0, 500}, {0, 500}}, NULL));
}

CASE(signals, no_eintr_without_sleep) {
  make_objects();
  start_signal_storm();
  for (int i = 0; i < 500; i++) {
    OK(SEMOP(set, {0, 1}));
    OK(take());
    OK(send_message(queue, 1, 8, 0));
    OK(take_message());
  }
}

CASE(signals, eintr_means_no_effect) {
  enum { kCount = 300 };
  make_objects();
  OK(AT(0, set_capacity(queue, kCount)));
  start_signal_storm();
  for (int i = 0; i < kCount; i++) {
    if (me == 0) {
      usleep(i % 7 * 100);
      OK(SEMOP(set, {0, 1}));
      OK(TEMP_FAILURE_RETRY(send_message(queue, 1, i, 0)));
    }
    if (me == 1) OK(TEMP_FAILURE_RETRY(take()));
    if (me == 2) EQ(TEMP_FAILURE_RETRY(receive(queue, 0, kMaxText, 0)), i);
  }
  meet();
  CHECK(value(set, 0) == 0 && stat_queue(queue).msg_qnum == 0);
}

CASE(signals, stop_interrupts_semop) {
  make_objects();
  Task task = SLEEPER(1, set, take());
  stop_task(task);
  check_no_waiter();
  signal_task(task, SIGCONT);
  FAILS(join(task), EINTR);
}

CASE(signals, stopped_receiver_goes_to_the_back) {
  make_objects();
  Task stopped = QUEUED(1, queue, take_message());
  Task other = QUEUED(2, queue, take_message());
  stop_task(stopped);
  signal_task(stopped, SIGCONT);
  await_queued(stopped, queue);
  for (int type = 1; type <= 2; type++) OK(AT(0, send_message(queue, type, 0, 0)));
  EQ(join(other), 1);
  EQ(join(stopped), 2);
}

CASE(signals, stopped_receiver_is_given_nothing) {
  make_objects();
  Task task = QUEUED(1, queue, take_message());
  stop_task(task);
  check_no_waiter();
  OK(AT(2, remove_queue(queue)));
  signal_task(task, SIGCONT);
  FAILS(join(task), EINVAL);
}

CASE(signals, stopped_sender_restarts) {
  make_objects();
  OK(AT(0, set_capacity(queue, 0)));
  Task task = QUEUED(1, queue, send_message(queue, 1, 1, 0));
  stop_task(task);
  OK(AT(2, set_capacity(queue, 10)));
  EQ(stat_queue(queue).msg_qnum, 0);
  signal_task(task, SIGCONT);
  EQ(join(task), 0);
  EQ(stat_queue(queue).msg_qnum, 1);
}

CASE(signals, killed_waiter_takes_nothing) {
  make_objects();
  kill_task(SLEEPER(1, set, take()));
  kill_task(QUEUED(1, queue, take_message()));
  Task task = SLEEPER(1, set, take());
  signal_task(task, SIGTERM);
  EQ(reap(task), SIGTERM);
  check_no_waiter();
}

// A thread's result is the errno of its call, or 0.
static void* report_errno(void* call) { return (void*)(long)(((long (*)(void))call)() < 0 ? errno : 0); }

static pthread_t start_thread(long (*call)(void)) {
  pthread_t thread;
  EQ(pthread_create(&thread, NULL, report_errno, (void*)call), 0);
  return thread;
}

static pthread_t start_sleeping_thread(void) {
  pthread_t thread = start_thread(take);
  AWAIT(sleepers(set) == 1);
  return thread;
}

static void* result_of(pthread_t thread) {
  void* result;
  EQ(pthread_join(thread, &result), 0);
  return result;
}

CASE(signals, threads_sleep_independently) {
  enum { kThreads = 20 };
  make_objects();
  pthread_t threads[kThreads];
  for (int i = 0; i < kThreads; i++) threads[i] = start_thread(take);
  AWAIT(sleepers(set) == kThreads * kParties);
  OK(AT(1, SEMOP(set, {0, kThreads * kParties})));
  for (int i = 0; i < kThreads; i++) EQ(result_of(threads[i]), 0);
}

CASE(signals, setuid_in_another_thread) {
  make_objects();
  ON(1) {
    pthread_t thread = start_sleeping_thread();
    OK(setuid(kAlice));
    EQ(result_of(thread), EINTR);
    thread = start_thread(take_message);
    void* result;
    AWAIT((OK(setuid(kAlice)), pthread_tryjoin_np(thread, &result) == 0));
    EQ(result, EINTR);
  }
  check_no_waiter();
}

static long cancelled_send(void) {
  pthread_cancel(pthread_self());
  return send_message(queue, 2, 0, IPC_NOWAIT);
}

static long cancelled_receive(void) {
  pthread_cancel(pthread_self());
  return receive_type(queue, 0, IPC_NOWAIT);
}

CASE(signals, message_calls_are_cancellation_points) {
  make_objects();
  EQ(result_of(start_thread(cancelled_send)), PTHREAD_CANCELED);
  EQ(result_of(start_thread(cancelled_receive)), PTHREAD_CANCELED);
  pthread_t thread = start_thread(take_message);
  usleep(20000);  // The outcome is the same if the thread is not asleep yet.
  EQ(pthread_cancel(thread), 0);
  EQ(result_of(thread), PTHREAD_CANCELED);
  check_no_waiter();
}

CASE(signals, semop_is_no_cancellation_point) {
  make_objects();
  ON(1) {
    pthread_t thread = start_sleeping_thread();
    EQ(pthread_cancel(thread), 0);
    OK(SEMOP(set, {0, 1}));
    EQ(result_of(thread), 0);
  }
}

HELPER(stop_self) { return raise(argument); }

CASE(signals, exec_ends_other_threads_calls) {
  make_objects();
  Task task = SPAWN(1, (start_sleeping_thread(), exec_helper("", "stop_self", SIGSTOP)));
  EQ(AT(1, waitpid(task.pid, NULL, WUNTRACED)), task.pid);
  check_no_waiter();
}
