/* Measures the round trip of one byte between each two nodes, a pair at a time. Takes one rank a node. */
#include <stdio.h>

#include "job.h"
#include "net.h"

static double median_trip(int other) {
  enum { COUNT = 25 };
  double times[COUNT];
  for (int i = 0; i < COUNT; i++) {
    char byte = 0;
    const double began = job_now();
    if (job.rank < other) net_send(other, &byte, 1);
    net_receive(other, &byte, 1);
    if (job.rank > other) net_send(other, &byte, 1);
    times[i] = job_now() - began;
  }
  return job_quantile(times, COUNT, 0.5);
}

void rank_main(void) {
  job_need_ranks(2);
  job_begin();
  for (int low = 0; low < job.ranks; low++) {
    for (int high = low + 1; high < job.ranks; high++) {
      double trip = job.rank == low || job.rank == high ? median_trip(low + high - job.rank) : 0;
      if (low != 0 && job.rank == low) net_send(0, &trip, sizeof trip);
      if (low != 0 && job.rank == 0) net_receive(low, &trip, sizeof trip);
      char name[32];
      snprintf(name, sizeof name, "%d %d", low, high);
      job_figure(name, trip);
    }
  }
  job_end(1);
}
