#include "pager/remote_exec/remote_execs.h"

#include <elf.h>
#include <sys/ptrace.h>
#include <sys/uio.h>

#include <algorithm>
#include <csignal>

#include "os/ptrace.h"
#include "programs/proc.h"
#include "x86/saved_vectors.h"

namespace keyspan::pager {
namespace {

using Saved = user_regs_struct;

constexpr std::array kGeneral = {&Saved::rax, &Saved::rcx, &Saved::rdx, &Saved::rbx, &Saved::rsp, &Saved::rbp,
                                 &Saved::rsi, &Saved::rdi, &Saved::r8,  &Saved::r9,  &Saved::r10, &Saved::r11,
                                 &Saved::r12, &Saved::r13, &Saved::r14, &Saved::r15};

// After this, a killed thread's remote execution can no longer run, even by a slower clock.
constexpr Duration kLongestDeath = pages::kLongestExecution + 100ms;

// Only SIGKILL ends a ptrace stop, so a thread that is held for longer is checked for other fatal signals.
constexpr Duration kLongHold = 100ms;

constexpr uint64_t kLateInARow = 3;
constexpr Duration kLatenessMemory = 1min;

constexpr uint64_t k64BitCode = 0x33;
constexpr uint64_t kSingleStepFlag = 1 << 8;
constexpr uint64_t kResumeFlag = 1 << 16;  // set by the fault, for the instruction that is now done
constexpr uint64_t kAlignmentCheckFlag = 1 << 18;

// If the held thread has a fatal signal pending, blocks all others, so that no handler can save it.
bool doom(pid_t thread) {
  const uint64_t fatal = programs::proc::due_signals(thread).fatal;
  const uint64_t others = ~fatal;
  return fatal != 0 && ptrace(PTRACE_SETSIGMASK, thread, sizeof(others), &others) == 0;
}

}  // namespace

RemoteExecs::RemoteExecs(Wiring& wiring, Spaces& spaces, std::function<void(uint32_t, bool)> on_end)
    : wiring_(wiring),
      spaces_(spaces),
      on_end_(std::move(on_end)),
      stops_(wiring.loop, std::bind_front(&RemoteExecs::on_stop, this),
             std::bind_front(&RemoteExecs::on_killed, this)) {}

bool RemoteExecs::begin(const pages::Fault& fault, HostThread host, Space& space, const Mapping& mapping,
                        uint64_t address, const FileId& file) {
  if (execs_.contains(fault.thread)) return false;
  std::optional<CodeReader::Reading> code = code_.read(space, host, mapping, address);
  if (!code || (fault.must_be_brief && x86::has_loop(code->translation->program))) return false;
  if (!stops_.stop(host.thread, code->has_siblings)) return false;
  execs_[fault.thread] = {fault, host, space.id(), address, std::move(*code), file, ++last_number_};
  return true;
}

bool RemoteExecs::is_free(const Waiter& waiter) const {
  return std::ranges::none_of(execs_, [&](const auto& entry) {
    return entry.second.space == waiter.space && entry.second.number <= waiter.last_number;
  });
}

void RemoteExecs::await(AddressSpaceId space, std::function<void()> done) {
  Waiter waiter{space, last_number_, std::move(done)};
  is_free(waiter) ? waiter.done() : waiters_.push_back(std::move(waiter));
}

bool RemoteExecs::has_work() const {
  return std::ranges::any_of(waiters_, std::bind_front(&RemoteExecs::is_free, this));
}

bool RemoteExecs::poll() {
  if (!has_work()) return false;
  for (Waiter& waiter : std::exchange(waiters_, {}))
    is_free(waiter) ? waiter.done() : waiters_.push_back(std::move(waiter));
  return true;
}

RemoteExecs::RemoteExec& RemoteExecs::exec_of(pid_t host_thread) {
  return std::ranges::find(execs_, host_thread, [](const auto& entry) { return entry.second.host.thread; })
      ->second;
}

void RemoteExecs::on_stop(pid_t host_thread, bool held) {
  RemoteExec& exec = exec_of(host_thread);
  if (!held || ptrace(PTRACE_GETREGS, host_thread, 0, &exec.registers) != 0)
    return let_go(exec.fault.thread, false);
  // A signal may have taken the thread elsewhere just before it was stopped.
  if (static_cast<int64_t>(exec.registers.orig_rax) >= 0 || exec.registers.rip != exec.code.rip) {
    os::restart_interrupted_call(host_thread);
    return let_go(exec.fault.thread, false);
  }
  // The fault may have named a thread that never made it, or one that has since run a set-user-ID program.
  if (!code_.maps_page(exec.space, exec.host, exec.page_address, exec.file, exec.fault.page))
    return let_go(exec.fault.thread, !exec.fault.may_be_in_vain || !code_.was_hindered());
  std::optional<pages::RemoteExecution> execution = pack(exec);
  if (!execution) return let_go(exec.fault.thread, true);
  exec.sent = wiring_.now();
  if (spaces_.find(exec.space) != nullptr && x86::stores(execution->program)) {
    exec.undo = spaces_.owner(exec.space).undo;
    wiring_.caller->begin_work(*exec.undo);
  }
  wiring_.cache->exec_remotely(exec.fault, std::move(*execution));
}

void RemoteExecs::on_killed(pid_t host_thread) {
  RemoteExec& exec = exec_of(host_thread);
  exec.killed_at = std::min(exec.killed_at, wiring_.now());
  wiring_.cache->cancel_remote_exec(exec.fault.thread);
}

std::optional<pages::RemoteExecution> RemoteExecs::pack(RemoteExec& exec) {
  const Saved& saved = exec.registers;
  if (saved.cs != k64BitCode || (saved.eflags & (kSingleStepFlag | kAlignmentCheckFlag)) != 0)
    return std::nullopt;
  const auto& [program, vectors, fixed_loads, fences] = *exec.code.translation;
  x86::Registers registers{.flags = saved.eflags & ~kResumeFlag, .rip = saved.rip};
  for (size_t i = 0; i < kGeneral.size(); ++i) registers.general[i] = saved.*kGeneral[i];
  if (!x86::place_in_page(program.front(), registers, exec.page_address)) return std::nullopt;

  if (!vectors.empty()) {
    exec.vector_area.resize(x86::SavedVectors::size());
    iovec area{exec.vector_area.data(), exec.vector_area.size()};
    if (ptrace(PTRACE_GETREGSET, exec.host.thread, NT_X86_XSTATE, &area) != 0) return std::nullopt;
    for (uint8_t number : vectors)
      registers.vectors.push_back(x86::SavedVectors(exec.vector_area).get(number));
    registers.mxcsr = x86::SavedVectors(exec.vector_area).mxcsr();
    if (!x86::well_formed(program, registers)) return std::nullopt;  // floating point may trap
  }
  pages::RemoteExecution execution{program, std::move(registers), exec.page_address};
  const Time before = wiring_.now();
  Space* space = spaces_.find(exec.space);
  if (space != nullptr && code_.add_own_words(*space, exec.host, exec.code, execution))
    execution.variables_read = before;
  return execution;
}

// These calls fail only for a thread that has been killed.
void RemoteExecs::unpack(RemoteExec& exec, const x86::Registers& registers) {
  Saved& saved = exec.registers;
  for (size_t i = 0; i < kGeneral.size(); ++i) saved.*kGeneral[i] = registers.general[i];
  saved.eflags = registers.flags;
  saved.rip = registers.rip;
  ptrace(PTRACE_SETREGS, exec.host.thread, 0, &saved);

  const std::vector<uint8_t>& vectors = exec.code.translation->vectors;
  if (vectors.empty()) return;
  x86::SavedVectors saved_vectors(exec.vector_area);
  for (size_t i = 0; i < vectors.size(); ++i) saved_vectors.set(vectors[i], registers.vectors.at(i));
  saved_vectors.set_mxcsr(registers.mxcsr);
  iovec area{exec.vector_area.data(), exec.vector_area.size()};
  ptrace(PTRACE_SETREGSET, exec.host.thread, NT_X86_XSTATE, &area);
}

void RemoteExecs::finish(const pages::Fault& fault, const std::optional<x86::Registers>& registers) {
  const auto found = execs_.find(fault.thread);
  if (found == execs_.end()) return;
  if (registers && found->second.killed_at == kNever) unpack(found->second, *registers);
  // Over a slow path, the next remote execution would be late too. But one stall makes all nodes' late at
  // once, and if all then fetched the page, it would visit each in turn.
  const Time now = wiring_.now();
  if (registers) late_.erase(fault.thread);
  if (registers || found->second.sent >= now - pages::kLongestExecution / 2)
    return let_go(fault.thread, false);
  Lateness& late = late_[fault.thread];
  late = {late.in_a_row + 1, now};
  let_go(fault.thread, late.in_a_row >= kLateInARow);
}

void RemoteExecs::cancel(uint32_t thread) {
  const auto found = execs_.find(thread);
  if (found != execs_.end() && found->second.sent == kNever) let_go(thread, true);
}

void RemoteExecs::let_go(uint32_t thread, bool needs_page) {
  const RemoteExec exec = std::move(execs_.extract(thread).mapped());
  stops_.release(exec.host.thread);
  if (exec.undo) wiring_.caller->end_work(*exec.undo);
  on_end_(thread, needs_page);
}

void RemoteExecs::sweep() {
  code_.sweep();
  absl::erase_if(late_,
                 [&](const auto& entry) { return entry.second.last < wiring_.now() - kLatenessMemory; });
  std::vector<uint32_t> doomed;
  std::vector<uint32_t> gone;
  for (auto& [thread, exec] : execs_) {
    if (exec.killed_at < wiring_.now() - kLongestDeath) stops_.release(std::exchange(exec.host, {}).thread);
    // A sibling could give the signal a handler. One that runs exec changes its id, and so never reports.
    if (exec.code.has_siblings) {
      if (exec.sent == kNever && tgkill(exec.host.process, exec.host.thread, 0) != 0) gone.push_back(thread);
    } else if (exec.killed_at == kNever && exec.sent < wiring_.now() - kLongHold && doom(exec.host.thread)) {
      exec.killed_at = wiring_.now();
      doomed.push_back(thread);
    }
  }
  for (const uint32_t thread : gone) let_go(thread, false);
  for (const uint32_t thread : doomed) wiring_.cache->cancel_remote_exec(thread);
}

void RemoteExecs::end() {
  for (const auto& [thread, exec] : std::exchange(execs_, {})) stops_.release(exec.host.thread);
  waiters_.clear();
  code_.end();
}

}  // namespace keyspan::pager
