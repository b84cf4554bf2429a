#include "harness/script.h"

#include <limits.h>
#include <poll.h>
#include <signal.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

enum { kMaxLeftovers = 8192 };

// Shared with the party's supervisor, which outlives the body of the case.
static struct {
  atomic_int count;
  struct {
    int (*remove)(int);
    int id;
  } entries[kMaxLeftovers];
}* leftovers;

int me;
static key_t key_base;
static bool in_turn;

static void send_report(const Report* report) {
  int error = errno;
  if (write(STDOUT_FILENO, report, sizeof *report) != sizeof *report) _exit(1);
  errno = error;
}

void fail(const char* file, int line, const char* format, ...) {
  Report report = {.kind = kFailed};
  int used = snprintf(report.text, sizeof report.text, "%s:%d, party %d: ", file, line, me);
  va_list arguments;
  va_start(arguments, format);
  vsnprintf(report.text + used, sizeof report.text - used, format, arguments);
  va_end(arguments);
  send_report(&report);
  _exit(1);
}

void skip(const char* reason) {
  Report report = {.kind = kSkipped};
  snprintf(report.text, sizeof report.text, "%s", reason);
  send_report(&report);
  _exit(0);
}

void mark(const char* file, int line) {
  Report report = {.kind = kReached};
  snprintf(report.text, sizeof report.text, "%s:%d", file, line);
  send_report(&report);
}

static Answer exchange(long value) {
  if (in_turn) fail(HERE, "a collective step is nested in AT, ON or a task");
  send_report(&(Report){.kind = kArrived, .outcome = {value, errno}});
  Answer answer;
  if (TEMP_FAILURE_RETRY(read(STDIN_FILENO, &answer, sizeof answer)) != sizeof answer) _exit(1);
  return answer;
}

void meet(void) { exchange(0); }

bool begin_turn(int party, const char* file, int line) {
  meet();
  in_turn = party == me;
  // Lines of the harness would not say where a case is stuck.
  if (in_turn && strcmp(file, "task.c") != 0 && strcmp(file, "ipc.c") != 0) mark(file, line);
  return in_turn;
}

long end_turn(int party, long value) {
  in_turn = false;
  Outcome outcome = exchange(value).of_party[party];
  errno = (int)outcome.error;
  return outcome.value;
}

static const char* error_name(long value) {
  const char* name = value == -1 ? strerrorname_np(errno) : NULL;
  return name ? name : "no error";
}

void check_equal(const char* file, int line, const char* call, long value, long expected) {
  if (value == expected) return;
  fail(file, line, "got %ld (%s), not %ld, from %s", value, error_name(value), expected, call);
}

long check_success(const char* file, int line, const char* call, long value) {
  if (value < 0) fail(file, line, "got %ld (%s) from %s", value, error_name(value), call);
  return value;
}

void check_failure(const char* file, int line, const char* call, long value, int error) {
  if (value == -1 && errno == error) return;
  fail(file, line, "got %ld (%s), not %s, from %s", value, error_name(value), strerrorname_np(error), call);
}

key_t key(int index) { return key_base + index; }

int remove_later(int (*remove)(int), int id) {
  if (id < 0) return id;
  int index = leftovers->count++;
  CHECK(index < kMaxLeftovers);
  leftovers->entries[index].id = id;
  leftovers->entries[index].remove = remove;
  return id;
}

void act_as(uid_t user, gid_t group) {
  OK(seteuid(0));
  OK(setegid(group));
  OK(seteuid(user));
}

long back_to_root(long value) {
  int error = errno;
  act_as(0, 0);
  errno = error;
  return value;
}

int exec_helper(const char* suffix, const char* name, int argument) {
  char path[PATH_MAX + 16], number[16];
  if (strstr(own_path(), "-static")) suffix = "";
  snprintf(path, sizeof path, "%s%s", own_path(), suffix);
  snprintf(number, sizeof number, "%d", argument);
  return execle(path, path, "--helper", name, number, NULL, (char*[]){NULL});
}

// Waits for the driver to hang up, and tells it if the body dies first.
static void supervise(pid_t body) {
  struct pollfd events[] = {{.fd = STDIN_FILENO},
                            {.fd = (int)syscall(SYS_pidfd_open, body, 0), .events = POLLIN}};
  while (poll(events, 2, -1) <= 0 || !events[0].revents) {
    siginfo_t death = {0};
    if (!events[1].revents || waitid(P_PID, body, &death, WEXITED | WNOWAIT)) continue;
    events[1].fd = -1;
    if (death.si_code == CLD_EXITED) continue;
    Report report = {.kind = kFailed};
    snprintf(report.text, sizeof report.text, "party %d died of SIG%s", me, sigabbrev_np(death.si_status));
    send_report(&report);
  }
}

int run_party(const Case* entry, int index, key_t first_key) {
  me = index;
  key_base = first_key;
  leftovers = mmap(NULL, sizeof *leftovers, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  CHECK(leftovers != MAP_FAILED);
  OK(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}));
  OK(prctl(PR_SET_CHILD_SUBREAPER, 1));
  pid_t body = OK(fork());
  if (body == 0) {
    setpgid(0, 0);
    entry->body();
    meet();
    send_report(&(Report){.kind = kFinished});
    _exit(0);
  }
  setpgid(body, body);
  signal(SIGINT, SIG_IGN);  // Ctrl-C ends the driver, and that starts the cleanup.
  supervise(body);
  kill(-body, SIGKILL);
  while (waitpid(-body, NULL, 0) > 0) continue;
  for (int i = 0; i < leftovers->count && i < kMaxLeftovers; i++) {
    if (leftovers->entries[i].remove) leftovers->entries[i].remove(leftovers->entries[i].id);
  }
  return 0;
}
