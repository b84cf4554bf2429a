// meddler close: one thread attaches a segment over and over, while another keeps closing every descriptor.
// meddler first: new threads make their first calls beside such a thread.
// meddler fresh: new processes make their first attaches beside such a thread.
// meddler reopen, meddler each: the closing thread then opens a file; the second closes one by one.
// meddler release: new processes make their first posts beside a thread that closes all and opens a file.
// meddler orphan: a child of vfork closes a file after its parent has died in an attach.
// meddler lock: locks all memory while it has the view of an attachment that is gone.

#include <err.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kSize = 8192, kRounds = 150, kThreads = 200 };

static char* attach(int id) {
  char* segment = shmat(id, NULL, 0);
  if (segment == MAP_FAILED) err(1, "shmat");
  return segment;
}

static void expect_no_attachment(int id) {
  struct shmid_ds status;
  if (shmctl(id, IPC_STAT, &status) != 0) err(1, "shmctl");
  if (status.shm_nattch != 0) errx(1, "%lu attachments are left", status.shm_nattch);
}

static void* keep_closing(void* burst) {
  for (unsigned turn = 0;; ++turn) {
    for (int left = *(int*)burst; left > 0; --left) closefrom(3);
    usleep(100 << turn % 9);
  }
  return NULL;
}

static void attach_beside_closes(int id) {
  pthread_t closer = 0;
  static int burst = 1;
  pthread_create(&closer, NULL, keep_closing, &burst);
  for (int round = 0; round < kRounds; ++round) {
    char* segment = attach(id);
    if (segment[0]++ != (char)round) errx(1, "a write is missing");
    munmap(segment, kSize);
  }
  expect_no_attachment(id);
}

static void* keep_reopening(void* one_by_one) {
  for (;;) {
    if (one_by_one == NULL) closefrom(3);
    for (int number = 3; one_by_one != NULL && number < 9; ++number) close(number);
    const int file = open("/dev/null", O_WRONLY | O_CLOEXEC);
    usleep(1000);
    if (write(file, "", 1) != 1) err(1, "the program's own file");
    close(file);
    usleep(1000);
  }
}

static void attach_beside_reopening(int id, void* one_by_one) {
  pthread_t closer = 0;
  alarm(60);
  pthread_create(&closer, NULL, keep_reopening, one_by_one);
  for (int round = 0; round < 3 * kRounds; ++round) shmdt(attach(id));
  _exit(shmctl(id, IPC_RMID, NULL));
}

static void* close_when_two_are_open(void* spins) {
  while (fcntl(4, F_GETFD) < 0) continue;
  for (volatile int left = *(int*)spins; left > 0; --left) continue;
  closefrom(3);
  return NULL;
}

static void attach_first_beside_closes(int id) {
  for (int spins = 0; spins < 3000; spins += 100) {
    if (fork() == 0) {
      pthread_t closer = 0;
      closefrom(3);
      shmctl(id, IPC_STAT, &(struct shmid_ds){0});
      pthread_create(&closer, NULL, close_when_two_are_open, &spins);
      _exit(*attach(id));
    }
    int status = 0;
    if (wait(&status) < 0 || status != 0) errx(1, "a child has failed");
  }
}

static void* post(void* set) {
  if (semop(*(int*)set, &(struct sembuf){0, 1, 0}, 1) != 0) err(1, "semop");
  return NULL;
}

static void call_first_beside_closes(void) {
  pthread_t thread = 0;
  static int burst = 2000;
  pthread_create(&thread, NULL, keep_closing, &burst);
  int set = semget(IPC_PRIVATE, 1, 0600);
  for (int round = 0; round < kThreads; ++round) {
    pthread_create(&thread, NULL, post, &set);
    pthread_join(thread, NULL);
  }
  if (semctl(set, 0, GETVAL) != kThreads) errx(1, "a post is missing or repeated");
}

static atomic_bool has_posted;

static void* reopen_when_one_is_open(void* unused) {
  while (fcntl(3, F_GETFD) < 0 && !has_posted) continue;
  closefrom(3);
  const int file = open("/dev/null", O_WRONLY | O_CLOEXEC);
  while (!has_posted) usleep(100);
  if (write(file, "", 1) != 1) err(1, "the program's own file");
  return unused;
}

// A process's first release lists its open files and its mappings.
static void post_first_beside_reopening(int id) {
  int set = semget(IPC_PRIVATE, 1, 0600);
  for (int round = 0; round < 100; ++round) {
    if (fork() == 0) {
      pthread_t closer = 0;
      closefrom(3);
      attach(id);
      pthread_create(&closer, NULL, reopen_when_one_is_open, NULL);
      usleep(1000);
      post(&set);
      has_posted = 1;
      _exit(pthread_join(closer, NULL));
    }
    int status = 0;
    if (wait(&status) < 0 || status != 0) errx(1, "a child has failed");
  }
  if (semctl(set, 0, GETVAL) != 100) errx(1, "a post is missing or repeated");
}

// The child inherits the attachment's view, as a thread finds it during another's munmap.
static void lock_beside_an_old_view(int id) {
  char* segment = attach(id);
  madvise(segment, kSize, MADV_DONTFORK);
  const pid_t child = fork();
  if (child == 0) {
    raise(SIGSTOP);
    attach(id);
    _exit(mlockall(MCL_CURRENT));
  }
  int status = 0;
  waitpid(child, &status, WUNTRACED);
  shmdt(segment);
  expect_no_attachment(id);
  kill(child, SIGCONT);
  if (waitpid(child, &status, 0) != child || status != 0) errx(1, "the child has failed");
}

static void* keep_attaching(void* id) {
  while (shmdt(attach(*(int*)id)) == 0) continue;
  return NULL;
}

static int close_as_orphan(void* ends) {
  const pid_t parent = getppid();
  alarm(20);
  syscall(SYS_tkill, parent, SIGKILL);
  usleep(5000);
  return close(((int*)ends)[0]) != 0 || write(((int*)ends)[1], "", 1) != 1;
}

static void close_in_orphans(int id) {
  static char stack[1 << 18];
  for (int round = 0, ends[2]; round < 20; ++round) {
    if (pipe2(ends, O_CLOEXEC) != 0) err(1, "pipe");
    if (fork() == 0) {
      for (int count = 0; count < 8; ++count) pthread_create(&(pthread_t){0}, NULL, keep_attaching, &id);
      usleep(10000);
      _exit(clone(close_as_orphan, stack + sizeof(stack), CLONE_VM | CLONE_VFORK | SIGCHLD, ends));
    }
    close(ends[1]);
    if (read(ends[0], stack, 1) != 1) errx(1, "an orphan has not closed its file");
    close(ends[0]);
    wait(NULL);
  }
}

int main(int count, char** words) {
  if (count != 2) errx(2, "usage: meddler close|first|fresh|reopen|each|release|orphan|lock");
  const int id = shmget(IPC_PRIVATE, kSize, 0600);
  if (strcmp(words[1], "close") == 0) attach_beside_closes(id);
  if (strcmp(words[1], "first") == 0) call_first_beside_closes();
  if (strcmp(words[1], "fresh") == 0) attach_first_beside_closes(id);
  if (strcmp(words[1], "reopen") == 0) attach_beside_reopening(id, NULL);
  if (strcmp(words[1], "each") == 0) attach_beside_reopening(id, words);
  if (strcmp(words[1], "release") == 0) post_first_beside_reopening(id);
  if (strcmp(words[1], "orphan") == 0) close_in_orphans(id);
  if (strcmp(words[1], "lock") == 0) lock_beside_an_old_view(id);
  return shmctl(id, IPC_RMID, NULL);
}
