#pragma once

// Reads a process's mount table with nothing but libc, for the shim and the tracer alike.

#include <sys/sysmacros.h>
#include <sys/types.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <optional>

namespace keyspan::shim {

// Whether `test` holds for some line of a file. It sees none after that one.
template <class Test>
bool any_line(const char* path, Test test) {
  FILE* file = fopen(path, "re");
  if (file == nullptr) return false;
  char* line = nullptr;
  size_t capacity = 0;
  bool found = false;
  while (!found && getline(&line, &capacity, file) > 0) found = test(line);
  free(line);
  fclose(file);
  return found;
}

struct Mount {
  char point[256] = {};  // cut short if it is longer
  char type[32] = {};
};

// The oldest mount of a device in a /proc/PID/mountinfo.
inline std::optional<Mount> find_mount(const char* table, dev_t device) {
  char wanted[24];
  snprintf(wanted, sizeof(wanted), "%u:%u", major(device), minor(device));
  Mount mount;
  const bool found = any_line(table, [&](const char* line) {
    char numbers[24];
    const char* rest = strstr(line, " - ");
    return sscanf(line, "%*s %*s %23s %*s %255s", numbers, mount.point) == 2 &&
           strcmp(numbers, wanted) == 0 && rest != nullptr && sscanf(rest, " - %31s", mount.type) == 1;
  });
  return found ? std::optional(mount) : std::nullopt;
}

}  // namespace keyspan::shim
