/* One-way wave-equation migration. A rank takes the next frequency of a plane wave from a shared counter, and
 * continues it downward. It adds each slab of depths to the shared image under that slab's lock. High
 * frequencies need longer operators and fade sooner. The image is fixed-point, so any order gives one sum. */
#include <math.h>
#include <string.h>

#include "ipc.h"
#include "job.h"
#include "trace.h"

enum { PAD = 16 };
static int width, depths, slab_depths, frequencies;
static float *real, *imaginary, *next_real, *next_imaginary;
static int32_t* slab;

static int depths_of(int task) { return depths - depths * (task % frequencies) / (2 * frequencies); }

static void step_down(int frequency, int depth) {
  const int half = 3 + (PAD - 3) * frequency / frequencies;
  const float wavenumber = (.2f + (float)frequency / frequencies) / (1.5f + 3.f * depth / depths);
  memset(next_real, 0, width * sizeof(float));
  memset(next_imaginary, 0, width * sizeof(float));
  for (int tap = -half; tap <= half; tap++) {
    const float path = hypotf(tap, 1), c = cosf(wavenumber * path) / path, s = sinf(wavenumber * path) / path;
    for (int x = 0; x < width; x++) {
      next_real[x] += c * real[PAD + x + tap] - s * imaginary[PAD + x + tap];
      next_imaginary[x] += s * real[PAD + x + tap] + c * imaginary[PAD + x + tap];
    }
  }
  float energy = 1e-20f;
  for (int x = 0; x < width; x++)
    energy += next_real[x] * next_real[x] + next_imaginary[x] * next_imaginary[x];
  const float gain = sqrtf(width / energy);
  for (int x = 0; x < width; x++) {
    real[PAD + x] = gain * next_real[x];
    imaginary[PAD + x] = gain * next_imaginary[x];
  }
}

/* Linear, so the checksums of the parts add up to that of the image. */
static uint64_t checksum(const int32_t* cells, int64_t first, int64_t count) {
  uint64_t sum = 0;
  for (int64_t i = 0; i < count; i++) sum += (uint64_t)cells[i] * (2 * (first + i) + 1);
  return sum;
}

static void migrate(int task, int32_t* image, int locks) {
  trace_fill(real + PAD, width, 2L * task);
  trace_fill(imaginary + PAD, width, 2L * task + 1);
  for (int top = 0; top < depths_of(task); top += slab_depths) {
    const int64_t first = (int64_t)top * width;
    int64_t count = 0;
    for (int depth = top; depth < top + slab_depths && depth < depths_of(task); depth++) {
      step_down(task % frequencies, depth);
      for (int x = 0; x < width; x++) slab[count++] = (int32_t)(1024 * real[PAD + x]);
    }
    job_credit(checksum(slab, first, count));
    ipc_lock(locks, 1 + top / slab_depths);
    for (int64_t i = 0; i < count; i++) image[first + i] += slab[i];
    ipc_unlock(locks, 1 + top / slab_depths);
  }
}

void rank_main(void) {
  width = job_sized(job_draw(1800, 2800), 40);
  depths = job_draw(600, 900);
  slab_depths = job_draw(24, 70);
  frequencies = job_draw(90, 160);
  const int tasks = job_lengthened(80, 2) * job.ranks, slabs = (depths + slab_depths - 1) / slab_depths;
  const int64_t cells = (int64_t)width * depths;
  int32_t* image = ipc_memory(cells * sizeof *image);
  int* next_task = ipc_memory(sizeof *next_task);
  const int locks = ipc_semaphores(1 + slabs);
  for (int i = 0; job.rank == 0 && i <= slabs; i++) ipc_change(locks, i, 1);
  real = job_allocate((width + 2 * PAD) * sizeof(float));
  imaginary = job_allocate((width + 2 * PAD) * sizeof(float));
  next_real = job_allocate(width * sizeof(float));
  next_imaginary = job_allocate(width * sizeof(float));
  slab = job_allocate(sizeof *slab * width * slab_depths);

  job_begin();
  for (;;) {
    ipc_lock(locks, 0);
    const int task = (*next_task)++;
    ipc_unlock(locks, 0);
    if (task >= tasks) break;
    job_debit(job_hash(task, 0));
    migrate(task, image, locks);
  }
  job_end(tasks);

  if (job.rank != 0) return;
  job_debit(checksum(image, 0, cells));
  double rows = 0;
  for (int task = 0; task < tasks; task++) {
    job_credit(job_hash(task, 0));
    rows += depths_of(task);
  }
  for (int from = 0; from < job.nodes; from++) {
    for (int to = 0; to < job.nodes; to++) floor_bytes(from, to, 4 * rows * width / job.nodes / job.nodes);
  }
  floor_trips(2 * (tasks + rows / slab_depths) / job.ranks);
}
