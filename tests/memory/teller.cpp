// memory_teller KEY fill | check | relay | WAY
//
// With a WAY, a child writes every page in an order that no proof foresees, lets its parent know in that way,
// and then spins. The parent makes a release, prints a line and sleeps.

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <string_view>

#include "shim/process/process.h"
#include "shim/runtime/kernel.h"

namespace {

using Word = volatile uint64_t;

constexpr uint64_t kPages = 512;
constexpr uint64_t kWords = 512;  // in a page
constexpr uint64_t kExtent = 256;

int key;
std::string_view way;
Word* pages;
Word* flag;  // where the child says that it is done
int channel[2];
alignas(4096) Word letter[32 * kWords];

long must(long result, const char* what) {
  if (result != -1) return result;
  perror(what);
  exit(2);
}

Word& page(uint64_t number) { return pages[number * kWords]; }
Word& shared_flag() { return page(kPages); }
Word& relayed_flag() { return page(kPages + kExtent); }

void release() {
  sembuf post{0, 1, 0};
  must(semop(static_cast<int>(must(semget(key, 1, IPC_CREAT | 0600), "semget")), &post, 1), "semop");
}

// Each page names the next.
void fill() {
  for (uint64_t number = 0; number < kPages; ++number) page(number) = (5 * number + 1) % kPages;
}

int check() {
  for (uint64_t number = 0; number < kPages; ++number) {
    if ((&page(number))[1] != 1) return 1;
  }
  return 0;
}

// The pipe is too small, so the letter's end is read only once the parent drains it.
void* send_letter(void*) {
  must(write(channel[1], const_cast<uint64_t*>(letter), sizeof(letter)), "write");
  while (letter[0] == 0) continue;
  return nullptr;
}

void lend_flag() {
  *flag = 0;  // or the pipe gets the page of zeros
  const iovec part{const_cast<uint64_t*>(flag), 1};
  must(vmsplice(channel[1], &part, 1, 0), "vmsplice");
}

void attach() {
  const long id =
      must(shmget(key, (kPages + 2 * kExtent) * kWords * sizeof(Word), IPC_CREAT | 0600), "shmget");
  pages = static_cast<Word*>(shmat(static_cast<int>(id), nullptr, 0));
}

[[noreturn]] void write_and_tell() {
  if (way == "blocked-write") {
    pthread_t thread;
    pthread_create(&thread, nullptr, send_letter, nullptr);
    usleep(100'000);
  }
  if (way.starts_with("lent-")) lend_flag();
  if (way == "lent-before-attach") attach();
  for (uint64_t left = kPages, number = 0; left > 0; --left, number = page(number)) (&page(number))[1] = 1;
  if (way == "answered-call") keyspan::shim::raw(SYS_getppid, keyspan::shim::kAskForOutsideParent);
  *flag = 1;
  if (way == "pipe") must(write(channel[1], "", 1), "write");
  while (letter[0] == 0) continue;
  _exit(0);
}

uint64_t inspect(pid_t child) {
  uint64_t value = 0;
  const iovec here{&value, sizeof(value)};
  const iovec there{const_cast<uint64_t*>(flag), sizeof(value)};
  must(process_vm_readv(child, &here, 1, &there, 1, 0), "process_vm_readv");
  return value;
}

void store_through(pid_t child) {
  uint64_t value = 1;
  const iovec here{&value, sizeof(value)};
  const iovec there{const_cast<uint64_t*>(&page(100) + 1), sizeof(value)};
  if (way == "store-by-call")
    return void(must(process_vm_writev(child, &here, 1, &there, 1, 0), "process_vm_writev"));
  const int memory = open(("/proc/" + std::to_string(child) + "/mem").c_str(), O_WRONLY);
  must(pwrite(memory, &value, sizeof(value), reinterpret_cast<off_t>(there.iov_base)), "pwrite");
}

void await(Word& word) {
  while (word == 0) usleep(1000);
}

void learn(pid_t child) {
  char bytes[4096];
  if (way == "pipe") {
    must(read(channel[0], bytes, 1), "read");
  } else if (way.starts_with("lent-")) {
    int copy[2];
    must(pipe(copy), "pipe");
    for (bytes[0] = 0; bytes[0] == 0; usleep(1000)) {
      must(tee(channel[0], copy[1], 1, 0), "tee");
      must(read(copy[0], bytes, 1), "read");
    }
  } else if (way.starts_with("store-")) {
    while (inspect(child) == 0) usleep(1000);
    store_through(child);
  } else if (way == "inspection" || way == "answered-call" || way == "blocked-write") {
    while (inspect(child) == 0) usleep(1000);
    for (size_t left = way == "blocked-write" ? sizeof(letter) : 0; left > 0;)
      left -= must(read(channel[0], bytes, sizeof(bytes)), "read");
  } else {
    await(way == "other-node" ? relayed_flag() : *flag);
  }
}

Word* place_flag() {
  if (way == "segment" || way == "other-node" || way == "inherited-page") return &shared_flag();
  if (way != "shared-mapping") return &letter[sizeof(letter) / sizeof(Word) - 1];
  return static_cast<Word*>(mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
}

}  // namespace

int main(int, char** words) {
  key = atoi(words[1]);
  way = words[2];
  if (way != "lent-before-attach") attach();
  if (way == "check") return check();
  if (way == "fill") return fill(), 0;
  if (way == "relay") {
    await(shared_flag());
    relayed_flag() = 1;
    return 0;
  }

  must(pipe(channel), "pipe");
  flag = place_flag();
  if (way == "inherited-page") *flag = 0;
  const auto child = static_cast<pid_t>(must(fork(), "fork"));
  if (child == 0) write_and_tell();
  learn(child);
  release();
  puts("released");
  fflush(stdout);
  pause();
}
