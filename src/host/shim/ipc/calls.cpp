// The System V calls, other than shmat and shmdt.

#include "shim/ipc/calls.h"

#include <atomic>
#include <cstdarg>
#include <utility>

#include "abi/shown_keys.h"
#include "model/lazy_segments.h"
#include "shim/files/failed_keys.h"
#include "shim/files/ftok.h"
#include "shim/files/network_files.h"
#include "shim/ipc/exchange.h"
#include "shim/ipc/lock_limit.h"
#include "shim/ipc/slurm_jobs.h"
#include "shim/locks/split_locks.h"
#include "shim/memory/segment_door.h"
#include "shim/move/trigger.h"
#include "shim/proc/space_listing.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/questions.h"
#include "shim/signals/cancellation.h"
#include "sysv/named_semaphore.h"

namespace keyspan::shim {
namespace {

using programs::SystemCall;

template <class... Arguments>
long call(long number, Arguments... arguments) {
  return to_libc(perform({number, {(long)arguments...}}, nullptr, move_if_due()));
}

// A set has at least as many values as a semget asked for, which often saves SETALL a trip.
long exchange_call(Exchange& exchange, const SystemCall& call, bool (*is_cancelled)() = nullptr) {
  const bool sets_all = call.number == SYS_semctl && static_cast<int32_t>(call.arguments[2]) == SETALL;
  const bool into_segment =
      call.number == SYS_msgrcv && touches_segment(call.arguments[1], call.arguments[2] + sizeof(long));
  size_t values = 0;
  for (;;) {
    bool is_outdated = false;
    const long result = exchange.run([&](Seat& seat, programs::Frame& frame, programs::Output& output) {
      order_files_before(
          call);  // under the ticket, so that a handler that runs meanwhile interrupts the call
      if (is_cancelled != nullptr && is_cancelled()) return long{-EINTR};
      programs::Marshal marshal(call, seat.limits, exchange, frame, seat.slot->data());
      const bool guesses =
          sets_all && values == 0 && seat.last_set == static_cast<int32_t>(call.arguments[0]);
      const size_t guess = std::exchange(seat.last_set_size, 0);
      const long error = guesses && marshal.pack(guess) == 0 ? 0 : marshal.pack(values);
      if (into_segment) frame.number = 1;
      output = marshal.output();
      is_outdated = error != 0 && seat.slot->outdated.load() != 0;
      return error;
    });
    // The limit that refused it may have been raised. One that was lowered is the home's to enforce.
    if (is_outdated) {
      give_up_slot();
      continue;
    }
    if (!sets_all || result <= 0) return result;
    values = result;
  }
}

programs::Intent intent_of(const SystemCall& call) {
  return programs::Intent::now(static_cast<int32_t>(call.arguments[0]));
}

template <class... Arguments>
long cancellable_call(long number, Arguments... arguments) {
  const SystemCall call{number, {(long)arguments...}};
  const bool is_handled = move_if_due();
  const CancellationPoint point;
  Exchange exchange(Need::Essential, intent_of(call));
  exchange.note_handled(is_handled);
  const long result = point.leave(exchange_call(exchange, call, CancellationPoint::is_cancelled));
  order_files_after(call, result, false);
  return to_libc(result);
}

// Replaces Keyspan's own flags, which Linux ignores, by the job's choice of saves.
long segment_flags(key_t key, long given) {
  const long flags = given & ~(sysv::kNamedSemaphore | kAskStrictSaves | kAskLazySaves);
  if (key != IPC_PRIVATE && (flags & IPC_CREAT) == 0) return flags;
  const char* chosen = getenv(kSavesVariable);
  const std::string_view saves = chosen != nullptr ? chosen : "";
  if (saves == "strict") return flags | kAskStrictSaves;
  if (saves == "lazy") return flags | kAskLazySaves;
  if (!saves.empty()) die("KEYSPAN_SAVES must be strict or lazy");
  // A cleared environment must not cost a job its safety, and nor must a failure to ask.
  return ask_tracer(Question::InheritsStrictSaves) != 0 ? flags | kAskStrictSaves : flags;
}

// The answer held when the keys were last found to be shown, and that was during this call. A handler may
// have had them shown anew meanwhile. A program's own filter might not allow the two system calls.
std::optional<int32_t> find_shown_key(const SystemCall& call) {
  using programs::Op;
  const Seat* seat = own_seat();
  const uint32_t showing = seat != nullptr ? seat->slot->keys_shown.load() : 0;
  if (showing == 0 || may_have_own_filter()) return std::nullopt;
  programs::Slot& slot = *seat->slot;
  const programs::ShownKeys& keys = programs::ShownKeys::of(slot, seat->limits);
  const auto key = static_cast<int32_t>(call.arguments[0]);
  const std::optional<int32_t> id =
      call.number == SYS_msgget ? keys.find(Op::Msgget, key, 0, call.arguments[1])
      : call.number == SYS_semget
          ? keys.find(Op::Semget, key, static_cast<int32_t>(call.arguments[1]), call.arguments[2])
          : keys.find(Op::Shmget, key, call.arguments[1], call.arguments[2]);
  timespec now{};
  if (!id || raw(SYS_geteuid) != keys.uid || raw(SYS_clock_gettime, CLOCK_BOOTTIME, &now) != 0 ||
      now.tv_sec * 1'000'000'000 + now.tv_nsec >= keys.until)
    return std::nullopt;
  std::atomic_thread_fence(std::memory_order_acquire);
  if (slot.keys_shown.load() != showing) return std::nullopt;
  slot.own_gets.fetch_add(1, std::memory_order_relaxed);
  return id;
}

long get(SystemCall call, const Visit* visit) {
  if (call.number == SYS_shmget) call.arguments[2] = segment_flags(call.arguments[0], call.arguments[2]);
  review_key(call.arguments[0]);
  // A get that finds nothing is right, and a client may try again until its server has begun.
  const bool has_failed_key = static_cast<key_t>(call.arguments[0]) == -1;
  if (has_failed_key && (call.arguments[call.number == SYS_msgget ? 1 : 2] & IPC_CREAT) != 0)
    review_failed_key();
  Exchange exchange(Need::Essential, intent_of(call), visit);
  const std::optional<int32_t> shown = find_shown_key(call);
  const long id = shown ? *shown : exchange_call(exchange, call);
  if (has_failed_key && id >= 0) review_failed_key();
  review_jobs_get(call, id, exchange.detail() != 0);
  if (id == -ENOENT || exchange.detail() != 0) review_unknown_key(call.arguments[0], visit != nullptr);
  if (Seat* seat = call.number == SYS_semget && id >= 0 ? own_seat() : nullptr) {
    seat->last_set = id;
    seat->last_set_size = call.arguments[1];
  }
  if (static_cast<key_t>(call.arguments[0]) == IPC_PRIVATE) return id;
  note_get_with_key();
  if (id >= 0 && call.number != SYS_shmget) note_shared_object(call.number, static_cast<int>(id));
  return id;
}

bool asks_for_totals(const SystemCall& call) {
  const auto is = [&](long number, size_t place, int command) {
    return call.number == number && static_cast<int32_t>(call.arguments[place]) == command;
  };
  return is(SYS_semctl, 2, SEM_INFO) || is(SYS_msgctl, 1, MSG_INFO) || is(SYS_shmctl, 1, SHM_INFO);
}

}  // namespace

long perform(const SystemCall& call, const Visit* visit, bool is_handled) {
  if (call.number == SYS_semget || call.number == SYS_msgget || call.number == SYS_shmget)
    return get(call, visit);
  if (call.number == SYS_semctl || call.number == SYS_msgctl || call.number == SYS_shmctl)
    note_jobs_control(call);
  if (const std::optional<long> result = lock_within_limit(call)) return *result;
  Exchange exchange(Need::Essential, intent_of(call), visit);
  exchange.note_handled(is_handled);
  const long result = exchange_call(exchange, call);
  order_files_after(call, result, visit != nullptr);
  // For any error here, `ipcs` and `ipcrm` say "kernel not configured".
  static constinit std::atomic<bool> told = false;
  if (result == -EIO && asks_for_totals(call) && !told.exchange(true))
    warn("the totals are unknown while a shard is lost; see `keyspan status`");
  return result;
}

long submit(const SystemCall& call) {
  Exchange exchange(Need::Essential, intent_of(call));
  return exchange_call(exchange, call);
}

std::optional<shmid_ds> status_of(long id) {
  shmid_ds status{};
  if (perform({SYS_shmctl, {id, IPC_STAT, reinterpret_cast<long>(&status)}}) != 0) return std::nullopt;
  return status;
}

KS_EXPORT int semget(key_t key, int count, int flags) noexcept { return call(SYS_semget, key, count, flags); }

KS_EXPORT int semop(int id, sembuf* ops, size_t count) noexcept { return call(SYS_semop, id, ops, count); }

KS_EXPORT int semtimedop(int id, sembuf* ops, size_t count, const timespec* timeout) noexcept {
  return call(SYS_semtimedop, id, ops, count, timeout);
}

KS_EXPORT int semctl(int id, int number, int command, ...) noexcept {
  va_list rest;
  va_start(rest, command);
  const long argument = va_arg(rest, long);  // a register, so harmless to read when it was not passed
  va_end(rest);
  return call(SYS_semctl, id, number, command, argument);
}

KS_EXPORT int msgget(key_t key, int flags) noexcept { return call(SYS_msgget, key, flags); }

KS_EXPORT int msgsnd(int id, const void* message, size_t size, int flags) {
  return cancellable_call(SYS_msgsnd, id, message, size, flags);
}

KS_EXPORT ssize_t msgrcv(int id, void* message, size_t capacity, long type, int flags) {
  return cancellable_call(SYS_msgrcv, id, message, capacity, type, flags);
}

KS_EXPORT int msgctl(int id, int command, msqid_ds* status) noexcept {
  return call(SYS_msgctl, id, command, status);
}

KS_EXPORT int shmget(key_t key, size_t size, int flags) noexcept {
  return call(SYS_shmget, key, size, flags);
}

KS_EXPORT int shmctl(int id, int command, shmid_ds* status) noexcept {
  return call(SYS_shmctl, id, command, status);
}

}  // namespace keyspan::shim
