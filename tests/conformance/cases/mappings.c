// Attachments in unusual processes, and under unusual changes.
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include "harness/ipc.h"

CASE(mappings, child_killed_at_birth) {
  int segment = new_segment(PAGE);
  attach(segment, 0);
  ON(1) for (int round = 0; round < 50; round++) {
    pid_t child = OK(round % 2 ? fork() : _Fork());
    if (child == 0) _exit(pause());
    OK(kill(child, SIGKILL));
    OK(waitpid(child, NULL, 0));
    EQ(attachments(segment), kParties);
  }
}

CASE(mappings, dontfork_of_a_part) {
  int segment = new_segment(5 * PAGE);
  char* memory = attach(segment, 0);
  ON(1) {
    memset(memory, 1, 5 * PAGE);
    OK(madvise(memory + PAGE, 2 * PAGE, MADV_DONTFORK));
  }
  EQ(attachments(segment), kParties + 2);
  EQ(join(SPAWN(1, (store(memory + 4 * PAGE, 2), attachments(segment)))), kParties + 4);
  EQ(FATAL_SIGNAL(1, load(memory + 2 * PAGE)), SIGSEGV);
  EQ(load(memory + 4 * PAGE), 2);
}

CASE(mappings, second_view_by_mremap) {
  int segment = new_segment(3 * PAGE);
  char* memory = attach(segment, 0);
  char* view = (char*)OK(mremap(memory + PAGE, 0, 2 * PAGE, MREMAP_MAYMOVE));
  for (int party = 0; party < kParties; party++) {
    AT(party, store(view + PAGE, party + 1));
    CHECK(load(memory + 2 * PAGE) == party + 1 && load(view + PAGE) == party + 1);
  }
  EQ(attachments(segment), 2 * kParties);
}

CASE(mappings, shrunk_and_grown_in_place) {
  char* memory = attach(new_segment(4 * PAGE), 0);
  EQ(mremap(memory, 4 * PAGE, PAGE, 0), memory);
  EQ(mremap(memory, PAGE, 4 * PAGE, 0), memory);
  AT(1, store(memory + 3 * PAGE, 8));
  EQ(load(memory + 3 * PAGE), 8);
  OK(shmdt(memory));
  FAILS(msync(memory + 3 * PAGE, PAGE, MS_ASYNC), ENOMEM);
}

CASE(mappings, many) {
  enum { kViews = 400 };
  int segment = new_segment(PAGE);
  char* views[kViews];
  for (int i = 0; i < kViews; i++) views[i] = attach(segment, i % 2 ? SHM_RDONLY : 0);
  AT(1, store(views[0], 3));
  EQ(attachments(segment), kViews * kParties);
  meet();
  for (int i = 0; i < kViews; i++) {
    char* view = views[i * 7 % kViews];
    EQ(load(view), 3);
    OK(shmdt(view));
  }
  meet();
  EQ(attachments(segment), 0);
}

static int use_and_detach(char* memory) {
  OK(fork_and_wait());
  OK(mprotect(memory, PAGE, PROT_READ));
  store(memory + PAGE, 4);
  return shmdt(memory);
}

static int use_up_descriptors(void) { return setrlimit(RLIMIT_NOFILE, &(struct rlimit){0, 0}); }

CASE(mappings, no_descriptors_left) {
  char* memory = attach(new_segment(2 * PAGE), 0);
  EQ(join(SPAWN(1, (OK(use_up_descriptors()), use_and_detach(memory)))), 0);
  EQ(load(memory + PAGE), 4);
}

CASE(mappings, after_chroot) {
  char* memory = attach(new_segment(2 * PAGE), 0);
  EQ(join(SPAWN(1, (OK(chroot("/usr/share")), use_and_detach(memory)))), 0);
  EQ(load(memory + PAGE), 4);
}

static long read_into_new_attachment(int segment) {
  int ends[2];
  OK(pipe(ends));
  OK(write(ends[1], "u", 1));
  OK(setgid(kBob));
  OK(setuid(kBob));
  return read(ends[0], attach(segment, 0), 1);
}

CASE(mappings, ordinary_user_reads_into_a_segment) {
  int segment = new_segment(PAGE);
  EQ(join(SPAWN(1, read_into_new_attachment(segment))), 1);
  EQ(load(attach(segment, 0)), 'u');
}

CASE(mappings, read_only_view_cannot_remove_pages) {
  int segment = new_segment(PAGE);
  AT(0, store(attach(segment, 0), 5));
  char* view = attach(segment, SHM_RDONLY);
  FAILS(madvise(view, PAGE, MADV_REMOVE), EACCES);
  FAILS(syscall(SYS_mprotect, view, PAGE, PROT_WRITE), EACCES);
  EQ(load(view), 5);
}

CASE(mappings, everything_locked) {
  char* memory = attach(new_segment(4 * PAGE), 0);
  AT(0, store(memory + PAGE, 5));
  OK(AT(1, mlockall(MCL_CURRENT | MCL_FUTURE)));
  EQ(AT(2, store(memory + PAGE, load(memory + PAGE) + 1)), 6);
  EQ(load(memory + PAGE), 6);
  OK(shmdt(memory));
}

CASE(mappings, a_failed_attach_leaves_no_trace) {
  int segment = new_segment(PAGE);
  char* taken = mmap(NULL, PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  FAILS(AT(1, shmat(segment, taken, 0)), EINVAL);
  struct shmid_ds status = stat_segment(segment);
  CHECK(status.shm_lpid == 0 && status.shm_atime == 0 && status.shm_dtime == 0 && status.shm_nattch == 0);
  const pid_t attacher = AT(2, (attach(segment, 0), getpid()));
  FAILS(AT(1, shmat(segment, taken, 0)), EINVAL);
  status = stat_segment(segment);
  CHECK(status.shm_lpid == attacher && status.shm_dtime == 0 && status.shm_nattch == 1);
}
