#include "shim/ipc/exchange.h"

#include <cstring>

#include "shim/memory/segment_door.h"
#include "shim/process/process.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/own_memory.h"
#include "shim/signals/due_signals.h"
#include "shim/signals/late_timers.h"

namespace keyspan::shim {
namespace {

using programs::Frame;
using programs::kLargestOutput;
using programs::Op;
using programs::Output;

// The call's effect is unknown, so no answer would be right.
[[noreturn]] void die_in_call() {
  warn("this program is killed, since its node can no longer finish its call; see the agent's log");
  for (;;) marked(SYS_kill, raw(SYS_getpid), SIGKILL);
}

// See programs::has_just_taken_effect. The tracer may clear r10.
long call_ioctl(int file, uint32_t command, uintptr_t output, Op op) {
  long result = SYS_ioctl;
  const uint64_t kept = programs::may_sleep(op) ? UINT64_MAX : 0;
  asm volatile("lea 1f(%%rip), %%r10\n and %[kept], %%r10\n syscall\n 1:"
               : "+a"(result)
               : "D"(long{file}), "S"(long{command}), "d"(output), [kept] "r"(kept)
               : "rcx", "r10", "r11", "cc", "memory");
  return result;
}

}  // namespace

Seat* Exchange::begin() {
  for (;;) {
    Seat* seat = own_seat();
    file_ = borrowed_ ? borrowed_->get() : kept_call_file();
    if (seat == nullptr || file_ < 0) {
      if (prepare()) continue;
      return nullptr;
    }
    handlers_run_ = seat->handlers_run;
    ticket_ = seat->last_ticket = seat->last_ticket % UINT8_MAX + 1;
    seat->slot->ticket.store(ticket_, std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    return seat;
  }
}

// Follows each wait on the way to the agent, with handlers blocked. The call had begun, so a signal that came
// meanwhile ends its sleep.
void Exchange::note_due_handler(SignalSet own_mask) {
  const SignalSet program_mask = visit_ != nullptr ? visit_->signal_mask : own_mask;
  handled_ |= intent_.began != 0 && is_handler_due(program_mask | kForProcessorTime);
}

void Exchange::note_run_handlers() {
  const Seat* seat = own_seat();
  handled_ |= seat != nullptr && seat->handlers_run != handlers_run_;
}

// Among threads, a blocked signal would go to another. So there the handler runs, and its guard tells.
bool Exchange::read(uintptr_t address, void* to, size_t size) {
  const bool blocks =
      visit_ == nullptr && (lacks_listing() || (touches_segment(address, size) && is_single_threaded()));
  if (!blocks) {
    const bool is_read = OwnMemory().read(address, to, size);
    if (visit_ == nullptr && touches_segment(address, size)) note_run_handlers();
    return is_read;
  }
  const SignalsBlocked blocked{SignalsBlocked::OnlyHandled()};
  has_segments();  // fetches the listing
  const bool is_read = OwnMemory().read(address, to, size);
  note_due_handler(blocked.before());
  return is_read;
}

[[gnu::noinline]] bool Exchange::prepare() {
  borrowed_.reset();
  {
    const SignalsBlocked blocked;
    if (take_seat(need_, intent_) == nullptr) return false;
    note_due_handler(blocked.before());
  }
  return kept_call_file() >= 0 || borrowed_.emplace().get() >= 0;
}

// After the ioctl the slot may be gone, since a handler may have forked.
std::optional<long> Exchange::submit(Seat& seat, Frame frame, Output output) {
  if (const auto was_handled = programs::may_sleep(frame.op) ? await_late_timer(seat) : std::nullopt) {
    const bool yields = visit_ != nullptr ? is_handler_due(visit_->signal_mask) : *was_handled;
    return on_answer(yields ? programs::kHandleFirst : programs::kResubmit);
  }
  if (programs::gives_outcome(frame.op)) output = {reinterpret_cast<uintptr_t>(&outcome_), sizeof(outcome_)};
  const bool sleeps_in_visit = visit_ != nullptr && programs::may_sleep(frame.op);
  frame.handled = handled_ || signal_was_first_;
  seat.slot->began.store(intent_.began, std::memory_order_relaxed);
  seat.slot->site = programs::CallSite::here();
  seat.slot->frame = frame;
  const uint32_t command = programs::ioctl_command(ticket_, std::min(output.size, kLargestOutput));
  const long returned =
      sleeps_in_visit ? raw(kLeaveCall, file_, command, kOnlyToCall, output.address, !has_waited_, SYS_ioctl)
                      : call_ioctl(file_, command, output.address, frame.op);
  has_waited_ = true;
  if (sleeps_in_visit && returned == -EAGAIN) {
    note_due_handler(0);
    signal_was_first_ = !handled_ && is_handler_due(visit_->signal_mask);
    return std::nullopt;
  }
  if (programs::is_answer(returned)) return on_answer(programs::from_answer(returned));
  switch (returned) {
    case -EINTR:
      return on_interruption();
    case programs::kResubmit:  // the kernel's own code, if the thread had no signal after all
      return std::nullopt;
    case -EFAULT:
    case -ENOMEM:
      return returned;
    case -ECONNABORTED:
    case -ENOTCONN:
      die_in_call();
    default:
      forget_call_file(file_, returned);
      borrowed_.reset();
      return std::nullopt;
  }
}

std::optional<long> Exchange::on_answer(long result) {
  switch (result) {
    case 0:
      return outcome_.value;
    case programs::kNoSlot:
      give_up_slot();
      [[fallthrough]];
    case programs::kResubmit:  // the thread may have been stopped on its way here, for any time
      if (visit_ == nullptr) note_run_handlers();
      return std::nullopt;
    case programs::kHandleFirst:
      handled_ = true;
      return visit_ != nullptr ? std::optional(result) : std::nullopt;
    default:
      return result == -EINTR && signal_was_first_ ? programs::kResubmit : result;
  }
}

// The agent has asked for a restart unless a handler runs. In a visit, none has had the chance.
std::optional<long> Exchange::on_interruption() {
  if (visit_ != nullptr && !is_handler_due(visit_->signal_mask)) {
    unblock_unhandled(visit_->signal_mask);
    return std::nullopt;
  }
  const Seat* seat = own_seat();
  if (seat == nullptr || seat->slot->parked.load() == 0) return -EINTR;
  handled_ = true;
  return std::nullopt;
}

long tell_agent(const Frame& frame, const void* data, Need need) {
  return Exchange(need).run([&](Seat& seat, Frame& own, Output&) {
    own = frame;
    if (data != nullptr) std::memcpy(seat.slot->data(), data, frame.length);
    return 0;
  });
}

}  // namespace keyspan::shim
