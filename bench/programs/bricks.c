/* Attributes along well paths, from a compressed volume. All ranks share one cache of unpacked bricks, which
 * drops the least recently used. One lock guards its table, and each slot has a semaphore that is nonzero
 * while the slot is being filled. Wells start from a few platforms, so shallow bricks are wanted most. */
#include <math.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>

#include "ipc.h"
#include "job.h"
#include "trace.h"

struct slot {
  int brick, pins, hits;
  int64_t used;
};

static struct cache {
  int64_t clock;
  double first_hits; /* For the floor: the expected number of hits that were their node's first on a brick. */
  struct slot slots[];
}* cache;
static float* store;
static int slot_count, lock, filling;
static int64_t samples;

static void unpack(float* into, int brick) {
  trace_fill(into, samples, brick);
  trace_filter(into, samples, 2 + job_hash(brick, 1) % 12);
}

/* Returns the brick's slot, pinned and filled. Bricks count from 1. */
static int pin(int brick) {
  struct slot* slots = cache->slots;
  ipc_lock(lock, 0);
  int at = -1;
  for (int i = 0; i < slot_count; i++) {
    if (slots[i].brick == brick) {
      at = i;
      break;
    }
    if (slots[i].pins == 0 && (at < 0 || slots[i].used < slots[at].used)) at = i;
  }
  if (at < 0) job_fail("every slot is pinned");
  const bool missing = slots[at].brick != brick;
  slots[at].brick = brick;
  slots[at].pins++;
  slots[at].used = ++cache->clock;
  if (!missing) cache->first_hits += pow(1 - 1. / job.nodes, slots[at].hits);
  slots[at].hits = missing ? 0 : slots[at].hits + 1;
  if (missing) ipc_change(filling, at, 1);
  ipc_unlock(lock, 0);
  if (missing) unpack(store + at * samples, brick);
  ipc_change(filling, at, missing ? -1 : 0);
  return at;
}

static void unpin(int at) {
  ipc_lock(lock, 0);
  cache->slots[at].pins--;
  ipc_unlock(lock, 0);
}

/* A well drifts from its platform on a steady bearing, in a survey `side` bricks square. */
static int brick_on(uint64_t well, int level, int side, int platforms) {
  int brick = level;
  for (int axis = 2; axis < 4; axis++) {
    const int start = job_hash(well % platforms, axis) % side;
    const int drift = (int)(trace_noise(well, axis) * level * level / 40);
    brick = brick * side + (start + drift + side) % side;
  }
  return brick + 1;
}

void rank_main(void) {
  samples = job_sized(job_draw(28, 40) * 32 * 32, 64);
  slot_count = job.ranks * job_draw(16, 30);
  const int side = job_draw(20, 30), levels = job_draw(12, 18), platforms = job_draw(4, 9);
  const int bricks = side * side * levels, wells = job_lengthened(70, 3);
  cache = ipc_memory(sizeof *cache + slot_count * sizeof(struct slot));
  store = ipc_memory(slot_count * samples * sizeof *store);
  lock = ipc_semaphores(1);
  filling = ipc_semaphores(slot_count);
  if (job.rank == 0) ipc_change(lock, 0, 1);
  float* work = job_allocate(samples * sizeof *work);
  int* uses = job_allocate((bricks + 1) * sizeof *uses);

  job_begin();
  for (int i = 0; i < wells; i++) {
    const uint64_t well = job_hash(job.rank, 100 + i);
    const int bottom = levels - job_hash(well, 4) % (levels / 2), passes = 6 + job_hash(well, 5) % 30;
    for (int level = 0; level < bottom; level++) {
      const int brick = brick_on(well, level, side, platforms), at = pin(brick);
      memcpy(work, store + at * samples, samples * sizeof *work);
      unpin(at);
      uses[brick]++;
      job_debit(trace_checksum(work, samples, brick));
      trace_filter(work, samples, passes);
    }
  }
  job_end(wells);

  /* Each use must have seen the right brick, and have moved the clock by one. */
  for (int brick = 1; brick <= bricks; brick++) {
    if (uses[brick] == 0) continue;
    unpack(work, brick);
    job_credit(uses[brick] * (trace_checksum(work, samples, brick) + 1));
  }
  free(work);
  free(uses);
  if (job.rank != 0) return;
  job_debit(cache->clock);
  for (int i = 0; i < slot_count; i++) {
    if (cache->slots[i].pins != 0) job_fail("wrong answer: slot %d is still pinned", i);
  }
  for (int from = 0; from < job.nodes; from++) {
    for (int to = 0; to < job.nodes; to++)
      floor_bytes(from, to, 4. * samples * cache->first_hits / job.nodes / job.nodes);
  }
  /* The table's lock is serial. It is taken twice for each use, and then the table is read. */
  floor_trips(4. * cache->clock * (job.nodes - 1) / job.nodes);
}
