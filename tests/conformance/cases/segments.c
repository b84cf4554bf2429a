// Creating, attaching, counting and removing segments.
#include <pthread.h>
#include <stdio.h>
#include <sys/resource.h>

#include "harness/ipc.h"

// A free range, with a reserved page on each side so that nothing grows into it.
static char* free_range(long pages) {
  char* range = (char*)OK(mmap(NULL, (pages + 2) * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  OK(munmap(range + PAGE, pages * PAGE));
  return range + PAGE;
}

static bool mapped(char* page) { return msync(page, PAGE, MS_ASYNC) == 0; }

CASE(segments, zeroed_and_shared_to_the_end_of_the_page) {
  int segment = new_segment(PAGE + 10);
  char* memory = attach(segment, 0);
  EQ(stat_segment(segment).shm_segsz, PAGE + 10);
  for (int i = 0; i < 2 * PAGE; i++) EQ(load(memory + i), 0);
  for (int party = 0; party < kParties; party++) {
    AT(party, store(memory + 2 * PAGE - 1, party + 1));
    EQ(load(memory + 2 * PAGE - 1), party + 1);
  }
}

CASE(segments, status) {
  int segment = new_segment(1);
  struct shmid_ds status = stat_segment(segment);
  CHECK(!status.shm_atime && !status.shm_dtime && !status.shm_lpid && recent(status.shm_ctime));
  EQ(status.shm_cpid, AT(0, getpid()));
  char* memory = (char*)AT(1, attach(segment, 0));
  status = stat_segment(segment);
  CHECK(recent(status.shm_atime) && !status.shm_dtime && status.shm_nattch == 1);
  EQ(status.shm_lpid, AT(1, getpid()));
  OK(AT(1, shmdt(memory)));
  CHECK(recent(stat_segment(segment).shm_dtime) && attachments(segment) == 0);
}

CASE(segments, data_outlives_its_writer) {
  int segment = new_segment(PAGE);
  kill_task(HOLDER(1, store(attach(segment, 0), 9)));
  EQ(load(attach(segment, 0)), 9);
}

CASE(segments, terabyte_comes_lazily) {
  const size_t size = 1UL << 40;
  char* memory = attach(OK(AT(0, get_segment(IPC_PRIVATE, size, 0600 | SHM_NORESERVE))), 0);
  AT(1, store(memory + size - 1, 7));
  CHECK(load(memory + size - 1) == 7 && load(memory + size / 2) == 0);
}

CASE(segments, no_huge_pages) {
  FILE* pool = fopen("/proc/sys/vm/nr_hugepages", "re");
  if (!pool || fgetc(pool) != '0') skip("needs an empty pool of huge pages");
  fclose(pool);
  FAILS(get_segment(IPC_PRIVATE, 2 << 20, 0600 | SHM_HUGETLB), ENOMEM);
}

CASE(segments, removal_waits_for_the_last_detach) {
  int segment = OK(AT(0, get_segment(key(0), PAGE, kCreate)));
  Task holder = HOLDER(1, store(attach(segment, 0), 5));
  OK(AT(0, shmctl(segment, SHM_LOCK, NULL)));
  OK(AT(2, remove_segment(segment)));
  FAILS(shmget(key(0), 0, 0), ENOENT);
  OK(AT(2, shmctl(segment, IPC_SET, &(struct shmid_ds){.shm_perm.mode = 0640})));
  OK(remove_segment(segment));
  EQ(stat_segment(segment).shm_perm.__key, 0);
  EQ(stat_segment(segment).shm_perm.mode, 0640 | SHM_DEST | SHM_LOCKED);
  EQ(load(attach(OK(get_segment(key(0), PAGE, kCreate)), 0)), 0);
  char* memory = attach(segment, 0);
  kill_task(holder);
  EQ(load(memory), 5);
  OK(shmdt(memory));
  meet();
  FAILS(shmat(segment, NULL, 0), EINVAL);
}

CASE(segments, views_alias_and_count) {
  int segment = new_segment(PAGE);
  char *first = attach(segment, 0), *second = attach(segment, SHM_RDONLY);
  EQ(load(second), 0);
  AT(1, store(first, 3));
  EQ(load(second), 3);
  EQ(attachments(segment), 2 * kParties);
  OK(AT(2, munmap(first, PAGE)));
  EQ(attachments(segment), 2 * kParties - 1);
}

CASE(segments, pieces_count) {
  int segment = new_segment(3 * PAGE);
  char* memory = (char*)AT(1, attach(segment, 0));
  OK(AT(1, mprotect(memory + PAGE, PAGE, PROT_READ)));
  EQ(attachments(segment), 3);
  OK(AT(1, munmap(memory + PAGE, PAGE)));
  EQ(attachments(segment), 2);
  OK(AT(1, shmdt(memory)));
  EQ(attachments(segment), 0);
}

CASE(segments, fork_and_exit_leave_marks) {
  int segment = new_segment(PAGE);
  pid_t parent = AT(1, (attach(segment, 0), getpid()));
  AT(2, attach(segment, 0));
  time_t attached = stat_segment(segment).shm_atime;
  await_second_after(attached);
  Task child = SPAWN(1, hold());
  struct shmid_ds status = stat_segment(segment);
  CHECK(status.shm_nattch == 3 && status.shm_lpid == parent && status.shm_atime > attached &&
        !status.shm_dtime);
  kill_task(child);
  status = stat_segment(segment);
  CHECK(status.shm_nattch == 2 && status.shm_lpid == child.pid && recent(status.shm_dtime));
}

CASE(segments, dontfork) {
  int segment = new_segment(PAGE);
  OK(AT(1, madvise(attach(segment, 0), PAGE, MADV_DONTFORK)));
  EQ(join(SPAWN(1, attachments(segment))), 1);
}

CASE(segments, chosen_address) {
  int segment = new_segment(PAGE), other = new_segment(PAGE);
  OK(shmdt(attach(segment, 0)));
  char* place = free_range(1);
  FAILS(shmat(segment, place + 1, 0), EINVAL);
  EQ(shmat(segment, place + 1, SHM_RND), place);
  FAILS(shmat(other, place, 0), EINVAL);
  EQ(shmat(other, place, SHM_REMAP), place);
  FAILS(shmat(other, NULL, SHM_REMAP), EINVAL);
  FAILS(shmat(other, (void*)1, SHM_REMAP | SHM_RND), EINVAL);
  meet();
  EQ(attachments(segment), 0);
  EQ(attachments(other), kParties);
}

CASE(segments, attach_error_order) {
  int segment = OK(AT(0, get_segment(IPC_PRIVATE, 1, 0600))), dead = dead_segment();
  char* taken = attach(segment, 0);
  act_as(kBob, kBob);
  FAILS(shmat(segment, taken + 1, 0), EINVAL);
  FAILS(shmat(dead, NULL, 0), EINVAL);
  FAILS(shmat(-1, NULL, 0), EINVAL);
  FAILS(shmat(segment, taken, 0), EACCES);
}

CASE(segments, read_only) {
  char* memory = attach(new_segment(PAGE), SHM_RDONLY);
  int ends[2];
  OK(pipe(ends));
  EQ(write(ends[1], "x", 1), 1);
  FAILS(read(ends[0], memory, 1), EFAULT);
  FAILS(mprotect(memory, PAGE, PROT_READ | PROT_WRITE), EACCES);
  EQ(FATAL_SIGNAL(1, store(memory, 1)), SIGSEGV);
  EQ(load(memory), 0);
}

CASE(segments, executable) {
  static const unsigned char kReturn42[] = {0xb8, 42, 0, 0, 0, 0xc3};
  int plain = new_segment(PAGE), runnable = OK(AT(0, get_segment(IPC_PRIVATE, PAGE, 0777)));
  act_as(kBob, kBob);
  FAILS(shmat(plain, NULL, SHM_EXEC), EACCES);
  OK(mprotect(attach(plain, 0), PAGE, PROT_READ | PROT_EXEC));
  char* code = attach(runnable, SHM_EXEC);
  ON(1) memcpy(code, kReturn42, sizeof kReturn42);
  EQ(((int (*)(void))code)(), 42);
}

CASE(segments, detach_takes_the_base) {
  int segment = new_segment(4 * PAGE);
  char* memory = attach(segment, 0);
  FAILS(shmdt(memory + PAGE), EINVAL);
  FAILS(shmdt(memory + 1), EINVAL);
  FAILS(shmdt(NULL), EINVAL);
  OK(munmap(memory, PAGE));
  OK(mmap(memory + 2 * PAGE, PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
  OK(shmdt(memory));
  CHECK(!mapped(memory + PAGE) && mapped(memory + 2 * PAGE) && !mapped(memory + 3 * PAGE));
  FAILS(shmdt(memory), EINVAL);
  meet();
  EQ(attachments(segment), 0);
}

CASE(segments, moved_by_mremap) {
  int segment = new_segment(PAGE);
  char *before = attach(segment, 0), *after = free_range(1);
  EQ(load(before), 0);
  EQ(mremap(before, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, after), after);
  AT(1, store(after, 4));
  EQ(load(after), 4);
  FAILS(shmdt(before), EINVAL);
  OK(shmdt(after));
  meet();
  EQ(attachments(segment), 0);
}

CASE(segments, moved_while_others_count) {
  int segment = new_segment(PAGE);
  char *memory = attach(segment, 0), *done = attach(new_segment(PAGE), 0);
  meet();
  for (int round = 1; me == 1 && round <= 2000; round++) {
    memory = (char*)OK(mremap(memory, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, free_range(1)));
  }
  if (me == 1) store(done, 1);
  while (!load(done)) CHECK(attachments(segment) >= kParties);
  AT(0, store(memory, 4));
  EQ(load(memory), 4);
  EQ(attachments(segment), kParties);
}

CASE(segments, grown_by_mremap) {
  char* memory = (char*)OK(mremap(attach(new_segment(PAGE), 0), PAGE, 2 * PAGE, MREMAP_MAYMOVE));
  EQ(load(memory), 0);
  EQ(FATAL_SIGNAL(1, load(memory + PAGE)), SIGBUS);
}

CASE(segments, madv_dontneed_keeps_data) {
  char* memory = attach(new_segment(PAGE), 0);
  OK(AT(1, (store(memory, 6), madvise(memory, PAGE, MADV_DONTNEED))));
  EQ(load(memory), 6);
}

CASE(segments, madv_remove_zeroes) {
  char* memory = attach(new_segment(2 * PAGE), 0);
  ON(1) memset(memory, 6, 2 * PAGE);
  EQ(load(memory), 6);
  OK(AT(2, madvise(memory, PAGE, MADV_REMOVE)));
  CHECK(load(memory) == 0 && load(memory + PAGE) == 6);
}

CASE(segments, lock) {
  int segment = OK(AS(0, kAlice, get_segment(IPC_PRIVATE, 1, 0666)));
  FAILS(AS(1, kBob, shmctl(segment, SHM_LOCK, NULL)), EPERM);
  OK(AS(1, kAlice, shmctl(segment, SHM_LOCK, NULL)));
  EQ(stat_segment(segment).shm_perm.mode, 0666 | SHM_LOCKED);
  OK(setrlimit(RLIMIT_MEMLOCK, &(struct rlimit){0, 0}));
  OK(AS(2, kAlice, shmctl(segment, SHM_UNLOCK, NULL)));
  EQ(stat_segment(segment).shm_perm.mode, 0666);
  FAILS(AS(2, kAlice, shmctl(segment, SHM_LOCK, NULL)), EPERM);
  OK(shmctl(segment, SHM_LOCK, NULL));
}

CASE(segments, a_split_counts_as_an_attach) {
  int segment = new_segment(2 * PAGE);
  char* memory = (char*)AT(1, attach(segment, 0));
  AT(2, attach(segment, 0));
  pid_t splitter = AT(1, (OK(mprotect(memory, PAGE, PROT_READ)), getpid()));
  EQ(stat_segment(segment).shm_lpid, splitter);
}

static void* count_attachments(void* segment) { return (void*)attachments((int)(long)segment); }

CASE(segments, threads_add_no_attachment) {
  long segment = new_segment(PAGE);
  attach(segment, 0);
  meet();
  pthread_t thread;
  void* seen;
  EQ(pthread_create(&thread, NULL, count_attachments, (void*)segment), 0);
  EQ(pthread_join(thread, &seen), 0);
  EQ(seen, kParties);
  EQ(attachments(segment), kParties);
}
