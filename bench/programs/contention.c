/* Ranks that share memory through their own counters and spin locks, with no call to wait in. The work is
 * fixed in time. What counts is the longest that any rank waited for one success, and the fewest that any
 * had.
 *
 * record: rank 0 rewrites 32 KB between two counters 1,000 times a second. The others copy it every 10 ms.
 * locks:  all take test-and-set locks through a function, and add to sums that lie on other pages.
 * mixed:  a spin lock, a seqlock, tickets and counters on neighbouring pages, each used by every rank. */
#include <immintrin.h>
#include <stdatomic.h>
#include <string.h>
#include <unistd.h>

#include "ipc.h"
#include "job.h"

enum { RECORD, LOCKS, MIXED };
static const char* const VARIANTS[] = {"record", "locks", "mixed", NULL};
enum { WORDS = 4096, LOCK_COUNT = 3, FIELDS = 4, PAGE = 4096 };

static struct {
  _Atomic int64_t begun;
  int64_t record[WORDS];
  _Atomic int64_t finished;

  _Alignas(PAGE) struct {
    _Alignas(64) atomic_int taken;
  } locks[LOCK_COUNT];
  struct {
    _Alignas(PAGE) int64_t count, twice;
  } sums[LOCK_COUNT];

  _Alignas(PAGE) atomic_int spin;
  int64_t guarded[2];
  _Alignas(PAGE) _Atomic int64_t sequence, fields[FIELDS];
  _Alignas(PAGE) _Atomic int64_t ticket;
  _Alignas(PAGE) _Atomic int64_t counters[PAGE / 8];

  struct {
    double stall;
    int64_t successes;
  } results[];
}* shared;

static int64_t own[WORDS];

static void work(double seconds) {
  for (const double until = job_now() + seconds; job_now() < until;) {
  }
}

static void write_record(int64_t version) {
  for (int i = 0; i < WORDS; i++) own[i] = version + i;
  shared->begun = version;
  memcpy(shared->record, own, sizeof own);
  shared->finished = version;
}

static int read_record(void) {
  const int64_t version = shared->finished;
  memcpy(own, shared->record, sizeof own);
  if (shared->begun != version) return 0;
  for (int i = 0; i < WORDS && version != 0; i++) {
    if (own[i] != version + i) job_fail("wrong answer: a torn record");
  }
  return 1;
}

__attribute__((noinline)) static void take(atomic_int* lock) {
  while (atomic_exchange(lock, 1) != 0) _mm_pause();
}

__attribute__((noinline)) static void give(atomic_int* lock) { *lock = 0; }

static void add_under_lock(int which) {
  take(&shared->locks[which].taken);
  if (shared->sums[which].twice != 2 * shared->sums[which].count) job_fail("wrong answer: two holders");
  shared->sums[which].count++;
  work(5e-6);
  shared->sums[which].twice += 2;
  give(&shared->locks[which].taken);
  job_credit(1);
}

static void use_spin_lock(void) {
  while (shared->spin != 0 || atomic_exchange(&shared->spin, 1) != 0) _mm_pause();
  if (shared->guarded[0]++ != shared->guarded[1]) job_fail("wrong answer: two holders");
  work(1e-6);
  shared->guarded[1]++;
  shared->spin = 0;
  job_credit(1);
}

static void write_seqlock(void) {
  int64_t even = shared->sequence & ~1;
  for (; !atomic_compare_exchange_weak(&shared->sequence, &even, even + 1); even &= ~1) _mm_pause();
  for (int i = 0; i < FIELDS; i++) shared->fields[i] = even + 2;
  shared->sequence = even + 2;
}

static void read_seqlock(void) {
  for (;; _mm_pause()) {
    const int64_t before = shared->sequence;
    int64_t difference = 0;
    for (int i = 0; i < FIELDS; i++) difference |= shared->fields[i] ^ before;
    if (before % 2 != 0 || shared->sequence != before) continue;
    if (difference != 0) job_fail("wrong answer: a torn seqlock");
    return;
  }
}

static void use_one_of_four(uint64_t draw) {
  if (draw % 4 == 0) use_spin_lock();
  if (draw % 4 == 1) draw / 4 % 4 == 0 ? write_seqlock() : read_seqlock();
  if (draw % 4 == 2) shared->ticket++;
  if (draw % 4 == 3) shared->counters[job.rank % (PAGE / 8)]++;
  if (draw % 4 >= 2) job_credit(1);
}

/* Returns whether the attempt succeeded. */
static int attempt(int variant, int64_t turn) {
  const uint64_t draw = job_hash(job.rank, turn);
  if (variant == RECORD && job.rank != 0) return read_record();
  if (variant == RECORD) write_record(turn + 1);
  if (variant == LOCKS) add_under_lock(draw % LOCK_COUNT);
  if (variant == MIXED) use_one_of_four(draw);
  return 1;
}

/* In `mixed`, one rank in four never rests. */
static void rest(int variant) {
  if (variant == RECORD) usleep(job.rank == 0 ? 1000 : 10000);
  if (variant == LOCKS) work(50e-6);
  if (variant == MIXED && job.rank % 4 != 0) usleep(1000);
}

static void report(void) {
  double stall = 0;
  int64_t fewest = INT64_MAX, all = 0;
  for (int rank = 0; rank < job.ranks; rank++) {
    if (shared->results[rank].stall > stall) stall = shared->results[rank].stall;
    if (shared->results[rank].successes < fewest) fewest = shared->results[rank].successes;
    all += shared->results[rank].successes;
  }
  job_figure("worst_stall_ms", 1e3 * stall);
  job_figure("fewest_successes", fewest);
  job_figure("mean_successes", (double)all / job.ranks);

  for (int which = 0; which < LOCK_COUNT; which++) job_debit(shared->sums[which].count);
  for (int slot = 0; slot < PAGE / 8; slot++) job_debit(shared->counters[slot]);
  job_debit(shared->guarded[1] + shared->ticket);
}

void rank_main(void) {
  const int variant = job_variant(VARIANTS);
  job_need_ranks(2);
  shared = ipc_memory(sizeof *shared + job.ranks * sizeof *shared->results);

  job_begin();
  const double deadline = job_now() + job_lengthened(4000, 50) / 1e3;
  double stall = 0, since = job_now();
  int64_t turn = 0, successes = 0;
  for (; job_now() < deadline; turn++) {
    const int succeeded = attempt(variant, turn);
    if (job_now() - since > stall) stall = job_now() - since;
    successes += succeeded;
    rest(variant);
    if (succeeded) since = job_now();
  }
  shared->results[job.rank].stall = stall;
  shared->results[job.rank].successes = successes;
  job_end(turn);
  if (job.rank == 0) report();
}
