// other-libc ACTION...: a static program that stands for one with a libc that Keyspan does not know.

#include <errno.h>
#include <linux/futex.h>
#include <pthread.h>
#include <string.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <unistd.h>

#ifdef OWN_SETROBUST
// It does what glibc's does, in whatever code this build makes of it.
__attribute__((noinline)) int pthread_mutexattr_setrobust(pthread_mutexattr_t* attributes, int robustness) {
  if (robustness != PTHREAD_MUTEX_STALLED && robustness != PTHREAD_MUTEX_ROBUST) return EINVAL;
  attributes->__align = (attributes->__align & ~(1 << 30)) | robustness << 30;
  return 0;
}
int (*volatile set_robust)(pthread_mutexattr_t*, int) = pthread_mutexattr_setrobust;
#endif

static long attach(void) {
  const int id = shmget(IPC_PRIVATE, 1, 0600);
  const void* memory = shmat(id, NULL, 0);
  return shmctl(id, IPC_RMID, NULL) != 0 || memory == (void*)-1;
}

static struct robust_list_head head = {{&head.list}, -8, NULL};

static long register_own_list(void) { return syscall(SYS_set_robust_list, &head, sizeof head); }

static void* nothing(void* unused) { return unused; }

static long run_thread(void) {
  pthread_t thread;
  return pthread_create(&thread, NULL, nothing, NULL) || pthread_join(thread, NULL);
}

int main(int argc, char** argv) {
  for (int i = 1; i < argc; ++i) {
    if (strcmp(argv[i], "attach") == 0 && attach() != 0) return 1;
    if (strcmp(argv[i], "list") == 0 && register_own_list() != 0) return 1;
    if (strcmp(argv[i], "thread") == 0 && run_thread() != 0) return 1;
#ifdef OWN_SETROBUST
    pthread_mutexattr_t attributes = {};
    if (strcmp(argv[i], "robust") == 0 && set_robust(&attributes, PTHREAD_MUTEX_ROBUST) != 0) return 1;
#endif
  }
  return 0;
}
