/* System V objects, with their errors checked. Every rank asks for the same objects in the same order, which
 * gives them their keys. Rank 0 removes them at the end. */
#pragma once

#include <stddef.h>

int ipc_segment(size_t bytes);
void* ipc_attach(int segment);
/* Both of the above. */
void* ipc_memory(size_t bytes);
/* A set whose values start at 0. */
int ipc_semaphores(int count);
int ipc_queue(void);
/* Removes every set and queue, which fails the calls of other ranks, and makes new ones under their keys. */
void ipc_renew(void);
/* Keys that none of the above take. */
int ipc_spare_key(int index);

/* One semop: waits if `change` is negative, and waits for zero if it is 0. */
void ipc_change(int set, int index, int change);
/* The same with SEM_UNDO. Whoever makes the set opens each lock with ipc_change(set, index, 1). */
void ipc_lock(int set, int index);
void ipc_unlock(int set, int index);
/* Messages of `bytes` bytes, up to 256. */
void ipc_send(int queue, long type, const void* body, size_t bytes);
void ipc_receive(int queue, long type, void* body, size_t bytes);
/* A barrier of all ranks, on a set of 3: rank 0 counts them in, and lets them out. */
void ipc_barrier(int set, long round);
