// The System V calls, other than shmat and shmdt.

#include "shim/ipc/calls.h"

#include <atomic>
#include <cstdarg>
#include <utility>

#include "model/lazy_segments.h"
#include "shim/files/ftok.h"
#include "shim/ipc/exchange.h"
#include "shim/ipc/lock_limit.h"
#include "shim/memory/segment_door.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/questions.h"
#include "shim/signals/cancellation.h"
#include "sysv/named_semaphore.h"

namespace keyspan::shim {
namespace {

using programs::SystemCall;

template <class... Arguments>
long call(long number, Arguments... arguments) {
  return to_libc(perform({number, {(long)arguments...}}));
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
  const CancellationPoint point;
  Exchange exchange(Need::Essential, intent_of(call));
  return to_libc(point.leave(exchange_call(exchange, call, CancellationPoint::is_cancelled)));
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

long get(SystemCall call, const Visit* visit) {
  if (call.number == SYS_shmget) call.arguments[2] = segment_flags(call.arguments[0], call.arguments[2]);
  review_key(call.arguments[0]);
  Exchange exchange(Need::Essential, intent_of(call), visit);
  const long id = exchange_call(exchange, call);
  if (id == -ENOENT || exchange.detail() != 0) review_unknown_key(call.arguments[0], visit != nullptr);
  if (Seat* seat = call.number == SYS_semget && id >= 0 ? own_seat() : nullptr) {
    seat->last_set = id;
    seat->last_set_size = call.arguments[1];
  }
  return id;
}

bool asks_for_totals(const SystemCall& call) {
  const auto is = [&](long number, size_t place, int command) {
    return call.number == number && static_cast<int32_t>(call.arguments[place]) == command;
  };
  return is(SYS_semctl, 2, SEM_INFO) || is(SYS_msgctl, 1, MSG_INFO) || is(SYS_shmctl, 1, SHM_INFO);
}

}  // namespace

long perform(const SystemCall& call, const Visit* visit) {
  if (call.number == SYS_semget || call.number == SYS_msgget || call.number == SYS_shmget)
    return get(call, visit);
  if (const std::optional<long> result = lock_within_limit(call)) return *result;
  Exchange exchange(Need::Essential, intent_of(call), visit);
  const long result = exchange_call(exchange, call);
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
