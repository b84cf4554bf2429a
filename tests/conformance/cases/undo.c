// SEM_UNDO.
#include <pthread.h>
#include <sched.h>

#include "harness/ipc.h"

static int post(int set) { return SEMOP(set, {0, 1, SEM_UNDO}); }

CASE(undo, applied_at_exit) {
  int set = new_set(2);
  OK(AT(0, set_value(set, 0, 5)));
  Task task = SPAWN(1, SEMOP(set, {0, -3, SEM_UNDO}, {0, 1, SEM_UNDO}, {0, 2}, {1, 4, SEM_UNDO}));
  EQ(join(task), 0);
  EQ(value(set, 0), 7);
  EQ(value(set, 1), 0);
}

CASE(undo, sigkill_wakes_sleepers) {
  int set = new_set(1);
  OK(AT(0, set_value(set, 0, 1)));
  Task holder = HOLDER(1, SEMOP(set, {0, -1, SEM_UNDO}));
  Task sleeper = SLEEPER(2, set, SEMOP(set, {0, -1, SEM_UNDO}));
  kill_task(holder);
  EQ(join(sleeper), 0);
  EQ(value(set, 0), 1);
}

CASE(undo, clamped) {
  int set = new_set(2);
  OK(AT(0, set_value(set, 1, 5)));
  Task holder = HOLDER(1, SEMOP(set, {0, 5, SEM_UNDO}, {1, -5, SEM_UNDO}));
  OK(AT(2, SEMOP(set, {0, -3}, {1, kMaxValue - 1})));
  kill_task(holder);
  EQ(value(set, 0), 0);
  EQ(value(set, 1), kMaxValue);
}

CASE(undo, adjustment_range) {
  int set = new_set(2);
  ON(1) {
    OK(SEMOP(set, {0, kMaxValue, SEM_UNDO}, {0, -kMaxValue}, {0, 1, SEM_UNDO}));
    FAILS(SEMOP(set, {1, 1}, {0, 1, SEM_UNDO}), ERANGE);
    OK(SEMOP(set, {1, kMaxValue}, {1, -kMaxValue, SEM_UNDO}));
    FAILS(SEMOP(set, {1, 1}, {1, -1, SEM_UNDO}), ERANGE);
  }
  EQ(value(set, 0), 1);
  EQ(value(set, 1), 0);
}

CASE(undo, sempid_only_for_nonzero_adjustment) {
  int set = new_set(2);
  Task holder = HOLDER(1, SEMOP(set, {0, 1, SEM_UNDO}, {1, 1, SEM_UNDO}, {1, -1, SEM_UNDO}));
  pid_t other = AT(2, (OK(SEMOP(set, {0, 1}, {1, 1})), getpid()));
  kill_task(holder);
  EQ(semctl(set, 0, GETPID), holder.pid);
  EQ(semctl(set, 1, GETPID), other);
}

CASE(undo, exit_sets_otime_after_a_failed_call) {
  int set = new_set(1);
  FAILS(join(SPAWN(1, SEMOP(set, {0, -1, SEM_UNDO | IPC_NOWAIT}))), EAGAIN);
  CHECK(recent(stat_set(set).sem_otime));
}

CASE(undo, cleared_by_setval_and_setall) {
  int set = new_set(2);
  Task holder = HOLDER(1, SEMOP(set, {0, 1, SEM_UNDO}, {1, 1, SEM_UNDO}));
  OK(AT(2, set_value(set, 0, 5)));
  kill_task(holder);
  CHECK(value(set, 0) == 5 && value(set, 1) == 0);
  holder = HOLDER(1, SEMOP(set, {0, 1, SEM_UNDO}, {1, 1, SEM_UNDO}));
  OK(AT(2, semctl(set, 0, SETALL, (unsigned short[]){7, 8})));
  kill_task(holder);
  CHECK(value(set, 0) == 7 && value(set, 1) == 8);
}

CASE(undo, discarded_by_removal) {
  int set = OK(AT(0, get_set(key(0), 1, kCreate)));
  Task holder = HOLDER(1, post(set));
  OK(AT(2, remove_set(set)));
  set = OK(AT(2, get_set(key(0), 1, kCreate)));
  OK(AT(2, SEMOP(set, {0, 3})));
  kill_task(holder);
  EQ(value(set, 0), 3);
}

static int post_to_all(const int* sets, int count) {
  for (int i = 0; i < count; i++) OK(post(sets[i]));
  return 0;
}

CASE(undo, many_sets) {
  int sets[40];
  for (int i = 0; i < 40; i++) sets[i] = new_set(1);
  kill_task(HOLDER(1, post_to_all(sets, 40)));
  for (int i = 39; i >= 0; i--) EQ(value(sets[i], 0), 0);
}

CASE(undo, fork_child_starts_empty) {
  int set = new_set(1);
  OK(AT(1, post(set)));
  EQ(join(SPAWN(1, post(set))), 0);
  EQ(value(set, 0), 1);
}

static void* post_in_thread(void* set) { return (void*)OK(post((int)(long)set)); }

static int post_in_finished_thread(long set) {
  pthread_t thread;
  EQ(pthread_create(&thread, NULL, post_in_thread, (void*)set), 0);
  return -pthread_join(thread, NULL);
}

CASE(undo, outlives_a_thread) {
  int set = new_set(1);
  Task holder = HOLDER(1, post_in_finished_thread(set));
  EQ(value(set, 0), 1);
  kill_task(holder);
  EQ(value(set, 0), 0);
}

static void* hold_after_main(void* main_thread) {
  pthread_join((pthread_t)main_thread, NULL);
  return (void*)(long)hold();
}

static int post_and_end_main_thread(int set) {
  pthread_t thread;
  OK(post(set));
  EQ(pthread_create(&thread, NULL, hold_after_main, (void*)pthread_self()), 0);
  pthread_exit(NULL);
}

CASE(undo, outlives_the_main_thread) {
  int set = new_set(1);
  Task holder = await_holding(SPAWN(1, post_and_end_main_thread(set)));
  EQ(value(set, 0), 1);
  kill_task(holder);
  EQ(value(set, 0), 0);
}

static int post_in_clone(void* set) { return post((int)(long)set); }

static int post_in_finished_clone(long set) {
  static _Alignas(16) char stack[256 * 1024];
  int status;
  OK(waitpid(OK(clone(post_in_clone, stack + sizeof stack, CLONE_SYSVSEM | SIGCHLD, (void*)set)), &status,
             0));
  return -status;
}

CASE(undo, shared_by_clone_sysvsem) {
  int set = new_set(1);
  Task holder = HOLDER(1, post_in_finished_clone(set));
  EQ(value(set, 0), 1);
  kill_task(holder);
  EQ(value(set, 0), 0);
}

CASE(undo, applied_by_unshare) {
  int set = new_set(1);
  OK(AT(1, (OK(post(set)), unshare(CLONE_SYSVSEM))));
  EQ(value(set, 0), 0);
}
