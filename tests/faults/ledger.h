// Judges each access to a segment at once, against a ledger: a mapped file that all nodes share outside
// Keyspan. A watched word counts the additions made to it.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csetjmp>
#include <csignal>
#include <cstdio>
#include <cstdlib>

constexpr uint64_t kPageSize = 4096;
constexpr uint64_t kWords = kPageSize / sizeof(uint64_t);

struct Tally {
  std::atomic<uint64_t> begun;
  std::atomic<uint64_t> done;
  std::atomic<uint64_t> seen;  // the highest value that anyone has read or written
  std::atomic<uint64_t> bus_errors;
  std::atomic<uint64_t> lost_blank;  // one of those met a word that nobody had written
};

inline sigjmp_buf on_bus_error;

inline void must(bool holds, const char* what) {
  if (holds) return;
  std::perror(what);
  std::exit(1);
}

template <class Ledger>
Ledger* map_ledger(const char* path) {
  const int file = open(path, O_RDWR | O_CREAT, 0600);
  must(file >= 0 && ftruncate(file, sizeof(Ledger)) == 0, "the ledger");
  void* mapped = mmap(nullptr, sizeof(Ledger), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  must(mapped != MAP_FAILED, "the ledger");
  return static_cast<Ledger*>(mapped);
}

inline void catch_bus_errors() {
  struct sigaction jump{};
  jump.sa_handler = [](int) { siglongjmp(on_bus_error, 1); };
  jump.sa_flags = SA_NODEFER;
  sigaction(SIGBUS, &jump, nullptr);
}

// An access returns the word's value afterwards. Any but `load` adds one.
using Access = uint64_t (*)(uint64_t*);

inline uint64_t load(uint64_t* word) { return *static_cast<volatile uint64_t*>(word); }

inline uint64_t add(uint64_t* word) {
  const uint64_t value = load(word) + 1;
  *static_cast<volatile uint64_t*>(word) = value;
  return value;
}

// Returns false after SIGBUS. It prints a wrong value and ends with status 1.
inline bool judge(uint64_t* words, uint64_t index, Tally& tally, Access access) {
  const volatile bool blank = tally.done == 0;
  if (sigsetjmp(on_bus_error, 0) != 0) {
    ++tally.bus_errors;
    if (blank) tally.lost_blank = 1;
    return false;
  }
  const uint64_t adds = access == load ? 0 : 1;
  tally.begun += adds;
  const uint64_t least = std::max(tally.seen.load(), tally.done.load()) + adds;
  const uint64_t value = access(&words[index]);
  if (value < least || value > tally.begun) {
    std::printf("page %lu holds %lu, and not %lu to %lu\n", index / kWords, value, least, tally.begun.load());
    std::exit(1);
  }
  tally.done += adds;
  for (uint64_t seen = tally.seen; seen < value && !tally.seen.compare_exchange_weak(seen, value);) continue;
  return true;
}
