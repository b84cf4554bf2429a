// What the roles of faults-patterns share: the segment's layout, the ledger and checked calls.
#pragma once

#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>

#include <array>
#include <chrono>
#include <random>
#include <span>
#include <vector>

#include "ledger.h"

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr key_t kKey = 0x50540000;
constexpr uint64_t kRanks = 5;
constexpr uint64_t kSeats = 256;

// A cell is half a page, so that neighbours can share one. Each area has extents of its own.
constexpr uint64_t kExtent = 1024;
constexpr uint64_t kGrids = 0;  // two of them
constexpr uint64_t kGridCells = 8 * kExtent;
constexpr uint64_t kRecords = kGrids + 2 * kGridCells;
constexpr uint64_t kGuarded = kRecords + kExtent;
constexpr uint64_t kBuffers = kGuarded + kExtent;
constexpr uint64_t kResults = kBuffers + kExtent;
constexpr uint64_t kMailboxes = kResults + kRanks * kExtent;
constexpr uint64_t kTickets = kMailboxes + kRanks * kExtent;
constexpr uint64_t kTiles = kTickets + kExtent;
constexpr uint64_t kCells = kTiles + 2 * kExtent;

constexpr uint64_t kHalo = 4;
constexpr std::array<uint64_t, 4> kLockCells{2, 6, 6, 48};
constexpr uint64_t kLockSpacing = 48;
constexpr uint64_t kTokens = 12;
constexpr uint64_t kBufferCells = 40;

enum Set { Ranks, Locks, Posts, Counters, OwnLocks, Mail, TicketLock, Barriers, TilePosts, kSets };
enum Queue { Pool, Echoes, kQueues };

// What a page is to a process. One in use is its slab or record, or has been written or locked since its
// last release.
enum class Use : uint8_t { Never, Earlier, Now };

struct Seat {
  std::atomic<uint64_t> rank;
  std::atomic<uint64_t> accesses;
  std::atomic<uint64_t> calls;
  std::atomic<Clock::time_point> waiting_since;
  std::atomic<bool> may_have_token;
  std::atomic<bool> undone;  // another process has had its lock
  std::atomic<bool> finished;
  std::array<Use, kCells / 2> uses;
};

// A lock that only one rank takes. Its phase is odd from the start of a take to the end of the unlock.
struct OwnLock {
  std::atomic<uint64_t> phase;
  std::atomic<uint64_t> to_look_at;
};

// For one semaphore: the last round in which each rank got so far.
struct Barrier {
  using Rounds = std::array<std::atomic<uint64_t>, kRanks>;
  Rounds taking;
  Rounds waiting;
  Rounds passed;
};

struct Ledger {
  uint64_t slab;
  std::atomic<uint64_t> cornered;  // a rank plus one: the others stop, so that it has to wait
  std::atomic<bool> stopping;
  std::atomic<uint64_t> seats_taken;
  std::atomic<uint64_t> looks;
  std::array<std::atomic<uint64_t>, kLockCells.size()> holders;  // a seat plus one
  std::array<OwnLock, kRanks> own_locks;
  std::array<Barrier, 3> barriers;
  std::atomic<uint64_t> quick_waits;  // for zero, that took less than a test's delay of the network
  std::array<Tally, kCells> cells;
  std::array<Seat, kSeats> seats;
};

struct Message {
  long type = 1;
  uint64_t number = 0;
};

inline Ledger* ledger = nullptr;
inline Seat* seat = nullptr;
inline uint64_t rank = 0;
inline uint64_t longest_pause = 0;
inline uint64_t* words = nullptr;
inline std::array<int, kSets> sets;
inline std::array<int, kQueues> queues;
inline std::mt19937_64 draw{std::random_device()()};

inline void expect(bool holds, const char* wrong) {
  if (holds) return;
  std::printf("rank %lu: %s\n", rank, wrong);
  std::exit(1);
}

inline uint64_t seat_index() { return seat - ledger->seats.data(); }
inline std::span<Seat> seats() { return std::span(ledger->seats).first(ledger->seats_taken); }

inline sembuf op(uint64_t index, int16_t change, int16_t flags = 0) {
  return {static_cast<uint16_t>(index), change, flags};
}

inline bool worked(long result, int may_give = 0) {
  must(result >= 0 || errno == may_give, "a call");
  ++seat->calls;
  return result >= 0;
}

inline bool operate(Set set, std::vector<sembuf> operations, int may_give = 0,
                    const timespec* timeout = nullptr) {
  return worked(semtimedop(sets[set], operations.data(), operations.size(), timeout), may_give);
}

inline void send(Queue queue, Message message) {
  worked(msgsnd(queues[queue], &message, sizeof(message.number), 0));
}

inline void touch(uint64_t first, uint64_t count, Access access) {
  for (uint64_t cell = first; cell < first + count; ++cell)
    seat->accesses += judge(words, cell * kWords / 2, ledger->cells.at(cell), access) ? 1 : 0;
}

inline void mark(uint64_t first, uint64_t count, Use use) {
  for (uint64_t cell = first; cell < first + count; ++cell) seat->uses.at(cell / 2) = use;
}

inline void pause_a_little() {
  if (longest_pause > 0) usleep(draw() % longest_pause);
}

// The roles in shortcuts.cpp. Each makes one step.
void write_mail();
void read_mail();
void peek_at_mail();
void draw_ticket();
void hold_tickets();
void meet_at_barrier();
void bar_barrier();
void step_tile();
void list_sets();
