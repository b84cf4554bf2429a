// detached FILE WAY CAUSE gets FILE as descriptor 2, and then earns a message from Keyspan.
//
//   WAY    open: by chance, as a daemon does; dup, dup2, freopen: by choice; spawn: for a child that it
//   starts;
//          shell, orphan, restore: by chance, and then a shell, an orphan or the program itself handles it;
//          exec: by chance, and then the program starts itself anew
//   CAUSE  shim: kill(-1); agent: SEM_UNDO in a thread with an undo list of its own

#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <spawn.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sem.h>
#include <sys/wait.h>
#include <unistd.h>

static atomic_int outcome = 1;

static int operate(void* set) {
  outcome = semop(*(int*)set, &(struct sembuf){0, 1, SEM_UNDO}, 1);
  return 0;
}

static int provoke(const char* cause) {
  if (strcmp(cause, "shim") == 0) return kill(-1, SIGURG) == 0;
  static _Alignas(16) char stack[1 << 16];
  int set = semget(IPC_PRIVATE, 1, 0600);
  clone(operate, stack + sizeof stack, CLONE_VM | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD, &set);
  while (outcome == 1) usleep(1000);
  return semctl(set, 0, IPC_RMID) != 0 || outcome == 0;
}

static int run(char** command, const posix_spawn_file_actions_t* actions) {
  int status = 1;
  pid_t child = 0;
  if (posix_spawn(&child, command[0], actions, NULL, command, environ) == 0) waitpid(child, &status, 0);
  return status != 0;
}

static int start_orphan(void) {
  int ends[2];
  if (pipe(ends) != 0) return 1;
  if (fork() == 0) {
    const pid_t parent = getpid();
    if (fork() != 0) _exit(0);
    while (getppid() == parent) usleep(1000);
    execl("/bin/true", "true", NULL);
  }
  close(ends[1]);
  return read(ends[0], ends, 1) != 0;
}

static int handle(const char* way) {
  if (strcmp(way, "shell") == 0) return system("/bin/true & /bin/true 2>/dev/null; wait");
  if (strcmp(way, "orphan") == 0) return start_orphan();
  if (strcmp(way, "open") == 0) return run((char*[]){"/bin/true", NULL}, NULL);
  const int saved = dup(2);
  return dup2(1, 2) != 2 || dup2(saved, 2) != 2;
}

int main(int count, char** words) {
  if (count != 4) return 2;
  const char* way = words[2];
  if (strstr("open shell orphan restore", way) != NULL) {
    close(2);
    if (open(words[1], O_WRONLY) != 2 || handle(way) != 0) return 2;
  } else if (strcmp(way, "exec") == 0) {
    close(2);
    words[2] = "inherit";
    if (open(words[1], O_WRONLY) != 2 || execv(words[0], words) != 0) return 2;
  } else if (strcmp(way, "dup") == 0) {
    words[2] = "inherit";
    if (close(1) != 0 || open(words[1], O_WRONLY) != 1 || close(2) != 0 || dup(1) != 2) return 2;
    return execv(words[0], words);
  } else if (strcmp(way, "dup2") == 0) {
    if (dup2(open(words[1], O_WRONLY), 2) != 2) return 2;
  } else if (strcmp(way, "freopen") == 0) {
    if (freopen(words[1], "w", stderr) == NULL) return 2;
  } else if (strcmp(way, "spawn") == 0) {
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, 2, words[1], O_WRONLY, 0);
    words[2] = "inherit";
    return run(words, &actions);
  }
  return provoke(words[3]);
}
