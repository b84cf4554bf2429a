/* What every program here shares: its options, its ranks, its clock, and its report.
 *
 * The library has main(). It sets the handlers of handlers.h and starts this node's ranks. Each runs
 * rank_main(), which goes: set up, job_begin(), work, job_end(), check. Rank 0 prints the report as one line
 * of JSON. */
#pragma once

#include <stddef.h>
#include <stdint.h>

/* job.f90 has the same fields. */
struct job {
  int rank, ranks;
  int node, nodes, ranks_per_node;
  double size; /* Multiplies the data that each rank has. */
};
extern struct job job;

int job_main(int argc, char** argv);
void rank_main(void);

/* All ranks meet at both ends of the timed part. */
void job_begin(void);
void job_end(int64_t steps);

_Noreturn void job_fail(const char* format, ...) __attribute__((format(printf, 1, 2)));
/* Returns the result of a system call, or fails if it is negative. */
long job_must(long result, const char* what);
/* Whoever hands data on credits its checksum, and whoever uses the data debits it. The answer is right only
 * if all the ranks' entries add up to zero. */
void job_credit(uint64_t checksum);
void job_debit(uint64_t checksum);

/* Seconds on a monotonic clock. */
double job_now(void);
/* Sorts the values, and returns the one that `share` of them lie below. */
double job_quantile(double* values, int64_t count, double share);
/* Adds a named figure to rank 0's report. */
void job_figure(const char* name, double value);

/* The value of --variant, which must be in a list that ends with NULL. Returns its place there. */
int job_variant(const char* const* names);
void job_need_ranks(int least);
int job_node_of(int rank);
void* job_allocate(size_t bytes);
/* Where part `index` starts, of `total` things in `parts` nearly equal parts. */
int64_t job_share(int64_t total, int parts, int index);

/* The seed's next number in low..high. Every rank gets the same sequence. */
int64_t job_draw(int64_t low, int64_t high);
/* `count` times --size, and `count` times --length. Neither gives less than `least`. */
int64_t job_sized(int64_t count, int64_t least);
int64_t job_lengthened(int64_t count, int64_t least);
/* Scrambles two numbers and the seed. */
uint64_t job_hash(uint64_t a, uint64_t b);

/* The floor of the timed part, as rank 0 tells it. README.md says what is counted. Both ignore what stays
 * on one node. */
void floor_trips(double trips);
void floor_bytes(int from_node, int to_node, double bytes);
/* Bytes that every other node needs once from rank 0's. */
void floor_broadcast(double bytes);
/* How many different ones there are, on average, in `draws` random choices among `items`. */
double floor_distinct(double items, double draws);
