// A seismic imaging job in the style of a legacy suite: plain C and System V IPC.
#include <string.h>

#include "earth.h"
#include "handlers.h"
#include "job.h"
#include "master.h"
#include "worker.h"

int main(int argc, char** argv) {
  if (argc < 2) usage(2);
  const char* role = argv[1];
  if (strcmp(role, "--help") == 0) usage(0);
  Job job = parse_job(argc - 1, argv + 1);
  handlers_install(NULL);  // The master cleans up at exit.
  if (strcmp(role, "master") == 0) return run_master(&job);
  if (strcmp(role, "worker") == 0) return run_workers(&job);
  if (strcmp(role, "model") != 0) usage(2);
  write_model(&job);
  return 0;
}
