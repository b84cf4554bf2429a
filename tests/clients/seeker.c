// seeker WAY PID looks for a process twice in one way, and prints the errno of each try.

#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <glob.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/pidfd.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int __open_2(const char* path, int flags);
int __openat_2(int folder, const char* path, int flags);
ssize_t __readlink_chk(const char* path, char* target, size_t size, size_t capacity);
ssize_t __readlinkat_chk(int folder, const char* path, char* target, size_t size, size_t capacity);

static void* open_when_cancelled(void* path) {
  pthread_cancel(pthread_self());
  open(path, O_RDONLY);
  return NULL;
}

static void ignore(int signal) { (void)signal; }

static int fails(const char* way, const char* name) {
  char path[64];
  char link[64];
  char target[256];
  struct stat file;
  struct statx extended;
  struct sched_param parameters;
  struct rlimit limit;
  cpu_set_t processors;
  const pid_t pid = (pid_t)strtol(name, NULL, 10);
  snprintf(path, sizeof(path), "/proc/%s", name);
  snprintf(link, sizeof(link), "/proc/%s/exe", name);
#define WAY(function, failure, ...) \
  if (strcmp(way, #function) == 0) return function(__VA_ARGS__) == (failure)
  WAY(stat, -1, path, &file);
  WAY(lstat, -1, link, &file);
  WAY(fstatat, -1, AT_FDCWD, path, &file, 0);
  WAY(statx, -1, AT_FDCWD, path, 0, STATX_TYPE, &extended);
  WAY(syscall, -1, SYS_stat, path, &file);
  WAY(access, -1, path, F_OK);
  WAY(eaccess, -1, path, F_OK);
  WAY(faccessat, -1, AT_FDCWD, path, F_OK, 0);
  WAY(open, -1, path, O_RDONLY);
  WAY(open64, -1, link, O_RDONLY);
  WAY(openat, -1, AT_FDCWD, path, O_RDONLY);
  WAY(__open_2, -1, path, O_RDONLY);
  WAY(__openat_2, -1, AT_FDCWD, path, O_RDONLY);
  WAY(fopen, NULL, link, "r");  // NOLINT(clang-analyzer-unix.Stream): the program soon ends
  WAY(opendir, NULL, path);
  WAY(readlink, -1, link, target, sizeof(target));
  WAY(readlinkat, -1, AT_FDCWD, link, target, sizeof(target));
  WAY(__readlink_chk, -1, link, target, sizeof(target), sizeof(target));
  WAY(__readlinkat_chk, -1, AT_FDCWD, link, target, sizeof(target), sizeof(target));
  WAY(getpriority, -1, PRIO_PROCESS, pid);
  WAY(sched_getscheduler, -1, pid);
  WAY(sched_getparam, -1, pid, &parameters);
  WAY(sched_getaffinity, -1, pid, sizeof(processors), &processors);
  WAY(prlimit, -1, pid, RLIMIT_NOFILE, NULL, &limit);
  WAY(tgkill, -1, pid, pid, 0);
  WAY(pidfd_open, -1, pid, 0);
  if (strcmp(way, "syscall-tgkill") == 0) return syscall(SYS_tgkill, pid, pid, 0) == -1;
  if (strcmp(way, "syscall-pidfd_open") == 0) return syscall(SYS_pidfd_open, pid, 0) == -1;
  if (strcmp(way, "signal-thread") == 0) return tgkill(pid, pid, SIGURG) == -1;
  if (strcmp(way, "glob") == 0) {
    glob_t found;
    const int result = glob(path, 0, NULL, &found);
    errno = ENOENT;
    return result != 0;
  }
  if (strcmp(way, "syscall-access") == 0) return syscall(SYS_access, path, F_OK) == -1;
  abort();
}

int main(int count, char** arguments) {
  if (count != 3) return 2;
  if (strcmp(arguments[1], "cancel") == 0) {
    pthread_t thread;
    void* result = NULL;
    pthread_create(&thread, NULL, open_when_cancelled, arguments[2]);
    pthread_join(thread, &result);
    return result != PTHREAD_CANCELED;
  }
  if (strcmp(arguments[1], "alarm") == 0) {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, NULL);
    ualarm(20000, 20000);
    return open(arguments[2], O_RDONLY) < 0 ? errno : 0;
  }
  for (int round = 0; round < 2; ++round) {
    errno = 0;
    printf("%d\n", fails(arguments[1], arguments[2]) ? errno : 0);
  }
  return 0;
}
