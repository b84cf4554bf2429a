// remover CALL FOLDER PATH: removes a file from that working folder, by the system call unlink or unlinkat.

#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc != 4 || chdir(argv[2]) != 0) return 2;
  if (strcmp(argv[1], "unlink") == 0) return syscall(SYS_unlink, argv[3]) != 0;
  return syscall(SYS_unlinkat, AT_FDCWD, argv[3], 0) != 0;
}
