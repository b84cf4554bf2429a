// Usage: watcher CASE ROUNDS [READER [PROGRAM]]. A child makes some calls and stays in the last. Its parent
// waits until /proc shows it asleep, and then expects that call to have taken effect. Prints how many rounds
// went wrong. READER says how /proc is read. The child runs PROGRAM, another build of this one, if it is
// given.
//
// watcher child CASE ID is that child alone, and watcher parent CASE ID PID is one round's parent.

#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kPages = 64, kPageSize = 4096 };

static const char* reader = "read";

static bool is(const char* one, const char* other) { return strcmp(one, other) == 0; }

static char state_of(pid_t child) {
  char path[32];
  char text[2048] = "";
  snprintf(path, sizeof(path), is(reader, "status") ? "/proc/%d/status" : "/proc/%d/stat", child);
  if (is(reader, "fscanf")) {
    FILE* file = fopen(path, "r");
    if (file == NULL || fileno(file) < 0 || fscanf(file, "%*s %*s %c", text) != 1) exit(2);
    fclose(file);
    return text[0];
  }
  const int file = open(path, O_RDONLY);
  if (is(reader, "bytes")) {
    for (size_t size = 0; size < 40;) size += read(file, text + size, 1) == 1 ? 1 : 40;
  } else if (is(reader, "readv")) {
    if (readv(file, &(struct iovec){text, sizeof(text) - 1}, 1) <= 0) exit(2);
  } else if ((is(reader, "pread") ? pread(file, text, sizeof(text) - 1, 0)
                                  : read(file, text, sizeof(text) - 1)) <= 0) {
    exit(2);
  }
  close(file);
  const char* label = is(reader, "status") ? "State:\t" : ") ";
  const char* found = strstr(text, label);
  if (found == NULL) exit(2);
  return found[strlen(label)];
}

static void await_sleep(pid_t child) {
  for (char state = 'R'; state != 'S'; state = state_of(child)) {
    if (state == 'Z') exit(2);
  }
}

static bool has_segment(const char* name) { return is(name, "shmat") || is(name, "faults"); }

static int create(const char* name) {
  if (has_segment(name)) return shmget(IPC_PRIVATE, (size_t)kPages * kPageSize, 0600);
  return is(name, "msgrcv") ? msgget(IPC_PRIVATE, 0600) : semget(IPC_PRIVATE, 2, 0600);
}

// Returns the errno of the call that it stays in.
static int be_child(const char* name, int id) {
  if (has_segment(name)) {
    char* segment = shmat(id, NULL, 0);
    if ((long)segment == -1) return errno;
    for (long page = kPages - 1; is(name, "faults") && page >= 0; page -= 3) segment[page * kPageSize] = 1;
    return pause();
  }
  long message[2];
  if (is(name, "msgrcv")) return msgrcv(id, message, sizeof(long), 0, 0) >= 0 ? 0 : errno;
  for (int i = 0; is(name, "several") && i < 3; ++i) {
    if (semop(id, &(struct sembuf){1, 1, 0}, 1) != 0 || semop(id, &(struct sembuf){1, -1, 0}, 1) != 0 ||
        semctl(id, 1, GETVAL) != 0)
      return errno;
  }
  if (is(name, "done")) return semctl(id, 0, SETVAL, 1) == 0 ? pause() : errno;
  return semop(id, &(struct sembuf){0, -1, 0}, 1) == 0 ? 0 : errno;
}

// Removes the object. Unless that is a segment, the child's status tells the rest.
static bool be_parent(const char* name, int id, pid_t child) {
  const volatile char* segment = is(name, "faults") ? shmat(id, NULL, SHM_RDONLY) : NULL;
  await_sleep(child);
  if (is(name, "done"))
    return kill(child, SIGKILL) == 0 && semctl(id, 0, GETVAL) == 1 && semctl(id, 0, IPC_RMID) == 0;
  if (!has_segment(name))
    return (is(name, "msgrcv") ? msgctl(id, IPC_RMID, NULL) : semctl(id, 0, IPC_RMID)) == 0;
  struct shmid_ds status;
  const bool right = segment != NULL ? segment[0] == 1 && shmdt((const void*)segment) == 0
                                     : shmctl(id, IPC_STAT, &status) == 0 && status.shm_nattch == 1;
  kill(child, SIGKILL);
  return shmctl(id, IPC_RMID, NULL) == 0 && right;
}

static bool play_round(const char* name, const char* program) {
  const int id = create(name);
  const pid_t child = fork();
  if (child == 0) {
    char number[16];
    snprintf(number, sizeof(number), "%d", id);
    if (program != NULL) _exit(execl(program, program, "child", name, number, NULL));
    _exit(be_child(name, id));
  }
  const bool right = be_parent(name, id, child);
  int status = 0;
  return waitpid(child, &status, 0) == child && right &&
         (has_segment(name) || is(name, "done") || WEXITSTATUS(status) == EIDRM);
}

static int number(const char* word) { return (int)strtol(word, NULL, 10); }

int main(int count, char** words) {
  if (count < 3) return 2;
  if (is(words[1], "child")) return be_child(words[2], number(words[3]));
  if (is(words[1], "parent")) return !be_parent(words[2], number(words[3]), number(words[4]));
  if (count > 3) reader = words[3];
  int wrong = 0;
  for (int left = number(words[2]); left > 0; --left)
    wrong += !play_round(words[1], count > 4 ? words[4] : NULL);
  printf("%d\n", wrong);
  return 0;
}
