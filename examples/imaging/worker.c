#include "worker.h"

#include <err.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

#include "earth.h"
#include "handlers.h"
#include "ipc.h"
#include "migrate.h"

// Adds a shot to the shared image, one band of tiles at a time.
static void stack(const Shared* shared, const ShotImage* shot) {
  enum { kBandColumns = kTilesLockedTogether * kTileColumns };
  _Static_assert(kAperture % kBandColumns == 0, "an aperture is a whole number of bands");
  for (int band = 0; band < kAperture; band += kBandColumns) {
    int first_tile = (shot->first_column + band) / kTileColumns;
    change_locks(shared, first_tile, -1);
    for (int x = band; x < band + kBandColumns; x++) {
      Pixel* column = shared->image + (size_t)(shot->first_column + x) * kDepth;
      for (int z = 0; z < kDepth; z++) column[z] += shot->pixels[x][z];
    }
    change_locks(shared, first_tile, +1);
  }
}

static void work(const Job* job) {
  static ShotImage shot;
  Shared shared = open_shared(job);
  Message done = {.type = kHello, .report = {.pid = getpid(), .signature = job_signature(job)}};
  send_message(shared.reports, &done);
  while (done.type != kStop) {
    Message next = receive_message(shared.orders, getpid());
    if (next.order.verb == kMigrate) {
      migrate_shot(job, shared.model, next.order.index, &shot);
      stack(&shared, &shot);
    } else if (next.order.verb == kUpdate) {
      update_model(job, shared.model, slab(job, next.order.index), next.order.pass);
    }
    done.type = next.order.verb;
    done.report.index = next.order.index;
    send_message(shared.reports, &done);
  }
}

static volatile sig_atomic_t ended, failure;

static void note_end(pid_t child, int status) {
  (void)child;
  ended++;
  if (failure == 0) failure = status;
}

int run_workers(const Job* job) {
  if (job->forks == 1) {
    work(job);
    return 0;
  }
  handlers_reap(note_end);
  for (int i = 0; i < job->forks; i++) {
    pid_t child = fork();
    if (child == -1) err(1, "fork");
    if (child == 0) {
      work(job);
      exit(0);
    }
  }
  sigset_t ends, usual;
  sigemptyset(&ends);
  sigaddset(&ends, SIGCHLD);
  sigprocmask(SIG_BLOCK, &ends, &usual);
  while (ended < job->forks && failure == 0) sigsuspend(&usual);
  if (WIFSIGNALED(failure)) errx(1, "a worker was killed by signal %d", WTERMSIG(failure));
  return failure != 0;
}
