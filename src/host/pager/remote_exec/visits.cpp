#include "pager/remote_exec/visits.h"

#include <elf.h>
#include <sys/ptrace.h>
#include <sys/uio.h>

#include <algorithm>
#include <csignal>

#include "os/ptrace.h"
#include "pager/remote_exec/own_pages.h"
#include "programs/proc.h"
#include "x86/saved_vectors.h"

namespace keyspan::pager {
namespace {

using Saved = user_regs_struct;

constexpr std::array kGeneral = {&Saved::rax, &Saved::rcx, &Saved::rdx, &Saved::rbx, &Saved::rsp, &Saved::rbp,
                                 &Saved::rsi, &Saved::rdi, &Saved::r8,  &Saved::r9,  &Saved::r10, &Saved::r11,
                                 &Saved::r12, &Saved::r13, &Saved::r14, &Saved::r15};

// Only SIGKILL ends a ptrace stop, so a thread that is held for longer is checked for other fatal signals.
constexpr Duration kLongHold = 100ms;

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

// A rehearsal's calls and returns would leave it behind.
bool has_shadow_stack(pid_t thread) {
  constexpr long kShadowStackNote = 0x204;
  uint64_t pointer = 0;
  iovec area{&pointer, sizeof(pointer)};
  return ptrace(PTRACE_GETREGSET, thread, kShadowStackNote, &area) == 0;
}

}  // namespace

Visits::Visits(std::shared_ptr<Rehearsals> rehearsals, ThreadStops::Waker wake,
               std::function<void(VisitReport)> report)
    : report_(std::move(report)),
      rehearsals_(std::move(rehearsals)),
      stops_(std::move(wake), std::bind_front(&Visits::on_stop, this),
             std::bind_front(&Visits::on_killed, this)) {}

void Visits::begin(Visit visit) {
  const pages::Fault& fault = visit.fault;
  const pid_t host = visit.access->host.thread;
  // The thread takes as long to stop as its code does to read, so a likely visit does both at once.
  std::optional<bool> stopped;
  const auto stop_early = [&](bool has_siblings) {
    if (!fault.must_be_brief && !fault.may_be_in_vain) stopped = stops_.stop(host, has_siblings);
  };
  std::optional<CodeReader::Reading> code =
      code_.read(*visit.access, visit.read_only, visit.page_address, stop_early);
  std::shared_ptr<Rehearsals::Site> site = code ? rehearsals_->take_turn(fault, *code) : nullptr;
  if (!code || (fault.must_be_brief && x86::has_loop(code->translation->program)) ||
      (site == nullptr && code->translation->program.empty()) ||
      !(stopped ? *stopped : stops_.stop(host, code->has_siblings))) {
    if (stopped == true) stops_.release(host);
    return report_({fault.thread, VisitReport::Declined{code_.was_hindered()}});
  }
  const uint32_t thread = fault.thread;
  open_[thread] = {std::move(visit), host, std::move(*code), std::move(site)};
}

bool Visits::poll() {
  const std::vector<uint32_t> threads = std::exchange(unstored_, {});
  for (const uint32_t thread : threads) end_script(thread);
  return unstored_.size() < threads.size();
}

Visits::Open& Visits::visit_of(pid_t host_thread) {
  return std::ranges::find(open_, host_thread, [](const auto& entry) { return entry.second.host; })->second;
}

void Visits::on_stop(pid_t host_thread, bool held) {
  Open& visit = visit_of(host_thread);
  const uint32_t thread = visit.fault.thread;
  if (!held || ptrace(PTRACE_GETREGS, host_thread, 0, &visit.registers) != 0) return let_go(thread, false);
  // A signal may have taken the thread elsewhere just before it was stopped.
  if (static_cast<int64_t>(visit.registers.orig_rax) >= 0 || visit.registers.rip != visit.code.rip) {
    os::restart_interrupted_call(host_thread);
    return let_go(thread, false);
  }
  // The fault may have named a thread that never made it, or one that has since run a set-user-ID program.
  if (!code_.maps_page(*visit.access, visit.page_address, visit.file, visit.fault.page))
    return let_go(thread, !visit.fault.may_be_in_vain || !code_.was_hindered());
  std::optional<pages::RemoteExecution> execution = pack(visit);
  // A site that rests sends its next fault on by itself, and leaves the thread free to visit from elsewhere.
  if (!execution) return let_go(thread, visit.site == nullptr || !visit.site->record.rests());
  visit.packed_at = clock_.now();
  report_({thread, std::move(*execution)});
}

void Visits::on_killed(pid_t host_thread) {
  Open& visit = visit_of(host_thread);
  visit.is_killed = true;
  report_({visit.fault.thread, VisitReport::Killed{}});
}

std::optional<pages::RemoteExecution> Visits::pack(Open& visit) {
  const Saved& saved = visit.registers;
  if (saved.cs != k64BitCode || (saved.eflags & (kSingleStepFlag | kAlignmentCheckFlag)) != 0)
    return std::nullopt;
  x86::Registers registers{.flags = saved.eflags & ~kResumeFlag, .rip = saved.rip};
  for (size_t i = 0; i < kGeneral.size(); ++i) registers.general[i] = saved.*kGeneral[i];
  if (visit.site != nullptr) {
    if (visit.site->record.explores()) {
      const std::optional<pages::RemoteExecution> rival = pack_program(visit, registers);
      visit.site->record.set_program_steps(rival ? rehearsals_->follow(visit.fault, *rival, true) : 0);
    }
    if (std::optional<pages::RemoteExecution> script = pack_script(visit, registers)) return script;
  }
  std::optional<pages::RemoteExecution> execution = pack_program(visit, std::move(registers));
  if (execution) rehearsals_->follow(visit.fault, *execution, false);
  return execution;
}

std::optional<pages::RemoteExecution> Visits::pack_program(Open& visit, x86::Registers registers) {
  const x86::Program& program = visit.code.translation->program;
  const std::vector<uint8_t>& vectors = visit.code.translation->vectors;
  if (program.empty() || !x86::place_in_page(program.front(), registers, visit.page_address))
    return std::nullopt;
  if (!vectors.empty()) {
    if (!read_vectors(visit)) return std::nullopt;
    for (uint8_t number : vectors)
      registers.vectors.push_back(x86::SavedVectors(visit.vector_area).get(number));
    registers.mxcsr = x86::SavedVectors(visit.vector_area).mxcsr();
    if (!x86::well_formed(program, registers)) return std::nullopt;  // floating point may trap
  }
  pages::RemoteExecution execution{program, std::move(registers), visit.page_address};
  const Time before = clock_.now();
  if (code_.add_own_words(*visit.access, visit.code, execution)) execution.variables_read = before;
  return execution;
}

std::optional<pages::RemoteExecution> Visits::pack_script(Open& visit, x86::Registers registers) {
  if (has_shadow_stack(visit.host) || !read_vectors(visit)) return std::nullopt;
  x86::rehearsal::ThreadState state{.registers = std::move(registers), .fs_base = visit.registers.fs_base};
  state.load(x86::SavedVectors(visit.vector_area));
  const Time before = clock_.now();
  visit.rehearsal = rehearsals_->rehearse(*visit.site, visit.fault, *visit.access, visit.code,
                                          std::move(state), visit.page_address, steps_);
  if (!visit.rehearsal) return std::nullopt;
  pages::RemoteExecution execution{.script = visit.rehearsal->script};
  if (std::ranges::any_of(execution.script, [](const x86::Part& part) { return !part.loads.empty(); }))
    execution.variables_read = before;
  return execution;
}

bool Visits::read_vectors(Open& visit) {
  visit.vector_area.resize(x86::SavedVectors::size());
  iovec area{visit.vector_area.data(), visit.vector_area.size()};
  return ptrace(PTRACE_GETREGSET, visit.host, NT_X86_XSTATE, &area) == 0;
}

// This and the next fail only for a thread that has been killed.
void Visits::write_vectors(Open& visit) {
  iovec area{visit.vector_area.data(), visit.vector_area.size()};
  ptrace(PTRACE_SETREGSET, visit.host, NT_X86_XSTATE, &area);
}

void Visits::write_general(Open& visit, const x86::Registers& registers) {
  Saved& saved = visit.registers;
  for (size_t i = 0; i < kGeneral.size(); ++i) saved.*kGeneral[i] = registers.general[i];
  saved.eflags = registers.flags;
  saved.rip = registers.rip;
  ptrace(PTRACE_SETREGS, visit.host, 0, &saved);
}

void Visits::unpack(Open& visit, const x86::Registers& registers) {
  write_general(visit, registers);
  const std::vector<uint8_t>& vectors = visit.code.translation->vectors;
  if (vectors.empty()) return;
  x86::SavedVectors saved_vectors(visit.vector_area);
  for (size_t i = 0; i < vectors.size(); ++i) saved_vectors.set(vectors[i], registers.vectors.at(i));
  saved_vectors.set_mxcsr(registers.mxcsr);
  write_vectors(visit);
}

// Takes the thread to the end of the parts that were played. It stays held while its own stores are late.
void Visits::end_script(uint32_t thread) {
  Open& visit = open_.at(thread);
  if (visit.is_killed || !visit.rehearsal || visit.parts == 0) return let_go(thread, false);
  if (visit.access->bounded.is_late()) return unstored_.push_back(thread);
  std::vector<x86::Constant> runs = visit.rehearsal->stored_by(visit.parts);
  if (!runs.empty() && !store_own(*visit.access, std::move(runs))) return unstored_.push_back(thread);
  const x86::rehearsal::ThreadState& state = visit.rehearsal->stages[visit.parts - 1].state;
  write_general(visit, state.registers);
  x86::SavedVectors saved_vectors(visit.vector_area);
  state.save(saved_vectors);
  write_vectors(visit);
  let_go(thread, false);
}

void Visits::finish(uint32_t thread, const std::optional<x86::Registers>& result, bool needs_page) {
  const auto found = open_.find(thread);
  if (found == open_.end()) return;
  Open& visit = found->second;
  if (result && visit.rehearsal) {
    visit.parts = rehearsals_->on_result(*visit.site, visit.fault, *visit.rehearsal, *result);
    return end_script(thread);
  }
  if (result && !visit.is_killed) unpack(visit, *result);
  let_go(thread, needs_page);
}

void Visits::let_die(uint32_t thread) {
  if (const auto found = open_.find(thread); found != open_.end())
    stops_.release(std::exchange(found->second.host, 0));
}

// The report comes first, since the thread may take this one's core, and fault again.
void Visits::let_go(uint32_t thread, bool needs_page) {
  const pid_t host = open_.extract(thread).mapped().host;
  report_({thread, VisitReport::Ended{needs_page}});
  stops_.release(host);
}

void Visits::sweep() {
  std::vector<uint32_t> doomed;
  std::vector<uint32_t> gone;
  for (auto& [thread, visit] : open_) {
    // A sibling could give the signal a handler. One that runs exec changes its id, and so never reports.
    if (visit.code.has_siblings) {
      if (visit.packed_at == kNever && tgkill(visit.access->host.process, visit.host, 0) != 0)
        gone.push_back(thread);
    } else if (!visit.is_killed && visit.packed_at < clock_.now() - kLongHold && doom(visit.host)) {
      visit.is_killed = true;
      doomed.push_back(thread);
    }
  }
  for (const uint32_t thread : gone) let_go(thread, false);
  for (const uint32_t thread : doomed) report_({thread, VisitReport::Killed{}});
}

void Visits::end() {
  for (const auto& [thread, visit] : std::exchange(open_, {})) stops_.release(visit.host);
  unstored_.clear();
}

}  // namespace keyspan::pager
