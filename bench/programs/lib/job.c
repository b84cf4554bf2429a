#include "job.h"

#include <errno.h>
#include <getopt.h>
#include <math.h>
#include <signal.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "handlers.h"
#include "team.h"

/* gfortran aligns its view of this to 32 bytes. */
_Alignas(32) struct job job = {.nodes = 1, .ranks_per_node = 6, .size = 1};

static const char USAGE[] =
    "options: --node I --nodes N --ranks-per-node K --seed S --size X --length X --deal blocks|turn\n"
    "  --variant NAME --key FIRST_KEY --hosts HOST,... --port FIRST_PORT --pause";

static struct team_address address = {.key = 0x59000000, .port = 11000, .hosts = "127.0.0.1"};
static const char* variant;
static uint64_t seed = 1, draws, balance;
static double length = 1;
static bool in_turn, pauses;

static pid_t* children;
static volatile sig_atomic_t running, failure;

static double started, began, ended;
static int64_t step_count;
static char* figures = "";
static double trip_count, *bytes_in, *bytes_out;

void job_fail(const char* format, ...) {
  char text[512];
  va_list arguments;
  va_start(arguments, format);
  vsnprintf(text, sizeof text, format, arguments);
  va_end(arguments);
  fprintf(stderr, "%s, rank %d: %s\n", program_invocation_short_name, job.rank, text);
  exit(1);
}

long job_must(long result, const char* what) {
  if (result < 0) job_fail("%s: %s", what, strerror(errno));
  return result;
}

void job_credit(uint64_t checksum) { balance += checksum; }
void job_debit(uint64_t checksum) { balance -= checksum; }

int job_variant(const char* const* names) {
  for (int i = 0; names[i]; i++) {
    if (!variant || strcmp(variant, names[i]) == 0) return i;
  }
  job_fail("there is no variant %s", variant);
}

void job_need_ranks(int least) {
  if (job.ranks < least) job_fail("needs at least %d ranks", least);
}

int job_node_of(int rank) { return in_turn ? rank % job.nodes : rank / job.ranks_per_node; }

void* job_allocate(size_t bytes) {
  void* memory = calloc(1, bytes);
  if (!memory) job_fail("no memory for %zu bytes", bytes);
  return memory;
}

int64_t job_share(int64_t total, int parts, int index) { return total * index / parts; }

uint64_t job_hash(uint64_t a, uint64_t b) {
  uint64_t x = a * 0x9e3779b97f4a7c15 + b * 0xd1b54a32d192ed03 + seed * 0x8cb92ba72f3d8dd7;
  x = (x ^ x >> 32) * 0xd6e8feb86659fd93;
  x = (x ^ x >> 32) * 0xd6e8feb86659fd93;
  return x ^ x >> 32;
}

int64_t job_draw(int64_t low, int64_t high) {
  return low + (int64_t)(job_hash(++draws, UINT64_MAX) % (uint64_t)(high - low + 1));
}

int64_t job_sized(int64_t count, int64_t least) { return llround(fmax(count * job.size, least)); }
int64_t job_lengthened(int64_t count, int64_t least) { return llround(fmax(count * length, least)); }

void floor_trips(double trips) {
  if (job.nodes > 1) trip_count += trips;
}

void floor_bytes(int from_node, int to_node, double bytes) {
  if (from_node == to_node) return;
  bytes_out[from_node] += bytes;
  bytes_in[to_node] += bytes;
}

/* Each node can pass the data to the next, so none needs to send it twice. */
void floor_broadcast(double bytes) {
  for (int node = 1; node < job.nodes; node++) floor_bytes(node - 1, node, bytes);
}

double floor_distinct(double items, double draws) { return items * -expm1(-draws / items); }

double job_now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static int ascending(const void* a, const void* b) {
  return (*(const double*)a > *(const double*)b) - (*(const double*)a < *(const double*)b);
}

double job_quantile(double* values, int64_t count, double share) {
  qsort(values, count, sizeof *values, ascending);
  return values[llround(share * (count - 1))];
}

void job_figure(const char* name, double value) {
  char* before = figures;
  job_must(asprintf(&figures, "%s%s\"%s\": %.9f", before, *before ? ", " : "", name, value), "asprintf");
  if (*before) free(before);
}

/* With --pause, all ranks stand still until a line comes in, so that a driver can read its counters. */
static void pause_at(const char* mark) {
  if (!pauses || job.rank != 0) return;
  puts(mark);
  fflush(stdout);
  getchar();
}

void job_begin(void) {
  handlers_feed_watchdog();
  team_gather(0);
  pause_at("begin");
  began = job_now();
  team_release();
}

void job_end(int64_t steps) {
  handlers_feed_watchdog();
  team_gather(0);
  ended = job_now();
  step_count = steps;
  pause_at("end");
  team_release();
}

static void report(void) {
  double all = 0, busiest = 0;
  for (int node = 0; node < job.nodes; node++) {
    all += bytes_in[node];
    busiest = fmax(busiest, fmax(bytes_in[node], bytes_out[node]));
  }
  printf(
      "{\"setup\": %.6f, \"steady\": %.6f, \"steps\": %lld, \"trips\": %.0f, \"bytes\": %.0f, "
      "\"busiest_bytes\": %.0f, \"figures\": {%s}}\n",
      began - started, ended - began, (long long)step_count, trip_count, all, busiest, figures);
}

static double number(const char* name, double low, double high) {
  char* end;
  const double value = strtod(optarg, &end);
  if (end == optarg || *end || !(value >= low && value <= high)) {
    job_fail("--%s takes a number from %g to %g", name, low, high);
  }
  return value;
}

static void read_options(int argc, char** argv) {
  static const struct option options[] = {{"node", 1, NULL, 'i'},
                                          {"nodes", 1, NULL, 'n'},
                                          {"ranks-per-node", 1, NULL, 'k'},
                                          {"seed", 1, NULL, 's'},
                                          {"size", 1, NULL, 'z'},
                                          {"length", 1, NULL, 'l'},
                                          {"deal", 1, NULL, 'd'},
                                          {"variant", 1, NULL, 'v'},
                                          {"key", 1, NULL, 'y'},
                                          {"hosts", 1, NULL, 'h'},
                                          {"port", 1, NULL, 'p'},
                                          {"pause", 0, NULL, 'w'},
                                          {0}};
  const char* deal = NULL;
  for (int letter, i = 0; (letter = getopt_long(argc, argv, "", options, &i)) != -1;) {
    const char* name = options[i].name;
    if (letter == '?') job_fail("%s", USAGE);
    if (letter == 'i') job.node = number(name, 0, 1e4);
    if (letter == 'n') job.nodes = number(name, 1, 1e4);
    if (letter == 'k') job.ranks_per_node = number(name, 1, 1e4);
    if (letter == 's') seed = number(name, 0, 1e15);
    if (letter == 'z') job.size = number(name, 1e-4, 1e3);
    if (letter == 'l') length = number(name, 1e-4, 1e4);
    if (letter == 'd') deal = optarg;
    if (letter == 'v') variant = optarg;
    if (letter == 'y') address.key = number(name, 1, 2e9);
    if (letter == 'h') address.hosts = optarg;
    if (letter == 'p') address.port = number(name, 1, 55000);
    if (letter == 'w') pauses = true;
  }
  if (optind < argc) job_fail("%s", USAGE);
  if (job.node >= job.nodes) job_fail("--node must be less than --nodes");
  if (deal && strcmp(deal, "turn") != 0 && strcmp(deal, "blocks") != 0)
    job_fail("--deal takes blocks or turn");
  in_turn = deal ? strcmp(deal, "turn") == 0 : job_hash(0, 0) % 2;
  job.ranks = job.nodes * job.ranks_per_node;
  if (job.ranks > 10000) job_fail("takes at most 10000 ranks");
}

static _Noreturn void run_rank(int index, const sigset_t* mask) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  job.rank = in_turn ? index * job.nodes + job.node : job.node * job.ranks_per_node + index;
  handlers_install(job.rank == 0 ? team_remove : NULL);
  sigprocmask(SIG_SETMASK, mask, NULL);
  handlers_feed_watchdog();
  team_join();
  rank_main();
  const uint64_t total = team_gather(balance);
  if (job.rank == 0) {
    team_remove();
    if (total != 0) job_fail("wrong answer: what was read is not what was written");
    report();
  }
  exit(0);
}

static void note_end(pid_t child, int status) {
  for (int index = 0; index < job.ranks_per_node; index++) {
    if (children[index] == child) children[index] = 0;
  }
  running--;
  if (!failure) failure = status;
}

/* They have two seconds to clean up, and are killed when this process ends. */
static void stop_ranks(void) {
  for (int index = 0; index < job.ranks_per_node; index++) {
    if (children[index]) kill(children[index], SIGTERM);
  }
  signal(SIGALRM, SIG_DFL);
  alarm(2);
  while (wait(NULL) > 0) continue;
}

int job_main(int argc, char** argv) {
  started = job_now();
  read_options(argc, argv);
  bytes_in = job_allocate(job.nodes * sizeof *bytes_in);
  bytes_out = job_allocate(job.nodes * sizeof *bytes_out);
  children = job_allocate(job.ranks_per_node * sizeof *children);
  team_prepare(address);
  handlers_install(stop_ranks);
  handlers_reap(note_end);
  sigset_t all, usual;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, &usual);
  for (int index = 0; index < job.ranks_per_node; index++, running++) {
    children[index] = job_must(fork(), "fork");
    if (children[index] == 0) run_rank(index, &usual);
  }
  while (running > 0 && !failure) sigsuspend(&usual);
  if (WIFSIGNALED(failure))
    fprintf(stderr, "a rank on node %d: %s\n", job.node, strsignal(WTERMSIG(failure)));
  return failure != 0;
}
