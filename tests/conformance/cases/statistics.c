// What a segment's statistics say of pages in memory, and of a shmat that fails.
#include <stdio.h>

#include "harness/ipc.h"

static long pages_in_use(void) {
  struct shm_info usage;
  OK(shmctl(0, SHM_INFO, (struct shmid_ds*)&usage));
  return usage.shm_rss + usage.shm_swp;
}

// Collective. Linux may bring in a huge page for one touch, so this is exact only for whole segments.
static void expect_pages(long least, long most, long before) {
  const long pages = pages_in_use() - before;
  CHECK(pages >= least && pages <= most);
  meet();
}

CASE(statistics, resident_pages) {
  enum { kPages = 1500 };
  const long before = pages_in_use();
  const int segment = new_segment(kPages * PAGE - 1);
  char* memory = attach(segment, 0);
  expect_pages(0, 0, before);
  AT(0, store(memory, 1));
  AT(1, load(memory + (kPages - 1) * PAGE));
  expect_pages(2, kPages - 1, before);
  for (long page = me; page < kPages; page += kParties)
    page % 2 ? load(memory + page * PAGE) : store(memory + page * PAGE, 1);
  meet();
  expect_pages(kPages, kPages, before);
  OK(AT(2, madvise(memory, 512 * PAGE, MADV_REMOVE)));
  expect_pages(kPages - 512, kPages - 512, before);
  OK(shmdt(memory));
  meet();
  expect_pages(kPages - 512, kPages - 512, before);
  OK(AT(1, remove_segment(segment)));
  expect_pages(0, 0, before);
}

// The last two columns, added up.
static long listed_bytes(int segment) {
  FILE* listing = fopen("/proc/sysvipc/shm", "re");
  CHECK(listing != NULL);
  long bytes = -1;
  for (char line[512]; fgets(line, sizeof line, listing);) {
    long columns[16];
    char* rest = line;
    for (int i = 0; i < 16; i++) columns[i] = strtol(rest, &rest, 10);
    if (rest != line && columns[1] == segment) bytes = columns[14] + columns[15];
  }
  fclose(listing);
  return bytes;
}

CASE(statistics, resident_bytes_in_the_listing) {
  const int untouched = new_segment(3 * PAGE), filled = new_segment(3 * PAGE);
  attach(untouched, 0);
  store(attach(filled, 0) + me * PAGE, 1);
  meet();
  EQ(listed_bytes(untouched), 0);
  EQ(listed_bytes(filled), 3 * PAGE);
}

CASE(statistics, a_failing_attach_never_shows) {
  const int segment = new_segment(PAGE);
  char* taken = mmap(NULL, PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (int round = 0; round < 300; round++) {
    if (me != 0) FAILS(shmat(segment, taken, 0), EINVAL);
    const struct shmid_ds status = stat_segment(segment);
    CHECK(status.shm_lpid == 0 && status.shm_atime == 0 && status.shm_dtime == 0);
  }
}

CASE(statistics, an_attach_shows_once_it_has_returned) {
  const int segment = new_segment(PAGE);
  const pid_t pids[] = {AT(0, getpid()), AT(1, getpid()), AT(2, getpid())};
  char* taken = mmap(NULL, PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (int round = 0; round < 200; round++) {
    const int attacher = round % kParties;
    if (me == attacher) attach(segment, 0);
    if (me != attacher && round % 2) FAILS(shmat(segment, taken, 0), EINVAL);
    meet();
    EQ(stat_segment(segment).shm_lpid, pids[attacher]);
    meet();
  }
}
