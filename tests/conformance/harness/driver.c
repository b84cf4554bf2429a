#include "harness/driver.h"

#include <err.h>
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { kCleanupMilliseconds = 10000 };

typedef struct {
  pid_t launcher;
  int answers;
  int reports;
} Party;

double monotonic_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec + (double)now.tv_nsec / 1e9;
}

static Party start_party(const Case* entry, const char* launcher, int index, unsigned key_base) {
  int answers[2], reports[2];
  char* script;
  if (pipe2(answers, O_CLOEXEC) || pipe2(reports, O_CLOEXEC) ||
      asprintf(&script, "export NODE=%d; exec %s \"$0\" --party %s %d %u", index, launcher, entry->name,
               index, key_base) < 0) {
    err(2, "cannot start a party");
  }
  pid_t pid = fork();
  if (pid < 0) err(2, "fork");
  if (pid == 0) {
    signal(SIGPIPE, SIG_DFL);
    dup2(answers[0], STDIN_FILENO);
    dup2(reports[1], STDOUT_FILENO);
    execl("/bin/sh", "sh", "-c", script, own_path(), NULL);
    _exit(127);
  }
  free(script);
  close(answers[0]);
  close(reports[1]);
  return (Party){pid, answers[1], reports[0]};
}

static Report carry_meetings(const Party* parties, double deadline) {
  struct pollfd watched[kParties];
  for (int i = 0; i < kParties; i++) watched[i] = (struct pollfd){.fd = parties[i].reports, .events = POLLIN};
  Report failure = {.kind = kFailed}, last = {.text = "the start"}, report;
  Answer answer;
  int arrived = 0, finished = 0;
  for (;;) {
    double left = deadline - monotonic_seconds();
    if (left <= 0 || poll(watched, kParties, (int)(left * 1000) + 1) == 0) {
      snprintf(failure.text, sizeof failure.text, "timed out at or after %.300s", last.text);
      return failure;
    }
    for (int i = 0; i < kParties; i++) {
      if (!watched[i].revents) continue;
      if (read(watched[i].fd, &report, sizeof report) != sizeof report) {
        snprintf(failure.text, sizeof failure.text, "party %d vanished after %.300s", i, last.text);
        return failure;
      }
      if (report.kind == kFailed || report.kind == kSkipped) return report;
      if (report.kind == kReached) last = report;
      if (report.kind == kFinished && ++finished == kParties) return report;
      if (report.kind == kArrived) {
        answer.of_party[i] = report.outcome;
        arrived++;
      }
    }
    if (arrived < kParties) continue;
    arrived = 0;
    for (int i = 0; i < kParties; i++) {
      // A party that cannot be written to has vanished, which the next poll reports.
      if (write(parties[i].answers, &answer, sizeof answer) < 0) break;
    }
  }
}

// Returns whether the party cleaned up and left in time.
static int await_departure(const Party* party) {
  struct pollfd exit_event = {.fd = (int)syscall(SYS_pidfd_open, party->launcher, 0), .events = POLLIN};
  int left = poll(&exit_event, 1, kCleanupMilliseconds) == 1;
  if (!left) kill(party->launcher, SIGKILL);
  waitpid(party->launcher, NULL, 0);
  close(exit_event.fd);
  close(party->reports);
  return left;
}

Report drive_case(const Case* entry, const char* launcher, double seconds) {
  unsigned key_base;
  if (getrandom(&key_base, sizeof key_base, 0) < 0) err(2, "getrandom");
  key_base = (key_base & 0x3fffff00) | 0x40000000;
  Party parties[kParties];
  for (int i = 0; i < kParties; i++) parties[i] = start_party(entry, launcher, i, key_base);
  Report verdict = carry_meetings(parties, monotonic_seconds() + seconds);
  for (int i = 0; i < kParties; i++) close(parties[i].answers);
  for (int i = 0; i < kParties; i++) {
    if (!await_departure(&parties[i]) && verdict.kind != kFailed) {
      verdict = (Report){.kind = kFailed, .text = "a party hung while cleaning up"};
    }
  }
  return verdict;
}
