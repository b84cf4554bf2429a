/* Rank 1 adds samples to random cells of a 12 MB image that holds data, which no look at its code can
 * foresee. alone:        nobody makes a call. beside-calls: rank 0 updates the segment's header under a lock,
 * and so releases about 600 times a second. reporting:    the same, but rank 1 also makes a system call after
 * every 100,000 samples. */
#include <sys/sem.h>
#include <unistd.h>

#include "ipc.h"
#include "job.h"

enum variant { ALONE, BESIDE_CALLS, REPORTING };
enum { LOCK, DONE, HEADER = 512, REPORT_EVERY = 100000 };

void rank_main(void) {
  job_need_ranks(2);
  const enum variant variant = job_variant((const char*[]){"alone", "beside-calls", "reporting", NULL});
  const int64_t cells = job_sized(1500000, 1000), samples = job_lengthened(job_sized(100000000, 1), 1000);
  int64_t* header = ipc_memory((HEADER + cells) * sizeof *header);
  int64_t* image = header + HEADER;
  const int set = ipc_semaphores(2);
  if (job.rank == 0) {
    for (int64_t cell = 0; cell < cells; cell++) image[cell] = 1;
    ipc_change(set, LOCK, 1);
  }

  job_begin();
  if (job.rank == 1) {
    uint64_t draw = job_hash(0, 0);
    for (int64_t sample = 1; sample <= samples; sample++) {
      draw = draw * 6364136223846793005 + 1442695040888963407;
      image[((draw >> 33) + (image[0] < 0)) % cells]++;
      if (variant == REPORTING && sample % REPORT_EVERY == 0) job_must(write(STDERR_FILENO, "", 0), "write");
    }
    ipc_change(set, DONE, 1);
  }
  if (job.rank == 0 && variant != ALONE) {
    double longest = 0;
    for (; !job_must(semctl(set, DONE, GETVAL), "semctl"); usleep(3000)) {
      const double began = job_now();
      ipc_lock(set, LOCK);
      header[0]++;
      ipc_unlock(set, LOCK);
      if (job_now() - began > longest) longest = job_now() - began;
    }
    job_figure("updates", header[0]);
    job_figure("longest_update_ms", 1e3 * longest);
  }
  job_end(samples);

  for (int64_t cell = 0; job.rank == 0 && cell < cells; cell++) job_credit(image[cell]);
  if (job.rank == 0) job_debit(cells + samples);
}
