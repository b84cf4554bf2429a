// Repeats the patterns that Keyspan learns from, so that it pushes pages, asks for them
// ahead and with a lock, and moves heads. Every access and answer is judged against a ledger.
//
//     faults-patterns LEDGER ROLE RANK NUMBER
//
// For a worker, NUMBER is the longest pause in microseconds. For `setup` it is the half pages in a slab.
// Whoever finds a wrong answer prints it and ends with status 1. `audit` prints each page that gave SIGBUS.

#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>

#include <array>
#include <chrono>
#include <map>
#include <random>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "ledger.h"

namespace {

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
constexpr uint64_t kCells = kResults + kRanks * kExtent;

constexpr uint64_t kHalo = 4;
constexpr std::array<uint64_t, 4> kLockCells{2, 6, 6, 48};
constexpr uint64_t kLockSpacing = 48;
constexpr uint64_t kTokens = 12;
constexpr uint64_t kBufferCells = 40;

enum Set { Ranks, Locks, Posts, Counters, OwnLocks, kSets };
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

struct Ledger {
  uint64_t slab;
  std::atomic<uint64_t> cornered;  // a rank plus one: the others stop, so that it has to wait
  std::atomic<bool> stopping;
  std::atomic<uint64_t> seats_taken;
  std::atomic<uint64_t> looks;
  std::array<std::atomic<uint64_t>, kLockCells.size()> holders;  // a seat plus one
  std::array<OwnLock, kRanks> own_locks;
  std::array<Tally, kCells> cells;
  std::array<Seat, kSeats> seats;
};

struct Message {
  long type = 1;
  uint64_t number = 0;
};

Ledger* ledger = nullptr;
Seat* seat = nullptr;
uint64_t rank = 0;
uint64_t longest_pause = 0;
uint64_t* words = nullptr;
std::array<int, kSets> sets;
std::array<int, kQueues> queues;
std::mt19937_64 draw{std::random_device()()};

void expect(bool holds, const char* wrong) {
  if (holds) return;
  std::printf("rank %lu: %s\n", rank, wrong);
  std::exit(1);
}

uint64_t seat_index() { return seat - ledger->seats.data(); }
std::span<Seat> seats() { return std::span(ledger->seats).first(ledger->seats_taken); }

sembuf op(uint64_t index, int16_t change, int16_t flags = 0) {
  return {static_cast<uint16_t>(index), change, flags};
}

bool worked(long result, int may_give = 0) {
  must(result >= 0 || errno == may_give, "a call");
  ++seat->calls;
  return result >= 0;
}

bool operate(Set set, std::vector<sembuf> operations, int may_give = 0, const timespec* timeout = nullptr) {
  return worked(semtimedop(sets[set], operations.data(), operations.size(), timeout), may_give);
}

void send(Queue queue, Message message) {
  worked(msgsnd(queues[queue], &message, sizeof(message.number), 0));
}

void touch(uint64_t first, uint64_t count, Access access) {
  for (uint64_t cell = first; cell < first + count; ++cell)
    seat->accesses += judge(words, cell * kWords / 2, ledger->cells.at(cell), access) ? 1 : 0;
}

void mark(uint64_t first, uint64_t count, Use use) {
  for (uint64_t cell = first; cell < first + count; ++cell) seat->uses.at(cell / 2) = use;
}

bool gave_bus_error(uint64_t first, uint64_t count) {
  return std::ranges::any_of(std::span(ledger->cells).subspan(first, count),
                             [](const Tally& cell) { return cell.bus_errors > 0; });
}

void pause_a_little() {
  if (longest_pause > 0) usleep(draw() % longest_pause);
}

void stand_aside() {
  while (ledger->cornered != 0 && ledger->cornered != rank + 1) usleep(1000);
}

// Reads one grid and writes the other. A neighbour may be dead, so the wait for it has a limit.
void step_stencil() {
  static uint64_t step = 0;
  static uint64_t result = 0;
  const uint64_t slab = ledger->slab;
  const uint64_t from = kGrids + step % 2 * kGridCells + kHalo + rank * slab;
  const uint64_t to = kGrids + ++step % 2 * kGridCells + kHalo + rank * slab;
  const uint64_t record = kRecords + 16 * rank;
  mark(to, slab, Use::Now);
  mark(record, 4, Use::Now);
  touch(from - kHalo, kHalo, load);
  for (uint64_t cell = 0; cell < slab; ++cell) {
    touch(from + cell, 1, load);
    touch(to + cell, 1, add);
  }
  touch(from + slab, kHalo, load);
  touch(record, 4, add);
  if (draw() % 64 == 0) touch(kGrids + draw() % (kRanks * slab), 8, load);

  // Results are written once, so a rank that starts again goes on after its last.
  const uint64_t results = kResults + rank * kExtent;
  while (result < kExtent && ledger->cells[results + result].begun > 0) result += 2;
  const uint64_t length = step % 8 != 0 ? 0 : std::min<uint64_t>(step % 128 == 8 ? 48 : 2, kExtent - result);
  mark(results + result, length, Use::Now);
  touch(results + result, length, add);
  pause_a_little();

  stand_aside();
  operate(Posts, {op(2 * ((rank + 1) % kRanks), 1), op(2 * ((rank + kRanks - 1) % kRanks) + 1, 1)});
  mark(results + result, length, Use::Earlier);
  const timespec patience{0, 100'000'000};
  seat->waiting_since = Clock::now();
  while (!operate(Posts, {op(2 * rank, -1), op(2 * rank + 1, -1)}, EAGAIN, &patience) &&
         ledger->cornered == rank + 1)
    continue;
  seat->waiting_since = Clock::time_point();
}

// It mostly keeps to one lock for a while, so that some takes are contended and some are not.
void update_under_lock() {
  static uint64_t lock = 0;
  if (draw() % 16 == 0) lock = draw() % kLockCells.size();
  const uint64_t first = kGuarded + lock * kLockSpacing;
  mark(first, kLockCells[lock], Use::Now);
  seat->waiting_since = Clock::now();
  operate(Locks, {op(lock, -1, SEM_UNDO)});
  seat->waiting_since = Clock::time_point();
  if (const uint64_t holder = ledger->holders[lock].exchange(seat_index() + 1))
    ledger->seats[holder - 1].undone = true;
  stand_aside();
  touch(first, kLockCells[lock], draw() % 16 == 0 ? load : add);
  expect(!seat->undone, "its lock passed on while it ran");
  ledger->holders[lock] = 0;
  operate(Locks, {op(lock, 1, SEM_UNDO)});
  mark(first, kLockCells[lock], Use::Earlier);
  pause_a_little();
  if (ledger->cornered != 0) lock = draw() % kLockCells.size();
}

void pass_buffer() {
  Message token;
  seat->may_have_token = true;
  worked(msgrcv(queues[Pool], &token, sizeof(token.number), 0, 0));
  const uint64_t first = kBuffers + token.number * kBufferCells;
  mark(first, kBufferCells, Use::Now);
  touch(first, kBufferCells, add);
  send(Pool, token);
  mark(first, kBufferCells, Use::Earlier);
  seat->may_have_token = false;
  pause_a_little();
}

bool has_turn() { return static_cast<uint64_t>(Clock::now().time_since_epoch() / 2s) % kRanks == rank; }

// A head moves only for about 50 calls a second, which one thread does not make in bad weather on busy cores.
void watch_own_counter() {
  for (; !ledger->stopping; usleep(5000)) {
    if (!has_turn()) continue;
    const int value = semctl(sets[Counters], static_cast<int>(seat_index()), GETVAL);
    expect(worked(value) && (value == 0 || value == 2), "a post is repeated");
  }
}

// Each rank in turn makes nearly all the calls on one set and one queue, so that their heads follow it.
void call_in_turn() {
  static uint64_t sent = 0;
  const uint64_t own = seat_index();
  operate(Counters, {op(own, 2)});
  send(Echoes, {static_cast<long>(own + 1), ++sent});
  expect(operate(Counters, {op(own, -2, IPC_NOWAIT)}, EAGAIN), "a post is lost");
  expect(operate(Counters, {op(own, 0, IPC_NOWAIT)}, EAGAIN), "a post is repeated");
  Message echo;
  expect(worked(msgrcv(queues[Echoes], &echo, sizeof(sent), static_cast<long>(own + 1), IPC_NOWAIT), ENOMSG),
         "a message is lost");
  expect(echo.number == sent, "a message is repeated");
  if (!has_turn()) usleep(400'000);
}

void unlock_and_tell() {
  OwnLock& own = ledger->own_locks[rank];
  for (int left = 48; left > 0; --left) {
    own.phase |= 1;
    operate(OwnLocks, {op(rank, -1, SEM_UNDO)});
    operate(OwnLocks, {op(rank, 1, SEM_UNDO)});
    ++own.phase;
  }
  own.to_look_at = own.phase.load();
  for (int left = 100; left > 0 && own.to_look_at != 0; --left) usleep(1000);
  pause_a_little();
}

// News of an unlock has come outside Keyspan, so the lock must be free.
void look_at_lock() {
  const uint64_t other = (rank + 1) % kRanks;
  OwnLock& own = ledger->own_locks[other];
  const uint64_t phase = own.to_look_at;
  if (phase == 0) return void(usleep(100 + longest_pause / 4));
  const bool is_free = draw() % 2 == 0 ? semctl(sets[OwnLocks], static_cast<int>(other), GETVAL) == 1
                                       : operate(OwnLocks, {op(other, -1, IPC_NOWAIT), op(other, 1)}, EAGAIN);
  if (own.phase == phase) {
    expect(is_free, "a lock is held after its unlock returned");
    ++ledger->looks;
  }
  own.to_look_at = 0;
}

void set_up(uint64_t slab) {
  ledger->slab = slab;
  std::vector<uint16_t> ones(kSeats, 1);
  for (const Set set : {Ranks, Locks, OwnLocks})
    must(semctl(sets[set], 0, SETALL, ones.data()) == 0, "SETALL");
  for (uint64_t token = 0; token < kTokens; ++token) send(Pool, {1, token});
}

// Returns once each of the rank's processes has waited for `time`.
void corner(std::chrono::microseconds time) {
  ledger->cornered = rank + 1;
  const auto is_busy = [&](const Seat& other) {
    const Clock::time_point since = other.waiting_since;
    return !other.finished && other.rank == rank &&
           (since == Clock::time_point() || Clock::now() < since + time);
  };
  while (std::ranges::any_of(seats(), is_busy)) usleep(1000);
}

const char* area_of(uint64_t cell) {
  if (cell >= kResults) return "result";
  if (cell >= kBuffers) return "buffer";
  if (cell >= kGuarded) return "guarded";
  return cell >= kRecords ? "record" : "grid";
}

// What the page was to the processes that died.
const char* cause_of_loss(uint64_t page) {
  Use use = Use::Never;
  for (const Seat& other : seats()) {
    if (other.finished) continue;
    use = std::max(use, other.uses[page]);
  }
  if (use != Use::Never) return use == Use::Now ? "in_use" : "released";
  return ledger->cells[2 * page].done + ledger->cells[2 * page + 1].done == 0 ? "blank" : "foreign";
}

void audit() {
  std::array<int, kTokens> found{};
  for (Message token; worked(msgrcv(queues[Pool], &token, sizeof(token.number), 0, IPC_NOWAIT), ENOMSG);)
    expect(++found.at(token.number) == 1, "a token is repeated");
  const auto with_the_dead =
      std::ranges::count_if(seats(), [](const Seat& s) { return s.may_have_token.load(); });
  expect(std::ranges::count(found, 0) <= with_the_dead, "a token is lost");
  for (int lock = 0; lock < static_cast<int>(kRanks); ++lock) {
    expect(semctl(sets[Locks], lock, GETVAL) == 1 && semctl(sets[OwnLocks], lock, GETVAL) == 1,
           "an unlock or an undo is lost or repeated");
  }
  touch(0, kCells, load);
  for (uint64_t page = 0; page < kCells / 2; ++page) {
    if (gave_bus_error(2 * page, 2)) std::printf("%lu %s %s\n", page, area_of(2 * page), cause_of_loss(page));
  }
}

void print_totals() {
  uint64_t accesses = 0;
  uint64_t calls = 0;
  for (const Seat& other : seats()) {
    accesses += other.accesses;
    calls += other.calls;
  }
  std::printf("%lu %lu %lu\n", accesses, calls, ledger->looks.load());
}

void open_objects() {
  words = static_cast<uint64_t*>(shmat(shmget(kKey, kCells * kPageSize / 2, IPC_CREAT | 0600), nullptr, 0));
  must(words != MAP_FAILED, "shmat");
  for (int set = 0; set < kSets; ++set) worked(sets[set] = semget(kKey + set, kSeats, IPC_CREAT | 0600));
  for (int queue = 0; queue < kQueues; ++queue)
    worked(queues[queue] = msgget(kKey + queue, IPC_CREAT | 0600));
}

void work(const std::string& role) {
  const std::map<std::string, void (*)()> roles{{"stencil", step_stencil},   {"lock", update_under_lock},
                                                {"pool", pass_buffer},       {"call", call_in_turn},
                                                {"unlock", unlock_and_tell}, {"look", look_at_lock}};
  const auto found = roles.find(role);
  expect(found != roles.end(), "no such role");
  // Its forerunner may still be dying.
  operate(Ranks, {op(std::distance(roles.begin(), found) * kRanks + rank, -1, SEM_UNDO)});
  std::vector<std::jthread> watchers;
  while (role == "call" && watchers.size() < 4) watchers.emplace_back(watch_own_counter);
  for (int step = 0; !ledger->stopping; ++step) {
    found->second();
    if (step == 8) must(write(STDOUT_FILENO, "\n", 1) == 1, "write");
  }
}

}  // namespace

int main(int count, char** arguments) {
  must(count == 5, "usage");
  ledger = map_ledger<Ledger>(arguments[1]);
  const std::string role = arguments[2];
  rank = std::stoul(arguments[3]);
  const uint64_t number = std::stoul(arguments[4]);
  if (role == "corner") {
    corner(std::chrono::microseconds(number));
  } else if (role == "free") {
    ledger->cornered = 0;
  } else if (role == "stop") {
    ledger->stopping = true;
  } else if (role == "totals") {
    print_totals();
  } else {
    seat = &ledger->seats.at(ledger->seats_taken++);
    seat->rank = rank;
    longest_pause = number;
    catch_bus_errors();
    open_objects();
    if (role == "setup") {
      set_up(number);
    } else if (role == "audit") {
      audit();
    } else {
      work(role);
    }
    seat->finished = true;
  }
}
