#include "master.h"

#include <err.h>
#include <fcntl.h>
#include <inttypes.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#include "ipc.h"
#include "picture.h"

static Shared shared;
static FILE* log_file;

// Removing the queues also ends the workers of a master that failed.
static void clean_up(void) { remove_shared(&shared); }

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

static void log_phase(const char* name, int pass) {
  if (log_file == NULL) return;
  fprintf(log_file, "phase %s %d at %.4f\n", name, pass, now());
  fflush(log_file);
}

static int open_model(const Job* job) {
  int file = open(job->model_path, O_RDONLY);
  struct stat status;
  if (file == -1 || fstat(file, &status) == -1) err(1, "%s (`imaging model` writes it)", job->model_path);
  if ((size_t)status.st_size != model_bytes(job)) errx(1, "%s was made with other sizes", job->model_path);
  return file;
}

static void load_model(const Job* job, int file) {
  for (size_t done = 0; done < model_bytes(job);) {
    ssize_t count = read(file, (char*)shared.model + done, model_bytes(job) - done);
    if (count == -1) err(1, "%s", job->model_path);
    if (count == 0) errx(1, "%s ends early", job->model_path);
    done += count;
  }
}

static void save_image(const Job* job, int file) {
  for (size_t done = 0; done < image_bytes(job);) {
    ssize_t count = write(file, (char*)shared.image + done, image_bytes(job) - done);
    if (count == -1) err(1, "%s", job->raw_path);
    done += count;
  }
}

static uint64_t add_to_checksum(const Job* job, uint64_t checksum) {
  for (size_t i = 0; i < plane_cells(job); i++) checksum = scramble(checksum + (uint32_t)shared.image[i]);
  return checksum;
}

// Waits for every worker's greeting, and returns their pids.
static pid_t* muster(const Job* job) {
  pid_t* workers = allocate(job->workers, sizeof *workers);
  for (int i = 0; i < job->workers; i++) {
    Message hello = receive_message(shared.reports, kHello);
    workers[i] = hello.report.pid;
    if (hello.report.signature != job_signature(job)) errx(1, "worker %d was given other sizes", workers[i]);
    for (int j = 0; j < i; j++) {
      if (workers[j] == workers[i]) errx(1, "two workers have pid %d", workers[i]);
    }
  }
  return workers;
}

// A terminal gets one line that is redrawn, and a log gets a line for each quarter.
static void show_progress(const char* stage, int pass, int done, int total, double started) {
  bool terminal = isatty(STDOUT_FILENO);
  int steps = terminal ? 100 : 4;
  if (done * steps / total == (done - 1) * steps / total) return;
  printf("pass %d: %-7s %3d%%  %d/%d  %.2f s%c", pass + 1, stage, 100 * done / total, done, total,
         now() - started, terminal && done < total ? '\r' : '\n');
  fflush(stdout);
}

// Has `tasks` orders carried out, each by the next free worker, and checks that each is done once.
static void hand_out(const Job* job, const pid_t* workers, Verb verb, int pass, int tasks) {
  double started = now();
  pid_t* assigned = allocate(tasks, sizeof *assigned);
  double* sent_at = allocate(tasks, sizeof *sent_at);
  log_phase(verb == kMigrate ? "migrate" : verb == kUpdate ? "update" : "stop", verb == kStop ? 0 : pass + 1);
  int sent = 0;
  for (int done = 0; done < tasks;) {
    pid_t worker = 0;
    if (sent < tasks && sent < job->workers) {
      worker = workers[sent];
    } else {
      Message finished = receive_message(shared.reports, verb);
      int index = finished.report.index;
      worker = finished.report.pid;
      if (index < 0 || index >= sent || assigned[index] != worker) {
        errx(1, "worker %d reported task %d, which it does not have", worker, index);
      }
      assigned[index] = 0;
      done++;
      if (log_file != NULL)
        fprintf(log_file, "worker %d began %.4f done %.4f\n", worker, sent_at[index], now());
      if (verb != kStop) show_progress(verb == kMigrate ? "migrate" : "update", pass, done, tasks, started);
    }
    if (sent < tasks) {
      assigned[sent] = worker;
      sent_at[sent] = now();
      send_message(shared.orders, &(Message){.type = worker, .order = {verb, pass, sent}});
      sent++;
    }
  }
  free(assigned);
  free(sent_at);
}

int run_master(const Job* job) {
  int model_file = open_model(job);
  int raw_file = open(job->raw_path, O_WRONLY | O_CREAT | O_TRUNC, 0666);
  if (raw_file == -1) err(1, "%s", job->raw_path);
  if (job->log_path != NULL) {
    log_file = fopen(job->log_path, "w");
    if (log_file == NULL) err(1, "%s", job->log_path);
  }
  setvbuf(stdout, NULL, _IOLBF, 0);

  double launched = now();
  shared = open_shared(job);
  atexit(clean_up);
  pid_t* workers = muster(job);
  double started = now();
  printf("%d workers ready after %.2f s\n", job->workers, started - launched);

  log_phase("load", 0);
  load_model(job, model_file);
  double loaded = now();
  printf("%zu MB model loaded in %.2f s\n", model_bytes(job) >> 20, loaded - started);

  uint64_t checksum = 0;
  for (int pass = 0; pass < job->passes; pass++) {
    if (pass > 0) hand_out(job, workers, kUpdate, pass, job->shots);
    log_phase("clear", pass + 1);
    memset(shared.image, 0, image_bytes(job));
    hand_out(job, workers, kMigrate, pass, job->shots);
    log_phase("check", pass + 1);
    save_image(job, raw_file);
    checksum = add_to_checksum(job, checksum);
  }
  if (close(raw_file) == -1) err(1, "%s", job->raw_path);
  write_picture(job, shared.image);
  double finished = now();

  hand_out(job, workers, kStop, 0, job->workers);
  free(workers);
  printf("checksum %016" PRIx64 "  total %.3f s  without first load %.3f s\n", checksum, finished - started,
         finished - loaded);
  return 0;
}
