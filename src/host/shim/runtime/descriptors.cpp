#include "shim/runtime/descriptors.h"

#include <pty.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <optional>

#include "os/standard_error.h"
#include "shim/files/forwarded.h"
#include "shim/files/network_files.h"
#include "shim/process/process.h"
#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/next.h"
#include "shim/runtime/process_lock.h"
#include "shim/runtime/wiped_on_fork.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {

struct Gate {
  static constexpr int kShut = -1;  // during a dup2

  std::atomic<int> borrowers;
  std::atomic<bool> wanted;  // by a call that waits
  std::atomic<int> brief_borrowers;
  std::atomic<unsigned> brief_loans;  // ever begun
  std::atomic<int> range_closers;
  // The descriptors that closing calls leave out, plus 1. One is added and removed only during a brief loan.
  std::array<std::atomic<unsigned>, 256> spared;

  void begin_brief_loan() {
    ++brief_borrowers;
    ++brief_loans;
    while (range_closers != 0) pause_briefly();
  }

  // Null if there is no room.
  std::atomic<unsigned>* spare(long descriptor) {
    for (std::atomic<unsigned>& place : spared) {
      if (unsigned none = 0; place.compare_exchange_strong(none, descriptor + 1)) return &place;
    }
    return nullptr;
  }

  std::optional<unsigned> lowest_spared(unsigned first, unsigned last) const {
    std::optional<unsigned> lowest;
    for (const unsigned entry : spared) {
      if (entry > first && entry - 1 <= lowest.value_or(last)) lowest = entry - 1;
    }
    return lowest;
  }
};

namespace {

KS_NEXT(close, int(int))
KS_NEXT(closefrom, int(int))
KS_NEXT(dup, int(int))
KS_NEXT(dup2, int(int, int))
KS_NEXT(dup3, int(int, int, int))
KS_NEXT(freopen, FILE*(const char*, const char*, FILE*))
KS_NEXT(login_tty, int(int))
KS_NEXT(forkpty, int(int*, char*, const termios*, const winsize*))

// A borrower gives way for so many pauses only: dup2 may be waiting for this very thread, or for a far node.
constexpr int kCourtesy = 50;

constinit WipedOnFork<Gate> the_gate;

Gate* gate_among_threads() { return is_single_threaded() ? nullptr : the_gate.get(); }

void note_choice(long descriptor) {
  if (descriptor == STDERR_FILENO) os::mark_standard_error(STDERR_FILENO, raw<int, int, long>);
}

template <class Duplicate>
long in_turn(int target, Duplicate duplicate) {
  Gate* gate =
      raw(SYS_fcntl, target, F_GETFD) == 0 ? nullptr : gate_among_threads();  // the shim's close on exec
  if (gate == nullptr) return duplicate();
  for (;; pause_briefly()) {
    const SignalsBlocked blocked;
    gate->wanted = true;
    if (int none = 0; !gate->borrowers.compare_exchange_strong(none, Gate::kShut)) continue;
    const long result = duplicate();
    gate->wanted = false;
    gate->borrowers = 0;
    return result;
  }
}

template <class Duplicate>
long choose(int source, int target, Duplicate duplicate) {
  if (target == STDERR_FILENO && source != target) judge_standard_error();
  const long result = in_turn(target, duplicate);
  note_choice(result);
  return result;
}

long close_around_spared(const Gate& gate, unsigned first, unsigned last, int flags) {
  while (const std::optional<unsigned> spared = gate.lowest_spared(first, last)) {
    const long result = *spared > first ? raw(SYS_close_range, first, *spared - 1, flags) : 0;
    if (result != 0 || *spared == last) return result;
    first = *spared + 1;
  }
  return raw(SYS_close_range, first, last, flags);
}

// It calls no library, whose own closes and opens would wait for it.
long close_many(unsigned first, unsigned last, int flags) {
  Gate* gate = gate_among_threads();
  if (gate == nullptr) return raw(SYS_close_range, first, last, flags);
  for (;; pause_briefly()) {
    const SignalsBlocked blocked;
    ++gate->range_closers;
    const bool is_clear = gate->brief_borrowers == 0;
    const long result = is_clear ? close_around_spared(*gate, first, last, flags) : 0;
    gate->wanted = !is_clear;
    --gate->range_closers;
    if (is_clear) return result;
  }
}

// A number that is open while the shim has only spared ones is the program's, and stays so until the program
// closes it.
// A child of vfork shares the gate but not the descriptors, and the parent's borrowers may be dead.
bool is_programs(Gate& gate, int descriptor) {
  for (int pauses = 1;; pause_briefly(), ++pauses) {
    const unsigned loans = gate.brief_loans;
    const bool was_clear = gate.brief_borrowers == 0;
    if (gate.lowest_spared(descriptor, descriptor)) return is_single_threaded();
    const long flags = raw(SYS_fcntl, descriptor, F_GETFD);
    if (flags != FD_CLOEXEC || (was_clear && gate.brief_loans == loans)) return flags != -EBADF;
    if (is_single_threaded()) return true;
    if (pauses % kCourtesy == 0) gate.wanted = true;
  }
}

}  // namespace

DescriptorsBorrowed::DescriptorsBorrowed(Length length) : gate_(gate_among_threads()), length_(length) {
  if (gate_ == nullptr) return;
  for (int pauses = 0; gate_->wanted; pause_briefly()) {
    if (++pauses < kCourtesy) continue;
    gate_->wanted = false;
    break;
  }
  for (;;) {
    int count = gate_->borrowers;
    if (count == Gate::kShut) {
      pause_briefly();
    } else if (gate_->borrowers.compare_exchange_weak(count, count + 1)) {
      break;
    }
  }
  if (length == Length::Brief) gate_->begin_brief_loan();
}

DescriptorsBorrowed::~DescriptorsBorrowed() {
  if (gate_ == nullptr) return;
  if (length_ == Length::Brief) --gate_->brief_borrowers;
  --gate_->borrowers;
}

DescriptorsBorrowed::Lull::Lull(const DescriptorsBorrowed& loan, int descriptor) : gate_(loan.gate_) {
  if (gate_ != nullptr) place_ = gate_->spare(descriptor);
  if (place_ != nullptr) --gate_->brief_borrowers;
}

DescriptorsBorrowed::Lull::~Lull() {
  if (place_ == nullptr) return;
  gate_->begin_brief_loan();
  *place_ = 0;
}

void SparedDescriptor::spare() {
  if (!failed(descriptor_)) place_ = the_gate.get()->spare(descriptor_);
}

SparedDescriptor::~SparedDescriptor() {
  if (failed(descriptor_)) return;
  if (place_ == nullptr) {
    marked(SYS_close, descriptor_);
    return;
  }
  const SignalsBlocked blocked;
  const DescriptorsBorrowed closing;
  marked(SYS_close, descriptor_);
  *place_ = 0;
}

void judge_standard_error() { os::rule_out_standard_error(STDERR_FILENO, raw<int, int, long>); }

long duplicate(const programs::SystemCall& call) {
  const long* argument = call.arguments;
  const long result = choose(static_cast<int>(argument[0]), static_cast<int>(argument[1]),
                             [&] { return marked(call.number, argument[0], argument[1], argument[2]); });
  await_closes();
  return result;
}

// A program's own filter may forbid the look.
KS_REPLACE_FOR_LIBC(int, close, "2.2.5", int descriptor) {
  Gate* gate = may_have_threads() && !may_have_own_filter() ? the_gate.get() : nullptr;
  if (gate != nullptr && !is_programs(*gate, descriptor)) descriptor = -1;
  return closing(descriptor, [&] { return next_close.get()(descriptor); });
}

KS_REPLACE_FOR_LIBC(int, close_range, "2.34", unsigned first, unsigned last, int flags) {
  const long result = close_many(first, last, flags);
  await_closes();
  return to_libc(result);
}

KS_REPLACE_FOR_LIBC(void, closefrom, "2.34", int first) {
  if (close_many(first < 0 ? 0 : first, ~0U, 0) != 0) next_closefrom.get()(first);
  await_closes();
}

// Old programs, csh among them, close descriptor 2 and then copy standard output there.
KS_REPLACE_FOR_LIBC(int, dup, "2.2.5", int from) {
  if (from == STDERR_FILENO) judge_standard_error();  // it may be put back with dup2
  const int copy = next_dup.get()(from);
  if (from == STDOUT_FILENO) note_choice(copy);
  return copy;
}

KS_EXPORT int dup2(int from, int to) noexcept {
  return closing(to, [&] { return choose(from, to, [&] { return next_dup2.get()(from, to); }); });
}

KS_EXPORT int dup3(int from, int to, int flags) noexcept {
  return closing(to, [&] { return choose(from, to, [&] { return next_dup3.get()(from, to, flags); }); });
}

KS_TWINS(FILE*, freopen, freopen64, const char* path, const char* mode, FILE* stream) {
  FILE* reopened = next_freopen.get()(path, mode, stream);
  await_closes();
  if (reopened == stderr) note_choice(fileno(reopened));
  if (reopened != nullptr) note_opened_file(fileno(reopened));
  return reopened;
}

KS_REPLACE(int, login_tty, int terminal) {
  const int result = next_login_tty.get()(terminal);
  if (result == 0) note_choice(STDERR_FILENO);
  return result;
}

KS_REPLACE(int, forkpty, int* master, char* name, const termios* modes, const winsize* size) {
  const int child = next_forkpty.get()(master, name, modes, size);
  if (child == 0) note_choice(STDERR_FILENO);
  return child;
}

}  // namespace keyspan::shim
