// Threads and processes that are made, or that end, in the less usual ways.
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include "harness/ipc.h"

enum { kStackSize = 1 << 18 };

static int set, segment;
static char* memory;

static pid_t start_clone(int (*body)(void*), int flags, void* argument) {
  char* stack = (char*)OK(mmap(NULL, kStackSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  return OK(clone(body, stack + kStackSize, flags | SIGCHLD, argument));
}

// Returns the pid of a child that has ended with status 0.
static pid_t await_success(void) {
  int status;
  pid_t child = OK(wait(&status));
  EQ(status, 0);
  return child;
}

static int read_own_semaphore(void* number) {
  for (int i = 0; i < 10000; i++) {
    if (value(set, (long)number) != (long)number) return 1;
  }
  return 0;
}

// Without CLONE_SETTLS they share even their thread-local variables.
CASE_WITHIN(clone_vm, each_gets_its_own_answers, 240) {
  set = new_set(4);
  OK(AT(0, semctl(set, 0, SETALL, (unsigned short[]){0, 1, 2, 3})));
  ON(1) {
    for (long i = 0; i < 4; i++) start_clone(read_own_semaphore, CLONE_VM, (void*)i);
    for (int i = 0; i < 4; i++) await_success();
  }
}

static int detach(void* address) { return shmdt(address); }

CASE(clone_vm, detaches_in_its_own_name) {
  segment = new_segment(PAGE);
  pid_t child = AT(1, (start_clone(detach, CLONE_VM, attach(segment, 0)), await_success()));
  EQ(attachments(segment), 0);
  EQ(stat_segment(segment).shm_lpid, child);
}

static int attach_and_store(void* unused) {
  (void)unused;
  memory = attach(segment, 0);
  return store(memory, 1) - 1;
}

CASE(clone_vm, an_attachment_outlives_its_maker) {
  segment = new_segment(PAGE);
  AT(1, (start_clone(attach_and_store, CLONE_VM, NULL), await_success()));
  EQ(attachments(segment), 1);
  ON(0) {
    char* view = attach(segment, 0);
    store(view, load(view) + 1);
  }
  EQ(AT(1, load(memory)), 2);
  pid_t parent = AT(1, (OK(shmdt(memory)), getpid()));
  EQ(attachments(segment), 1);
  EQ(stat_segment(segment).shm_lpid, parent);
}

static int pass_on(void* pair) { return sem_wait(pair) ?: sem_post((sem_t*)pair + 1); }

// Party 1 has the page mapped for writing, so a child of its can go to sleep there without a fault.
static sem_t* semaphore_pair(void) {
  sem_t* pair = (sem_t*)attach(new_segment(PAGE), 0);
  OK(AT(1, sem_init(pair, 1, 0) ?: sem_init(pair + 1, 1, 0)));
  return pair;
}

static void wake_and_hear_back(sem_t* pair) {
  usleep(200000);
  OK(AT(0, sem_post(pair) ?: sem_wait(pair + 1)));
}

CASE(clone_vm, sleeps_on_a_futex) {
  sem_t* pair = semaphore_pair();
  AT(1, start_clone(pass_on, CLONE_VM, pair));
  wake_and_hear_back(pair);
}

CASE(bare_fork, an_orphan_sleeps_on_a_futex) {
  sem_t* pair = semaphore_pair();
  ON(1) {
    if (OK(syscall(SYS_fork)) == 0) _exit(syscall(SYS_fork) == 0 ? pass_on(pair) : 0);
  }
  wake_and_hear_back(pair);
}

static int succeed(void* unused) { return unused != NULL; }

static pid_t fork_bare(int way) {
  pid_t child = OK(way == 0   ? _Fork()
                   : way == 1 ? syscall(SYS_fork)
                   : way == 2 ? syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0)
                              : start_clone(succeed, 0, NULL));
  if (child == 0) _exit(0);
  return child;
}

CASE(bare_fork, the_child_detaches_in_its_own_name) {
  segment = new_segment(PAGE);
  AT(1, attach(segment, 0));
  for (int way = 0; way < 4; way++) {
    pid_t child = AT(1, (fork_bare(way), await_success()));
    EQ(attachments(segment), 1);
    EQ(stat_segment(segment).shm_lpid, child);
  }
}

CASE(process, a_vfork_child_makes_calls) {
  set = new_set(1);
  segment = new_segment(PAGE);
  ON(1) {
    // NOLINTBEGIN(clang-analyzer-*fork, bugprone-unsafe-functions)
    if (vfork() == 0) {
      memory = shmat(segment, NULL, 0);
      _exit(SEMOP(set, {0, 1, SEM_UNDO}, {0, 1, 0}));
    }
    // NOLINTEND(clang-analyzer-*fork, bugprone-unsafe-functions)
    await_success();
  }
  EQ(value(set, 0), 1);
  EQ(attachments(segment), 1);
  OK(AT(1, shmdt(memory)));
  EQ(attachments(segment), 0);
}

HELPER(post_and_wait) { return SEMOP(argument, {1, 1, 0}) ?: SEMOP(argument, {2, -1, 0}); }

static void* hold_and_exec(void* unused) {
  OK(SEMOP(set, {0, 1, SEM_UNDO}));
  exec_helper("", "post_and_wait", set);
  return unused;
}

static int leave_it_to(void* (*body)(void*), bool main_exits) {
  pthread_t thread;
  own_path();  // /proc/self/exe goes with the main thread.
  attach(segment, 0);
  OK(SEMOP(set, {0, 1, SEM_UNDO}));
  EQ(pthread_create(&thread, NULL, body, NULL), 0);
  if (main_exits) pthread_exit(NULL);
  for (;;) pause();
}

CASE(process, exec_by_another_thread_keeps_undo_and_detaches) {
  set = new_set(3);
  segment = new_segment(PAGE);
  for (int round = 0; round < 20; round++) {
    Task task = SPAWN(1, leave_it_to(hold_and_exec, round % 2));
    OK(AT(0, SEMOP(set, {1, -1, 0})));
    EQ(value(set, 0), 2);
    EQ(attachments(segment), 0);
    OK(AT(0, SEMOP(set, {2, 1, 0})));
    EQ(reap(task), 0);
    EQ(value(set, 0), 0);
  }
}

static void* attach_and_sleep(void* unused) {
  usleep(100000);
  sem_t* pair = (sem_t*)attach(segment, 0);
  fork_and_wait();
  OK(pass_on(pair));
  _exit(unused != NULL);
}

CASE(process, segments_work_after_the_main_thread_has_left) {
  set = new_set(1);
  segment = new_segment(PAGE);
  sem_t* pair = (sem_t*)AT(0, attach(segment, 0));
  OK(AT(0, sem_init(pair, 1, 0) ?: sem_init(pair + 1, 1, 0)));
  Task task = SPAWN(1, leave_it_to(attach_and_sleep, true));
  wake_and_hear_back(pair);
  EQ(reap(task), 0);
  EQ(value(set, 0), 0);
  EQ(attachments(segment), 1);
}

static void* post_and_take(void* argument) {
  OK(SEMOP(set, {0, 1, 0}, {0, -1, 0}));
  return argument;
}

// The kernel tells the joiner by clearing a word at the top of that stack. A semop write-protects its page.
CASE(works_or_refused, a_thread_stack_in_a_segment) {
  set = new_set(1);
  memory = attach(new_segment(kStackSize), 0);
  if (me != 1) return;
  pthread_attr_t attributes;
  EQ(pthread_attr_init(&attributes) ?: pthread_attr_setstack(&attributes, memory, kStackSize), 0);
  if (OK(fork()) == 0) {
    for (int i = 0; i < 5000; i++) post_and_take(NULL);
    _exit(0);
  }
  pthread_t thread;
  for (int i = 0; i < 200 && pthread_create(&thread, &attributes, post_and_take, NULL) == 0; i++)
    EQ(pthread_join(thread, NULL), 0);
  await_success();
}

static volatile int handled;

static void count_with_a_call(int signal) { handled += post_and_take(&signal) != NULL; }

CASE(signals, an_alternate_stack_in_a_contended_segment) {
  enum { kPages = 16, kRounds = 100 };
  set = new_set(1);
  memory = attach(new_segment(kPages * PAGE), 0);
  char* done = attach(new_segment(PAGE), 0);
  if (me == 1) {
    OK(sigaltstack(&(stack_t){.ss_sp = memory, .ss_size = kPages * PAGE}, NULL));
    OK(sigaction(SIGUSR1, &(struct sigaction){.sa_handler = count_with_a_call, .sa_flags = SA_ONSTACK},
                 NULL));
    for (int round = 0; round < kRounds; round++) OK(raise(SIGUSR1));
    EQ(handled, kRounds);
    store(done, 1);
  }
  for (int i = 0; !load(done); usleep(50)) load(memory + (kPages - 1 - i++ % 4) * PAGE);
}

static atomic_bool enough;

static void* keep_calling(void* unused) {
  while (!enough) {
    char* view = attach(segment, 0);
    OK(SEMOP(set, {0, 1, SEM_UNDO}) ?: SEMOP(set, {0, -1, SEM_UNDO}) ?: shmdt(view));
  }
  return unused;
}

CASE(process, fork_while_other_threads_are_in_calls) {
  pthread_t threads[3];
  set = new_set(1);
  segment = new_segment(PAGE);
  AT(0, store(attach(segment, 0), 9));
  for (int i = 0; i < 3; i++) EQ(pthread_create(&threads[i], NULL, keep_calling, NULL), 0);
  for (int round = 0; round < 50; round++) {
    if (OK(fork()) == 0) _exit(SEMOP(set, {0, 1, SEM_UNDO}) != 0 || load(attach(segment, 0)) != 9);
    await_success();
  }
  enough = true;
  for (int i = 0; i < 3; i++) EQ(pthread_join(threads[i], NULL), 0);
  meet();
  EQ(value(set, 0), 0);
  EQ(attachments(segment), 1);
}

static int work_without(int resource) {
  OK(setrlimit(resource, &(struct rlimit){0}) ?: setuid(kAlice));
  char* view = attach(segment, 0);
  store(view, 1);
  return SEMOP(set, {0, -1, 0}) ?: shmdt(view);
}

CASE(process, calls_need_none_of_these_resources) {
  static const int kResources[] = {RLIMIT_SIGPENDING, RLIMIT_FSIZE, RLIMIT_NPROC, RLIMIT_MEMLOCK};
  set = new_set(1);
  segment = new_segment(PAGE);
  for (int i = 0; i < 4; i++) {
    Task task = SLEEPER(1, set, work_without(kResources[i]));
    OK(AT(0, SEMOP(set, {0, 1, 0})));
    EQ(join(task), 0);
  }
}
