// Calls that bypass the C library's wrappers, and the views of IPC outside the twelve calls.
#include <sched.h>
#include <stdio.h>
#include <sys/syscall.h>

#include "harness/ipc.h"

typedef long (*Gate)(long number, long a, long b, long c, long d, long e);

static long through_syscall(long number, long a, long b, long c, long d, long e) {
  return syscall(number, a, b, c, d, e);
}

static long through_instruction(long number, long a, long b, long c, long d, long e) {
  register long fourth __asm__("r10") = d;
  register long fifth __asm__("r8") = e;
  long result;
  __asm__ volatile("syscall"
                   : "=a"(result)
                   : "a"(number), "D"(a), "S"(b), "d"(c), "r"(fourth), "r"(fifth)
                   : "rcx", "r11", "memory");
  if (result >= 0) return result;
  errno = (int)-result;
  return -1;
}

// Party 1 goes through the gate, and the others see the effects through the wrappers.
static void check_sets(Gate gate) {
  int set = OK(AT(0, get_set(key(0), 1, kCreate)));
  struct sembuf take = {0, -1, SEM_UNDO};
  EQ(AT(1, gate(SYS_semget, key(0), 0, 0, 0, 0)), set);
  FAILS(AT(1, gate(SYS_semtimedop, set, (long)&take, 1, (long)&(struct timespec){0, 1000}, 0)), EAGAIN);
  on_signal(SIGUSR1, do_nothing);
  Task task = SLEEPER(1, set, gate(SYS_semop, set, (long)&take, 1, 0, 0));
  signal_task(task, SIGUSR1);
  FAILS(join(task), EINTR);
  task = SLEEPER(1, set, gate(SYS_semop, set, (long)&take, 1, 0, 0));
  OK(AT(2, SEMOP(set, {0, 3})));
  EQ(join(task), 0);
  EQ(gate(SYS_semctl, set, 0, GETVAL, 0, 0), 3);
}

static void check_queues(Gate gate) {
  int queue = OK(AT(1, remove_later(remove_queue, gate(SYS_msgget, key(0), kCreate, 0, 0, 0))));
  EQ(msgget(key(0), 0), queue);
  Task task = SPAWN(1, (OK(gate(SYS_msgrcv, queue, (long)&received, 9, 4, 0)), received.type++,
                        gate(SYS_msgsnd, queue, (long)&received, 0, 0, 0)));
  OK(AT(2, send_message(queue, 4, 9, 0)));
  EQ(AT(0, receive_type(queue, 5, 0)), 5);
  EQ(join(task), 0);
  OK(AT(1, gate(SYS_msgctl, queue, IPC_RMID, 0, 0, 0)));
  FAILS(msgget(key(0), 0), ENOENT);
}

static void check_segments(Gate gate) {
  int segment = OK(AT(0, get_segment(key(0), PAGE, kCreate)));
  EQ(AT(1, gate(SYS_shmget, key(0), 0, 0, 0, 0)), segment);
  char* memory = me == 1 ? (char*)OK(gate(SYS_shmat, segment, 0, 0, 0, 0)) : attach(segment, 0);
  AT(2, store(memory, 7));
  AT(1, store(memory, load(memory) + 1));
  EQ(load(memory), 8);
  OK(AT(1, gate(SYS_shmdt, (long)memory, 0, 0, 0, 0)));
  struct shmid_ds status = {0};
  EQ(AT(1, (OK(gate(SYS_shmctl, segment, IPC_STAT, (long)&status, 0, 0)), status.shm_nattch)), 2);
}

CASE(syscall, sets) { check_sets(through_syscall); }
CASE(syscall, queues) { check_queues(through_syscall); }
CASE(syscall, segments) { check_segments(through_syscall); }
CASE(inline, sets) { check_sets(through_instruction); }
CASE(inline, queues) { check_queues(through_instruction); }
CASE(inline, segments) { check_segments(through_instruction); }

// In these, the inline call is the first that its process makes.
CASE(inline, mprotect_splits) {
  int segment = new_segment(3 * PAGE);
  ON(1) OK(through_instruction(SYS_mprotect, (long)attach(segment, 0) + PAGE, PAGE, PROT_READ, 0, 0));
  EQ(attachments(segment), 3);
}

CASE(inline, mprotect_of_a_read_only_attachment) {
  char* memory = attach(new_segment(PAGE), SHM_RDONLY);
  FAILS(through_instruction(SYS_mprotect, (long)memory, PAGE, PROT_READ | PROT_WRITE, 0, 0), EACCES);
}

CASE(inline, madvise_removes) {
  char* memory = attach(new_segment(PAGE), 0);
  AT(0, store(memory, 5));
  OK(AT(1, through_instruction(SYS_madvise, (long)memory, PAGE, MADV_REMOVE, 0, 0)));
  EQ(load(memory), 0);
}

HELPER(report_and_stay) {
  OK(write(argument, "", 1));
  return pause();
}

static long attach_and_exec(int segment, int report) {
  char number[16];
  snprintf(number, sizeof number, "%d", report);
  attach(segment, 0);
  const char* words[] = {own_path(), "--helper", "report_and_stay", number, NULL};
  return through_instruction(SYS_execve, (long)own_path(), (long)words, (long)environ, 0, 0);
}

CASE(inline, execve_detaches) {
  int segment = new_segment(PAGE), report[2];
  OK(pipe(report));
  for (int round = 0; round < 10; round++) {
    Task task = SPAWN(1, attach_and_exec(segment, report[1]));
    EQ(AT(1, (OK(read(report[0], &(char){0}, 1)), attachments(segment))), 0);
    kill_task(task);
  }
}

static long post_in_inline_clone(int set) {
  const long child = OK(through_instruction(SYS_clone, CLONE_SYSVSEM | SIGCHLD, 0, 0, 0, 0));
  if (child == 0) _exit(SEMOP(set, {0, 1, SEM_UNDO}));
  return waitpid(child, NULL, 0);
}

CASE(inline, clone_shares_undo) {
  int set = new_set(1);
  Task holder = HOLDER(1, post_in_inline_clone(set));
  EQ(value(set, 0), 1);
  kill_task(holder);
  EQ(value(set, 0), 0);
}

HELPER(serve_one_request) {
  int set = OK(semget(argument, 0, 0)), queue = OK(msgget(argument, 0));
  char* memory = attach(OK(shmget(argument, 0, 0)), 0);
  OK(SEMOP(set, {0, -1, SEM_UNDO}));
  store(memory + 1, load(memory) + OK(receive_type(queue, 0, 0)));
  return send_message(queue, 9, 100, 0);
}

// conformance-static runs the whole suite as a static program; this is the short form.
CASE(static, all_three_kinds) {
  int set = OK(get_set(key(0), 1, kCreate)), queue = OK(get_queue(key(0), kCreate));
  int segment = OK(get_segment(key(0), PAGE, kCreate));
  Task task = SLEEPER(1, set, exec_helper("-static", "serve_one_request", key(0)));
  char* memory = attach(segment, 0);
  OK(AT(2, (store(memory, 20), OK(SEMOP(set, {0, 1})), send_message(queue, 3, 0, 0))));
  EQ(reap(task), 0);
  EQ(AT(0, receive(queue, 9, 100, IPC_NOWAIT)), 100);
  CHECK(load(memory + 1) == 23 && value(set, 0) == 1 && attachments(segment) == kParties);
}

// Whether the output of a shell command has the text that `format` makes of `number`.
static bool prints(const char* command, const char* format, int number) {
  char wanted[64], line[512];
  snprintf(wanted, sizeof wanted, format, number);
  FILE* output = popen(command, "re");
  CHECK(output);
  bool found = false;
  while (fgets(line, sizeof line, output)) found |= strstr(line, wanted) != NULL;
  EQ(pclose(output), 0);
  return found;
}

CASE(tools, ipcs_and_ipcrm) {
  OK(AT(0, get_set(key(0), 1, kCreate)));
  OK(AT(1, get_queue(key(1), kCreate)));
  OK(AT(2, get_segment(key(2), 1, kCreate)));
  CHECK(prints("ipcs -s", "0x%08x", key(0)));
  CHECK(prints("ipcs -q", "0x%08x", key(1)));
  CHECK(prints("ipcs -m", "0x%08x", key(2)));
  char command[128];
  snprintf(command, sizeof command, "ipcrm -S %d -Q %d -M %d", key(0), key(1), key(2));
  EQ(AT(1, system(command)), 0);
  FAILS(semget(key(0), 0, 0), ENOENT);
  FAILS(msgget(key(1), 0), ENOENT);
  FAILS(shmget(key(2), 0, 0), ENOENT);
}

CASE(tools, ipcs_lists_what_its_user_cannot_read) {
  OK(AT(0, get_set(key(0), 1, IPC_CREAT | 0600)));
  OK(AT(1, get_queue(key(1), IPC_CREAT | 0600)));
  OK(AT(2, get_segment(key(2), 1, IPC_CREAT | 0600)));
  CHECK(prints("setpriv --reuid=61001 --regid=61001 --clear-groups ipcs", "0x%08x", key(me)));
}

CASE(tools, ipcs_shows_limits) {
  CHECK(prints("LC_ALL=C ipcs -l", "max size of message (bytes) = %d", kMaxText));
  CHECK(prints("LC_ALL=C ipcs -l", "max ops per semop call = %d", 500));
}

CASE(tools, maps_name_the_key) {
  attach(OK(get_segment(key(0), PAGE, kCreate)), 0);
  char command[64], process[16] = {0};
  OK(readlink("/proc/self", process, sizeof process - 1));
  snprintf(command, sizeof command, "cat /proc/%s/maps", process);
  CHECK(prints(command, "SYSV%08x", key(0)));
}

CASE(tools, ftok_agrees) {
  key_t mine = ftok(own_path(), 'k');
  EQ(AT(0, mine), mine);
  EQ(mine >> 24, 'k');
  FAILS(ftok("/no/such/file", 'k'), ENOENT);
}

CASE(tools, ipcmk) {
  int id = 0;
  ON(1) {
    char line[128];
    FILE* output = popen("ipcmk -S 7", "re");
    CHECK(output && fgets(line, sizeof line, output) && strchr(line, ':'));
    id = remove_later(remove_set, atoi(strchr(line, ':') + 1));
    EQ(pclose(output), 0);
  }
  EQ(stat_set(AT(1, id)).sem_nsems, 7);
}
