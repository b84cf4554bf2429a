// The life of a process: fork, exec, daemons, death, and pids across nodes.
#include <fcntl.h>
#include <spawn.h>
#include <stdio.h>

#include "harness/ipc.h"

// Takes an adjustment and an attachment, both of which end with the process.
static int take_stakes(int set, int segment) {
  store(attach(segment, 0), 1);
  return SEMOP(set, {0, 1, SEM_UNDO});
}

static void check_stakes(int set, int segment, int adjustments, int attached) {
  EQ(value(set, 0), adjustments);
  EQ(attachments(segment), attached);
}

CASE(process, settled_when_wait_returns) {
  int set = new_set(1), segment = new_segment(PAGE);
  ON(1) for (int round = 0; round < 100; round++) {
    pid_t child = OK(fork());
    if (child == 0) _exit(take_stakes(set, segment) == 0 && round % 2 ? raise(SIGKILL) : 0);
    EQ(waitpid(child, NULL, 0), child);
    check_stakes(set, segment, 0, 0);
  }
}

CASE(process, settled_when_its_pipe_closes) {
  int set = new_set(1), segment = new_segment(PAGE);
  ON(1) for (int round = 0; round < 100; round++) {
    int ends[2];
    OK(pipe(ends));
    if (OK(fork()) == 0) _exit(OK(take_stakes(set, segment)));
    close(ends[1]);
    EQ(read(ends[0], &(char){0}, 1), 0);
    check_stakes(set, segment, 0, 0);
    close(ends[0]);
  }
}

_Noreturn static int churn(int set) {
  for (;;) {
    OK(SEMOP(set, {0, -1, SEM_UNDO}, {1, 1, SEM_UNDO}));
    announce_holding();
    OK(SEMOP(set, {0, 1, SEM_UNDO}, {1, -1, SEM_UNDO}));
  }
}

CASE(process, killed_in_mid_call) {
  int set = new_set(2);
  OK(AT(0, set_value(set, 0, 1)));
  for (int round = 0; round < 30; round++) {
    Task first = await_holding(SPAWN(1, churn(set)));
    Task second = await_holding(SPAWN(2, churn(set)));
    kill_task(first);
    kill_task(second);
    CHECK(value(set, 0) == 1 && value(set, 1) == 0);
  }
}

CASE(process, fork_counts_before_it_returns) {
  int segment = new_segment(PAGE);
  ON(1) {
    attach(segment, 0);
    for (int children = 1; children <= 10; children++) {
      if (OK(fork()) == 0) _exit(pause());
      EQ(attachments(segment), children + 1);
    }
  }
}

CASE(process, fork_child_shares_the_segment) {
  char* memory = attach(new_segment(2 * PAGE), 0);
  EQ(load(memory), 0);
  int set = new_set(1);
  Task child =
      SLEEPER(1, set, (OK(SEMOP(set, {0, -1})), store(memory + 1, load(memory) + load(memory + PAGE))));
  OK(AT(2, (store(memory, 3), store(memory + PAGE, 4), SEMOP(set, {0, 1}))));
  EQ(join(child), 7);
  EQ(load(memory + 1), 7);
}

CASE(process, vfork_adds_no_attachment) {
  int set = new_set(1), segment = new_segment(PAGE);
  ON(1) {
    static volatile long seen;
    OK(take_stakes(set, segment));
    pid_t child = vfork();  // NOLINT(bugprone-unsafe-functions): it is what the case is about.
    if (child == 0) {
      seen = attachments(segment);
      _exit(0);
    }
    EQ(waitpid(child, NULL, 0), child);
    EQ(seen, 1);
    OK(SEMOP(set, {0, 1}));
    EQ(semctl(set, 0, GETPID), getpid());
  }
  check_stakes(set, segment, 2, 1);
}

HELPER(post_twice) { return SEMOP(argument, {0, 1}, {0, 1, SEM_UNDO}); }

CASE(process, posix_spawn) {
  int set = new_set(1), segment = new_segment(PAGE);
  ON(1) {
    OK(take_stakes(set, segment));
    char id[16];
    snprintf(id, sizeof id, "%d", set);
    pid_t child;
    int status;
    char* arguments[] = {"conformance", "--helper", "post_twice", id, NULL};
    EQ(posix_spawn(&child, own_path(), NULL, NULL, arguments, (char*[]){NULL}), 0);
    EQ(waitpid(child, &status, 0), child);
    EQ(status, 0);
  }
  check_stakes(set, segment, 2, 1);
}

HELPER(sleep_on_second) { return SEMOP(argument, {1, -1}, {0, 1, SEM_UNDO}); }

CASE(process, exec_keeps_undo_and_detaches) {
  int set = new_set(2), segment = new_segment(PAGE);
  Task task = SLEEPER(1, set, (OK(take_stakes(set, segment)), exec_helper("", "sleep_on_second", set)));
  check_stakes(set, segment, 1, 0);
  OK(AT(2, SEMOP(set, {0, 10}, {1, 1})));
  EQ(reap(task), 0);
  check_stakes(set, segment, 10, 0);
}

CASE(process, failed_exec_changes_nothing) {
  int set = new_set(1), segment = new_segment(PAGE);
  FAILS(AT(1, (OK(take_stakes(set, segment)), execl("/", "/", NULL))), EACCES);
  check_stakes(set, segment, 1, 1);
}

// Closes everything but the pipe for reports, then reuses the numbers.
static int close_everything(int set, int segment) {
  OK(take_stakes(set, segment));
  char* memory = attach(segment, 0);
  close(STDIN_FILENO);
  OK(close_range(STDERR_FILENO, ~0U, 0));
  for (int i = 0; i < 64; i++) OK(open("/dev/null", O_RDWR));
  EQ(load(memory + PAGE), 8);
  OK(fork_and_wait());
  return take_stakes(set, segment);
}

CASE(process, closing_every_descriptor) {
  int set = new_set(1), segment = new_segment(2 * PAGE);
  OK(join(SPAWN(2, store(attach(segment, 0) + PAGE, 8))));
  Task task = HOLDER(1, close_everything(set, segment));
  check_stakes(set, segment, 2, 3);
  kill_task(task);
  check_stakes(set, segment, 0, 0);
}

CASE(process, calls_use_no_descriptor) {
  int set = new_set(1), segment = new_segment(PAGE), lowest = OK(dup(0));
  close(lowest);
  OK(take_stakes(set, segment));
  EQ(dup(0), lowest);
}

CASE(process, daemon) {
  int set = new_set(2), segment = new_segment(PAGE);
  // Removing the set ends the daemon, should the case fail.
  Task parent = SLEEPER(
      1, set, (OK(daemon(0, 0)), close_range(0, ~0U, 0), take_stakes(set, segment), SEMOP(set, {1, -1})));
  EQ(reap(parent), 0);
  check_stakes(set, segment, 1, 1);
  OK(AT(2, SEMOP(set, {1, 1})));
  AWAIT(value(set, 0) == 0 && attachments(segment) == 0);
}

CASE(process, setuid_keeps_what_it_has) {
  int set = new_set(1), segment = OK(AT(0, get_segment(IPC_PRIVATE, PAGE, 0600)));
  char* memory = attach(segment, 0);
  OK(setuid(kBob));
  FAILS(shmat(segment, NULL, 0), EACCES);
  OK(join(SPAWN(1, (store(memory, 5), SEMOP(set, {0, 1, SEM_UNDO})))));
  CHECK(load(memory) == 5 && value(set, 0) == 0);
  EQ(stat_set(OK(get_set(IPC_PRIVATE, 1, 0600))).sem_perm.cuid, kBob);
}

CASE(process, pids_are_unique) {
  enum { kCount = 30 };
  pid_t pids[kCount];
  for (int i = 0; i < kCount; i++) {
    pids[i] = SPAWN(i % kParties, hold()).pid;
    for (int j = 0; j < i; j++) CHECK(pids[i] != pids[j]);
  }
}

CASE(kill, reaches_another_node) {
  Task task = HOLDER(1, 0);
  OK(kill(task.pid, 0));
  FAILS(kill(task.pid, 1000), EINVAL);
  OK(AT(2, kill(task.pid, SIGTERM)));
  EQ(reap(task), SIGTERM);
  FAILS(kill(task.pid, 0), ESRCH);
}

CASE(kill, interrupts_a_call) {
  int set = new_set(1);
  on_signal(SIGUSR1, do_nothing);
  Task task = SLEEPER(1, set, SEMOP(set, {0, -1}));
  OK(AT(2, kill(task.pid, SIGUSR1)));
  FAILS(join(task), EINTR);
}

CASE(kill, checks_permission) {
  Task task = HOLDER(1, setuid(kAlice));
  FAILS(join(SPAWN(2, (OK(setuid(kBob)), kill(task.pid, 0)))), EPERM);
  FAILS(join(SPAWN(2, (OK(setuid(kBob)), kill(task.pid, SIGKILL)))), EPERM);
  OK(join(SPAWN(2, (OK(setresuid(kAlice, kBob, kBob)), kill(task.pid, 0)))));
  OK(AS(0, kAlice, kill(task.pid, SIGKILL)));
  EQ(reap(task), SIGKILL);
}

CASE(kill, names_the_sender) {
  sigset_t wanted;
  siginfo_t info = {0};
  sigemptyset(&wanted);
  sigaddset(&wanted, SIGUSR1);
  OK(sigprocmask(SIG_BLOCK, &wanted, NULL));
  pid_t target = AT(1, getpid());
  pid_t sender = AT(2, (OK(kill(target, SIGUSR1)), getpid()));
  EQ(AT(1, (OK(sigwaitinfo(&wanted, &info)), info.si_pid)), sender);
}

// With differing real and effective ids, the loader ignores LD_PRELOAD.
CASE(process, exec_with_another_effective_group) {
  int set = new_set(1);
  EQ(reap(SPAWN(1, (OK(setegid(kBob)), exec_helper("", "post_twice", set)))), 0);
  EQ(value(set, 0), 1);
}

static pid_t use_one_pid(void) {
  pid_t child = vfork();  // NOLINT(bugprone-unsafe-functions): the cheapest way to use a pid.
  if (child == 0) _exit(0);
  return waitpid(OK(child), NULL, 0);
}

// Down once, then up past the start. False if that takes all the forks that are left.
static bool go_round_the_pids(const pid_t others[4], _Atomic int* forks_left) {
  pid_t first = OK(use_one_pid()), previous = first;
  for (int wraps = 0; wraps < 2 && (wraps == 0 || previous < first);) {
    if (--*forks_left < 0) return false;
    pid_t pid = OK(use_one_pid());
    for (int i = 0; i < 4; i++) CHECK(pid != others[i]);
    wraps += pid < previous;
    previous = pid;
  }
  return true;
}

// Several processes share the lap, since a traced fork mostly waits for turns at a processor.
CASE_WITHIN(process, pids_stay_unique_after_wrapping, 300) {
  enum { kMaxForks = 40000, kForkers = 8 };
  pid_t others[] = {AT(0, getpid()), AT(2, getpid()), SPAWN(0, hold()).pid, SPAWN(2, hold()).pid};
  _Atomic int* forks_left = mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  CHECK(forks_left != MAP_FAILED);
  *forks_left = kMaxForks;
  Task forkers[kForkers];
  for (int i = 0; i < kForkers; i++) forkers[i] = SPAWN(1, go_round_the_pids(others, forks_left));
  long laps = 0;
  for (int i = 0; i < kForkers; i++) laps += join(forkers[i]);
  if (laps < kForkers) skip("the range of pids is too large to go through");
}
