// A job whose state is spread over all kinds of object, so that any snapshot which is not of one instant
// shows.
//
//   relay make          makes the objects
//   relay work N        runs worker N until its input ends, and prints each turn that it has finished
//   relay show          prints what a restored space holds, as JSON
//
// In each turn a worker takes a lock, and writes the turn's number to six places in order. So at any instant
// those are a run of N followed by a run of N - 1.

#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <unistd.h>

enum {
  KEY = 77,
  LOCK_KEY,
  LAST_QUEUE_KEY,
  WORKERS = 4,
  SIZE = 16 << 20,
  WORDS_PER_MB = (1 << 20) / sizeof(long)
};

typedef struct {
  long type;
  long turn;
} Message;

static long must(long result) {
  if (result != -1) return result;
  perror("relay");
  exit(1);
}

static void change(int set, short amount, short flags) {
  must(semop(set, &(struct sembuf){0, amount, flags}, 1));
}

static void show_queue(int queue) {
  const char* comma = "";
  for (Message message; msgrcv(queue, &message, sizeof(long), 0, IPC_NOWAIT) >= 0; comma = ",")
    printf("%s[%ld,%ld]", comma, message.type - 1, message.turn);
}

int main(int argc, char** argv) {
  const int flags = argc == 2 && strcmp(argv[1], "make") == 0 ? IPC_CREAT | 0600 : 0;
  const int lock = must(semget(LOCK_KEY, 1, flags));
  const int set = must(semget(KEY, 1, flags));
  const int queues[] = {must(msgget(KEY, flags)), must(msgget(LAST_QUEUE_KEY, flags))};
  volatile long* words = (long*)must((long)shmat(must(shmget(KEY, SIZE, flags)), NULL, 0));
  volatile long* places[] = {words, words + WORDS_PER_MB, words + 2L * WORDS_PER_MB};
  // Two counters for each worker, which it raises in order with no call between.
  volatile long* unlocked = words + 3L * WORDS_PER_MB;
  if (flags != 0) return (int)must(semctl(lock, 0, SETVAL, 1));
  if (argc == 2) {
    printf("{\"lock\":%d,\"set\":%d,\"pages\":[%ld,%ld,%ld],\"unlocked\":[", semctl(lock, 0, GETVAL),
           semctl(set, 0, GETVAL), *places[0], *places[1], *places[2]);
    for (long i = 0; i < 2L * WORKERS; ++i) printf("%s%ld", i == 0 ? "" : ",", unlocked[i * WORDS_PER_MB]);
    printf("],\"queues\":[[");
    show_queue(queues[0]);
    printf("],[");
    show_queue(queues[1]);
    puts("]]}");
    return 0;
  }

  const long worker = atol(argv[2]);
  while (poll(&(struct pollfd){STDIN_FILENO, POLLIN}, 1, 1) == 0) {
    for (int i = 0; i < 1000; ++i) {
      ++unlocked[2 * worker * WORDS_PER_MB];
      ++unlocked[(2 * worker + 1) * WORDS_PER_MB];
    }
    change(lock, -1, SEM_UNDO);
    const Message message = {worker + 1, *places[2] + 1};
    *places[0] = message.turn;
    must(msgsnd(queues[0], &message, sizeof(long), 0));
    *places[1] = message.turn;
    must(semctl(set, 0, SETVAL, (int)(message.turn % 30000)));
    must(msgsnd(queues[1], &message, sizeof(long), 0));
    *places[2] = message.turn;
    change(lock, 1, SEM_UNDO);
    printf("%ld\n", message.turn);
    fflush(stdout);
  }
}
