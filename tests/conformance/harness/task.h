// Tasks: child processes of a party that block, hold something or die while the case goes on.
#pragma once

#include <signal.h>

#include "harness/script.h"

typedef struct {
  int party;
  pid_t pid;
  int slot;
} Task;

// Collective: forks on one party. The child evaluates `call` and exits.
#define SPAWN(party, call) (fork_task(party, HERE) ? finish_task((long)(call)) : (void)0, newest_task())
// Collective: like SPAWN, but returns once `call` has succeeded, and the child stays until it is killed.
#define HOLDER(party, call) await_holding(SPAWN(party, (OK(call), hold())))
// Collective: like SPAWN, but returns once the child sleeps in `call` on the queue.
#define QUEUED(party, queue, call) await_queued(SPAWN(party, call), queue)
// Collective: evaluates `call` in a child, and yields the signal that ends it, or 0.
#define FATAL_SIGNAL(party, call) (reap(SPAWN(party, call)) & 0x7f)

// All collective.
long join(Task task);  // The value and errno of the task's call.
int reap(Task task);   // The wait status.
void signal_task(Task task, int signal);
void kill_task(Task task);  // Also reaps it.
void stop_task(Task task);  // Returns once it has stopped.
Task await_holding(Task task);
Task await_queued(Task task, int queue);

// Inside a task: lets await_holding return.
void announce_holding(void);
// Announces, and never returns.
int hold(void);

// Installs a handler with SA_RESTART.
void on_signal(int signal, void (*handler)(int));
void do_nothing(int signal);

// For the macros above.
bool fork_task(int party, const char* file, int line);
_Noreturn void finish_task(long value);
Task newest_task(void);
