// Futex calls that a program makes for itself, on a word that never changes.
#include <linux/futex.h>
#include <sys/syscall.h>

#include "harness/ipc.h"

static long futex(char* word, int operation, int number, unsigned bits) {
  return syscall(SYS_futex, word, operation, number, NULL, NULL, bits);
}

static long sleep_then_post(char* word, unsigned bits, int set) {
  OK(futex(word, FUTEX_WAIT_BITSET, 0, bits));
  return SEMOP(set, {0, 1});
}

CASE(futex, a_wake_takes_as_many_as_it_may) {
  char* word = attach(new_segment(3 * PAGE), 0) + PAGE + 8;
  int set = new_set(1);
  Task tasks[4];
  for (int i = 0; i < 4; i++) tasks[i] = SPAWN(i % kParties, sleep_then_post(word, ~0U, set));
  EQ(futex(word + 4, FUTEX_WAKE, INT_MAX, 0), 0);
  for (int woken = 1; woken <= 4; woken++) {
    ON(2) {
      long count = 0;
      AWAIT((count = OK(futex(word, FUTEX_WAKE, 1, 0))) > 0);
      EQ(count, 1);
      AWAIT(value(set, 0) >= woken);
    }
    EQ(value(set, 0), woken);
    meet();
  }
  for (int i = 0; i < 4; i++) EQ(join(tasks[i]), 0);
  EQ(futex(word, FUTEX_WAKE, INT_MAX, 0), 0);
}

CASE(futex, a_wake_heeds_its_bits) {
  char* word = attach(new_segment(PAGE), 0);
  int set = new_set(1);
  Task first = SPAWN(0, sleep_then_post(word, 1, set)), second = SPAWN(1, sleep_then_post(word, 2, set));
  ON(2) AWAIT(OK(futex(word, FUTEX_WAKE_BITSET, INT_MAX, 2)) == 1);
  EQ(join(second), 0);
  EQ(value(set, 0), 1);
  meet();
  ON(2) AWAIT(OK(futex(word, FUTEX_WAKE, INT_MAX, 0)) == 1);
  EQ(join(first), 0);
}

CASE(works_or_refused, futex_requeue) {
  char* word = attach(new_segment(PAGE), 0);
  int set = new_set(1);
  Task sleeper = SPAWN(0, sleep_then_post(word, ~0U, set));
  long moved = 0;
  ON(1) AWAIT((moved = syscall(SYS_futex, word, FUTEX_CMP_REQUEUE, 0, 1, word + 4, 0)) != 0);
  ON(1) AWAIT(OK(futex(moved > 0 ? word + 4 : word, FUTEX_WAKE, 1, 0)) == 1);
  EQ(join(sleeper), 0);
}
