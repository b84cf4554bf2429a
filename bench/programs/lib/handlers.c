#include "handlers.h"

#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

enum { WATCHDOG_SECONDS = 3600 };

static void (*cleaner)(void);
static void (*mourner)(pid_t, int);

// NOLINTBEGIN(bugprone-signal-handler)
static void give_up(int number) {
  fprintf(stderr, "%s %d: %s\n", program_invocation_short_name, getpid(),
          number == SIGALRM ? "no progress, giving up" : "interrupted");
  if (cleaner) cleaner();
  exit(128 + number);
}

static void reap(int number) {
  (void)number;
  const int error = errno;
  int status;
  for (pid_t child; (child = waitpid(-1, &status, WNOHANG)) > 0;) mourner(child, status);
  errno = error;
}
// NOLINTEND(bugprone-signal-handler)

void handlers_install(void (*clean_up)(void)) {
  cleaner = clean_up;
  signal(SIGHUP, give_up);
  signal(SIGINT, give_up);
  signal(SIGTERM, give_up);
  signal(SIGALRM, give_up);
}

void handlers_feed_watchdog(void) { alarm(WATCHDOG_SECONDS); }

void handlers_reap(void (*on_end)(pid_t child, int status)) {
  mourner = on_end;
  signal(SIGCHLD, reap);
}
