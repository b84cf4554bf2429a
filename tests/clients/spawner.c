// spawner: its first children end while their threads are starting threads. It then prints a line, reads one,
// and forks until as many ids have been used again as that line says.

#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static void* nothing(void* unused) { return unused; }

static void* start_threads(void* unused) {
  for (pthread_t thread; pthread_create(&thread, NULL, nothing, NULL) == 0;) pthread_join(thread, NULL);
  return unused;
}

static void run_child(int threads) {
  const pid_t child = fork();
  if (child == 0) {
    pthread_t thread;
    for (int i = 0; i < threads; ++i) pthread_create(&thread, NULL, start_threads, NULL);
    if (threads != 0) usleep(1000);
    _exit(0);
  }
  if (waitpid(child, NULL, 0) != child) exit(1);
}

int main(void) {
  for (int i = 0; i < 100; ++i) run_child(6);
  char line[32];
  if (puts("rewind") < 0 || fflush(stdout) != 0 || fgets(line, sizeof line, stdin) == NULL) return 1;
  for (long left = strtol(line, NULL, 10); left > 0; --left) run_child(0);
  return 0;
}
