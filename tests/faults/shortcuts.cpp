// Roles of faults-patterns for which Keyspan leaves out a shard or a call: delegated pages, sections that run
// at their pages, zero permits, routes and listings.

#include <fstream>
#include <string>

#include "patterns.h"

namespace {

constexpr timespec kPatience{0, 100'000'000};  // a partner may be dead

// A mailbox belongs to a rank and the next. Only the first writes its letter, and both write its receipt.
constexpr uint64_t kLetterCells = 8;
constexpr uint64_t kReceipt = 32;

constexpr uint64_t kTileRows = 48;
constexpr uint64_t kTileCells = 3;  // of a row, so that some neighbours share a page
constexpr uint64_t kRowCells = 32;

uint64_t mailbox_of(uint64_t writer) { return kMailboxes + writer % kRanks * kExtent; }

// A cornered rank stops straight after a release, where it has nothing to lose.
void rest() {
  if (ledger->cornered == rank + 1) seat->waiting_since = Clock::now();
  while (ledger->cornered == rank + 1) usleep(1000);
  seat->waiting_since = Clock::time_point();
  pause_a_little();
}

void change_ticket_lock(int16_t change) {
  sembuf operation = op(0, change, SEM_UNDO);
  if (semop(sets[TicketLock], &operation, 1) != 0) must(false, "semop");
}

// The ledger stays out of the section, or it could not run at its page.
uint64_t add_in_section(uint64_t* word) {
  static uint64_t drawn = 0;
  uint64_t* own = word + 1 + seat_index();
  change_ticket_lock(-1);
  const uint64_t ticket = add(word);
  const uint64_t count = add(own);
  change_ticket_lock(1);
  expect(count == ++drawn, "a section was lost or repeated");
  return ticket;
}

uint64_t add_in_long_hold(uint64_t* word) {
  change_ticket_lock(-1);
  const uint64_t before = load(word);
  usleep(1000);
  const uint64_t ticket = add(word);
  expect(ticket == before + 1, "a section ran while the lock was held");
  change_ticket_lock(1);
  return ticket;
}

void take_ticket(Access access) {
  mark(kTickets, 1, Use::Now);
  if (judge(words, kTickets * kWords / 2, ledger->cells[kTickets], access)) {
    ++seat->accesses;
    mark(kTickets, 1, Use::Earlier);
  } else {
    change_ticket_lock(1);
    usleep(10'000);
  }
}

}  // namespace

void write_mail() {
  const uint64_t box = mailbox_of(rank);
  const auto mark_all = [&](Use use) {
    mark(box, kLetterCells, use);
    mark(box + kReceipt, 1, use);
  };
  mark_all(Use::Now);
  operate(Mail, {op(2 * rank + 1, -1)}, EAGAIN, &kPatience);
  touch(box, kLetterCells, add);
  touch(box + kReceipt + 1, 1, load);
  touch(box + kReceipt, 1, add);
  operate(Mail, {op(2 * rank, 1)});
  mark_all(Use::Earlier);
  rest();
}

void read_mail() {
  const uint64_t writer = (rank + kRanks - 1) % kRanks;
  const uint64_t box = mailbox_of(writer);
  mark(box + kReceipt, 1, Use::Now);
  const bool posted = operate(Mail, {op(2 * writer, -1)}, EAGAIN, &kPatience);
  touch(box, kLetterCells, load);
  touch(box + kReceipt, 1, load);
  touch(box + kReceipt + 1, 1, add);
  operate(Mail, {op(posted ? 2 * writer + 1 : 2 * kRanks + rank, 1)});  // a release either way
  mark(box + kReceipt, 1, Use::Earlier);
  rest();
}

// A third node ends a delegation, so it looks rarely.
void peek_at_mail() {
  usleep(draw() % 50'000);
  if (draw() % 16 != 0) return;
  const uint64_t box = mailbox_of(rank + 1 + draw() % (kRanks - 2));
  touch(box, kLetterCells, load);
  touch(box + kReceipt, 2, load);
}

void draw_ticket() {
  take_ticket(add_in_section);
  pause_a_little();
}

// An ordinary holder recalls the permits, and a lock that always has one in its queue gives no more. So it
// comes rarely, and more so on a slow network.
void hold_tickets() {
  static Clock::time_point due;
  usleep(draw() % 50'000);
  const Clock::time_point began = Clock::now();
  if (began < due || draw() % 16 != 0) return;
  take_ticket(add_in_long_hold);
  due = began + 30 * (Clock::now() - began);
}

// Rounds use three semaphores in turn, and rank 0 fills the next. A death stops the barrier for good.
void meet_at_barrier() {
  static const bool is_successor = ledger->barriers[1].taking[rank] != 0;
  static uint64_t round = 1;
  if (is_successor) return void(usleep(10'000));
  const uint64_t number = round % 3;
  Barrier& barrier = ledger->barriers[number];
  if (barrier.taking[rank].exchange(round) != round) {
    if (draw() % 16 == 0) usleep(50'000);  // only a node that is the last by some way gets a permit
    if (rank == 0) operate(Barriers, {op((round + 1) % 3, kRanks)});
    expect(operate(Barriers, {op(number, -1, IPC_NOWAIT)}, EAGAIN), "a barrier's unit is missing");
  }
  barrier.waiting[rank] = round;
  const Clock::time_point began = Clock::now();
  if (!operate(Barriers, {op(number, 0)}, EAGAIN, &kPatience)) return;
  if (Clock::now() < began + 2ms) ++ledger->quick_waits;
  for (const auto& taking : barrier.taking) expect(taking >= round, "it passed a barrier early");
  barrier.passed[rank] = round++;
  pause_a_little();
}

// Raises a barrier's semaphore for a moment. No wait that begins meanwhile may return.
void bar_barrier() {
  usleep(draw() % 50'000);
  const uint64_t number = draw() % 3;
  const Barrier& barrier = ledger->barriers[number];
  operate(Barriers, {op(number, 1, SEM_UNDO)});
  std::array<uint64_t, kRanks> waiting{};
  std::ranges::copy(barrier.waiting, waiting.begin());
  usleep(draw() % 10'000);
  for (uint64_t other = 0; other < kRanks; ++other)
    expect(barrier.passed[other] <= waiting[other], "a wait for zero passed a raised semaphore");
  operate(Barriers, {op(number, -1, SEM_UNDO)});
  ++ledger->looks;
}

void step_tile() {
  for (uint64_t row = 0; row < kTileRows; ++row) {
    const uint64_t first = kTiles + row * kRowCells + 1 + rank * kTileCells;
    mark(first, kTileCells, Use::Now);
    touch(first - 1, 1, load);
    touch(first, kTileCells, add);
    touch(first + kTileCells, 1, load);
  }
  operate(TilePosts, {op((rank + 1) % kRanks, 1)});
  operate(TilePosts, {op(rank, -1)}, EAGAIN, &kPatience);
  pause_a_little();
}

// The job's sets are all that its key space has.
void list_sets() {
  std::ifstream listing("/proc/sysvipc/sem");
  std::vector<int> ids;
  std::string line;
  std::getline(listing, line);
  for (int key = 0, id = 0; listing >> key >> id && std::getline(listing, line);) ids.push_back(id);
  expect(std::ranges::is_permutation(ids, sets), "a listing is wrong");
  usleep(draw() % 100'000);
}
