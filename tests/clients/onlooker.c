// onlooker stare PID ROUNDS: looks at a process in /proc again and again, and prints each name that it sees.
// onlooker hold PID: keeps its /proc entries open, and for each line of input prints what they say now.

#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static const char* error_name(void) { return strerrorname_np(errno); }

// The name in a `stat` or a `comm`, or the error.
static const char* name_in(int file) {
  static char text[1024];
  const ssize_t size = file < 0 || lseek(file, 0, SEEK_SET) != 0 ? -1 : read(file, text, sizeof(text) - 1);
  if (size < 0) return error_name();
  text[size] = '\0';
  text[strcspn(text, ")\n")] = '\0';
  return strchr(text, '(') != NULL ? strchr(text, '(') + 1 : text;
}

static const char* name_at(int folder, const char* path) {
  const int file = openat(folder, path, O_RDONLY);
  const char* name = name_in(file);
  if (file >= 0) close(file);
  return name;
}

int main(int count, char** arguments) {
  if (count < 3) return 2;
  char folder_path[64];
  char comm_path[64];
  char stat_path[64];
  snprintf(folder_path, sizeof(folder_path), "/proc/%s", arguments[2]);
  snprintf(comm_path, sizeof(comm_path), "/proc/%s/comm", arguments[2]);
  snprintf(stat_path, sizeof(stat_path), "/proc/%s/stat", arguments[2]);
  if (count == 4) {
    for (long round = strtol(arguments[3], NULL, 10); round > 0; --round) puts(name_at(AT_FDCWD, stat_path));
    return 0;
  }
  const int folder = open(folder_path, O_RDONLY);
  const int files[] = {open(stat_path, O_RDONLY), open(comm_path, O_RDONLY)};
  for (int letter = 0; (letter = getchar()) != EOF; fflush(stdout)) {
    if (letter != '\n') continue;
    for (int i = 0; i < 2; ++i) printf("%s ", name_in(files[i]));
    puts(name_at(folder, "stat"));
  }
  return 0;
}
