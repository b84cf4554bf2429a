#pragma once

#include <optional>

#include "abi/visit.h"
#include "shim/ipc/call_file.h"
#include "shim/ipc/seat.h"
#include "shim/runtime/kernel.h"

namespace keyspan::shim {

// Sees one call through. It blocks no signal once the thread has a slot and the call file, so a handler can
// run at any step. Then the call has either had no effect, or is over.
class Exchange {
 public:
  // Without a visit, the thread has the program's signal mask.
  explicit Exchange(Need need, programs::Intent intent = {}, const Visit* visit = nullptr)
      : need_(need), intent_(intent), visit_(visit), handled_(visit != nullptr && visit->has_yielded) {}

  // Returns the call's result. `fill(seat, frame, output)` sets those two and the slot's data, and returns 0,
  // or the -errno with which the call ends. It may be called again.
  //
  // In a visit the result can be kHandleFirst or kResubmit, which the tracer carries out.
  template <class Fill>
  long run(Fill fill) {
    for (;;) {
      Seat* seat = begin();
      if (seat == nullptr) return -ENOMEM;
      programs::Frame frame;
      programs::Output output;
      if (const long error = fill(*seat, frame, output)) {
        seat->slot->announce({});
        return error;
      }
      if (const std::optional<long> result = submit(*seat, frame, output)) return *result;
    }
  }

  // A handler has run since the call began, so it must not sleep.
  void note_handled(bool is_handled) { handled_ |= is_handled; }

  // For `fill`: copies an argument, whose page may be on another node. False if the address is bad.
  bool read(uintptr_t address, void* to, size_t size);

  uint64_t detail() const { return outcome_.detail; }  // as in Outcome

 private:
  Seat* begin();
  void note_run_handlers();
  bool prepare();
  void note_due_handler(SignalSet own_mask);
  std::optional<long> submit(Seat& seat, programs::Frame frame, programs::Output output);
  std::optional<long> on_answer(long result);
  std::optional<long> on_interruption();

  const Need need_;
  const programs::Intent intent_;
  const Visit* const visit_;
  std::optional<BorrowedCallFile> borrowed_;
  int file_ = -1;
  programs::Ticket ticket_ = 0;
  uint32_t handlers_run_ = 0;  // as in Seat, when the ticket was taken
  programs::Outcome outcome_;
  bool handled_;                   // as in Frame
  bool has_waited_ = false;        // for the agent
  bool signal_was_first_ = false;  // its handler is due, and counts as running before the call
};

// Sends the agent a frame, and returns its result, or -ENOMEM if it cannot be reached.
long tell_agent(const programs::Frame& frame, const void* data = nullptr, Need need = Need::Optional);

}  // namespace keyspan::shim
