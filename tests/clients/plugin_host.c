// A static program that makes a set with the key that a library gives it.
#include <dlfcn.h>
#include <sys/sem.h>

#ifdef PLUGIN
key_t make_key(const char* path) { return ftok(path, 'p'); }
#else
int main(int argc, char** argv) {
  void* library = argc == 2 ? dlopen(argv[1], RTLD_NOW) : 0;
  if (!library) return 2;
  key_t (*make_key)(const char*) = dlsym(library, "make_key");
  int set = semget(make_key ? make_key(argv[0]) : ftok(argv[0], 'p'), 1, IPC_CREAT | 0600);
  return set < 0 || semctl(set, 0, IPC_RMID) < 0;
}
#endif
