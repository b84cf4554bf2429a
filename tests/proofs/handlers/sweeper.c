/* A provable sweep is cut short, and whoever learns of that prints how far it had come.
 * sweeper fill | check FIRST_PAGE | WAY */
#define _GNU_SOURCE
#include <pthread.h>
#include <setjmp.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/uio.h>
#include <time.h>
#include <ucontext.h>

#include "handlers.h"

enum { kPage = 4096, kPages = 2048, kWork = 60000, kCut = 30 };
static volatile char (*pages)[kPage];
static volatile long at, bound = kPages, ticks;
static sigjmp_buf out;

static void tell(int number) {
  char line[32];
  if (write(1, line, sprintf(line, "%ld\n", at)) < 0) abort();
}

static void tell_and_wait(int number) {
  for (tell(number);;) pause();
}

static void tell_and_trap(int number) { tell(number), __builtin_trap(); }
static void clean_up(void* unused) { tell_and_wait(0); }
static void jump(int number) { siglongjmp(out, 1); }
static void count(int number) { ++ticks; }

static inline void write_page(volatile char (*to)[kPage], long page, int divides) {
  float sum = (float)page;
  at = page;
  for (int k = 0; k < kWork; ++k) sum = sum * 0.5F + 1;
  to[page][0] = (char)((int)sum + (divides ? 100 / to[page][2] : 0));
}

/* Byte 2 of each page is 1, but for page kCut. */
static void sweep_to_a_crash(volatile char (*to)[kPage]) {
  for (long i = 0; i < kPages; ++i) write_page(to, i, 1);
}

static void sweep(void) {
  volatile char(*to)[kPage] = pages;
  for (long i = 0; i < kPages; ++i) write_page(to, i, 0);
}

static void* sweep_in_a_thread(void* unused) {
  pthread_cleanup_push(clean_up, 0);
  pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS,
                        0);  // NOLINT(*-thread-canceltype-asynchronous,cert-pos47-c)
  sweep();
  pthread_cleanup_pop(1);
  return unused;
}

static void signal_in_sweep(int number) {
  timer_t timer;
  timer_create(CLOCK_THREAD_CPUTIME_ID, &(struct sigevent){.sigev_signo = number}, &timer);
  timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, 8000000}}, 0);
}

/* The signal's frame does not fit, so the kernel sends SIGSEGV. */
static void sweep_on_a_full_stack(void) {
  static char spare[65536];
  static ucontext_t back, there;
  sigaltstack(&(stack_t){.ss_sp = spare, .ss_size = sizeof spare}, 0);
  sigaction(SIGSEGV, &(struct sigaction){.sa_handler = tell_and_wait, .sa_flags = SA_ONSTACK}, 0);
  char* stack = (char*)mmap(0, 17L * kPage, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + 16L * kPage;
  mprotect(stack, kPage, PROT_READ | PROT_WRITE);
  getcontext(&there);
  there.uc_stack = (stack_t){.ss_sp = stack, .ss_size = 512};
  makecontext(&there, sweep, 0);
  signal(SIGUSR1, count), signal_in_sweep(SIGUSR1);
  swapcontext(&back, &there);
}

/* The handler is set only once the loop is under way. */
static void interrupt_a_thread(void) {
  if (is("many")) run_many_handlers();
  for (int i = 0; is("replaced") && i < 3; ++i)
    signal(SIGUSR1, count), raise(SIGUSR1); /* its latch stays open */
  pthread_t sweeper;
  pthread_create(&sweeper, 0, sweep_in_a_thread, 0);
  while (at < kCut) usleep(200);
#ifdef OLD_LIBC
  old_sigvec(SIGUSR1, &(struct Vector){tell_and_wait}, 0);
#else
  if (is("raw") || is("unseen")) {
    (is("raw") ? set_raw : set_unseen)(SIGUSR1, tell_and_wait);
  } else {
    (is("ssignal") ? ssignal : signal)(SIGUSR1, tell_and_wait);
  }
#endif
  is("cancel") ? pthread_cancel(sweeper) : pthread_kill(sweeper, SIGUSR1);
  pthread_join(sweeper, 0);
}

/* A child lowers the loop's bound, as a debugger could. */
static void sweep_until_steered(void) {
  const pid_t parent = getpid();
  if (fork() == 0) {
    for (long seen = 0; seen < kCut; usleep(200))
      process_vm_readv(parent, &(struct iovec){&seen, 8}, 1, &(struct iovec){(void*)&at, 8}, 1, 0);
    _exit(process_vm_writev(parent, &(struct iovec){&(long){0}, 8}, 1, &(struct iovec){(void*)&bound, 8}, 1,
                            0) < 0);
  }
  for (long i = 0; i < bound; ++i) write_page(pages, i, 0);
}

static long count_lost(long from) {
  static volatile long page, lost;
  signal(SIGBUS, jump);
  for (page = from; page < kPages; ++page) {
    if (sigsetjmp(out, 1) != 0 || pages[page][1] != 7) ++lost;
  }
  return lost;
}

int main(int argc, char** argv) {
  way = argv[1];
  pages = shmat(shmget(1, (size_t)kPages * kPage, IPC_CREAT | 0600), 0, 0);
  for (long i = 0; is("fill") && i < kPages; ++i) pages[i][1] = 7, pages[i][2] = (char)(i != kCut);
  if (is("fill")) return 0;
  if (is("check")) return printf("%ld\n", count_lost(strtol(argv[2], 0, 10))) < 0;
  for (long i = 0; i < kPages; ++i) (void)pages[i][1];

  if (is("crash")) {
    signal(SIGFPE, tell_and_wait), sweep_to_a_crash(pages);
  } else if (is("overflow")) {
    sweep_on_a_full_stack();
  } else if (is("steered")) {
    sweep_until_steered();
  } else if (is("jump") || is("one-shot") || is("refault")) {
    signal(SIGILL, count);
    is("one-shot") ? sysv_signal(SIGALRM, tell_and_wait) : signal(SIGALRM, is("jump") ? jump : tell_and_trap);
    if (sigsetjmp(out, 1) == 0) signal_in_sweep(SIGALRM), sweep();
  } else {
    interrupt_a_thread();
  }
  tell_and_wait(0);
}
