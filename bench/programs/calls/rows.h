/* One row of the table of calls is a function that every rank runs. Rank 0 times a step, and the others
 * keep it company until it removes their objects. */
#pragma once

#include <stdbool.h>
#include <stdint.h>

/* For rank 0. Repeats `step` while placement settles and then for the timed part, and reports the times,
 * each divided by `parts`. */
void time_steady(void (*step)(void), int parts);
/* The same for `count` steps, with no time to settle. */
void time_counted(void (*step)(void), int64_t count);

/* False if the call failed because its object was removed. Any other failure ends the program. */
bool goes_on(long result, const char* what);
/* Whether this is the lowest rank of its node. */
bool leads_node(void);

void row_master(void);
void row_full_queue(void);
void row_request(void);

void row_lock(void);
void row_lock_write(void);
void row_lock_section(void);
void row_contended_section(void);
void row_contended_lock(void);
void row_contended_plain_lock(void);
void row_barrier(void);
void row_barrier_zero(void);
void row_barrier_neighbours(void);
void row_barrier_gates(void);
void row_barrier_turnstile(void);

void row_create(void);
void row_create_private(void);
void row_set_up(void);
void row_open(void);
