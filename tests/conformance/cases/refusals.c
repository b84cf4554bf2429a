// Uses of a segment that a cluster may be unable to keep coherent. Each must work or fail with an error.
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <sys/syscall.h>

#include "harness/ipc.h"

static int init_robust(pthread_mutex_t* mutex) {
  pthread_mutexattr_t attributes;
  return pthread_mutexattr_init(&attributes) ?: pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED)
         ?: pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST) ?: pthread_mutex_init(mutex, &attributes);
}

CASE(works_or_refused, robust_mutex) {
  char* memory = attach(new_segment(PAGE), 0);
  pthread_mutex_t* mutex = (pthread_mutex_t*)memory;
  if (AT(0, init_robust(mutex)) != 0) return;
  Task owner = HOLDER(1, -pthread_mutex_lock(mutex));
  AT(2, store(memory + PAGE - 1, 1));  // Takes the page away from the owner's node.
  kill_task(owner);
  EQ(AT(0, pthread_mutex_lock(mutex)), EOWNERDEAD);
}

CASE(works_or_refused, trying_a_robust_mutex) {
  char* memory = attach(new_segment(PAGE), 0);
  pthread_mutex_t* mutex = (pthread_mutex_t*)memory;
  if (AT(0, init_robust(mutex)) != 0) return;
  Task owner = HOLDER(1, -pthread_mutex_lock(mutex));
  AT(2, store(memory + PAGE - 1, 1));
  kill_task(owner);
  EQ(AT(0, pthread_mutex_trylock(mutex)), EOWNERDEAD);
}

// Returns whether the read was carried out.
static bool read_asynchronously(aio_context_t context, int file, char* buffer, long size) {
  struct iocb request = {
      .aio_lio_opcode = IOCB_CMD_PREAD, .aio_fildes = file, .aio_buf = (long)buffer, .aio_nbytes = size};
  if (syscall(SYS_io_submit, context, 1, (struct iocb*[]){&request}) < 0) return false;
  struct io_event event;
  EQ(TEMP_FAILURE_RETRY(syscall(SYS_io_getevents, context, 1, 1, &event, NULL)), 1);
  return event.res == size;
}

// While party 1 reads into the first half of a page, the others keep taking the page to write its last byte.
CASE(works_or_refused, asynchronous_direct_read) {
  static char expected[PAGE / 2];
  char *memory = attach(new_segment(PAGE), 0), *done = attach(new_segment(PAGE), 0);
  int direct = open(own_path(), O_RDONLY | O_DIRECT), buffered = OK(open(own_path(), O_RDONLY));
  if (direct < 0) skip("the program's file system has no direct I/O");
  aio_context_t context = 0;
  bool reading = me == 1 && syscall(SYS_io_setup, 1, &context) == 0;
  EQ(pread(buffered, expected, sizeof expected, 0), sizeof expected);
  for (int round = 0; reading && round < 200; round++) {
    memset(memory, 0, sizeof expected);
    reading = read_asynchronously(context, direct, memory, sizeof expected);
    CHECK(!reading || memcmp(memory, expected, sizeof expected) == 0);
  }
  if (me == 1) store(done, 1);
  for (; !load(done); usleep(50)) store(memory + PAGE - 1, me);
}
