/* Rank 0 writes a model of 1 GB. Rank 1 then reads all of it in order, or 200,000 words of it at random. */
#include "ipc.h"
#include "job.h"

void rank_main(void) {
  job_need_ranks(2);
  const int at_random = job_variant((const char*[]){"in-order", "random", NULL});
  const int64_t words = job_sized(1 << 27, 1000), reads = at_random ? job_sized(200000, 10) : words;
  const uint64_t salt = job_hash(0, 1) | 1;
  uint64_t* model = ipc_memory(words * sizeof *model);
  for (int64_t i = 0; job.rank == 0 && i < words; i++) model[i] = (i + 1) * salt;

  job_begin();
  for (int64_t read = 0; job.rank == 1 && read < reads; read++) {
    const int64_t i = at_random ? (int64_t)(job_hash(read, 0) % words) : read;
    if (model[i] != (i + 1) * salt) job_fail("wrong answer at word %lld", (long long)i);
  }
  job_end(reads);

  /* Either the whole model comes in one stream, or each read waits for a trip. The stream is quicker. */
  floor_bytes(job_node_of(0), job_node_of(1), words * sizeof *model);
  floor_trips(1);
}
