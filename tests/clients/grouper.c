// Uses the process group and the session that it was started in. Prints both, after checks that hold on
// Linux.

#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/sem.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <termios.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void)0 : (printf("not %s: %m\n", #condition), exit(1)))

static pid_t sleeping_child(void) {
  const pid_t child = fork();
  CHECK(child >= 0);
  if (child == 0) _exit(pause());
  return child;
}

static void use_as_key(pid_t group) {
  const int set = semget(group, 1, IPC_CREAT | 0600);
  CHECK(set >= 0 && semget(group, 1, 0) == set && semctl(set, 0, IPC_RMID) == 0);
}

static void signal_and_wait(pid_t group) {
  const pid_t other = sleeping_child();
  CHECK(setpgid(other, other) == 0 && getpgid(other) == other && getsid(other) == getsid(0));
  for (int way = 0; way < 3; way++) {
    const pid_t child = sleeping_child();
    CHECK(getpgid(child) == group && setpgid(child, group) == 0 && getpgid(child) == group);
    CHECK(waitpid(-group, NULL, WNOHANG) == 0);
    sigset_t only;
    CHECK(sigemptyset(&only) == 0 && sigaddset(&only, SIGUSR1) == 0);
    CHECK(sigprocmask(SIG_BLOCK, &only, NULL) == 0);
    CHECK((way == 0 ? killpg(group, SIGUSR1) : kill(-group, SIGUSR1)) == 0);
    CHECK(sigwaitinfo(&only, NULL) == SIGUSR1 && sigprocmask(SIG_UNBLOCK, &only, NULL) == 0);
    siginfo_t info = {0};
    if (way == 0) CHECK(waitpid(-group, NULL, 0) == child);
    if (way == 1) CHECK(syscall(SYS_wait4, -group, NULL, 0, NULL) == child);
    if (way == 2) CHECK(waitid(P_PGID, group, &info, WEXITED) == 0 && info.si_pid == child);
  }
  CHECK(waitpid(-group, NULL, 0) == -1 && errno == ECHILD);
  int status = 0;
  CHECK(kill(other, SIGTERM) == 0 && waitpid(other, &status, 0) == other && WTERMSIG(status) == SIGTERM);
}

// Each signal comes before killpg returns, and no second copy comes later.
static void signal_often(pid_t group) {
  sigset_t only;
  CHECK(sigemptyset(&only) == 0 && sigaddset(&only, SIGUSR1) == 0 &&
        sigprocmask(SIG_BLOCK, &only, NULL) == 0);
  for (int burst = 0; burst < 200; burst++) {
    for (int i = 0; i < 10; i++) CHECK(killpg(group, SIGUSR1) == 0 && sigwaitinfo(&only, NULL) == SIGUSR1);
    CHECK(sigtimedwait(&only, NULL, &(struct timespec){0, 2000000}) == -1);
  }
}

// As a job script cleans up. Only a group's leader can.
static void signal_as_leader(void) {
  CHECK(kill(-getpid(), 0) == 0);
  const pid_t child = sleeping_child();
  int status = 0;
  CHECK(kill(-child, 0) == -1 && errno == ESRCH);
  CHECK(signal(SIGTERM, SIG_IGN) != SIG_ERR && kill(-getpid(), SIGTERM) == 0);
  CHECK(waitpid(child, &status, 0) == child && WTERMSIG(status) == SIGTERM);
}

static void use_terminal(pid_t group) {
  pid_t foreground = 0;
  CHECK(ioctl(0, TIOCGPGRP, &foreground) == 0 && foreground == group);
  CHECK(tcgetsid(0) == getsid(0) && tcsetpgrp(0, group) == 0 && tcgetpgrp(0) == group);
}

int main(int argc, char** argv) {
  const char* action = argc > 1 ? argv[1] : "";
  const pid_t group = getpgrp();
  CHECK(group > 0 && getpgid(0) == group && getpgid(getpid()) == group && syscall(SYS_getpgrp) == group);
  CHECK(getsid(0) > 0 && kill(getsid(0), 0) == 0);
  CHECK(getsid(0) == getpid() || (setpgid(0, group) == 0 && getpgrp() == group));
  if (!strcmp(action, "key")) use_as_key(group);
  if (!strcmp(action, "signal")) signal_and_wait(group);
  if (!strcmp(action, "often")) signal_often(group);
  if (!strcmp(action, "leader")) signal_as_leader();
  if (!strcmp(action, "member")) CHECK(kill(-getpid(), 0) == -1 && errno == ESRCH);
  if (!strcmp(action, "foreground")) use_terminal(group);
  if (!strcmp(action, "background")) CHECK(tcgetpgrp(0) > 0 && tcgetpgrp(0) != group);
  if (!strcmp(action, "killpg")) CHECK(killpg(atoi(argv[2]), SIGTERM) == 0);
  printf("%d %d\n", group, getsid(0));
  return 0;
}
