// Passes unreadable memory to calls that libc hands on to the kernel, and prints each one's error.

#include <errno.h>
#include <fcntl.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/ipc.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kPage = 4096 };

#define SHOW(call) (errno = 0, (void)!(call), printf("%s: %d\n", #call, errno))

static void pass_string(char* bad) {
  char* arguments[] = {"true", NULL};
  char* environment[] = {"A=1", bad, NULL};
  struct stat file;
  SHOW(unlink(bad));
  SHOW(unlinkat(AT_FDCWD, bad, 0));
  SHOW(remove(bad));
  SHOW(syscall(SYS_unlink, bad));
  SHOW(fopen(bad, "r"));  // NOLINT(clang-analyzer-unix.Stream): it fails
  SHOW(open(bad, O_RDONLY));
  SHOW(access(bad, F_OK));
  SHOW(stat(bad, &file));
  SHOW(readlink(bad, (char*)&file, sizeof file));
  SHOW(ftok(bad, 1));
  SHOW(execv(bad, arguments));
  SHOW(execve("/bin/true", arguments, environment));
  SHOW(errno = posix_spawn(NULL, "/bin/true", NULL, NULL, arguments, environment));
  SHOW(errno = system(bad));
}

static void pass_buffer(void* bad) {
  char* arguments[] = {"true", NULL};
  int pair[2];
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, pair) != 0 || write(pair[1], "text", 4) != 4) abort();
  SHOW(execve("/bin/true", arguments, bad));
  SHOW(stat("/", bad));
  SHOW(read(pair[0], bad, 1));
  SHOW(readv(pair[0], bad, 1));
  SHOW(writev(pair[0], bad, 1));
  SHOW(sendmsg(pair[0], bad, MSG_ZEROCOPY));
  SHOW(sendmmsg(pair[0], bad, 1, MSG_ZEROCOPY));
  SHOW(fcntl(pair[0], F_SETLKW, bad));
  SHOW(ioctl(pair[0], TIOCSPGRP, bad));
  if (fork() == 0) _exit(0);
  SHOW(wait(bad));
}

int main(void) {
  char* page = mmap(NULL, (size_t)2 * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memset(page, 'x', kPage);
  mprotect(page + kPage, kPage, PROT_NONE);
  clearenv();
  pass_string(page + kPage);
  pass_string(page + kPage - 2);  // it has no end
  pass_buffer(page + kPage);
  return 0;
}
