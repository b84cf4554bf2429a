// late_page write|recv|epoll: makes one blocking call on descriptor 0, which needs a page that is missing,
// and prints its result. A child prints "waiting" when the call gets there, and supplies the page once
// descriptor 2 is readable.

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kSize = 1 << 20, kPage = 4096 };

static long wait_for_input(const sigset_t* mask) {
  struct epoll_event event = {.events = EPOLLIN};
  const int set = epoll_create1(0);
  epoll_ctl(set, EPOLL_CTL_ADD, 0, &event);
  return epoll_pwait(set, &event, 1, -1, mask);
}

int main(int argc, char** argv) {
  char* buffer = mmap(NULL, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  char* missing = buffer + kPage;
  const int faults = syscall(SYS_userfaultfd, O_CLOEXEC);
  struct uffdio_api api = {.api = UFFD_API};
  struct uffdio_register guard = {{(uintptr_t)missing, kPage}, UFFDIO_REGISTER_MODE_MISSING};
  if (argc != 2 || ioctl(faults, UFFDIO_API, &api) != 0 || ioctl(faults, UFFDIO_REGISTER, &guard) != 0)
    return 2;

  if (fork() == 0) {
    struct uffd_msg fault;
    struct uffdio_zeropage zeros = {guard.range};
    if (read(faults, &fault, sizeof fault) < 0 || dprintf(1, "waiting\n") < 0 || read(2, &fault, 1) < 0)
      return 2;
    return ioctl(faults, UFFDIO_ZEROPAGE, &zeros);
  }
  if (strcmp(argv[1], "write") == 0) printf("%zd\n", write(0, buffer, kSize));
  if (strcmp(argv[1], "recv") == 0) printf("%zd\n", recv(0, buffer, kSize, MSG_WAITALL));
  if (strcmp(argv[1], "epoll") == 0) printf("%ld\n", wait_for_input((const sigset_t*)missing));
  return 0;
}
