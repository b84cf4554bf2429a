// A program that makes keys from stat by itself.
//   own_key ways FILE       prints the device number as each function gives it, then ftok's key and its own
//   own_key get FILE HOW    gets a set by libc's formula, one that scrambles, ftok or a constant; prints the
//   id own_key time FILE N     prints the nanoseconds that a stat takes
#include <fcntl.h>
#include <fts.h>
#include <ftw.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sem.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <time.h>
#include <unistd.h>

#ifndef LINKED_STATICALLY
// What programs built before glibc 2.33 call.
int old_stat(int version, const char* path, struct stat* file);
int old_fstat(int version, int descriptor, struct stat* file);
__asm__(".symver old_stat, __xstat@GLIBC_2.2.5\n.symver old_fstat, __fxstat@GLIBC_2.2.5");
#endif

static struct stat file;

static key_t plain_key(void) { return 'k' << 24 | (file.st_dev & 0xff) << 16 | (file.st_ino & 0xffff); }

static void show(long result) { printf("%ld ", result == 0 ? (long)file.st_dev : -1); }

static int visit(const char* path, const struct stat* found, int kind, struct FTW* place) {
  (void)path, (void)kind, (void)place;
  file = *found;
  return 0;
}

static void ways(char* path) {
  const int descriptor = open(path, O_PATH);
  show(stat(path, &file));
  show(lstat(path, &file));
  show(fstat(descriptor, &file));
  show(fstatat(descriptor, "", &file, AT_EMPTY_PATH));
  show(syscall(SYS_stat, path, &file));
  show(syscall(SYS_lstat, path, &file));
  show(syscall(SYS_fstat, descriptor, &file));
  show(syscall(SYS_newfstatat, AT_FDCWD, path, &file, AT_SYMLINK_NOFOLLOW));
#ifndef LINKED_STATICALLY
  show(old_stat(1, path, &file));
  show(old_fstat(1, descriptor, &file));
#endif
  show(nftw(path, visit, 4, FTW_PHYS | FTW_MOUNT));
  FTS* walk = fts_open((char*[]){path, NULL}, FTS_PHYSICAL, NULL);
  file = *fts_read(walk)->fts_statp;
  show(fts_close(walk));
  for (int direct = 0; direct < 2; direct++) {
    struct statx more;
    const long result = direct ? syscall(SYS_statx, AT_FDCWD, path, 0, STATX_INO, &more)
                               : statx(AT_FDCWD, path, 0, STATX_INO, &more);
    file.st_dev = makedev(more.stx_dev_major, more.stx_dev_minor);
    show(result);
  }
  long result = SYS_stat;
  __asm__ volatile("syscall" : "+a"(result) : "D"(path), "S"(&file) : "rcx", "r11", "memory");
  show(result);
  printf("\n%d %d\n", ftok(path, 'k'), plain_key());
}

static key_t make_key(const char* path, const char* how) {
  if (strcmp(how, "ftok") == 0) return ftok(path, 'k');
  stat(path, &file);
  if (strcmp(how, "plain") == 0) return plain_key();
  return strcmp(how, "scrambled") == 0 ? (key_t)((file.st_dev * 31 + file.st_ino) * 2654435761U) : 0x5eed1234;
}

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1e9 + time.tv_nsec;
}

int main(int argc, char** argv) {
  if (argc == 3) {
    ways(argv[2]);
  } else if (argc == 4 && strcmp(argv[1], "get") == 0) {
    printf("%d\n", semget(make_key(argv[2], argv[3]), 1, IPC_CREAT | 0600));
  } else if (argc == 4) {
    stat(argv[2], &file);
    const int count = atoi(argv[3]);
    const double start = now();
    for (int i = 0; i < count; i++) stat(argv[2], &file);
    printf("%.0f\n", (now() - start) / count);
  }
  return 0;
}
