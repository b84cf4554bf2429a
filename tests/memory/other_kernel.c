// Preloaded into agents, to make the kernel look like another.
//
// It lacks the calls that came after Linux 6.8 and that a pager might use. And a page of a segment fails as
// it does after a hardware error, until it is punched: while the file $POISONED/AGENT_PID holds the page's
// number and its address in a program. Every other fallocate is interrupted, as any can be before Linux 6.11.
// While the file $POISONED/short exists, there is no memory to watch a userfaultfd.
// While the file $POISONED/hidden exists, /proc lists only the first thread of each process, as it may when
// another ends.
// While the file $POISONED/slow exists, each question of a survey takes 10 ms.

#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { kPage = 4096, kMappingQuery = 'f' << 8 | 17 };

struct Poison {
  char path[256];
  long offset;
  unsigned long address;
};

static int fail(int error) {
  errno = error;
  return -1;
}

static int names(int fd, const char* part) {
  char link[32], target[64] = "";
  snprintf(link, sizeof(link), "/proc/self/fd/%d", fd);
  return readlink(link, target, sizeof(target) - 1) > 0 && strstr(target, part) != NULL;
}

static int find_poison(struct Poison* poison) {
  snprintf(poison->path, sizeof(poison->path), "%s/%d", getenv("POISONED"), getpid());
  FILE* file = fopen(poison->path, "re");
  if (file == NULL) return 0;
  const int found = fscanf(file, "%ld %lu", &poison->offset, &poison->address) == 2;
  fclose(file);
  poison->offset *= kPage;
  return found;
}

static int hits(struct Poison* poison, int fd, off_t offset, off_t size) {
  return names(fd, "SYSV") && find_poison(poison) && offset < poison->offset + kPage &&
         poison->offset < offset + size;
}

ssize_t pread(int fd, void* out, size_t size, off_t offset) {
  struct Poison poison;
  if (hits(&poison, fd, offset, (off_t)size)) {
    if (offset >= poison.offset) return fail(EIO);
    size = poison.offset - offset;
  }
  return syscall(SYS_pread64, fd, out, size, offset);
}

int fallocate(int fd, int mode, off_t offset, off_t size) {
  static _Thread_local unsigned calls = 0;
  if (names(fd, "SYSV") && calls++ % 2 == 0) return fail(EINTR);
  struct Poison poison;
  if ((mode & FALLOC_FL_PUNCH_HOLE) != 0 && hits(&poison, fd, offset, size)) unlink(poison.path);
  return (int)syscall(SYS_fallocate, fd, mode, offset, size);
}

static int is_set(const char* name) {
  char path[256];
  snprintf(path, sizeof(path), "%s/%s", getenv("POISONED"), name);
  return access(path, F_OK) == 0;
}

int epoll_ctl(int poller, int operation, int fd, struct epoll_event* event) {
  if (operation == EPOLL_CTL_ADD && is_set("short") && names(fd, "userfaultfd")) return fail(ENOMEM);
  return (int)syscall(SYS_epoll_ctl, poller, operation, fd, event);
}

struct dirent* readdir(DIR* folder) {
  struct dirent* entry = (struct dirent*)readdir64(folder);
  if (entry == NULL || !is_set("hidden") || !names(dirfd(folder), "/task")) return entry;
  char path[32];
  snprintf(path, sizeof(path), "/proc/%d/task", atoi(entry->d_name));
  return entry->d_name[0] == '.' || names(dirfd(folder), path) ? entry : NULL;
}

ssize_t preadv2(int fd, const struct iovec* parts, int count, off_t offset, int flags) {
  if (flags != 0 && names(fd, "userfaultfd")) return fail(EOPNOTSUPP);
  return syscall(SYS_preadv2, fd, parts, count, offset, 0, flags);
}

int control(int fd, unsigned long request, void* argument) __asm__("ioctl");
int control(int fd, unsigned long request, void* argument) {
  if ((request & 0xffff) == kMappingQuery) return fail(ENOTTY);
  const struct uffdio_copy* copy = argument;  // only a survey copies from a low address
  if (request == UFFDIO_COPY && copy->src >> 32 == 0 && is_set("slow")) usleep(10000);
  struct Poison poison;
  struct uffdio_continue* map = argument;
  if (request == UFFDIO_CONTINUE && find_poison(&poison) &&
      poison.address - map->range.start < map->range.len) {
    map->range.len = poison.address - map->range.start;
    if (map->range.len == 0) return fail(EIO);
  }
  return (int)syscall(SYS_ioctl, fd, request, argument);
}
