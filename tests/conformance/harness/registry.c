#include "harness/registry.h"

#include <limits.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kMaxCases = 512, kMaxHelpers = 32 };

static Case cases[kMaxCases];
static int case_count;
static struct {
  const char* name;
  Helper helper;
} helpers[kMaxHelpers];
static int helper_count;

void register_case(Case entry) {
  if (case_count == kMaxCases || find_case(entry.name)) abort();
  cases[case_count++] = entry;
}

void register_helper(const char* name, Helper helper) {
  if (helper_count == kMaxHelpers) abort();
  helpers[helper_count].name = name;
  helpers[helper_count++].helper = helper;
}

const Case* case_at(int index) { return index < case_count ? &cases[index] : NULL; }

const Case* find_case(const char* name) {
  for (int i = 0; i < case_count; i++) {
    if (strcmp(cases[i].name, name) == 0) return &cases[i];
  }
  return NULL;
}

Helper find_helper(const char* name) {
  for (int i = 0; i < helper_count; i++) {
    if (strcmp(helpers[i].name, name) == 0) return helpers[i].helper;
  }
  return NULL;
}

const char* own_path(void) {
  static char path[PATH_MAX];
  if (!path[0] && readlink("/proc/self/exe", path, sizeof path - 1) < 0) abort();
  return path;
}
