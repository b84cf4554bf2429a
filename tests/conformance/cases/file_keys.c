// Keys from files: libc's formula holds, and private file systems are apart.
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include "harness/ipc.h"

static void mount_private(void) {
  OK(unshare(CLONE_NEWNS));
  OK(mount(NULL, "/", NULL, MS_REC | MS_PRIVATE, NULL));
  OK(mount("none", "/mnt", "tmpfs", 0, NULL));
}

// The kernel's minor number for the newest mount.
static int newest_minor(void) {
  FILE* mounts = fopen("/proc/self/mountinfo", "r");
  char line[4096];
  long minor = -1;
  while (mounts != NULL && fgets(line, sizeof line, mounts) != NULL)
    minor = strtol(strchr(line, ':') + 1, NULL, 10);
  if (mounts != NULL) (void)fclose(mounts);
  return (int)minor;
}

static key_t by_formula(const char* path) {
  struct stat file;
  OK(stat(path, &file));
  return 1 << 24 | (file.st_dev & 0xff) << 16 | (file.st_ino & 0xffff);
}

CASE(ftok, is_the_formula) {
  const char* paths[] = {"/", "/dev/null", "/dev/shm", "/proc/uptime", own_path()};
  for (int i = 0; i < 5; i++) {
    EQ(ftok(paths[i], 1), by_formula(paths[i]));
    if (i != 3) EQ(AT(0, by_formula(paths[i])), by_formula(paths[i]));
  }
}

CASE(ftok, one_path_on_private_file_systems) {
  mount_private();
  // Linux too gives one key to file systems whose numbers are 256 apart.
  while (OK(newest_minor()) % 4 != me) OK(mount("none", "/mnt", "tmpfs", 0, NULL));
  OK(close(OK(creat("/mnt/key", 0600))));
  meet();
  const key_t mine = OK(ftok("/mnt/key", 1)), own = by_formula("/mnt/key");
  for (int party = 0; party < kParties; party++) {
    EQ(AT(party, mine) == mine, party == me);
    EQ(AT(party, own) == own, party == me);
  }
}

// More file systems than a key has room for, each with a file of the same inode number.
CASE(ftok, keys_never_change) {
  enum { kCount = 300 };
  static char paths[kCount][32];
  static key_t keys[kCount];
  ON(1) {
    mount_private();
    for (int i = 0; i < kCount; i++) {
      snprintf(paths[i], sizeof paths[i], "/mnt/%d", i);
      OK(mkdir(paths[i], 0700));
      OK(mount("none", paths[i], "tmpfs", 0, NULL));
      snprintf(paths[i], sizeof paths[i], "/mnt/%d/key", i);
      for (int earlier = 0; earlier < 5; earlier++)
        (void)(unlink(paths[i]), OK(close(OK(creat(paths[i], 0600)))));
      keys[i] = OK(ftok(paths[i], 1));
    }
    for (int i = 0; i < kCount; i++) EQ(ftok(paths[i], 1), keys[i]);
  }
}
