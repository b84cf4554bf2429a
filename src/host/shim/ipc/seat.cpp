#include "shim/ipc/seat.h"

#include <elf.h>
#include <linux/capability.h>
#include <sys/mman.h>
#include <sys/sem.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <cstring>
#include <ctime>
#include <utility>

#include "abi/entry_protocol.h"
#include "abi/image_secret.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/descriptors.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/own_area.h"
#include "shim/runtime/own_memory.h"
#include "shim/runtime/wiped_on_fork.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

using programs::Bell;
using programs::Slot;

constexpr char kShortage[] =
    "a thread's first System V call needs three free descriptors and a little memory; see `ulimit -a`";

// A child of fork leaves the slots behind. A child that shares the memory, as after vfork, differs by its
// tid.
struct Seats {
  std::atomic<uint64_t> image;
  std::atomic<uint32_t> used;  // no seat at or after this place has ever been taken
  std::atomic<uint32_t> swept;
  Seat all[programs::kMaxSlotsPerProcess];
};

constinit WipedOnFork<Seats> the_seats;
constinit thread_local uint32_t last_place = 0;  // only a hint
constinit thread_local bool has_called = false;
constinit thread_local bool was_turned_away = false;  // in take_seat, and not for a shortage

// The agent checks the credentials at every call. This digest only says when to ask for a new slot before
// calling, so that the call does not sleep unannounced.
uint64_t digest_credentials() {
  uint64_t digest = 0;
  const auto mix = [&](uint64_t value) { digest = std::rotl((digest ^ value) * 0x9e3779b97f4a7c15, 29) + 1; };
  uid_t real = 0, effective = 0, saved = 0;
  raw(SYS_getresuid, &real, &effective, &saved);
  mix(uint64_t{real} << 32 | effective);
  mix(raw(SYS_getegid));
  const auto mix_groups = [&](gid_t* groups, size_t room) {
    const long count = raw(SYS_getgroups, room, groups);
    mix(count);
    for (long i = 0; i < count; ++i) mix(groups[i]);  // NOLINT(clang-analyzer-core.CallAndMessage)
    return !failed(count);
  };
  if (gid_t few[256]; !mix_groups(few, std::size(few))) {
    constexpr size_t kSize = NGROUPS_MAX * sizeof(gid_t);
    const long all = map_own(kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
    if (!failed(all) && mix_groups(reinterpret_cast<gid_t*>(all), NGROUPS_MAX)) raw(SYS_munmap, all, kSize);
  }
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  __user_cap_data_struct capabilities[2] = {};
  raw(SYS_capget, &header, capabilities);
  mix(capabilities[0].effective);
  return digest;
}

void unmap(Seat& seat) {
  if (seat.slot != nullptr) raw(SYS_munmap, seat.slot, sizeof(Slot) + seat.limits.capacity);
  if (seat.bell != nullptr) raw(SYS_munmap, seat.bell, sizeof(Bell));
  seat.slot = nullptr;
  seat.bell = nullptr;
}

// Threads end without a word, so each newcomer clears up after a few.
void sweep(Seats& seats, uint32_t count) {
  const uint32_t used = seats.used.load();
  for (count = std::min(count, used); count > 0; --count) {
    Seat& seat = seats.all[seats.swept++ % used];
    int32_t tid = seat.tid.load();
    const auto ended = [&] { return raw(SYS_tkill, tid, 0) == -ESRCH; };
    if (tid <= 0 || !ended() || !seat.tid.compare_exchange_strong(tid, -1)) continue;
    unmap(seat);
    seat.tid.store(0);
  }
}

Seat* find_or_claim(Seats& seats, int32_t tid) {
  // Read once: a process made with CLONE_VM shares its parent's thread-local storage.
  if (Seat& hinted = seats.all[last_place]; hinted.tid.load() == tid) return &hinted;
  for (uint32_t place = 0; place < seats.used.load(); ++place) {
    if (seats.all[place].tid.load() == tid) return &seats.all[last_place = place];
  }
  sweep(seats, 4);
  for (uint32_t place = 0; place < std::size(seats.all); ++place) {
    if (int32_t free = 0; !seats.all[place].tid.compare_exchange_strong(free, tid)) continue;
    for (uint32_t used = seats.used.load(); used <= place;) seats.used.compare_exchange_weak(used, place + 1);
    return &seats.all[last_place = place];
  }
  warn("too many threads of this process make System V calls");
  return nullptr;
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

// Closes the descriptor.
template <class T>
T* map(int descriptor, size_t size) {
  if (descriptor < 0) return nullptr;
  const long start = map_own(size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor);
  raw(SYS_close, descriptor);
  if (failed(start)) return nullptr;
  raw(SYS_madvise, start, size, MADV_DONTFORK);
  return reinterpret_cast<T*>(start);
}

bool ask_for_slot(Seat& seat, const programs::Hello& hello, Need need) {
  const bool essential = need == Need::Essential;
  unmap(seat);
  const DescriptorsBorrowed borrowed;
  const int socket = (essential ? connect_to_agent : try_to_connect)(programs::kSocketName);
  if (socket < 0) {
    was_turned_away = !is_shortage(socket);
    if (essential) warn(kShortage);
    return false;
  }
  programs::Welcome welcome;
  int descriptors[2];
  send_packet(socket, &hello, sizeof(hello));  // a refusal may be waiting even if this fails
  const long size = receive_packet(socket, &welcome, sizeof(welcome), descriptors);
  raw(SYS_close, socket);
  was_turned_away = size == sizeof(welcome) && welcome.error != 0 && welcome.error != ENOMEM;
  if (!essential && (size != sizeof(welcome) || welcome.error != 0)) return false;
  if (size != sizeof(welcome)) die("the agent hung up; see its log, and start this program again");
  if (welcome.error != 0) {
    if (welcome.error != ENOMEM) die(welcome.refusal);
    warn(welcome.refusal);
    return false;
  }
  seat.pid = raw(SYS_getpid);
  seat.index = welcome.slot;
  seat.limits = welcome.limits;
  seat.first_pid = welcome.first_pid;
  seat.pid_count = welcome.pid_count;
  seat.exit_semaphore = welcome.exit_semaphore;
  seat.slot = map<Slot>(descriptors[0], sizeof(Slot) + welcome.limits.capacity);
  seat.bell = map<Bell>(descriptors[1], sizeof(Bell));
  if (seat.slot == nullptr || seat.bell == nullptr) {
    unmap(seat);
    if (essential) warn(kShortage);
    return false;
  }
  arm_exit_bell(seat);
  return true;
}

}  // namespace

Seat* take_seat(Need need, programs::Intent intent) {
  Seats* all = the_seats.get();
  const int32_t tid = raw(SYS_gettid);
  Seat* seat = all != nullptr ? find_or_claim(*all, tid) : nullptr;
  if (seat == nullptr) return nullptr;
  if (!std::exchange(has_called, true)) unmap(*seat);  // it may be that of an earlier thread with this tid
  const uint64_t credentials = digest_credentials();
  if (seat->slot != nullptr && seat->slot->closed.load() == 0 && seat->credentials == credentials)
    return seat;
  seat->credentials = credentials;
  return ask_for_slot(*seat, {.tid = tid, .image = image_of(*all), .intent = intent}, need) ? seat : nullptr;
}

bool renew_slot(Seat& seat) {
  const programs::Frame& frame = seat.slot->frame;
  const bool on_object = programs::names_object(frame.op);
  const programs::Intent intent{on_object ? seat.slot->began.load() : 0, frame.id};
  Seat fresh{};
  if (!ask_for_slot(fresh, {.tid = seat.tid.load(), .image = own_image(), .intent = intent},
                    on_object ? Need::Essential : Need::Optional)) {
    return false;
  }
  fresh.slot->began.store(seat.slot->began.load());
  fresh.slot->site = seat.slot->site;
  fresh.slot->frame = frame;
  std::memcpy(fresh.slot->data(), seat.slot->data(), std::min(frame.length, seat.limits.capacity));
  const size_t size = sizeof(Slot) + seat.limits.capacity;
  const bool moved =
      !failed(raw(SYS_mremap, fresh.slot, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, seat.slot));
  if (moved) {
    fresh.slot = nullptr;
    std::swap(seat.bell, fresh.bell);
    seat.index = fresh.index;
  }
  unmap(fresh);
  return moved;
}

uint64_t own_image() {
  Seats* all = the_seats.get();
  return all != nullptr ? image_of(*all) : 0;
}

bool is_beyond_cluster() {
  const SignalsBlocked blocked;
  was_turned_away = false;
  return take_seat(Need::Optional) == nullptr && was_turned_away;
}

bool is_of_this_node(pid_t pid) {
  const SignalsBlocked blocked;
  const Seat* seat = take_seat(Need::Optional);
  return seat == nullptr || pid - seat->first_pid < seat->pid_count;
}

// The agent need not wake for this: it takes the mark along with any later call's.
Announcement::Announcement(int32_t id) {
  const auto intent = programs::Intent::now(id);
  seat_ = take_seat(Need::Essential, intent);
  if (seat_ == nullptr) return;
  seat_->slot->announce(intent);
  seat_->bell->mark(seat_->index);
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

void arm_exit_bell(const Seat& seat) {
  constexpr short kUndo = SEM_UNDO | IPC_NOWAIT;
  const sembuf ops[] = {
      {0, 1, 0}, {0, -1, kUndo}, {seat.exit_semaphore, 1, 0}, {seat.exit_semaphore, -1, kUndo}};
  marked(SYS_semop, programs::kExitBellId, ops, seat.exit_semaphore == 0 ? 2 : 4);
}

long enroll() {
  const SignalsBlocked blocked;
  return take_seat(Need::Essential) != nullptr ? 0 : -ENOMEM;
}

}  // namespace keyspan::shim
