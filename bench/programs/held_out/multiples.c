/* Removes surface multiples from marine lines, in the frequency domain. A shot's multiples are its primaries
 * convolved with the shots that were fired at its receivers. One filter for the whole line matches them to
 * the data, they are subtracted, and what is left is the next guess at the primaries. */
#include <complex.h>
#include <math.h>
#include <string.h>

#include "ipc.h"
#include "job.h"
#include "trace.h"

enum { MOST_FREQUENCIES = 600, MOST_ROUNDS = 5 };

/* Split, so that the products vectorize. */
struct spectrum {
  float *re, *im;
};

/* Sums over a line, for the least-squares filter. */
struct match {
  double complex cross[MOST_FREQUENCIES];
  double power[MOST_FREQUENCIES];
};

static int channels, frequencies;
static int64_t gather_floats;

static struct spectrum channel(float* gather, int index) {
  float* start = gather + 2L * index * frequencies;
  return (struct spectrum){start, start + frequencies};
}

static float complex get(float* gather, int index, int f) {
  return channel(gather, index).re[f] + I * channel(gather, index).im[f];
}

static void put(float* gather, int index, int f, float complex value) {
  channel(gather, index).re[f] = crealf(value);
  channel(gather, index).im[f] = cimagf(value);
}

/* Channel c lies c + 1 stations behind its shot. `behind` is the next station's gather. */
static void predict(float* multiples, float* primaries, float* behind, int64_t stride) {
  memset(multiples, 0, gather_floats * sizeof *multiples);
  for (int bounce = 0; bounce < channels; bounce++) {
    const struct spectrum down = channel(primaries, bounce);
    for (int c = bounce + 1; c < channels; c++) {
      const struct spectrum up = channel(behind + bounce * stride, c - bounce - 1),
                            sum = channel(multiples, c);
#pragma omp simd
      for (int f = 0; f < frequencies; f++) {
        sum.re[f] += down.re[f] * up.re[f] - down.im[f] * up.im[f];
        sum.im[f] += down.re[f] * up.im[f] + down.im[f] * up.re[f];
      }
    }
  }
}

static void correlate(struct match* sums, float* data, float* multiples) {
  for (int c = 0; c < channels; c++) {
    for (int f = 0; f < frequencies; f++) {
      const float complex multiple = get(multiples, c, f);
      sums->cross[f] += get(data, c, f) * conjf(multiple);
      sums->power[f] += crealf(multiple * conjf(multiple));
    }
  }
}

static void subtract(float* primaries, float* data, float* multiples, const struct match* sums) {
  float complex filter[MOST_FREQUENCIES];
  for (int f = 0; f < frequencies; f++) filter[f] = sums->cross[f] / sums->power[f];
  for (int c = 0; c < channels; c++) {
    for (int f = 0; f < frequencies; f++)
      put(primaries, c, f, get(data, c, f) - filter[f] * get(multiples, c, f));
  }
}

/* The earth is flat, and each station has a delay of its own. So every shot's gather, before and after, is
 * one flat gather with shifted phases, and that gives the answer to expect. */
static void shift(float* gather, float* flat, int64_t line, int64_t shot) {
  for (int c = 0; c < channels; c++) {
    const float complex step = cexpf(I * (trace_noise(line, shot) - trace_noise(line, shot + c + 1)));
    float complex phase = step;
    for (int f = 0; f < frequencies; f++, phase *= step) put(gather, c, f, get(flat, c, f) * phase);
  }
}

static void record_flat(float* flat, float* scratch, int64_t line) {
  trace_fill(flat, gather_floats, ~line);
  predict(scratch, flat, flat, 0);
  for (int64_t i = 0; i < gather_floats; i++) flat[i] -= scratch[i] * .5f / sqrtf(channels);
}

static float* private_gathers(int64_t count) { return job_allocate(count * gather_floats * sizeof(float)); }

static void count_floor(int64_t shots, int64_t lines, int rounds) {
  for (int64_t shot = 0; shot < shots + channels; shot++) {
    for (int node = 0; node < job.nodes; node++) {
      int64_t reader = shot < shots ? shot - 1 : shots - 1;
      while (reader >= 0 && job_node_of(reader % job.ranks) != node) reader--;
      const int64_t needed = reader < 0 ? 0 : channels - (shot - reader);
      floor_bytes(job_node_of(shot % job.ranks), node, fmax(needed, 0) * 8 * frequencies * lines);
    }
  }
  floor_broadcast(2. * 24 * frequencies * rounds * lines);
  floor_trips(lines * (2 + rounds * (2. * job.nodes + 2))); /* The sums visit each node, and come back. */
}

void rank_main(void) {
  channels = job_draw(90, 150);
  frequencies = job_draw(300, MOST_FREQUENCIES);
  gather_floats = 2L * channels * frequencies;
  const int rounds = job_draw(3, MOST_ROUNDS);
  const int64_t each = job_sized(job_draw(5, 8), 1), shots = each * job.ranks, lines = job_lengthened(7, 2);
  float* data = ipc_memory((shots + channels) * gather_floats * sizeof *data);
  float* primaries = ipc_memory(shots * gather_floats * sizeof *primaries);
  struct match* matches = ipc_memory(rounds * sizeof *matches);
  const int barrier = ipc_semaphores(3), lock = ipc_semaphores(1);
  float *multiples = private_gathers(each), *flat = private_gathers(1), *flat_primaries = private_gathers(1),
        *scratch = private_gathers(1);
  long meetings = 0;
  if (job.rank == 0) ipc_change(lock, 0, 1);

  job_begin();
  for (int64_t line = 0; line < lines; line++) {
    record_flat(flat, scratch, line);
    memcpy(flat_primaries, flat, gather_floats * sizeof *flat);
    for (int64_t shot = job.rank; shot < shots + channels; shot += job.ranks)
      shift(data + shot * gather_floats, flat, line, shot);
    if (job.rank == 0) memset(matches, 0, rounds * sizeof *matches);
    ipc_barrier(barrier, meetings++);

    for (int round = 0; round < rounds; round++) {
      struct match own = {0}, expected = {0}, *all = &matches[round];
      for (int64_t i = 0; i < each; i++) {
        const int64_t at = (i * job.ranks + job.rank) * gather_floats;
        predict(multiples + i * gather_floats, (round == 0 ? data : primaries) + at,
                data + at + gather_floats, gather_floats);
        correlate(&own, data + at, multiples + i * gather_floats);
      }
      ipc_lock(lock, 0);
      for (int f = 0; f < frequencies; f++) all->cross[f] += own.cross[f], all->power[f] += own.power[f];
      ipc_unlock(lock, 0);
      predict(scratch, flat_primaries, flat, 0);
      correlate(&expected, flat, scratch);
      subtract(flat_primaries, flat, scratch, &expected);
      ipc_barrier(barrier, meetings++);

      for (int f = 0; f < frequencies; f++) {
        if (!(fabs(all->power[f] / expected.power[f] - shots) < 1e-4 * shots))
          job_fail("wrong answer: the power of the multiples");
      }
      for (int64_t i = 0; i < each; i++) {
        const int64_t at = (i * job.ranks + job.rank) * gather_floats;
        subtract(primaries + at, data + at, multiples + i * gather_floats, all);
      }
    }

    for (int64_t shot = job.rank; shot < shots; shot += job.ranks) {
      shift(scratch, flat_primaries, line, shot);
      for (int64_t i = 0; i < gather_floats; i++) {
        if (!(fabsf(primaries[shot * gather_floats + i] - scratch[i]) < 1e-3f))
          job_fail("wrong answer: the primaries of shot %ld", shot);
      }
    }
    ipc_barrier(barrier, meetings++);
  }
  job_end(lines * rounds);
  if (job.rank == 0) count_floor(shots, lines, rounds);
}
