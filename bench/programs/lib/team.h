/* How the library's own meetings travel. ipc.c and net.c each implement it, and a program links one. */
#pragma once

#include <stdint.h>

struct team_address {
  int key;
  int port;
  const char* hosts;
};

/* Runs once on each node, before its ranks start. */
void team_prepare(struct team_address address);
void team_join(void);
/* Rank 0 waits for every rank and returns the sum of their values. The others go on. */
uint64_t team_gather(uint64_t value);
/* The others wait for rank 0. */
void team_release(void);
/* Rank 0 removes what the ranks shared. */
void team_remove(void);
