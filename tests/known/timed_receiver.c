// timed_receiver QUEUE MILLISECONDS: bounds a msgrcv by an alarm whose handler jumps, and prints how many
// messages it got.
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/msg.h>
#include <unistd.h>

static sigjmp_buf out;
static volatile int received;

static void jump(int number) { siglongjmp(out, number); }

int main(int count, char** words) {
  if (count != 3) return 2;
  const int queue = atoi(words[1]);
  struct msqid_ds status;
  if (msgctl(queue, IPC_STAT, &status) != 0) return 2;
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = jump}, NULL);
  if (sigsetjmp(out, 1) == 0) {
    long message[2];
    ualarm(atoi(words[2]) * 1000, 0);
    received = msgrcv(queue, message, sizeof(long), 0, 0) >= 0;
    ualarm(0, 0);
  }
  printf("%d\n", received);
}
