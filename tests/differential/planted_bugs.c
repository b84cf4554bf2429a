// Preloaded wrappers that are wrong in the one way that $PLANTED_BUG names, to test the tester.
#include <errno.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool planted(const char* bug) {
  const char* chosen = getenv("PLANTED_BUG");
  return chosen && strcmp(chosen, bug) == 0;
}

int semop(int id, struct sembuf* operations, size_t count) {
  if (operations && count > 0 && planted("undo_ignored")) operations[0].sem_flg &= ~SEM_UNDO;
  int result = (int)syscall(SYS_semop, id, operations, count);
  if (result < 0 && errno == EIDRM && planted("wrong_errno")) errno = EINVAL;
  return result;
}

ssize_t msgrcv(int id, void* message, size_t room, long type, int flags) {
  if (type < -1 && planted("bound_excluded")) type++;
  return syscall(SYS_msgrcv, id, message, room, type, flags);
}

int msgsnd(int id, const void* message, size_t size, int flags) {
  return (int)syscall(SYS_msgsnd, id, message, size, planted("never_sleeps") ? flags | IPC_NOWAIT : flags);
}

int shmctl(int id, int command, struct shmid_ds* status) {
  int result = (int)syscall(SYS_shmctl, id, command, status);
  if (result == 0 && command == IPC_STAT && planted("remove_drops_mode")) status->shm_perm.mode &= ~SHM_DEST;
  return result;
}
