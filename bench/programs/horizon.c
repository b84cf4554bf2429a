/* Tracks horizons outward from a well through a shared volume, and maps their curvature by cross-correlation.
 * Rank 0 queues a tile once the tile that seeds it is done, so the front starts narrow, widens and dies away.
 * The others take tiles, and write picks and curvatures into one shared map. */
#include <math.h>
#include <stdlib.h>

#include "ipc.h"
#include "job.h"
#include "trace.h"

enum { SPACING = 24, WINDOW = 16, LAGS = 4, MARGIN = 32 };
struct tile {
  int x, y, horizon; /* A horizon of -1 says to stop. */
};
static struct point {
  int pick, curvature;
}* map;
static float* volume;
static int *relief, nx, ny, nt, edge, across, down, events;

static int planted(int horizon, int at) { return MARGIN + horizon % events * SPACING + relief[at]; }
static const float* trace_at(int x, int y) { return volume + ((int64_t)y * nx + x) * nt; }
static int sign(int value) { return (value > 0) - (value < 0); }
static struct tile well_of(int horizon) {
  return (struct tile){job_hash(horizon, 1) % across, job_hash(horizon, 2) % down, horizon};
}

/* The next tile on the way to the well. The well's own tile gives itself. */
static struct tile seed_of(struct tile tile) {
  const struct tile well = well_of(tile.horizon);
  const int dx = well.x - tile.x, dy = well.y - tile.y;
  if (abs(dx) > abs(dy)) return (struct tile){tile.x + sign(dx), tile.y, tile.horizon};
  return (struct tile){tile.x, tile.y + sign(dy), tile.horizon};
}

static int best_lag(const float* pilot, const float* other) {
  int best = 0;
  float most = -INFINITY;
  for (int lag = -LAGS; lag <= LAGS; lag++) {
    float sum = 0;
    for (int t = -WINDOW / 2; t < WINDOW / 2; t++) sum += pilot[t] * other[t + lag];
    if (sum > most) most = sum, best = lag;
  }
  return best;
}

static void pick(int horizon, int x, int y, int guess) {
  const float* trace = trace_at(x, y);
  const int radius = 2 + horizon % 4, at = y * nx + x;
  int peak = guess, curvature = 0, expected = 0;
  for (int t = guess - LAGS; t <= guess + LAGS; t++) peak = trace[t] > trace[peak] ? t : peak;
  for (int j = y - radius; j <= y + radius; j++) {
    for (int i = x - radius; i <= x + radius; i++) {
      if (i < 0 || i >= nx || j < 0 || j >= ny) continue;
      curvature += best_lag(trace + peak, trace_at(i, j) + peak);
      expected += relief[j * nx + i] - relief[at];
    }
  }
  map[at] = (struct point){peak, curvature};
  job_credit(job_hash(at, expected));
}

/* Starts from a corner that touches the seeding tile. */
static void track(struct tile tile) {
  const struct tile seed = seed_of(tile);
  const int step_x = seed.x > tile.x ? -1 : 1, step_y = seed.y > tile.y ? -1 : 1;
  const int x0 = tile.x * edge + (step_x < 0 ? edge - 1 : 0),
            y0 = tile.y * edge + (step_y < 0 ? edge - 1 : 0);
  for (int j = 0; j < edge; j++) {
    for (int i = 0; i < edge; i++) {
      const int x = x0 + i * step_x, y = y0 + j * step_y, at = y * nx + x;
      int from = at + (seed.y - tile.y) * nx + seed.x - tile.x;
      if (i > 0 || j > 0) from = at - (i > 0 ? step_x : step_y * nx);
      pick(tile.horizon, x, y, from == at ? planted(tile.horizon, at) : map[from].pick);
    }
  }
}

static void direct(int horizon, int work, int done) {
  struct tile* front = job_allocate(sizeof *front * across * down);
  front[0] = well_of(horizon);
  for (int known = 1, sent = 0, finished = 0; finished < known; finished++) {
    for (; sent < known && sent - finished < 1000; sent++) ipc_send(work, 1, &front[sent], sizeof *front);
    struct tile tile;
    ipc_receive(done, 1, &tile, sizeof tile);
    for (int side = 0; side < 4; side++) {
      const struct tile next = {tile.x + (side == 0) - (side == 1), tile.y + (side == 2) - (side == 3),
                                horizon};
      if (next.x < 0 || next.x >= across || next.y < 0 || next.y >= down) continue;
      if (seed_of(next).x == tile.x && seed_of(next).y == tile.y) front[known++] = next;
    }
  }
  free(front);
  for (int at = 0; at < nx * ny; at++) {
    if (map[at].pick != planted(horizon, at)) job_fail("wrong answer: horizon %d, trace %d", horizon, at);
    job_debit(job_hash(at, map[at].curvature));
  }
}

/* The folds dip by at most 0.3 samples a trace, which keeps every neighbour within LAGS. */
static void make_volume(void) {
  const float fold_x = job_draw(28, 70), fold_y = job_draw(28, 70);
  for (int y = 0; y < ny; y++) {
    for (int x = 0; x < nx; x++) relief[y * nx + x] = lroundf(8 * sinf(x / fold_x) + 8 * cosf(y / fold_y));
  }
  const int64_t end = nx * job_share(ny, job.ranks, job.rank + 1);
  for (int64_t at = nx * job_share(ny, job.ranks, job.rank); at < end; at++) {
    trace_fill(volume + at * nt, nt, at);
    for (int event = 0; event < events; event++) volume[at * nt + planted(event, at)] += 12;
  }
}

void rank_main(void) {
  job_need_ranks(2);
  edge = job_draw(14, 26);
  const double scale = sqrt(job.size * job.ranks / 24) / edge;
  across = fmax(3, job_draw(600, 800) * scale);
  down = fmax(3, job_draw(420, 560) * scale);
  events = job_draw(5, 8);
  nx = across * edge, ny = down * edge, nt = 2 * MARGIN + (events - 1) * SPACING;
  const int horizons = job_lengthened(20, 2), work = ipc_queue(), done = ipc_queue();
  volume = ipc_memory(sizeof *volume * nx * ny * nt);
  map = ipc_memory(sizeof *map * nx * ny);
  relief = job_allocate(sizeof *relief * nx * ny);
  make_volume();

  job_begin();
  struct tile tile = {.horizon = -1};
  if (job.rank == 0) {
    for (int horizon = 0; horizon < horizons; horizon++) direct(horizon, work, done);
    for (int rank = 1; rank < job.ranks; rank++) ipc_send(work, 1, &tile, sizeof tile);
  }
  while (job.rank != 0) {
    ipc_receive(work, 1, &tile, sizeof tile);
    if (tile.horizon < 0) break;
    track(tile);
    ipc_send(done, 1, &tile, sizeof tile);
  }
  job_end(horizons);

  /* A node needs the window round an event once, if it ever gets that tile. */
  const double used = fmin(events, horizons), share = (double)nx * ny / job.nodes;
  const double windows = used * (1 - pow(1 - 1. / job.nodes, horizons / used));
  for (int from = 0; from < job.nodes; from++) {
    floor_bytes(from, 0, share * sizeof *map * horizons);
    for (int to = 0; to < job.nodes; to++) floor_bytes(from, to, share * windows * 4 * (WINDOW + 2 * LAGS));
  }
  floor_trips(2. * horizons * across * down / (job.ranks - 1));
}
