// timed_caller CALL TIMER ID MILLISECONDS: bounds a call by a timer whose handler jumps, and prints 1 if it
// returned. CALL is receive, send, post, or loop, which posts until the jump. TIMER is alarm or posix.
// With again, it posts twice, and the second timer is due sooner than the first would be. With both, two
// timers fire in a post, and it prints the sum of their values. With held, a SIGUSR1 comes in a post, and its
// handler lasts until a new timer has fired. With mixed, that handler also raises the timer's signal, and it
// prints how many came. With flags, it prints 1 if its actions read as it has set them.
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <time.h>
#include <unistd.h>

static sigjmp_buf out;
static volatile int returned;
static timer_t timer;

static void jump(int number) { siglongjmp(out, number); }

static void set_timer(char kind, long milliseconds) {
  if (kind == 'a') ualarm(milliseconds * 1000, 0);
  if (kind == 'p')
    timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, milliseconds * 1000000}}, NULL);
}

static long call(char kind, int id) {
  long message[2] = {1};
  if (kind == 'r') return msgrcv(id, message, sizeof(long), 0, 0);
  return kind == 's' ? msgsnd(id, message, 4, 0) : semop(id, &(struct sembuf){0, 1, 0}, 1);
}

static volatile int is_idle;

static void* idle(void* unused) {
  is_idle = 1;
  while (pause() < 0) continue;
  return unused;
}

static void add_value(int number, siginfo_t* info, void* context) {
  (void)number, (void)context;
  returned += info->si_value.sival_int;
}

static void post_beside_two_timers(int id) {
  sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = add_value, .sa_flags = SA_SIGINFO}, NULL);
  for (int value = 1; value <= 10; value *= 10) {
    timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGALRM, .sigev_value = {value}}, &timer);
    set_timer('p', 10 + value);
  }
  call('p', id);
  for (int turn = 0; turn < 100; ++turn) usleep(1000);
}

static char kind_of_timer;
static int raises;

static void outlast_timer(int number) {
  (void)number;
  set_timer(kind_of_timer, 1);
  for (sigset_t pending; sigpending(&pending) == 0 && !sigismember(&pending, SIGALRM);) continue;
  if (raises) raise(SIGALRM);
}

static void count_signal(int number) { returned += number == SIGALRM; }

static void post_with_signal(int id) {
  struct sigaction action = {.sa_handler = outlast_timer};
  sigaddset(&action.sa_mask, SIGALRM);
  sigaction(SIGUSR1, &action, NULL);
  puts("calling");
  fflush(stdout);
  while (getchar() != EOF) continue;
  if (call('p', id) == 0 && !raises) returned = 1;
  for (int turn = 0; turn < 5000 && returned < 2; ++turn) usleep(1000);
}

static int has_info(int number) {
  struct sigaction action;
  return sigaction(number, NULL, &action) == 0 && (action.sa_flags & SA_SIGINFO) != 0;
}

static int keeps_flags(void) {
  signal(SIGUSR1, jump);
  sigaction(SIGUSR2, &(struct sigaction){.sa_handler = count_signal, .sa_flags = SA_RESETHAND}, NULL);
  raise(SIGUSR2);
  if (has_info(SIGALRM) || has_info(SIGUSR1) || has_info(SIGUSR2)) return 0;
  sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = add_value, .sa_flags = SA_SIGINFO}, NULL);
  return has_info(SIGUSR1);
}

int main(int count, char** words) {
  if (count != 5) return 2;
  const int id = atoi(words[3]);
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = jump, .sa_flags = SA_RESETHAND}, NULL);
  if (*words[2] == 'p') timer_create(CLOCK_MONOTONIC, NULL, &timer);
  if (*words[1] == 's') pthread_create(&(pthread_t){0}, NULL, idle, NULL);  // so the tracer makes the call
  while (*words[1] == 's' && !is_idle) usleep(1000);  // a thread that starts takes any pending signal
  call(*words[1], 0x7fff0000);
  if (*words[1] == 'b') {
    post_beside_two_timers(id);
  } else if (*words[1] == 'f') {
    returned = keeps_flags();
  } else if (*words[1] == 'h' || *words[1] == 'm') {
    kind_of_timer = *words[2];
    raises = *words[1] == 'm';
    if (raises) signal(SIGALRM, count_signal);
    if (sigsetjmp(out, 1) == 0) post_with_signal(id);
  } else if (sigsetjmp(out, 1) == 0) {
    set_timer(*words[2], atoi(words[4]));
    while (*words[1] == 'l') call('p', id);
    returned = call(*words[1], id) >= 0;
    if (*words[1] == 'a') {
      set_timer(*words[2], 10);
      call('p', id);
    }
    set_timer(*words[2], 0);
  }
  printf("%d\n", returned);
}
