// Short forms of the System V calls. Every case includes this file.
#pragma once

#include <limits.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <time.h>

#include "harness/task.h"

enum { kAlice = 61001, kBob = 61002, kCarol = 61003 };
enum { kCreate = IPC_CREAT | 0666, kMaxText = 8192, kQueueBytes = 16384, kMaxValue = 32767 };
#define PAGE 4096L
#define BAD_POINTER ((void*)8)

// The *get calls, with cleanup when the case ends.
int get_set(key_t name, int count, int flags);
int get_queue(key_t name, int flags);
int get_segment(key_t name, size_t size, int flags);

// Collective: private objects of mode 0666.
int new_set(int count);
int new_queue(void);
int new_segment(size_t size);
// Collective: an id whose object is gone.
int dead_set(void);
int dead_queue(void);
int dead_segment(void);

int remove_set(int id);
int remove_queue(int id);
int remove_segment(int id);

// IPC_STAT, which must succeed.
struct semid_ds stat_set(int id);
struct msqid_ds stat_queue(int id);
struct shmid_ds stat_segment(int id);

#define OPS(...) \
  (struct sembuf[]){__VA_ARGS__}, sizeof((struct sembuf[]){__VA_ARGS__}) / sizeof(struct sembuf)
// SEMOP(id, {number, change, flags}, ...)
#define SEMOP(id, ...) semop(id, OPS(__VA_ARGS__))
// Collective: like SPAWN, but returns once `call` has made the set's sleepers one more.
#define SLEEPER(party, set, call) (count_sleepers(set), await_one_more_sleeper(SPAWN(party, call), set))

int value(int id, int number);
int set_value(int id, int number, int new_value);
int sleepers(int id);
void count_sleepers(int id);
Task await_one_more_sleeper(Task task, int id);

typedef struct {
  long type;
  char text[kMaxText + 1];
} Message;

// Sends `size` bytes of a pattern that depends on the type.
int send_message(int id, long type, size_t size, int flags);
// Checks the pattern and returns the size. The message stays in `received`.
long receive(int id, long type, size_t room, int flags);
// Returns the type of the message that it got.
long receive_type(int id, long type, int flags);
int set_capacity(int id, unsigned long bytes);
extern Message received;

// shmat anywhere, which must succeed.
char* attach(int id, int flags);
long attachments(int id);
// Accesses that the compiler keeps.
int load(const char* address);
int store(char* address, int byte);

// Whether a timestamp is from about now.
bool recent(time_t stamp);
// Waits until timestamps are later than `stamp`.
void await_second_after(time_t stamp);
// Forks. The child exits at once and the parent waits for it.
int fork_and_wait(void);
