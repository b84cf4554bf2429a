// usage: lister WAY KEY
// Makes a get with that key, and prints the pid and name of each process that a listing of /proc has.
#include <dirent.h>
#include <fcntl.h>
#include <glob.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/msg.h>

static void show(const char* entry) {
  char path[64];
  char name[32] = "gone\n";
  const int pid = atoi(entry);
  if (pid == 0) return;
  snprintf(path, sizeof path, "/proc/%d/comm", pid);
  FILE* file = fopen(path, "r");
  if (file != NULL && (fgets(name, sizeof name, file) == NULL || fclose(file) != 0)) strcpy(name, "gone\n");
  printf("%d %s", pid, name);
}

int main(int argc, char** argv) {
  if (argc != 3 || msgget(atoi(argv[2]), IPC_CREAT | 0600) < 0) return 1;
  if (strcmp(argv[1], "scandir") == 0) {
    struct dirent** list = NULL;
    const int count = scandir("/proc", &list, NULL, alphasort);
    for (int i = 0; i < count; ++i) show(list[i]->d_name);
  } else if (strcmp(argv[1], "glob") == 0) {
    glob_t found;
    if (glob("/proc/[0-9]*/stat", 0, NULL, &found) != 0) return 1;
    for (size_t i = 0; i < found.gl_pathc; ++i) show(found.gl_pathv[i] + strlen("/proc/"));
  } else {
    DIR* folder = strcmp(argv[1], "fdopendir") == 0 ? fdopendir(open("/proc", O_RDONLY)) : opendir("/proc");
    if (folder == NULL) return 1;
    if (strcmp(argv[1], "rewind") == 0) {
      while (readdir(folder) != NULL) continue;
      rewinddir(folder);
    }
    for (const struct dirent* entry; (entry = readdir(folder)) != NULL;) show(entry->d_name);
    closedir(folder);
  }
  return 0;
}
