// Preloaded into agents, so that they cannot plan for their RLIMIT_DATA. The kernel then refuses them memory
// without warning, as it does under strict overcommit when other programs have taken the rest.

#define _GNU_SOURCE
#include <stddef.h>
#include <sys/resource.h>

int get_limit(int resource, struct rlimit* limit) __asm__("getrlimit");
int get_limit(int resource, struct rlimit* limit) {
  const int result = prlimit(0, resource, NULL, limit);
  if (resource == RLIMIT_DATA) limit->rlim_cur = RLIM_INFINITY;
  return result;
}
