// Moves a part of every page of a segment to and from a file with direct I/O, and prints how many results
// were wrong. Odd parts take the pages in descending order. Usage: crosser KEY PART FILE ROUTE
// The routes are libc, syscall, aio and aio_inline.
#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { kPage = 4096, kPages = 8, kPart = 1024, kWhole = kPages * kPart, kRounds = 150, kUnsupported = 77 };

static struct iovec parts[kPages];
static int fd, by_number, is_inline;
static aio_context_t context;

static long submit(struct iocb** list) {
  if (!is_inline) return syscall(SYS_io_submit, context, 1, list);
  long result = SYS_io_submit;
  __asm__ volatile("syscall" : "+a"(result) : "D"(context), "S"(1L), "d"(list) : "rcx", "r11", "memory");
  return result;
}

static long submit_and_wait(int operation, off_t offset) {
  struct iocb request = {.aio_lio_opcode = operation,
                         .aio_fildes = fd,
                         .aio_buf = (long)parts,
                         .aio_nbytes = kPages,
                         .aio_offset = offset};
  struct iocb* list = &request;
  struct io_event event;
  if (submit(&list) != 1) exit(printf("%m\n") < 0);
  return syscall(SYS_io_getevents, context, 1, 1, &event, NULL) == 1 ? event.res : -1;
}

static long store(int round) {
  if (context != 0) return submit_and_wait(IOCB_CMD_PWRITEV, 0);
  if (by_number) return syscall(SYS_pwritev, fd, parts, kPages, 0, 0);
  if (round % 3 == 0) return lseek(fd, 0, SEEK_SET) + writev(fd, parts, kPages);
  return round % 3 == 1 ? pwritev(fd, parts, kPages, 0) : pwritev64v2(fd, parts, kPages, 0, 0);
}

static long fetch(int round, off_t offset) {
  if (context != 0) return submit_and_wait(IOCB_CMD_PREADV, offset);
  if (by_number) return syscall(SYS_preadv2, fd, parts, kPages, offset, 0, 0);
  if (round % 3 == 0) return lseek(fd, offset, SEEK_SET) == offset ? readv(fd, parts, kPages) : -1;
  return round % 3 == 1 ? preadv64(fd, parts, kPages, offset) : preadv2(fd, parts, kPages, offset, 0);
}

static int holds(int part, int value) {
  const unsigned char* bytes = parts[part].iov_base;
  return bytes[0] == value && memcmp(bytes, bytes + 1, kPart - 1) == 0;
}

// Every other read starts one part in, and so ends short. The kernel may clear the rest of its buffer.
static int count_wrong(int round) {
  for (int i = 0; i < kPages; i++) memset(parts[i].iov_base, round + i, kPart);
  int wrong = store(round) != kWhole;
  for (int i = 0; i < kPages; i++) memset(parts[i].iov_base, 255, kPart);
  const long skipped = round % 2;
  wrong += fetch(round, skipped * kPart) != kWhole - skipped * kPart;
  for (int i = 0; i + skipped < kPages; i++) wrong += !holds(i, round + i + skipped);
  return wrong;
}

int main(int argc, char** argv) {
  if (argc != 5) return 2;
  const int id = shmget(atoi(argv[1]), (size_t)kPages * kPage, IPC_CREAT | 0600);
  const long part = atoi(argv[2]);
  char* memory = shmat(id, NULL, 0);
  by_number = strcmp(argv[4], "syscall") == 0;
  is_inline = strcmp(argv[4], "aio_inline") == 0;
  if (strncmp(argv[4], "aio", 3) == 0 && syscall(SYS_io_setup, 1, &context) != 0) return kUnsupported;
  fd = open(argv[3], O_RDWR | O_CREAT | O_DIRECT, 0600);
  unlink(argv[3]);
  for (long i = 0; i < kPages; i++)
    parts[i] = (struct iovec){memory + (part % 2 ? kPages - 1 - i : i) * kPage + part * kPart, kPart};
  if (fd < 0 || pwritev(fd, parts, 1, 0) != kPart) return kUnsupported;

  puts("ready");
  fflush(stdout);
  getchar();
  int wrong = 0;
  for (int round = 0; round < kRounds; round++) wrong += count_wrong(round);

  wrong += preadv(fd, mmap(NULL, kPage, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), kPages, 0) != -1 ||
           errno != EFAULT;
  wrong += preadv(fd, parts, kPages, -1) != -1 || errno != EINVAL;
  parts[0].iov_base = (char*)shmat(id, NULL, SHM_RDONLY) + (size_t)(kPages - 1) * kPage;
  wrong += preadv(fd, parts, kPages, 0) != -1 || errno != EFAULT;
  printf("%d\n", wrong);
  return 0;
}
