/* Maps the dip and the coherence of a volume that is too large for memory. It is stored as packed bricks, and
 * ranks share a cache of unpacked ones. A rank takes the next brick, pins it and its neighbours in the cache,
 * unpacks those that are missing, and scans each trace for the dip with the highest semblance. */
#include <math.h>
#include <stdbool.h>

#include "ipc.h"
#include "job.h"
#include "trace.h"

enum { MOST_SAMPLES = 700, MOST_DIP = 2, MARGIN = 2 * MOST_DIP, AROUND = 9 };

struct trace {
  uint64_t checksum;
  float samples[];
};

struct slot {
  int64_t name; /* The brick's number plus one. */
  int64_t last_use;
  int pins;
  bool unpacking;
};

struct directory {
  int64_t next, misses;
  struct slot slots[];
};

struct pin {
  int slot;
  enum { READY, MINE, AWAITED } state;
};

struct pick {
  int8_t dip_x, dip_y;
  float semblance;
};

static int side, samples, across, along, slot_count, true_dip_x, true_dip_y, busy;
static size_t trace_bytes;
static struct directory* directory;
static char* cache;

static struct trace* trace_in(int slot, int x, int y) {
  return (struct trace*)(cache + (((int64_t)slot * side + y % side) * side + x % side) * trace_bytes);
}

static int64_t trace_number(int x, int y) { return (int64_t)y * across * side + x; }

/* Dipping layers under noise. */
static void unpack(int slot, int64_t brick) {
  const int left = brick % across * side, top = brick / across * side;
  for (int y = top; y < top + side; y++) {
    for (int x = left; x < left + side; x++) {
      struct trace* trace = trace_in(slot, x, y);
      trace_fill(trace->samples, samples, trace_number(x, y) + 1);
      trace_filter(trace->samples, samples, 4);
      for (int t = 0; t < samples; t++)
        trace->samples[t] += 2 * trace_noise(0, t - true_dip_x * x - true_dip_y * y);
      trace->checksum = trace_checksum(trace->samples, samples, trace_number(x, y));
    }
  }
}

static struct pin pin(int64_t brick) {
  struct slot* slots = directory->slots;
  int oldest = -1;
  for (int i = 0; i < slot_count; i++) {
    if (slots[i].name == brick + 1) {
      slots[i].pins++;
      slots[i].last_use = directory->next;
      return (struct pin){i, slots[i].unpacking ? AWAITED : READY};
    }
    if (slots[i].pins == 0 && (oldest < 0 || slots[i].last_use < slots[oldest].last_use)) oldest = i;
  }
  if (oldest < 0) job_fail("wrong answer: every slot is pinned");
  slots[oldest] = (struct slot){brick + 1, directory->next, 1, true};
  directory->misses++;
  ipc_change(busy, oldest, 1);
  return (struct pin){oldest, MINE};
}

static void unpin(struct pin pin) {
  directory->slots[pin.slot].pins--;
  directory->slots[pin.slot].unpacking = false;
}

static struct pick scan(const float* const near[AROUND]) {
  struct pick best = {0};
  for (int dip_y = -MOST_DIP; dip_y <= MOST_DIP; dip_y++) {
    for (int dip_x = -MOST_DIP; dip_x <= MOST_DIP; dip_x++) {
      float stack[MOST_SAMPLES] = {0}, energy = 0, power = 0;
      for (int i = 0; i < AROUND; i++) {
        const float* aligned = near[i] + MARGIN + (dip_x * (i % 3 - 1) + dip_y * (i / 3 - 1));
        for (int t = 0; t < samples - 2 * MARGIN; t++)
          stack[t] += aligned[t], energy += aligned[t] * aligned[t];
      }
      for (int t = 0; t < samples; t++) power += stack[t] * stack[t];
      if (power / energy / AROUND > best.semblance)
        best = (struct pick){dip_x, dip_y, power / energy / AROUND};
    }
  }
  return best;
}

/* Only inner bricks are mapped, and they count from 0. */
static int64_t neighbour(int64_t inner, int index) {
  return (inner / (across - 2) + index / 3) * across + inner % (across - 2) + index % 3;
}

static void map_brick(struct pick* map, int64_t inner, const struct pin pins[AROUND]) {
  const int left = neighbour(inner, 0) % across * side, top = neighbour(inner, 0) / across * side;
  for (int y = side; y < 2 * side; y++) {
    for (int x = side; x < 2 * side; x++) {
      const float* near[AROUND];
      for (int i = 0; i < AROUND; i++) {
        const int near_x = x + i % 3 - 1, near_y = y + i / 3 - 1;
        const struct trace* trace = trace_in(pins[near_y / side * 3 + near_x / side].slot, near_x, near_y);
        if (trace->checksum !=
            trace_checksum(trace->samples, samples, trace_number(left + near_x, top + near_y)))
          job_fail("wrong answer: a trace in the cache");
        near[i] = trace->samples;
      }
      const int64_t number = trace_number(left + x, top + y);
      map[number] = scan(near);
      job_credit(job_hash(number, trace_bits(map[number].semblance)));
    }
  }
}

static void check_map(const struct pick* map) {
  for (int y = side; y < (along - 1) * side; y++) {
    for (int x = side; x < (across - 1) * side; x++) {
      const struct pick pick = map[trace_number(x, y)];
      if (pick.dip_x != true_dip_x || pick.dip_y != true_dip_y)
        job_fail("wrong answer: the dip at %d, %d", x, y);
      job_debit(job_hash(trace_number(x, y), trace_bits(pick.semblance)));
    }
  }
}

void rank_main(void) {
  side = job_draw(11, 17);
  samples = job_draw(400, MOST_SAMPLES);
  true_dip_x = job_draw(-MOST_DIP, MOST_DIP);
  true_dip_y = job_draw(-MOST_DIP, MOST_DIP);
  across = 2 + job_sized(job_draw(15, 30) * job.ranks / 10, 3);
  along = 2 + job_lengthened(job_draw(90, 120), 8);
  slot_count = AROUND * job.ranks + 3 * across;
  trace_bytes = sizeof(struct trace) + (samples + samples % 2) * sizeof(float);
  const int64_t inner_bricks = (int64_t)(across - 2) * (along - 2);
  directory = ipc_memory(sizeof *directory + slot_count * sizeof(struct slot));
  cache = ipc_memory((size_t)slot_count * side * side * trace_bytes);
  struct pick* map = ipc_memory(trace_number(0, along * side) * sizeof *map);
  const int lock = ipc_semaphores(1);
  busy = ipc_semaphores(slot_count);
  if (job.rank == 0) ipc_change(lock, 0, 1);

  job_begin();
  struct pin pins[AROUND];
  for (int pinned = 0;;) {
    ipc_lock(lock, 0);
    while (pinned > 0) unpin(pins[--pinned]);
    const int64_t inner = directory->next++;
    for (; inner < inner_bricks && pinned < AROUND; pinned++) pins[pinned] = pin(neighbour(inner, pinned));
    ipc_unlock(lock, 0);
    if (pinned == 0) break;

    for (int i = 0; i < AROUND; i++) {
      if (pins[i].state != MINE) continue;
      unpack(pins[i].slot, neighbour(inner, i));
      ipc_change(busy, pins[i].slot, -1);
    }
    for (int i = 0; i < AROUND; i++) {
      if (pins[i].state == AWAITED) ipc_change(busy, pins[i].slot, 0);
    }
    map_brick(map, inner, pins);
  }
  job_end(inner_bricks);
  if (job.rank != 0) return;

  check_map(map);
  job_figure("misses", directory->misses);
  /* A brick was unpacked on any node. Of those around it, one edge is on average the reader's own. */
  const double bytes = (double)inner_bricks * side * (side + 3) * trace_bytes / job.nodes / job.nodes;
  for (int pair = 0; pair < job.nodes * job.nodes; pair++)
    floor_bytes(pair / job.nodes, pair % job.nodes, bytes);
  floor_trips(3. * inner_bricks / job.ranks); /* The lock, the directory, and the bricks. */
}
