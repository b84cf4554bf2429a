#include "shim/ipc/seat.h"

#include <elf.h>
#include <sys/mman.h>
#include <sys/sem.h>

#include <algorithm>
#include <cstring>
#include <ctime>
#include <optional>
#include <utility>

#include "abi/entry_protocol.h"
#include "abi/image_secret.h"
#include "abi/shown_keys.h"
#include "shim/ipc/exchange.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/descriptors.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/own_area.h"
#include "shim/runtime/own_memory.h"
#include "shim/runtime/wiped_on_fork.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

using programs::Slot;
using programs::slot_size;

constexpr char kShortage[] =
    "a thread's first System V call needs three free descriptors and a little memory, and so does the next "
    "call after a program has closed Keyspan's descriptor; see `ulimit -a`";

// A child of fork leaves the slots behind. A child that shares the memory, as after vfork, differs by its
// tid.
struct Seats {
  std::atomic<uint64_t> image;
  std::atomic<uint32_t> used;   // no seat at or after this place has ever been taken
  std::atomic<uint32_t> swept;  // the next place to look at
  std::atomic<bool> has_armed_first;
  ExitWord first_threads_word;       // if a later thread has given it one
  std::atomic<uint16_t> hints[256];  // places, by the tid's last byte
  Seat all[programs::kMaxSlotsPerProcess];
};

constinit WipedOnFork<Seats> the_seats;

struct Bequest {
  Seat* seat = nullptr;
  Slot* slot = nullptr;
  programs::CallLimits limits;
};

constinit thread_local Bequest bequest{};

void unmap(Seat& seat) {
  if (seat.slot != nullptr) raw(SYS_munmap, seat.slot, slot_size(seat.limits));
  seat.slot = nullptr;
}

// Threads end without a word, so each newcomer clears up after a few.
void sweep(Seats& seats, uint32_t count) {
  const uint32_t used = seats.used.load();
  uint32_t place = seats.swept.load();
  for (count = std::min(count, used); count > 0; --count) {
    Seat& seat = seats.all[place % used];
    seats.swept = place = place % used + 1;
    int32_t tid = seat.tid.load();
    const auto ended = [&] { return raw(SYS_tkill, tid, 0) == -ESRCH; };
    if (tid <= 0 || !ended() || !seat.tid.compare_exchange_strong(tid, -1)) continue;
    unmap(seat);
    seat.exit_word.unmap();
    seat.tid.store(0);
  }
}

Seat* find(Seats& seats, int32_t tid) {
  std::atomic<uint16_t>& hint = seats.hints[tid % std::size(seats.hints)];
  if (Seat& hinted = seats.all[hint.load()]; hinted.tid.load() == tid) return &hinted;
  for (uint32_t place = 0; place < seats.used.load(); ++place) {
    if (seats.all[place].tid.load() == tid) return &seats.all[hint = place];
  }
  return nullptr;
}

bool has_slot(const Seat& seat) { return seat.slot != nullptr && seat.slot->closed.load() == 0; }

Seat* claim(Seats& seats, int32_t tid) {
  for (uint32_t place = 0; place < std::size(seats.all); ++place) {
    if (int32_t free = 0; !seats.all[place].tid.compare_exchange_strong(free, tid)) continue;
    for (uint32_t used = seats.used.load(); used <= place;) seats.used.compare_exchange_weak(used, place + 1);
    return &seats.all[place];
  }
  return nullptr;
}

Seat* find_or_claim(Seats& seats, int32_t tid) {
  if (Seat* seat = find(seats, tid)) return seat;
  for (const size_t count : {size_t{4}, std::size(seats.all)}) {
    sweep(seats, count);
    if (Seat* seat = claim(seats, tid)) return seat;
  }
  warn("too many threads of this process make System V calls");
  return nullptr;
}

// Its end would show the whole process as a zombie.
void arm_first_thread(Seats& seats, int32_t pid, int file) {
  if (find(seats, pid) == nullptr && !seats.has_armed_first.exchange(true))
    seats.has_armed_first = seats.first_threads_word.arm_other(pid, file);
}

[[gnu::noinline]] uint64_t name_image() {
  constexpr int kGetAuxv = 0x41555856;  // PR_GET_AUXV, since Linux 6.4
  Elf64_auxv_t vector[32] = {};
  raw(SYS_prctl, kGetAuxv, vector, sizeof(vector), 0, 0);
  const auto value = [&](uint64_t type) {
    const auto* entry = std::ranges::find(vector, type, &Elf64_auxv_t::a_type);
    return entry != std::end(vector) ? entry->a_un.a_val : 0;
  };
  if (programs::ImageSecret secret;
      value(AT_SECURE) != 0 && OwnMemory().read(value(AT_RANDOM), &secret, sizeof(secret)))
    return secret.image();
  timespec now{};
  raw(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

uint64_t image_of(Seats& seats) {
  if (uint64_t none = 0; seats.image.load() == none) seats.image.compare_exchange_strong(none, name_image());
  return seats.image.load();
}

// `start` is what mmap has given.
void set_slot(Seat& seat, long start, const programs::CallLimits& limits) {
  if (failed(start)) return unmap(seat);
  raw(SYS_madvise, start, slot_size(limits), MADV_DONTFORK);
  seat.slot = reinterpret_cast<Slot*>(start);
  seat.limits = limits;
}

// It takes the old one's place if it can, since a handler may have interrupted a call that still writes
// there.
void map_slot(Seat& seat, int descriptor, const programs::CallLimits& limits) {
  const size_t size = slot_size(limits);
  if (size != slot_size(seat.limits)) unmap(seat);
  set_slot(seat,
           seat.slot != nullptr
               ? raw(SYS_mmap, seat.slot, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, descriptor, 0)
               : map_own(size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor),
           limits);
}

// Empty if another thread has closed one of its descriptors.
std::optional<bool> ask_once(Seat& seat, const programs::Hello& hello, Need need) {
  const bool essential = need == Need::Essential;
  const DescriptorsBorrowed borrowed;
  const int socket =
      essential ? connect_to_agent(programs::kSocketName) : try_to_connect(programs::kSocketName);
  if (socket < 0) {
    seat.was_turned_away = !is_shortage(socket);
    if (essential) warn(kShortage);
    return false;
  }
  programs::Welcome welcome;
  int descriptors[2];
  send_packet(socket, &hello, sizeof(hello));  // a refusal may be waiting even if this fails
  const long size = receive_packet(socket, &welcome, sizeof(welcome), descriptors);
  if (size == -EBADF) return std::nullopt;
  hang_up(socket, descriptors);
  seat.was_turned_away = size == sizeof(welcome) && welcome.error != 0 && welcome.error != ENOMEM;
  if (!essential && (size != sizeof(welcome) || welcome.error != 0)) return false;
  if (size != sizeof(welcome)) die("the agent hung up; see its log, and start this program again");
  if (welcome.error != 0) {
    if (welcome.error != ENOMEM) die(welcome.refusal);
    warn(welcome.refusal);
    return false;
  }
  seat.pid = raw(SYS_getpid);
  seat.first_pid = welcome.first_pid;
  seat.pid_count = welcome.pid_count;
  map_slot(seat, descriptors[0], welcome.limits);
  seat.exit_word.arm(descriptors[1]);
  arm_first_thread(*the_seats.get(), seat.pid, descriptors[1]);
  bool was_closed = false;
  for (const int descriptor : descriptors)
    was_closed |= descriptor >= 0 && raw(SYS_close, descriptor) == -EBADF;
  if (was_closed || seat.slot == nullptr || descriptors[1] < 0) {
    unmap(seat);
    if (was_closed) return std::nullopt;
    if (essential) warn(kShortage);
    return false;
  }
  make_undo_list();
  return true;
}

bool ask_for_slot(Seat& seat, const programs::Hello& hello, Need need) {
  for (;;) {
    if (const std::optional<bool> is_seated = ask_once(seat, hello, need)) return *is_seated;
  }
}

}  // namespace

Seat* take_seat(Need need, programs::Intent intent) {
  Seats* all = the_seats.get();
  const int32_t tid = raw(SYS_gettid);
  Seat* seat = all != nullptr ? find_or_claim(*all, tid) : nullptr;
  if (seat == nullptr) return nullptr;
  if (!has_slot(*seat) && !ask_for_slot(*seat, {.tid = tid, .image = image_of(*all), .intent = intent}, need))
    return nullptr;
  const long error = need == Need::Essential ? keep_call_file() : 0;
  if (error == 0) return seat;
  if (!is_shortage(error))
    die("this program has closed Keyspan's descriptor, and can get no other from ", warden::kNodeDirectory);
  seat->slot->announce({});
  warn(kShortage);
  return nullptr;
}

Seat* own_seat() {
  Seats* all = the_seats.if_made();
  Seat* seat = all != nullptr ? find(*all, raw(SYS_gettid)) : nullptr;
  return seat != nullptr && has_slot(*seat) ? seat : nullptr;
}

void give_up_slot() {
  if (Seat* seat = own_seat()) seat->slot->closed.store(1);
}

void bequeath_seat() {
  Seats* all = may_have_own_filter() ? nullptr : the_seats.if_made();
  Seat* seat = all != nullptr ? find(*all, raw(SYS_gettid)) : nullptr;
  bequest = seat != nullptr ? Bequest{seat, seat->slot, seat->limits} : Bequest{};
}

void inherit_seat() {
  const auto [seat, slot, limits] = bequest;
  Seats* all = the_seats.if_made();
  if (slot == nullptr || all->used != 0) return;  // an earlier handler of the fork has made a call
  set_slot(*seat,
           raw(SYS_mmap, slot, slot_size(limits), PROT_READ | PROT_WRITE,
               MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0),
           limits);
  if (seat->slot != nullptr) seat->slot->closed = 1;
  seat->tid = static_cast<int32_t>(raw(SYS_gettid));
  all->used = seat - all->all + 1;
}

uint64_t own_image() {
  Seats* all = the_seats.get();
  return all != nullptr ? image_of(*all) : 0;
}

bool is_beyond_cluster() {
  const SignalsBlocked blocked;
  if (take_seat(Need::Optional) != nullptr) return false;
  Seats* all = the_seats.if_made();
  const Seat* seat = all != nullptr ? find(*all, raw(SYS_gettid)) : nullptr;
  return seat != nullptr && seat->was_turned_away;
}

pid_t first_pid_of_node() {
  const SignalsBlocked blocked;
  const Seat* seat = take_seat(Need::Optional);
  return seat != nullptr ? static_cast<pid_t>(seat->first_pid) : 0;
}

bool is_of_this_node(pid_t pid) {
  const Seat* seat = own_seat();
  if (seat == nullptr) {
    const SignalsBlocked blocked;
    seat = take_seat(Need::Optional);
  }
  return seat == nullptr || pid - seat->first_pid < seat->pid_count;
}

Announcement::Announcement(int32_t id) {
  const auto intent = programs::Intent::now(id);
  seat_ = take_seat(Need::Essential, intent);
  if (seat_ == nullptr) return;
  seat_->slot->announce(intent);
  tell_agent({.op = programs::Op::Announce}, nullptr, Need::Essential);
}

Announcement::~Announcement() {
  if (seat_ != nullptr && seat_->slot != nullptr) seat_->slot->announce({});
}

bool is_enrolled() {
  const Seats* all = the_seats.if_made();
  if (all == nullptr) return false;
  const int32_t pid = raw(SYS_getpid);
  return std::any_of(all->all, all->all + all->used.load(),
                     [&](const Seat& seat) { return seat.pid == pid; });
}

// The call fails, but only after the kernel has made the list.
void make_undo_list() {
  const sembuf op{0, 1, SEM_UNDO};
  marked(SYS_semop, INT32_MAX, &op, 1);
}

long enroll() {
  const SignalsBlocked blocked;
  return take_seat(Need::Essential) != nullptr ? 0 : -ENOMEM;
}

}  // namespace keyspan::shim
