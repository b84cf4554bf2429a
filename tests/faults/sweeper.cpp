// Uses a segment in bulk, and judges each access against a ledger. The history's recorder never sweeps, so it
// starts no read-ahead, guess or turn.
//
//     faults-sweeper LEDGER SEAT ROLE SECONDS_OF_PAUSE
//
// It prints a wrong value and ends with status 1. sweeps_test.py reads the ledger to judge the lost pages.

#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <ctime>
#include <map>
#include <random>
#include <string>
#include <utility>

#include "ledger.h"

namespace {

constexpr key_t kKey = 0x53570000;
constexpr uint64_t kLocks = 8;
constexpr uint64_t kLockPages = 4096;
constexpr uint64_t kSweptPages = kLocks * kLockPages;
constexpr uint64_t kHotPages = 4;
constexpr uint64_t kPages = kSweptPages + 256 * kHotPages;

// What a process may have written since its last release: pages from `first` up to `end`.
struct Seat {
  std::atomic<uint64_t> first;
  std::atomic<uint64_t> end;
  std::atomic<uint64_t> last_length;
  std::atomic<uint64_t> accesses;
  std::atomic<uint64_t> lock;  // that it holds or asks for, plus one
  std::atomic<uint64_t> proven_loops;
};

struct Ledger {
  std::array<Tally, kPages> pages;  // of their first words
  std::array<Seat, 4096> seats;
};

Ledger* ledger = nullptr;
Seat* seat = nullptr;
uint64_t* words = nullptr;
int locks = -1;
int scratch = -1;
volatile sig_atomic_t stopping = 0;
std::mt19937_64 draw{std::random_device()()};

void change_lock(uint64_t lock, int16_t change) {
  sembuf operation{static_cast<uint16_t>(lock), change, SEM_UNDO};
  while (semop(locks, &operation, 1) != 0) must(errno == EINTR, "semop");
}

uint64_t add_atomically(uint64_t* word) { return ++std::atomic_ref(*word); }

// The disk writes the page, which the kernel pins meanwhile.
uint64_t add_by_direct_read(uint64_t* word) {
  alignas(kPageSize) static std::array<uint64_t, kWords> block;
  block[0] = load(word) + 1;
  must(pwrite(scratch, block.data(), kPageSize, 0) == kPageSize, "pwrite");
  if (pread(scratch, word, kPageSize, 0) == kPageSize) return block[0];
  must(errno == EFAULT, "pread");
  siglongjmp(on_bus_error, 1);
}

// A page cannot be protected while its process is inside fork, so the agent must take it another way.
uint64_t add_and_fork(uint64_t* word) {
  const uint64_t value = add(word);
  if (draw() % 4 != 0) return value;
  const pid_t child = fork();
  if (child == 0) _exit(0);
  must(child > 0 && waitpid(child, nullptr, 0) == child, "fork");
  return value;
}

// The holder sleeps, so that the others spin, and the page's shard parks them.
uint64_t add_under_a_spin_lock(uint64_t* word) {
  std::atomic_ref lock(word[8]);
  while (lock.exchange(1) != 0) {
    while (lock.load() != 0) __builtin_ia32_pause();
  }
  const uint64_t value = load(word) + 1;
  usleep(200);
  *word = value;
  lock = 0;
  return value;
}

void touch(uint64_t page, Access access) {
  if (judge(words, page * kWords, ledger->pages[page], access)) ++seat->accesses;
}

void released(uint64_t length) {
  seat->end = seat->lock = 0;
  seat->last_length = length;
}

// Beside a handler that jumps, no loop is proven. So a child with none stores to each page's second word.
void store_in_a_proven_loop(uint64_t first, uint64_t end) {
  const bool rewrites = std::all_of(&ledger->pages[first], &ledger->pages[end],
                                    [](const Tally& page) { return page.done != 0; });
  seat->end = end;
  const pid_t child = fork();
  if (child == 0) {
    std::signal(SIGBUS, [](int) { _exit(2); });
    uint64_t* const last = &words[end * kWords];
    for (uint64_t* page = &words[first * kWords]; page != last; page += kWords) page[1] = first;
    _exit(0);
  }
  int status = 0;
  rusage used{};
  must(child > 0 && wait4(child, &status, 0, &used) == child, "fork");
  if (rewrites && status == 0 && std::cmp_less(used.ru_nvcsw, (end - first) / 2)) ++seat->proven_loops;
}

void update_run(uint64_t length, Access access, void (*begin)(uint64_t first, uint64_t end) = nullptr) {
  const uint64_t lock = draw() % kLocks;
  const uint64_t room = std::min(kLockPages - length, 8 * length);  // so that runs often overlap
  const uint64_t first = lock * kLockPages + draw() % room;
  seat->lock = lock + 1;
  change_lock(lock, -1);
  seat->first = first;
  if (begin != nullptr) begin(first, first + length);
  for (uint64_t page = first; page < first + length; ++page) {
    seat->end = std::max(seat->end.load(), page + 1);
    touch(page, access);
  }
  change_lock(lock, 1);
  released(length);
}

// Keeps one length for a while, so that a habit forms.
void update_runs() {
  static uint64_t length = 24;
  if (draw() % 8 == 0) length = std::array{1, 24, 24, 96, 400, 3500}[draw() % 6];
  update_run(length, add);
}

void scan(uint64_t first, uint64_t end, uint64_t stride) {
  for (uint64_t page = first; page < end; page += stride) touch(page, load);
}

void scan_something() {
  const uint64_t first = draw() % kLocks * kLockPages;
  scan(first, first + std::array<uint64_t, 3>{200, 1000, kLockPages}[draw() % 3], draw() % 4 == 0 ? 16 : 1);
}

// Flat out on the pages of this second.
void burst() {
  const time_t second = time(nullptr);
  const uint64_t first = kSweptPages + second * kHotPages % (kPages - kSweptPages);
  seat->first = first;
  seat->end = first + kHotPages;
  while (time(nullptr) == second) touch(first + draw() % kHotPages, draw() % 4 == 0 ? load : add_atomically);
  change_lock(kLocks, 1);
  released(kHotPages);
  change_lock(kLocks, -1);
}

// A dead node's lock stays held. So each second has its own, and an alarm ends the wait for an old one.
void spin() {
  static sigjmp_buf on_alarm;
  const time_t second = time(nullptr);
  const uint64_t page =
      kSweptPages + second * 257 % (kPages - kSweptPages);  // in another extent than the last
  seat->first = page;
  seat->end = page + 1;
  if (sigsetjmp(on_alarm, 1) == 0) {
    std::signal(SIGALRM, [](int) { siglongjmp(on_alarm, 1); });
    for (alarm(2); time(nullptr) == second; usleep(200)) touch(page, add_under_a_spin_lock);
    alarm(0);
  }
  change_lock(kLocks, 1);
  released(1);
  change_lock(kLocks, -1);
}

}  // namespace

int main(int count, char** arguments) {
  must(count == 5, "usage");
  const std::string role = arguments[3];
  ledger = map_ledger<Ledger>(arguments[1]);
  seat = &ledger->seats.at(std::stoul(arguments[2]));
  words = static_cast<uint64_t*>(shmat(shmget(kKey, kPages * kPageSize, IPC_CREAT | 0600), nullptr, 0));
  locks = semget(kKey, kLocks + 1, IPC_CREAT | 0600);
  must(words != MAP_FAILED && locks >= 0, "opening");
  scratch = open("/var/tmp", O_TMPFILE | O_RDWR | O_DIRECT, 0600);
  must(scratch >= 0, "a file for direct reads");
  catch_bus_errors();
  std::signal(SIGTERM, [](int) { stopping = 1; });

  if (role == "setup") {
    for (uint64_t lock = 0; lock < kLocks; ++lock) must(semctl(locks, lock, SETVAL, 1) == 0, "SETVAL");
    return 0;
  }
  if (role == "audit") {
    scan(0, kPages, 1);
    return 0;
  }
  const std::map<std::string, void (*)()> roles{{"update", update_runs},
                                                {"loop", [] { update_run(96, add, store_in_a_proven_loop); }},
                                                {"scan", scan_something},
                                                {"burst", burst},
                                                {"spin", spin},
                                                {"fork", [] { update_run(96, add_and_fork); }},
                                                {"direct", [] { update_run(4, add_by_direct_read); }}};
  for (; stopping == 0; usleep(std::stod(arguments[4]) * 1e6)) roles.at(role)();
}
