#include <err.h>
#include <fnmatch.h>
#include <getopt.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "harness/driver.h"
#include "harness/script.h"

static const char kUsage[] =
    "usage: conformance [OPTION...] [GLOB...]\n"
    "Checks, as root, that System V IPC behaves as on one Linux machine.\n"
    "  --launcher PREFIX  shell command that starts a party; $NODE is 0, 1 or 2. For example\n"
    "                     'keyspan run --dir D --node $NODE --'. Default: the bare kernel.\n"
    "  --except GLOB      leave these cases out; may be repeated\n"
    "  --seconds N        time limit of each case, instead of its own\n"
    "  --list             print the selected names\n";

enum { kMaxExceptions = 64 };

typedef struct {
  const char* launcher;
  char* exceptions[kMaxExceptions];
  int exception_count;
  double seconds;
  bool list;
} Options;

static Options parse_options(int argc, char** argv) {
  static const struct option kOptions[] = {
      {"launcher", required_argument, NULL, 'p'}, {"except", required_argument, NULL, 'x'},
      {"seconds", required_argument, NULL, 's'},  {"list", no_argument, NULL, 'l'},
      {"help", no_argument, NULL, 'h'},           {0}};
  Options options = {.launcher = "env"};
  for (int flag; (flag = getopt_long(argc, argv, "", kOptions, NULL)) != -1;) {
    if (flag == 'p') {
      options.launcher = optarg;
    } else if (flag == 'x' && options.exception_count < kMaxExceptions) {
      options.exceptions[options.exception_count++] = optarg;
    } else if (flag == 's') {
      options.seconds = strtod(optarg, NULL);
    } else if (flag == 'l') {
      options.list = true;
    } else {
      fputs(kUsage, flag == 'h' ? stdout : stderr);
      exit(flag == 'h' ? 0 : 2);
    }
  }
  return options;
}

static bool matches_any(const char* name, char* const* globs, int count) {
  for (int i = 0; i < count; i++) {
    if (fnmatch(globs[i], name, 0) == 0) return true;
  }
  return false;
}

int main(int argc, char** argv) {
  if (argc == 5 && strcmp(argv[1], "--party") == 0 && find_case(argv[2])) {
    return run_party(find_case(argv[2]), atoi(argv[3]), atoi(argv[4]));
  }
  if (argc == 4 && strcmp(argv[1], "--helper") == 0 && find_helper(argv[2])) {
    return find_helper(argv[2])(atoi(argv[3]));
  }

  Options options = parse_options(argc, argv);
  signal(SIGPIPE, SIG_IGN);
  setlinebuf(stdout);
  int selected = 0, totals[kFailed + 1] = {0};
  for (int i = 0; case_at(i); i++) {
    const Case* entry = case_at(i);
    if (optind < argc && !matches_any(entry->name, argv + optind, argc - optind)) continue;
    if (matches_any(entry->name, options.exceptions, options.exception_count)) continue;
    selected++;
    if (options.list) {
      puts(entry->name);
      continue;
    }
    double start = monotonic_seconds();
    Report verdict =
        drive_case(entry, options.launcher, options.seconds > 0 ? options.seconds : entry->seconds);
    totals[verdict.kind]++;
    static const char* const kWords[] = {[kFinished] = "ok", [kSkipped] = "skip", [kFailed] = "FAIL"};
    printf("%-4s %s (%.0f ms)%s%s\n", kWords[verdict.kind], entry->name, (monotonic_seconds() - start) * 1000,
           verdict.text[0] ? ": " : "", verdict.text);
  }
  if (selected == 0) errx(2, "no case matches; --list prints the names");
  if (!options.list) {
    printf("%d passed, %d skipped, %d failed\n", totals[kFinished], totals[kSkipped], totals[kFailed]);
  }
  return totals[kFailed] > 0;
}
