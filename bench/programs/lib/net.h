/* Messages between ranks over plain TCP. Rank R listens on --port plus R, at its node's entry in --hosts.
 * A single host serves for all nodes. Connections are made at first use. */
#pragma once

#include <stddef.h>

void net_send(int rank, const void* data, size_t bytes);
void net_receive(int rank, void* data, size_t bytes);
/* For rank 0, after job_begin(): waits until one of the ranks with `wanted[rank]` set has sent something. */
int net_next_sender(const char* wanted);
/* One block of memory that the ranks of this node share, like a window in MPI. */
void* net_node_memory(size_t bytes);
