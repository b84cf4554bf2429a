/* Measures the round trip between each two nodes, a pair at a time, and how far each one's clock is ahead of
 * the first's. Takes one rank a node. */
#include <math.h>
#include <stdio.h>

#include "job.h"
#include "net.h"

static double median_trip(int other, double* ahead) {
  enum { COUNT = 25 };
  double times[COUNT], quickest = INFINITY;
  for (int i = 0; i < COUNT; i++) {
    const double began = job_now();
    double clock = began;
    if (job.rank < other) net_send(other, &clock, sizeof clock);
    net_receive(other, &clock, sizeof clock);
    if (job.rank > other) net_send(other, &(double){job_now()}, sizeof clock);
    times[i] = job_now() - began;
    if (times[i] < quickest) *ahead = clock - began - (quickest = times[i]) / 2;
  }
  return job_quantile(times, COUNT, 0.5);
}

void rank_main(void) {
  job_need_ranks(2);
  job_begin();
  for (int low = 0; low < job.ranks; low++) {
    for (int high = low + 1; high < job.ranks; high++) {
      double ahead = 0;
      double trip = job.rank == low || job.rank == high ? median_trip(low + high - job.rank, &ahead) : 0;
      if (low != 0 && job.rank == low) net_send(0, &trip, sizeof trip);
      if (low != 0 && job.rank == 0) net_receive(low, &trip, sizeof trip);
      char name[32];
      snprintf(name, sizeof name, "%d %d", low, high);
      job_figure(name, trip);
      snprintf(name, sizeof name, "ahead %d", high);
      if (low == 0) job_figure(name, ahead);
    }
  }
  job_end(1);
}
