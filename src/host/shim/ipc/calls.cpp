// The System V calls, other than shmat and shmdt.

#include "shim/ipc/calls.h"

#include <pthread.h>

#include <cstdarg>

#include "shim/files/ftok.h"
#include "shim/ipc/exchange.h"
#include "shim/ipc/lock_limit.h"
#include "shim/runtime/own_memory.h"
#include "sysv/named_semaphore.h"

namespace keyspan::shim {
namespace {

using programs::SystemCall;

template <class... Arguments>
long call(long number, Arguments... arguments) {
  return to_libc(perform({number, {(long)arguments...}}));
}

// A cancellation point. glibc signals a thread only if its cancellation is asynchronous. It is deferred again
// before that signal's handler runs, so a call that has taken effect returns.
template <class... Arguments>
long cancellable_call(long number, Arguments... arguments) {
  int type = 0;
  long result = 0;
  pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, &type);  // NOLINT(*-thread-canceltype-asynchronous)
  {
    SignalHold signals;
    result = signals.around([&] {
      const long attempt = perform_blocked({number, {(long)arguments...}}, signals);
      pthread_setcanceltype(type, nullptr);
      return attempt;
    });
  }
  if (result == -EINTR) pthread_testcancel();
  return to_libc(result);
}

}  // namespace

long perform_blocked(const SystemCall& call, SignalHold& signals) {
  if (const std::optional<long> result = lock_within_limit(call, signals)) return *result;
  SystemCall plain = call;
  if (call.number == SYS_shmget) plain.arguments[2] &= ~sysv::kNamedSemaphore;  // Linux ignores that flag
  return submit(plain, signals);
}

long submit(const SystemCall& call, SignalHold& signals) {
  const bool gets = call.number == SYS_semget || call.number == SYS_msgget || call.number == SYS_shmget;
  if (gets) review_key(call.arguments[0], signals);
  const auto intent = programs::Intent::now(static_cast<int32_t>(call.arguments[0]));
  Seat* seat = take_seat(Need::Essential, intent);
  if (seat == nullptr) return -ENOMEM;
  seat->slot->began.store(intent.began, std::memory_order_relaxed);
  seat->slot->site = programs::CallSite::here();
  OwnMemory memory;
  programs::Marshal marshal(call, seat->limits, memory, seat->slot->frame, seat->slot->data());
  if (const long error = marshal.pack(); error != 0) {
    seat->slot->announce({});
    return error;
  }
  Exchange exchange(*seat, signals);
  for (;;) {
    exchange.run();
    const long result = marshal.unpack();
    if (result == programs::kHandleFirst) return result;
    if (gets && (result == -ENOENT || seat->slot->frame.number != 0))
      review_unknown_key(call.arguments[0], signals.is_for_tracer());
    // After a stop, semop fails but the message calls start again.
    const bool restarts =
        result == -EINTR && seat->slot->frame.op != programs::Op::Semop && !exchange.handler_is_due();
    if (result != programs::kResubmit && !restarts) return result;
  }
}

long perform(const SystemCall& call) {
  SignalHold signals;
  return signals.around([&] { return perform_blocked(call, signals); });
}

std::optional<shmid_ds> status_of(long id) {
  shmid_ds status{};
  if (perform({SYS_shmctl, {id, IPC_STAT, reinterpret_cast<long>(&status)}}) != 0) return std::nullopt;
  return status;
}

long perform_for_tracer(Visit& visit) {
  SignalHold signals(visit.signal_mask, visit.signal, visit.has_yielded);
  return signals.around([&] { return perform_blocked(visit.call, signals); });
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
