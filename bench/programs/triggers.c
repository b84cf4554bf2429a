/* Replays the recordings of a microseismic array through its detector. Each picker unpacks a few stations
 * into their shared histories, runs a short-term over long-term average on them, and queues its picks. Rank 0
 * declares an event where enough picks fall in one block of time, and cuts their waveforms out of the
 * histories. A semaphore for each picker keeps it from overwriting what rank 0 may still want. */
#include <stdbool.h>
#include <stdlib.h>

#include "ipc.h"
#include "job.h"

enum { WINDOW = 200, BURST = 60, LEAST_PICKS = 3, FILTER_POLES = 4, END_OF_BLOCK = -1 };

struct pick {
  int32_t block, station, sample;
};

struct detector {
  float drift[FILTER_POLES], short_term, long_term;
};

/* What rank 0 has heard of a block. */
struct tally {
  int pickers, count;
  struct pick* picks;
};

static int stations, block_samples, depth, rarity;
static int32_t* histories;

static int first_station(int rank) { return job_share(stations, job.ranks - 1, rank - 1); }
static bool has_event(int block) { return block == 1 || job_hash(block, 1) % rarity == 0; }

static int32_t* history(int station, int block) {
  return histories + ((int64_t)station * depth + block % depth) * block_samples;
}

/* An event shakes a run of neighbouring stations. In any other block, traffic shakes one. */
static bool is_shaken(int station, int block) {
  const int reach = has_event(block) ? LEAST_PICKS + job_hash(block, 2) % (stations / 4) : 1;
  return (int)((station + job_hash(block, 3) % stations) % stations) < reach;
}

static void unpack(int station, int block, int32_t* samples) {
  uint32_t noise = job_hash(block, 4 + station);
  for (int i = 0; i < block_samples; i++) {
    noise = noise * 1664525 + 1013904223;
    samples[i] = (int32_t)(noise >> 24) - 128;
  }
  if (!is_shaken(station, block)) return;
  const int onset = WINDOW + noise % (block_samples - 3 * WINDOW);
  for (int i = 0; i < BURST; i++) samples[onset + i] += (i & 2 ? -100 : 100) * (BURST - i);
}

static void detect(struct detector* detector, int station, int block, int queue) {
  const int32_t* samples = history(station, block);
  for (int i = 0, armed_from = 0; i < block_samples; i++) {
    float value = samples[i];
    for (int pole = 0; pole < FILTER_POLES; pole++) {
      value -= detector->drift[pole];
      detector->drift[pole] += 0.02f * value;
    }
    detector->short_term += 0.1f * (value * value - detector->short_term);
    detector->long_term += 0.005f * (value * value - detector->long_term);
    if (i < armed_from || detector->short_term < 6 * detector->long_term) continue;
    ipc_send(queue, 1, &(struct pick){block, station, i}, sizeof(struct pick));
    armed_from = i + WINDOW;
  }
}

static void run_picker(int blocks, int queue, int room) {
  const int first = first_station(job.rank), count = first_station(job.rank + 1) - first;
  struct detector* detectors = job_allocate(count * sizeof *detectors);
  for (int s = 0; s < count; s++) detectors[s].long_term = 1e4f;
  for (int block = 0; block < blocks; block++) {
    ipc_change(room, job.rank, -1);
    for (int s = 0; s < count; s++) {
      unpack(first + s, block, history(first + s, block));
      detect(&detectors[s], first + s, block, queue);
    }
    ipc_send(queue, 1, &(struct pick){block, END_OF_BLOCK}, sizeof(struct pick));
  }
  free(detectors);
}

static uint64_t cut(const int32_t* samples, struct pick pick) {
  uint64_t sum = 0;
  for (int i = -WINDOW / 2; i < WINDOW / 2; i++) sum = sum * 31 + samples[pick.sample + i];
  return sum;
}

/* Leaves the picks of each event in its block's tally. */
static void associate(struct tally* tallies, int blocks, int queue, int room) {
  for (int finished = 0; finished < blocks;) {
    struct pick pick;
    ipc_receive(queue, 1, &pick, sizeof pick);
    struct tally* tally = &tallies[pick.block];
    if (pick.station != END_OF_BLOCK) {
      if (tally->count == stations) job_fail("wrong answer: too many picks");
      tally->picks[tally->count++] = pick;
    } else if (++tally->pickers == job.ranks - 1) {
      if (tally->count < LEAST_PICKS) tally->count = 0;
      for (int p = 0; p < tally->count; p++) {
        job_debit(cut(history(tally->picks[p].station, pick.block), tally->picks[p]));
      }
      for (int rank = 1; rank < job.ranks; rank++) ipc_change(room, rank, 1);
      finished++;
    }
  }
}

/* Checks the block against the recordings, and counts its waveforms toward the floor. */
static void review(const struct tally* tally, int block) {
  int shaken = 0;
  for (int s = 0; has_event(block) && s < stations; s++) shaken += is_shaken(s, block);
  if (tally->count != shaken)
    job_fail("wrong answer: block %d has %d picks, not %d", block, tally->count, shaken);
  int32_t* samples = job_allocate(block_samples * sizeof *samples);
  for (int p = 0; p < tally->count; p++) {
    const struct pick pick = tally->picks[p];
    unpack(pick.station, block, samples);
    job_credit(cut(samples, pick));
    int picker = 1;
    while (first_station(picker + 1) <= pick.station) picker++;
    floor_bytes(job_node_of(picker), 0, WINDOW * sizeof *samples);
  }
  free(samples);
  /* Pickers run ahead, so only rank 0's reads are on the critical path. */
  floor_trips(tally->count > 0);
}

void rank_main(void) {
  job_need_ranks(2);
  stations = job_sized(job_draw(36, 44), 4) * (job.ranks - 1) + job_draw(0, 9);
  block_samples = job_draw(1800, 2300);
  depth = job_draw(12, 30);
  rarity = job_draw(4, 9);
  const int blocks = job_lengthened(1400, 2 * (int64_t)depth);
  histories = ipc_memory(sizeof *histories * stations * depth * block_samples);
  const int queue = ipc_queue(), room = ipc_semaphores(job.ranks);

  if (job.rank != 0) {
    ipc_change(room, job.rank, depth);
    job_begin();
    run_picker(blocks, queue, room);
    job_end(blocks);
    return;
  }
  struct tally* tallies = job_allocate(blocks * sizeof *tallies);
  struct pick* picks = job_allocate(sizeof *picks * blocks * stations);
  for (int64_t block = 0; block < blocks; block++) tallies[block].picks = picks + block * stations;
  job_begin();
  associate(tallies, blocks, queue, room);
  job_end(blocks);
  for (int block = 0; block < blocks; block++) review(&tallies[block], block);
  free(picks);
  free(tallies);
}
