// patcher SCOPE: patches munmap and its kin as MPI libraries do, and prints each way of losing memory that
// the patches do not hear. SCOPE is where it looks them up: "program", "libc" or "next".

#include <dlfcn.h>
#include <malloc.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <unistd.h>

enum {
  kPage = 4096,
  kSize = 64 << 20,
  kAccess = PROT_READ | PROT_WRITE,
  kFlags = MAP_PRIVATE | MAP_ANONYMOUS
};

static _Atomic uintptr_t watched;

static long hear(long number, const long* words) {
  if (watched - words[0] < (uintptr_t)words[1]) watched = 0;
  return syscall(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}

#define HOOK(name)                                                        \
  static long on_##name(long a, long b, long c, long d, long e, long f) { \
    return hear(SYS_##name, (long[]){a, b, c, d, e, f});                  \
  }
HOOK(mmap)
HOOK(munmap)
HOOK(mremap)
HOOK(madvise)

static void patch(void* scope, const char* name, long (*hook)(long, long, long, long, long, long)) {
  unsigned char* code = dlsym(scope, name);
  unsigned char jump[13] = {0x49, 0xbb, [10] = 0x41, 0xff, 0xe3};  // through r11
  memcpy(jump + 2, (const void*)&hook, sizeof(hook));
  unsigned char* page = code - (uintptr_t)code % kPage;
  const size_t size = code + sizeof(jump) - page;
  if (mprotect(page, size, kAccess | PROT_EXEC) != 0) exit(2);
  memcpy(code, jump, sizeof(jump));
  mprotect(page, size, PROT_READ | PROT_EXEC);
}

static void* watch(char* memory) {
  watched = (uintptr_t)(memory + kSize / 2);
  return memory;
}

static void* watch_mapping(void) { return watch(mmap(NULL, kSize, kAccess, kFlags, -1, 0)); }

static void judge(const char* way) {
  if (watched != 0) puts(way);
}

// A thread's heap shrinks by madvise.
static void* shrink_heap(void* unused) {
  enum { kBlock = 100000, kBlocks = 100 };
  char* blocks[kBlocks];
  for (int i = 0; i < kBlocks; ++i) blocks[i] = malloc(kBlock);
  watched = (uintptr_t)blocks[kBlocks / 2];
  for (int i = 0; i < kBlocks; ++i) free(blocks[i]);
  judge("a thread's heap");
  return unused;
}

int main(int count, char** arguments) {
  if (count != 2) return 2;
  void* scope = strcmp(arguments[1], "next") == 0 ? RTLD_NEXT : RTLD_DEFAULT;
  if (strcmp(arguments[1], "libc") == 0) scope = dlopen("libc.so.6", RTLD_NOW);
  mallopt(M_TRIM_THRESHOLD, 0);
  patch(scope, "mmap", on_mmap);
  patch(scope, "munmap", on_munmap);
  patch(scope, "mremap", on_mremap);
  patch(scope, "madvise", on_madvise);

  void* volatile block = realloc(watch(malloc(kSize)), (size_t)2 * kSize);
  judge("realloc");
  free(watch(block));
  judge("free");
  pthread_t thread = 0;
  pthread_create(&thread, NULL, shrink_heap, NULL);
  pthread_join(thread, NULL);
  munmap(watch_mapping(), kSize);
  judge("munmap");
  mremap(watch_mapping(), kSize, kPage, 0);
  judge("mremap");
  madvise(watch_mapping(), kSize, MADV_DONTNEED);
  judge("madvise");
  (void)mmap64(watch_mapping(), kSize, kAccess, kFlags | MAP_FIXED, -1, 0);
  judge("mmap");

  const int segment = shmget(IPC_PRIVATE, kPage, 0600);
  struct shmid_ds status;
  munmap(shmat(segment, NULL, 0), kPage);
  if (shmctl(segment, IPC_STAT, &status) != 0 || status.shm_nattch != 0) puts("a segment stayed attached");
  return shmctl(segment, IPC_RMID, NULL) != 0;
}
