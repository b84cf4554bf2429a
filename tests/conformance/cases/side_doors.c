// The rarer functions that act on a segment or a pid, and the rarer ways to find libc's functions.
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <linux/mempolicy.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/auxv.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "harness/ipc.h"

enum { kHoleSize = 64 << 20 };

// Party 1 attaches a segment of three pages, and gets the middle one.
static char* middle_page(int segment) { return (char*)AT(1, attach(segment, 0)) + PAGE; }

CASE(splits, by_access_pattern) {
  int segment = new_segment(3 * PAGE);
  char* middle = middle_page(segment);
  OK(AT(1, madvise(middle, PAGE, MADV_NORMAL)));
  EQ(attachments(segment), 1);
  OK(AT(1, madvise(middle, PAGE, MADV_RANDOM)));
  EQ(attachments(segment), 3);
}

CASE(splits, by_posix_madvise) {
  int segment = new_segment(3 * PAGE);
  char* middle = middle_page(segment);
  EQ(AT(1, posix_madvise(middle, PAGE, POSIX_MADV_SEQUENTIAL)), 0);
  EQ(attachments(segment), 3);
  EQ(AT(1, posix_madvise(middle + 1, PAGE, POSIX_MADV_SEQUENTIAL)), EINVAL);
}

CASE(splits, by_mlock2) {
  int segment = new_segment(3 * PAGE);
  char* middle = middle_page(segment);
  OK(AT(1, mlock2(middle, PAGE, MLOCK_ONFAULT)));
  EQ(attachments(segment), 3);
}

CASE(splits, by_mbind) {
  int segment = new_segment(3 * PAGE);
  char* middle = middle_page(segment);
  unsigned long first_node = 1;
  if (AT(1, syscall(SYS_mbind, middle, PAGE, MPOL_BIND, &first_node, 64, 0)) < 0) skip("mbind is refused");
  EQ(attachments(segment), 3);
}

CASE(works_or_refused, remap_file_pages) {
  char* memory = attach(new_segment(4 * PAGE), 0);
  AT(0, store(memory + 3 * PAGE, 3));
  if (AT(1, remap_file_pages(memory, PAGE, 0, 3, 0)) == 0) EQ(AT(1, load(memory)), 3);
  EQ(load(memory + 3 * PAGE), 3);
}

CASE(mappings, both_views_of_mremap_dontunmap_follow) {
  int segment = new_segment(PAGE);
  char* memory = attach(segment, 0);
  load(memory);
  char* second = (char*)OK(AT(1, mremap(memory, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_DONTUNMAP, NULL)));
  EQ(attachments(segment), 4);
  AT(0, store(memory, 1));
  EQ(AT(1, load(memory) + load(second)), 2);
  AT(1, store(second, 2));
  EQ(load(memory), 2);
}

// In a new program, so that this is its first call.
HELPER(attach_in_a_hole) {
  char* hole = mmap(NULL, kHoleSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return munmap(hole, kHoleSize) != 0 || ftok("/", 1) == -1 || shmat(argument, hole, 0) != hole;
}

// A stray mapping may fit above the hole, which is aligned to a huge page, so one try proves little.
CASE(mappings, an_address_that_was_just_free) {
  int segment = new_segment(kHoleSize);
  for (int round = 0; round < 30; round++)
    EQ(reap(SPAWN(1, exec_helper("", "attach_in_a_hole", segment))), 0);
}

CASE(mappings, advice_keeps_every_view_coherent) {
  enum { kPages = 64 };
  static const int kAdvice[] = {MADV_POPULATE_READ, MADV_POPULATE_WRITE, MADV_WILLNEED, MADV_PAGEOUT,
                                MADV_COLD,          MADV_HUGEPAGE,       MADV_DONTDUMP};
  int segment = new_segment(kPages * PAGE);
  char* views[] = {attach(segment, 0), attach(segment, SHM_RDONLY)};
  for (int round = 0; round < (int)(sizeof kAdvice / sizeof *kAdvice); round++) {
    AT(round % kParties, memset(views[0], round + 1, kPages * PAGE));
    for (int i = 0; i < 2; i++) {
      madvise(views[i], kPages * PAGE, kAdvice[round]);
      OK(msync(views[i], kPages * PAGE, MS_SYNC | MS_INVALIDATE));
      for (int page = 0; page < kPages; page++) EQ(load(views[i] + page * PAGE), round + 1);
    }
  }
}

// The others keep taking both pages, to write bytes that the transfers leave alone.
CASE(memory, scattered_transfers_on_contended_pages) {
  enum { kPart = 3000, kSize = 2 * kPart };
  char *memory = attach(new_segment(2 * PAGE), 0), *done = attach(new_segment(PAGE), 0);
  struct iovec parts[] = {{memory + 100, kPart}, {memory + PAGE + 100, kPart}};
  int sockets[2], ends[2];
  OK(socketpair(AF_UNIX, SOCK_DGRAM, 0, sockets) ?: pipe(ends));
  for (int round = 0; me == 1 && round < 60; round++) {
    char sent[kSize], back[kSize];
    memset(sent, round, kSize);
    EQ(write(round % 3 == 0 ? sockets[1] : ends[1], sent, kSize), kSize);
    EQ(round % 3 == 0   ? recvmsg(sockets[0], &(struct msghdr){.msg_iov = parts, .msg_iovlen = 2}, 0)
       : round % 3 == 1 ? readv(ends[0], parts, 2)
                        : vmsplice(ends[0], parts, 2, 0),
       kSize);
    usleep(300);
    EQ(round % 2 == 0 ? writev(ends[1], parts, 2) : vmsplice(ends[1], parts, 2, 0), kSize);
    EQ(read(ends[0], back, kSize), kSize);
    CHECK(memcmp(sent, back, kSize) == 0);
  }
  if (me == 1) store(done, 1);
  for (; !load(done); usleep(50)) store(memory + me, store(memory + PAGE + me, 1));
}

CASE(memory, a_result_overwrites_its_buffer_with_nothing_else) {
  int set = new_set(1);
  char* memory = attach(new_segment(PAGE), 0);
  OK(AT(0, set_value(set, 0, 1) ?: semctl(set, 0, GETALL, memory)));
  if (me != 1) return;
  if (OK(fork()) == 0) {
    for (int i = 0; i < 3000; i++) OK(semctl(set, 0, GETALL, memory));
    _exit(store(memory + 100, 1));
  }
  while (!load(memory + 100)) EQ(load(memory), 1);
}

static int lock_within_eight_pages(int five, int four, int three) {
  OK(setrlimit(RLIMIT_MEMLOCK, &(struct rlimit){8 * PAGE, 8 * PAGE}) ?: setuid(kCarol));
  OK(shmctl(five, SHM_LOCK, NULL));
  FAILS(shmctl(four, SHM_LOCK, NULL), ENOMEM);
  OK(shmctl(three, SHM_LOCK, NULL));
  OK(shmctl(five, SHM_LOCK, NULL));
  OK(shmctl(five, SHM_UNLOCK, NULL));
  OK(shmctl(four, SHM_LOCK, NULL));
  return shmctl(four, SHM_UNLOCK, NULL) ?: shmctl(three, SHM_UNLOCK, NULL);
}

static int segment_of_carol(size_t size) { return OK(AS(0, kCarol, get_segment(IPC_PRIVATE, size, 0600))); }

CASE(segments, locks_add_up_to_the_limit) {
  int five = segment_of_carol(5 * PAGE), four = segment_of_carol(3 * PAGE + 1),
      three = segment_of_carol(3 * PAGE);
  EQ(join(SPAWN(1, lock_within_eight_pages(five, four, three))), 0);
}

static int signal_once_locked(int segment) {
  while ((stat_segment(segment).shm_perm.mode & SHM_LOCKED) == 0) usleep(500);
  return kill(getppid(), SIGUSR1);
}

static int lock_at_the_signal(int gate, int segment, bool is_disturbed) {
  on_signal(SIGUSR1, do_nothing);
  OK(setrlimit(RLIMIT_MEMLOCK, &(struct rlimit){8 * PAGE, 8 * PAGE}) ?: setuid(kCarol));
  OK(dup2(OK(memfd_create("messages", 0)), STDERR_FILENO));
  const pid_t watcher = is_disturbed ? OK(fork()) : -1;
  if (watcher == 0) _exit(signal_once_locked(segment));
  OK(SEMOP(gate, {0, -1}));
  OK(SEMOP(gate, {0, 0}));
  const int error = shmctl(segment, SHM_LOCK, NULL) == 0 ? 0 : errno;
  if (is_disturbed) OK(kill(watcher, SIGKILL) ?: waitpid(watcher, NULL, 0));
  return error;
}

static void race_two_locks(bool is_disturbed) {
  int gate = OK(AS(0, kCarol, semget(IPC_PRIVATE, 1, 0600)));
  int segments[] = {segment_of_carol(5 * PAGE), segment_of_carol(5 * PAGE)};
  for (int round = 0; round < 10; round++) {
    OK(AT(0, shmctl(segments[0], SHM_UNLOCK, NULL) ?: shmctl(segments[1], SHM_UNLOCK, NULL) ?: set_value(gate, 0, 2)));
    Task tasks[] = {SPAWN(1, lock_at_the_signal(gate, segments[0], is_disturbed)),
                    SPAWN(2, lock_at_the_signal(gate, segments[1], is_disturbed))};
    long errors[] = {join(tasks[0]), join(tasks[1])};
    EQ(errors[0] + errors[1], ENOMEM);
    for (int i = 0; i < 2; i++)
      EQ(AT(0, stat_segment(segments[i]).shm_perm.mode & SHM_LOCKED), errors[i] == 0 ? SHM_LOCKED : 0);
  }
  OK(AT(0, semctl(gate, 0, IPC_RMID)));
}

CASE(segments, one_of_two_locks_at_once_passes_the_limit) { race_two_locks(false); }

CASE_WITHIN(segments, a_handler_leaves_the_loser_of_two_locks_unlocked, 300) { race_two_locks(true); }

// Returns whether kill found the process, or said why it could not look.
static bool probe_without_descriptors(pid_t pid) {
  int messages = OK(memfd_create("messages", 0));
  if (OK(fork()) == 0) {
    OK(dup2(messages, STDERR_FILENO));
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){0}));
    _exit(kill(pid, 0) != 0 && lseek(messages, 0, SEEK_END) == 0);
  }
  int status;
  OK(wait(&status));
  return status == 0;
}

CASE(works_or_refused, kill_without_descriptors) {
  pid_t elsewhere = AT(0, getpid());
  CHECK(AT(1, probe_without_descriptors(elsewhere)));
}

CASE(works_or_refused, the_group_and_session_of_a_process) {
  Task task = HOLDER(1, setsid());
  CHECK(getpgid(task.pid) == task.pid || errno == EPERM);
  CHECK(getsid(task.pid) == task.pid || errno == EPERM);
  kill_task(task);
  FAILS(getpgid(task.pid), ESRCH);
  FAILS(getsid(task.pid), ESRCH);
}

CASE(tools, fopen_of_no_path) {
  CHECK(fopen(getenv("NO_SUCH_VARIABLE"), "r") == NULL);  // NOLINT(clang-analyzer-*)
  EQ(errno, EFAULT);
}

// A write to a stand-in would succeed, and change no limit.
CASE(works_or_refused, changing_a_limit) {
  int limit = open("/proc/sys/kernel/msgmni", O_WRONLY);
  struct statfs place;
  CHECK(limit < 0 || (fstatfs(limit, &place) == 0 && place.f_type == PROC_SUPER_MAGIC));
}

// As Python's ctypes finds a function, and as a library opened with RTLD_DEEPBIND does.
#define FROM_LIBC(name) ((typeof(&(name)))from_libc(#name))

#pragma weak dlopen  // The linker warns of it in a static program.

static void* from_libc(const char* name) {
  if (getauxval(AT_BASE) == 0) skip("a static program has no libc to open");
  return dlsym(dlopen("libc.so.6", RTLD_NOW), name);
}

// The loader must see who really called dlopen. That file is there, but is no library.
CASE(from_libc, dlopen_expands_the_callers_origin) {
  CHECK(FROM_LIBC(dlopen)("$ORIGIN/bystander-static", RTLD_NOW) == NULL);
  CHECK(strstr(dlerror(), "No such file") == NULL);
}

CASE(from_libc, ftok) {
  key_t expected = AT(0, ftok(own_path(), 'k'));
  EQ(FROM_LIBC(ftok)(own_path(), 'k'), expected);
}

CASE(from_libc, mprotect) {
  int segment = new_segment(3 * PAGE);
  typeof(&mprotect) protect = FROM_LIBC(mprotect);
  char* middle = middle_page(segment);
  OK(AT(1, protect(middle, PAGE, PROT_READ)));
  EQ(attachments(segment), 3);
  FAILS(AT(1, protect(attach(segment, SHM_RDONLY), PAGE, PROT_WRITE)), EACCES);
}

// pthread_mutexattr_setrobust, as Red Hat's compilers make it for a static program.
int set_robust_of_red_hat(pthread_mutexattr_t* attributes, int robustness);
__asm__(
    ".pushsection .text\n set_robust_of_red_hat: cmp $1, %esi\n jne 1f\n orl $0x40000000, (%rdi)\n"
    "xor %eax, %eax\n ret\n 1: mov $22, %eax\n ret\n .popsection");

static void check_robust(typeof(&pthread_mutexattr_setrobust) set_robust, typeof(&pthread_mutex_init) init) {
  char* memory = attach(new_segment(PAGE), 0);
  pthread_mutex_t* mutex = (pthread_mutex_t*)memory;
  pthread_mutexattr_t attributes;
  EQ(pthread_mutexattr_init(&attributes) ?: pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED),
     0);
  if (AT(0, set_robust(&attributes, PTHREAD_MUTEX_ROBUST) ?: init(mutex, &attributes)) != 0) return;
  Task owner = HOLDER(1, -pthread_mutex_lock(mutex));
  AT(2, store(memory + PAGE - 1, 1));  // Takes the page away from the owner's node.
  kill_task(owner);
  EQ(AT(0, pthread_mutex_trylock(mutex)), EOWNERDEAD);
}

CASE(works_or_refused, a_robust_mutex_from_libc) {
  check_robust(pthread_mutexattr_setrobust, FROM_LIBC(pthread_mutex_init));
}

CASE(works_or_refused, a_robust_mutex_of_another_glibc) {
  check_robust(set_robust_of_red_hat, pthread_mutex_init);
}

CASE(mappings, a_locked_view_cannot_remove_pages) {
  char* memory = attach(new_segment(PAGE), 0);
  AT(0, store(memory, 1));
  OK(mlock(memory, PAGE));
  FAILS(madvise(memory, PAGE, MADV_REMOVE), EINVAL);
  EQ(load(memory), 1);
}
