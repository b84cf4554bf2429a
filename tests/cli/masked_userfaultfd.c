// Preloaded, it makes UFFDIO_API succeed but leave the bits $MASKED out of its answer, as EL9's kernel does.

#include <linux/userfaultfd.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

int control(int fd, unsigned long request, void* argument) __asm__("ioctl");
int control(int fd, unsigned long request, void* argument) {
  const int result = (int)syscall(SYS_ioctl, fd, request, argument);
  const char* masked = getenv("MASKED");
  if (request == UFFDIO_API && masked != NULL)
    ((struct uffdio_api*)argument)->features &= ~strtoull(masked, NULL, 0);
  return result;
}
