#include "harness/task.h"

#include <glob.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/wait.h>

enum { kMaxTasks = 256 };

// What a task shares with its party.
typedef struct {
  char proc_name[16];  // Its folder in /proc, which may belong to an outer pid namespace.
  atomic_bool started, holding, finished;
  Outcome outcome;
} Progress;

static Progress* progress;
static Task newest = {.slot = -1};

bool fork_task(int party, const char* file, int line) {
  if (!progress) {
    progress =
        mmap(NULL, kMaxTasks * sizeof *progress, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  }
  CHECK(progress != MAP_FAILED);
  CHECK(++newest.slot < kMaxTasks);
  newest.party = party;
  pid_t pid = begin_turn(party, file, line) ? OK(fork()) : -1;
  if (pid != 0) {
    newest.pid = end_turn(party, pid);
    return false;
  }
  Progress* mine = &progress[newest.slot];
  OK(readlink("/proc/self", mine->proc_name, sizeof mine->proc_name - 1));
  // Whatever a first call has to set up is done now, so that a later sleep is the task's own.
  msgctl(0, IPC_STAT, &(struct msqid_ds){0});
  mine->started = true;
  return true;
}

void finish_task(long value) {
  progress[newest.slot].outcome = (Outcome){value, errno};
  progress[newest.slot].finished = true;
  _exit(0);
}

Task newest_task(void) { return newest; }

static int wait_status(Task task, int options) {
  int status;
  OK(TEMP_FAILURE_RETRY(waitpid(task.pid, &status, options)));
  return status;
}

static long collect(Task task) {
  int status = wait_status(task, 0);
  if (!progress[task.slot].finished) fail(HERE, "task %d ended with wait status %#x", task.slot, status);
  errno = (int)progress[task.slot].outcome.error;
  return progress[task.slot].outcome.value;
}

long join(Task task) { return AT(task.party, collect(task)); }

int reap(Task task) { return AT(task.party, wait_status(task, 0)); }

void signal_task(Task task, int signal) { OK(AT(task.party, kill(task.pid, signal))); }

void kill_task(Task task) {
  signal_task(task, SIGKILL);
  EQ(reap(task), SIGKILL);
}

void stop_task(Task task) {
  signal_task(task, SIGSTOP);
  int status = AT(task.party, wait_status(task, WUNTRACED));
  CHECK(WIFSTOPPED(status));
}

void announce_holding(void) { progress[newest.slot].holding = true; }

int hold(void) {
  announce_holding();
  for (;;) pause();
}

Task await_holding(Task task) {
  ON(task.party) {
    while (!progress[task.slot].holding) usleep(200);
  }
  return task;
}

// How often a thread has gone to sleep, or -1 if it is not asleep now.
static long thread_sleep_count(const char* status_path) {
  static const char kField[] = "\nvoluntary_ctxt_switches:";
  char text[8192] = {0};
  FILE* file = fopen(status_path, "re");
  if (!file) return -1;
  const char* field = fread(text, 1, sizeof text - 1, file) > 0 ? strstr(text, kField) : NULL;
  fclose(file);
  return field && strstr(text, "State:\tS") ? atol(field + strlen(kField)) : -1;
}

// The same for all threads of a task together.
static long sleep_count(const Progress* task) {
  char pattern[64];
  snprintf(pattern, sizeof pattern, "/proc/%s/task/*/status", task->proc_name);
  glob_t threads;
  EQ(glob(pattern, 0, NULL, &threads), 0);
  long total = 0;
  for (size_t i = 0; i < threads.gl_pathc && total >= 0; i++) {
    long count = thread_sleep_count(threads.gl_pathv[i]);
    total = count < 0 ? -1 : total + count;
  }
  globfree(&threads);
  return total;
}

// Queues do not count their sleepers. A task that sleeps through a whole later call, made on the same node
// to the same queue, has had its own call queued.
Task await_queued(Task task, int queue) {
  ON(task.party) {
    const Progress* state = &progress[task.slot];
    for (;; usleep(200)) {
      if (state->finished) {
        fail(HERE, "task %d should sleep, but returned %ld with errno %ld", task.slot, state->outcome.value,
             state->outcome.error);
      }
      long before = state->started ? sleep_count(state) : -1;
      if (before < 0) continue;
      for (int i = 0; i < 2; i++) msgctl(queue, IPC_STAT, &(struct msqid_ds){0});
      if (sleep_count(state) == before) break;
    }
  }
  return task;
}

void on_signal(int signal, void (*handler)(int)) {
  OK(sigaction(signal, &(struct sigaction){.sa_handler = handler, .sa_flags = SA_RESTART}, NULL));
}

void do_nothing(int signal) { (void)signal; }
