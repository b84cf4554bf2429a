// heir SEGMENT LIFE: attaches the segment and forks. The child makes no System V call, and ends once a byte
// comes from the named pipe LIFE.

#include <fcntl.h>
#include <stdlib.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int count, char** arguments) {
  if (count != 3 || (long)shmat(atoi(arguments[1]), NULL, 0) == -1) return 1;
  if (fork() == 0) {
    char byte = 0;
    _exit(read(open(arguments[2], O_RDONLY), &byte, 1) != 1);
  }
  int status = 1;
  return wait(&status) < 0 || status != 0;
}
