// Eight threads sleep in msgrcv. Again and again, their parent sends one SIGUSR1, and stops and continues
// them. Prints how many more calls gave EINTR than handlers ran.
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/wait.h>
#include <unistd.h>

static _Atomic int* excess;
static _Thread_local volatile int was_handled;
static int queue;

static void handle(int number) { was_handled = number; }

static void* listen_for_ever(void* unused) {
  for (long message[2]; msgrcv(queue, message, sizeof(long), 0, 0) < 0 && errno == EINTR; was_handled = 0) {
    if (!was_handled) ++*excess;
  }
  return unused;
}

int main(void) {
  excess = mmap(NULL, sizeof *excess, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  queue = msgget(IPC_PRIVATE, 0600);
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handle}, NULL);
  const pid_t child = fork();
  if (queue < 0 || child < 0) return 2;
  if (child == 0) {
    pthread_t thread;
    for (int i = 1; i < 8; ++i) pthread_create(&thread, NULL, listen_for_ever, NULL);
    listen_for_ever(NULL);
    _exit(0);
  }
  for (int round = 0; round < 30; ++round) {
    usleep(100000);
    kill(child, SIGUSR1);
    kill(child, SIGSTOP);
    waitpid(child, NULL, WUNTRACED);
    kill(child, SIGCONT);
  }
  msgctl(queue, IPC_RMID, NULL);
  wait(NULL);
  printf("%d\n", *excess);
}
