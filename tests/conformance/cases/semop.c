// semop, semtimedop and semctl.
#include "harness/ipc.h"

CASE(semop, error_order) {
  int set = OK(AT(0, get_set(IPC_PRIVATE, 2, 0600))), dead = dead_set();
  static struct sembuf zeros[501];
  struct timespec invalid = {0, 1000000000};
  FAILS(semtimedop(set, zeros, 501, BAD_POINTER), EFAULT);
  FAILS(semop(dead, BAD_POINTER, 501), E2BIG);
  FAILS(semop(set, BAD_POINTER, 0), EINVAL);
  FAILS(semtimedop(dead, BAD_POINTER, 1, &invalid), EFAULT);
  FAILS(semtimedop(set, OPS({2, 1}), &invalid), EINVAL);
  FAILS(semtimedop(set, OPS({0, 0}), &(struct timespec){-1, 0}), EINVAL);
  FAILS(SEMOP(dead, {2, 1}), EINVAL);
  FAILS(SEMOP(-1, {0, 1}), EINVAL);
  FAILS(AS(1, kBob, SEMOP(set, {0, 1}, {2, 1})), EFBIG);
  FAILS(AS(1, kBob, SEMOP(set, {0, -1, IPC_NOWAIT})), EACCES);
  OK(semop(set, zeros, 500));
  OK(AT(0, set_value(set, 1, kMaxValue)));
  FAILS(SEMOP(set, {0, -1, IPC_NOWAIT}, {1, 1}), EAGAIN);
  FAILS(SEMOP(set, {1, 1}, {0, -1, IPC_NOWAIT}), ERANGE);
}

CASE(semop, in_order_and_all_or_nothing) {
  int set = new_set(2);
  OK(SEMOP(set, {0, 1}, {0, -1}));
  FAILS(SEMOP(set, {0, -1, IPC_NOWAIT}, {0, 1}), EAGAIN);
  FAILS(SEMOP(set, {1, 5}, {0, -1, IPC_NOWAIT}), EAGAIN);
  FAILS(SEMOP(set, {1, kMaxValue}, {1, 1}, {1, -2}), ERANGE);
  EQ(value(set, 1), 0);
}

CASE(semop, midway_values_are_unseen) {
  int set = new_set(1);
  OK(AT(0, set_value(set, 0, 1)));
  Task sleeper = SLEEPER(1, set, SEMOP(set, {0, 0}));
  OK(AT(2, SEMOP(set, {0, -1}, {0, 1})));
  EQ(semctl(set, 0, GETZCNT), 1);
  OK(AT(2, SEMOP(set, {0, -1})));
  EQ(join(sleeper), 0);
}

CASE(semop, sleeper_can_wake_with_an_error) {
  int set = new_set(3);
  OK(AT(0, set_value(set, 2, kMaxValue)));
  Task refused = SLEEPER(1, set, SEMOP(set, {0, -1}, {1, -1, IPC_NOWAIT}));
  Task overflowing = SLEEPER(2, set, SEMOP(set, {0, -1}, {2, 1}));
  OK(AT(0, SEMOP(set, {0, 1})));
  FAILS(join(refused), EAGAIN);
  FAILS(join(overflowing), ERANGE);
  EQ(value(set, 0), 1);
}

CASE(semop, waker_does_the_sleepers_work) {
  int set = new_set(2);
  for (int round = 0; round < 10; round++) {
    Task sleeper = SLEEPER(1, set, SEMOP(set, {0, -1}, {1, 1}));
    ON(round % kParties) {
      OK(SEMOP(set, {0, 1}));
      FAILS(SEMOP(set, {0, -1, IPC_NOWAIT}), EAGAIN);
      EQ(value(set, 1), round + 1);
      EQ(semctl(set, 0, GETPID), sleeper.pid);
    }
    EQ(join(sleeper), 0);
  }
}

CASE(semop, grants_cascade) {
  int set = new_set(4);
  for (int i = 2; i >= 0; i--) SLEEPER(i, set, SEMOP(set, {i, -1}, {i + 1, 1}));
  EQ(AT(0, (OK(SEMOP(set, {0, 1})), value(set, 3))), 1);
}

CASE(semop, oldest_sleeper_first) {
  int set = new_set(1);
  Task tasks[6];
  for (int i = 0; i < 6; i++) tasks[i] = SLEEPER(i % kParties, set, SEMOP(set, {0, -1}));
  for (int i = 0; i < 6; i++) {
    OK(AT(0, SEMOP(set, {0, 1})));
    EQ(semctl(set, 0, GETPID), tasks[i].pid);
    EQ(join(tasks[i]), 0);
  }
}

CASE(semop, small_requests_overtake) {
  int set = new_set(1);
  Task big = SLEEPER(0, set, SEMOP(set, {0, -3}));
  Task small = SLEEPER(1, set, SEMOP(set, {0, -1}));
  OK(AT(2, SEMOP(set, {0, 2})));
  EQ(join(small), 0);
  OK(AT(2, SEMOP(set, {0, -1, IPC_NOWAIT})));
  OK(AT(2, SEMOP(set, {0, 3})));
  EQ(join(big), 0);
}

CASE(semop, zero_waiters_go_first) {
  int set = new_set(1);
  OK(AT(0, set_value(set, 0, 1)));
  Task altering = SLEEPER(1, set, SEMOP(set, {0, 0}, {0, 1}));
  Task pure = SLEEPER(2, set, SEMOP(set, {0, 0}));
  OK(AT(0, SEMOP(set, {0, -1})));
  EQ(join(pure), 0);
  EQ(join(altering), 0);
  EQ(value(set, 0), 1);
}

CASE(semop, sleeper_counts_on_its_blocking_op) {
  int set = new_set(3);
  OK(AT(0, set_value(set, 2, 1)));
  SLEEPER(1, set, SEMOP(set, {0, -1}, {1, -1}, {2, 0}));
  for (int step = 0; step < 3; step++) {
    EQ(semctl(set, step, step < 2 ? GETNCNT : GETZCNT), 1);
    EQ(sleepers(set), 1);
    OK(AT(2, SEMOP(set, {step, step < 2 ? 1 : -1})));
  }
  EQ(sleepers(set), 0);
}

CASE(semop, timeout) {
  int set = new_set(1);
  struct timespec limit = {0, 30000000}, start, end;
  clock_gettime(CLOCK_MONOTONIC, &start);
  FAILS(semtimedop(set, OPS({0, -1}), &limit), EAGAIN);
  clock_gettime(CLOCK_MONOTONIC, &end);
  EQ(limit.tv_nsec, 30000000);
  CHECK((end.tv_sec - start.tv_sec) * 1000000000 + end.tv_nsec - start.tv_nsec >= limit.tv_nsec);
  FAILS(semtimedop(set, OPS({0, -1}), &(struct timespec){0, 0}), EAGAIN);
  OK(semtimedop(set, OPS({0, 0}), &(struct timespec){0, 0}));
  Task patient = SLEEPER(1, set, semtimedop(set, OPS({0, -1}), &(struct timespec){LONG_MAX, 0}));
  OK(AT(2, semtimedop(set, OPS({0, 1}), NULL)));
  EQ(join(patient), 0);
}

CASE(semop, timeout_means_no_effect) {
  int set = new_set(1), balance = 0;
  for (int i = 0; i < 600; i++) {
    int change = me == 0 ? 1 : -1;
    if (semtimedop(set, OPS({0, change}), &(struct timespec){0, i % 20 * 20000L}) == 0) {
      balance += change;
    } else {
      EQ(errno, EAGAIN);
    }
  }
  long total = 0;
  for (int party = 0; party < kParties; party++) total += AT(party, balance);
  EQ(value(set, 0), total);
}

CASE(semop, sempid) {
  int set = new_set(3);
  pid_t one = AT(1, getpid()), two = AT(2, getpid());
  OK(AT(1, SEMOP(set, {0, 1}, {1, 0})));
  FAILS(AT(2, SEMOP(set, {0, 1}, {1, -1, IPC_NOWAIT})), EAGAIN);
  CHECK(semctl(set, 0, GETPID) == one && semctl(set, 1, GETPID) == one && semctl(set, 2, GETPID) == 0);
  OK(AT(2, set_value(set, 0, 1)));
  CHECK(semctl(set, 0, GETPID) == two && semctl(set, 1, GETPID) == one);
  OK(AT(2, semctl(set, 0, SETALL, (unsigned short[]){0, 0, 0})));
  EQ(semctl(set, 2, GETPID), two);
}

CASE(semop, otime) {
  int set = new_set(1);
  OK(set_value(set, 0, 0));
  FAILS(SEMOP(set, {0, -1, IPC_NOWAIT}), EAGAIN);
  Task sleeper = SLEEPER(1, set, SEMOP(set, {0, -1}));
  EQ(stat_set(set).sem_otime, 0);
  OK(AT(2, set_value(set, 0, 1)));
  CHECK(recent(stat_set(set).sem_otime));
  EQ(join(sleeper), 0);
  set = new_set(1);
  OK(AT(1, SEMOP(set, {0, 0})));
  CHECK(recent(stat_set(set).sem_otime));
}

CASE(semctl, error_order) {
  int set = OK(AT(0, get_set(IPC_PRIVATE, 2, 0600))), dead = dead_set();
  FAILS(value(set, 2), EINVAL);
  FAILS(value(set, -1), EINVAL);
  FAILS(semctl(set, 0, GETALL, BAD_POINTER), EFAULT);
  FAILS(semctl(set, 0, SETALL, BAD_POINTER), EFAULT);
  act_as(kBob, kBob);
  FAILS(set_value(-1, 0, -1), EINVAL);
  FAILS(set_value(dead, 0, -1), ERANGE);
  FAILS(set_value(dead, 0, kMaxValue + 1), ERANGE);
  FAILS(set_value(dead, 0, 1), EINVAL);
  FAILS(set_value(set, 2, 1), EINVAL);
  FAILS(set_value(set, 1, 1), EACCES);
  FAILS(value(set, 2), EACCES);
  FAILS(semctl(set, 0, SETALL, BAD_POINTER), EACCES);
}

CASE(semctl, setall_is_all_or_nothing) {
  int set = new_set(2);
  Task sleeper = SLEEPER(1, set, SEMOP(set, {0, -1}));
  FAILS(semctl(set, 0, SETALL, (unsigned short[]){1, kMaxValue + 1}), ERANGE);
  EQ(sleepers(set), 1);
  OK(AT(2, semctl(set, 99, SETALL, (unsigned short[]){3, kMaxValue})));
  EQ(value(set, 0), 2);
  EQ(join(sleeper), 0);
}

CASE(semctl, largest_set) {
  enum { kCount = 32000 };
  static unsigned short values[kCount + 1];
  int set = new_set(kCount);
  ON(1) {
    for (int i = 0; i < kCount; i++) values[i] = i;
    OK(semctl(set, 0, SETALL, values));
  }
  memset(values, 0xff, sizeof values);
  OK(semctl(set, 0, GETALL, values));
  for (int i = 0; i < kCount; i++) EQ(values[i], i);
  EQ(values[kCount], 0xffff);
}

CASE(semctl, fourth_argument) {
  int set = new_set(1);
  OK(AT(1, semctl(set, 0, SETVAL, 0x7eadbeef00000005)));
  EQ(semctl(set, 0, GETVAL, BAD_POINTER), 5);
  EQ(semctl(set, 0, GETVAL), 5);
}

CASE(semctl, zero_waiter_moves_only_at_a_zero) {
  int set = new_set(3);
  OK(AT(0, semctl(set, 0, SETALL, (unsigned short[]){0, 1, 1})));
  SLEEPER(1, set, SEMOP(set, {0, 0}, {1, 0}));
  OK(AT(2, SEMOP(set, {0, 1})));
  CHECK(semctl(set, 0, GETZCNT) == 0 && semctl(set, 1, GETZCNT) == 1);
  OK(AT(2, SEMOP(set, {2, -1})));
  CHECK(semctl(set, 0, GETZCNT) == 1 && semctl(set, 1, GETZCNT) == 0);
}
