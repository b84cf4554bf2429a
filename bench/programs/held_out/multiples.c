/* Predicts surface-related multiples on 2-D lines, by convolving each shot with the shots along its spread.
 * The spectra of a line are shared. There is no master: one queue holds tasks by priority, and whoever
 * transforms the last shot that a prediction needs queues that prediction. */
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>

#include "fft.h"
#include "ipc.h"
#include "job.h"
#include "trace.h"

enum { SAMPLES = 500, PADDED = 1024, FREQUENCIES = PADDED / 2 + 1, CHECKED_SAMPLE = 15 };
enum kind { PREDICT = 1, TRANSFORM, STOP };

struct task {
  enum kind kind;
  int shot;
};
struct spectrum {
  float re[FREQUENCIES], im[FREQUENCIES];
};
static struct {
  int predicted;
  int missing[]; /* For each shot, how many of those in its spread are not yet transformed. */
}* progress;
static struct spectrum* spectra;
static int shots, reach, line, queue, lock;
static long channels;
static float *re, *im;

static int first_station(int shot) { return MAX(0, shot - reach); }
static int last_station(int shot) { return MIN(shots - 1, shot + reach); }
static int channel_of(int shot, int station) { return station - shot + reach; }
static long trace_of(int shot, int station) { return shot * channels + channel_of(shot, station); }
static void post(enum kind kind, int shot) {
  ipc_send(queue, kind, &(struct task){kind, shot}, sizeof(struct task));
}

static float recorded(int shot, int station, int t) {
  return trace_noise(line * channels * shots + trace_of(shot, station), t);
}

static void clear_panel(void) {
  memset(re, 0, PADDED * channels * sizeof *re);
  memset(im, 0, PADDED * channels * sizeof *im);
}

static void transform(int shot) {
  if (shot + job.ranks < shots) post(TRANSFORM, shot + job.ranks);
  const int first = first_station(shot), last = last_station(shot);
  clear_panel();
  for (int t = 0; t < SAMPLES; t++) {
    for (int x = first; x <= last; x++) re[t * channels + channel_of(shot, x)] = recorded(shot, x, t);
  }
  fft_columns(re, im, PADDED, channels, FORWARD);
  for (int x = first; x <= last; x++) {
    struct spectrum* out = &spectra[trace_of(shot, x)];
    for (int f = 0; f < FREQUENCIES; f++) {
      out->re[f] = re[f * channels + channel_of(shot, x)];
      out->im[f] = im[f * channels + channel_of(shot, x)];
    }
  }
  int ready[channels], count = 0;
  ipc_lock(lock, 0);
  for (int x = first; x <= last; x++) {
    if (--progress->missing[x] == 0) ready[count++] = x;
  }
  ipc_unlock(lock, 0);
  for (int i = 0; i < count; i++) post(PREDICT, ready[i]);
}

/* Compares one sample with the convolution done in time. */
static void check(int shot) {
  const int station = first_station(shot) + job_hash(shot, line) % (reach + 1);
  float sum = 0;
  for (int x = first_station(MAX(shot, station)); x <= last_station(MIN(shot, station)); x++) {
    for (int t = 0; t <= CHECKED_SAMPLE; t++)
      sum += recorded(shot, x, t) * recorded(x, station, CHECKED_SAMPLE - t);
  }
  if (!(fabsf(sum - re[CHECKED_SAMPLE * channels + channel_of(shot, station)]) < .01f))
    job_fail("wrong answer at shot %d of line %d", shot, line);
  job_debit(job_hash(line, shot));
}

static void predict(int shot) {
  clear_panel();
  for (int station = first_station(shot); station <= last_station(shot); station++) {
    struct spectrum sum = {0};
    for (int x = first_station(MAX(shot, station)); x <= last_station(MIN(shot, station)); x++) {
      const struct spectrum *a = &spectra[trace_of(shot, x)], *b = &spectra[trace_of(x, station)];
      for (int f = 0; f < FREQUENCIES; f++) {
        sum.re[f] += a->re[f] * b->re[f] - a->im[f] * b->im[f];
        sum.im[f] += a->re[f] * b->im[f] + a->im[f] * b->re[f];
      }
    }
    for (int f = 0; f < FREQUENCIES; f++) {
      const float scale = (f % (PADDED / 2) ? 2.f : 1.f) / PADDED; /* Doubled for the negative frequency. */
      re[f * channels + channel_of(shot, station)] = scale * sum.re[f];
      im[f * channels + channel_of(shot, station)] = scale * sum.im[f];
    }
  }
  fft_columns(re, im, PADDED, channels, INVERSE);
  check(shot);
  ipc_lock(lock, 0);
  const int predicted = ++progress->predicted;
  ipc_unlock(lock, 0);
  for (int rank = 0; predicted == shots && rank < job.ranks; rank++) post(STOP, 0);
}

static void start_line(void) {
  progress->predicted = 0;
  for (int shot = 0; shot < shots; shot++) {
    progress->missing[shot] = last_station(shot) - first_station(shot) + 1;
    job_credit(job_hash(line, shot));
  }
  for (int shot = 0; shot < MIN(shots, job.ranks); shot++) post(TRANSFORM, shot);
}

void rank_main(void) {
  shots = job_sized(job_draw(18, 22) * job.ranks, 12);
  reach = job_draw(44, 52);
  reach = MIN(reach, shots / 3);
  channels = 2 * reach + 1;
  const int lines = job_lengthened(9, 2);
  spectra = ipc_memory(shots * channels * sizeof *spectra);
  progress = ipc_memory(sizeof *progress + shots * sizeof(int));
  queue = ipc_queue();
  lock = ipc_semaphores(1);
  const int gate = ipc_semaphores(3);
  if (job.rank == 0) ipc_change(lock, 0, 1);
  re = job_allocate(PADDED * channels * sizeof *re);
  im = job_allocate(PADDED * channels * sizeof *im);

  job_begin();
  for (line = 0; line < lines; line++) {
    if (job.rank == 0) start_line();
    struct task task;
    do {
      ipc_receive(queue, -STOP, &task, sizeof task);
      if (task.kind == TRANSFORM) transform(task.shot);
      if (task.kind == PREDICT) predict(task.shot);
    } while (task.kind != STOP);
    ipc_barrier(gate, line);
  }
  job_end((int64_t)lines * shots);

  /* A shot goes to each node that predicts one of the shots in its spread. */
  const double bytes =
      (double)lines * shots * channels * sizeof *spectra * floor_distinct(job.nodes, channels);
  for (int from = 0; from < job.nodes; from++) {
    for (int to = 0; to < job.nodes; to++) floor_bytes(from, to, bytes / job.nodes / job.nodes);
  }
  floor_trips(lines * (2 + 6. * shots / job.ranks));
}
