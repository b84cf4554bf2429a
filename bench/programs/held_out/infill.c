/* Fills in the dead traces of a section by projection onto convex sets, in overlapping windows. Windows are
 * dealt out in turn, and one with more dead traces takes more iterations. A window covers two strips of the
 * shared output, so a rank takes both their locks in one call, and adds its tapered result. */
#include <stdbool.h>
#include <string.h>
#include <sys/sem.h>

#include "fft.h"
#include "ipc.h"
#include "job.h"

enum { SIDE = 64, STRIP = SIDE / 2, CELLS = SIDE * SIDE, LOCKS = 128, HEADER_WORDS = 60, SAMPLES = 1001 };

static struct trace {
  int32_t live, other_headers[HEADER_WORDS - 1];
  float samples[SAMPLES];
} *input, *output;
static int traces;
static float taper[SIDE], window[SIDE][SAMPLES];

static bool is_live(int x) { return job_hash(x, 1) % 100 >= 5 + job_hash(x / 150, 2) % 45; }
static bool inside(int x, int t) { return x >= 0 && x < traces && t >= 0 && t < SAMPLES; }

static float earth(int x, int t) {
  return sin(.5 * t + 40 * sin(x / 170.)) + .6 * sin(.23 * t - .31 * x) + .4 * sin(.8 * t + .12 * x);
}

static void transpose(float* cells) {
  for (long i = 0; i < SIDE; i++) {
    for (long j = 0; j < i; j++) swap_rows(cells + i * SIDE + j, cells + j * SIDE + i, 1);
  }
}

/* Leaves the patch transposed, which the inverse undoes. */
static void fft_patch(float* re, float* im, enum direction sign) {
  fft_columns(re, im, SIDE, SIDE, sign);
  transpose(re);
  transpose(im);
  fft_columns(re, im, SIDE, SIDE, sign);
}

/* Drops the plane waves that have less than `share` of the strongest one's power. */
static void keep_strongest(float* re, float share) {
  float im[CELLS] = {0}, peak = 0;
  fft_patch(re, im, FORWARD);
  for (int i = 0; i < CELLS; i++) peak = fmaxf(peak, re[i] * re[i] + im[i] * im[i]);
  for (int i = 0; i < CELLS; i++) {
    const float scale = re[i] * re[i] + im[i] * im[i] < share * peak ? 0 : 1.f / CELLS;
    re[i] *= scale;
    im[i] *= scale;
  }
  fft_patch(re, im, INVERSE);
}

static void restore_live(float* patch, int left, int top) {
  for (int i = 0; i < CELLS; i++) {
    const int x = left + i / SIDE, t = top + i % SIDE;
    if (inside(x, t) && input[x].live) patch[i] = input[x].samples[t];
  }
}

static void fill_window(int left) {
  int dead = 0;
  for (int x = left; x < left + SIDE; x++) dead += inside(x, 0) && !input[x].live;
  const int iterations = dead ? job_lengthened(8 + dead, 4) : 0;
  memset(window, 0, sizeof window);
  for (int top = -STRIP; top < SAMPLES; top += STRIP) {
    float patch[CELLS] = {0};
    restore_live(patch, left, top);
    for (int i = 1; i <= iterations; i++) {
      keep_strongest(patch, powf(.003f, (float)i / iterations));
      restore_live(patch, left, top);
    }
    for (int i = 0; i < CELLS; i++) {
      const int x = i / SIDE, t = i % SIDE;
      if (inside(left + x, top + t)) window[x][top + t] += taper[x] * taper[t] * patch[i];
    }
  }
}

static void change_locks(int locks, int strip, int change) {
  struct sembuf both[] = {{strip % LOCKS, change, SEM_UNDO}, {(strip + 1) % LOCKS, change, SEM_UNDO}};
  job_must(semop(locks, both, 2), "semop");
}

/* Live traces must come through as they were, and dead ones must come close to the earth's. */
static void check(void) {
  double error = 0, signal = 0;
  for (int x = 0; x < traces; x++) {
    for (int t = 0; t < SAMPLES; t++) {
      const float wanted = earth(x, t), miss = output[x].samples[t] - wanted;
      if (!is_live(x)) {
        error += miss * miss;
        signal += wanted * wanted;
      } else if (!(fabsf(miss) < 1e-4f)) {
        job_fail("wrong answer at trace %d", x);
      }
    }
  }
  if (!(error <= signal / 2)) job_fail("wrong answer: the dead traces are not filled in");
}

void rank_main(void) {
  const int strips = job_sized(job_draw(440, 520) * job.ranks / 24, 8);
  traces = strips * STRIP;
  input = ipc_memory(traces * sizeof *input);
  output = ipc_memory(traces * sizeof *output);
  const int locks = ipc_semaphores(LOCKS);
  for (int i = 0; i < SIDE; i++) taper[i] = pow(sin(M_PI * (i + .5) / SIDE), 2);
  if (job.rank == 0) {
    unsigned short open[LOCKS];
    for (int i = 0; i < LOCKS; i++) open[i] = 1;
    job_must(semctl(locks, 0, SETALL, open), "semctl");
    for (int x = 0; x < traces; x++) {
      input[x].live = is_live(x);
      for (int t = 0; input[x].live && t < SAMPLES; t++) input[x].samples[t] = earth(x, t);
    }
  }

  job_begin();
  for (int strip = job.rank; strip <= strips; strip += job.ranks) {
    const int left = (strip - 1) * STRIP;
    fill_window(left);
    change_locks(locks, strip, -1);
    for (int x = 0; x < SIDE; x++) {
      for (int t = 0; inside(left + x, t); t++) output[left + x].samples[t] += window[x][t];
    }
    change_locks(locks, strip, 1);
  }
  job_end(strips + 1);

  if (job.rank != 0) return;
  check();
  for (int strip = 0; strip < strips; strip++) {
    const int one = job_node_of(strip % job.ranks), other = job_node_of((strip + 1) % job.ranks);
    double live_bytes = 0;
    for (int x = 0; x < STRIP; x++) live_bytes += is_live(strip * STRIP + x) * sizeof *input;
    floor_bytes(0, one, live_bytes);
    if (other != one) floor_bytes(0, other, live_bytes);
    floor_bytes(one, other, STRIP * sizeof output->samples);
  }
  floor_trips(3. * strips / job.ranks);
}
