#include "sim/process.h"

#include <cerrno>

#include "base/check.h"
#include "base/probe.h"
#include "pages/testing/test_executions.h"
#include "sim/agent.h"
#include "sim/calls.h"

namespace keyspan::sim {
namespace {

// The others go straight to the Caller.
bool is_held(const sysv::Request& request) {
  return std::holds_alternative<sysv::Operate>(request) || std::holds_alternative<sysv::Send>(request) ||
         std::holds_alternative<sysv::Receive>(request);
}

}  // namespace

Process::Process(Simulation& sim, Programs& programs, int32_t pid, uint32_t serial)
    : sim_(sim),
      programs_(programs),
      subject_{.pid = pid, .tid = static_cast<int32_t>(serial), .undo = serial} {}

std::string Process::name() const { return fmt::format("node{} pid {}", programs_.agent().machine(), pid()); }

bool Process::can_act() const { return alive() && programs_.running(); }

void Process::run(Routine main) {
  main_ = std::move(main);
  task_.emplace(run_and_exit());
  step(0ns, [this] { task_->start(); });
}

Task Process::run_and_exit() {
  co_await main_(*this);
  exited_ = true;
  kill();
}

// Everything that the program does passes through here, and waits while it is frozen or paused.
void Process::step(Duration delay, Action action) {
  sim_.after(delay + sim_.random().between(1us, 20us), [this, action = std::move(action)]() mutable {
    if (can_act()) return action();
    if (alive()) programs_.when_running([this, action = std::move(action)] { step(0ns, action); });
  });
}

Pending<std::monostate> Process::sleep(Duration span) {
  return Pending<std::monostate>([this, span](const auto& done) { step(span, [done] { done({}); }); });
}

Pending<std::monostate> Process::save_for_leaving() {
  return Pending<std::monostate>([this](const auto& done) {
    doing_ = "a detach";
    make_system_call();
    sim_.trace(Verbosity::Calls, "{} saves its pages", name());
    programs_.tell_agent([this, done] {
      if (!alive()) return;
      pages::Cache& cache = programs_.agent().node().cache();
      cache.disown(pid());
      cache.release(subject_.credentials.space, [this, done] { step(0ns, [done] { done({}); }); });
    });
  });
}

Pending<std::monostate> Process::enter_handler() {
  return Pending<std::monostate>([this](const auto& done) {
    doing_ = "a latch";
    held_up_since_ = sim_.now();
    sim_.trace(Verbosity::Calls, "{} waits at a latch", name());
    programs_.tell_agent([this, done] {
      if (!alive()) return;
      programs_.agent().node().cache().interrupt(pid(), serial(), [this, done] {
        held_up_since_ = kEndOfTime;
        step(0ns, [done] { done({}); });
      });
    });
  });
}

Pending<sysv::Result> Process::call(sysv::Request request, Interruption interruption) {
  return Pending<sysv::Result>([this, request = std::move(request), interruption](auto done) {
    KS_CHECK(!on_return_);
    on_return_ = std::move(done);
    make_system_call();
    doing_ = sim_.traces(Verbosity::Events) ? describe(request) : "a call";
    if (!may_sleep(request)) held_up_since_ = sim_.now();
    sim_.trace(Verbosity::Calls, "{} calls {}", name(), doing_);
    if (is_held(request))
      return thread_.make_call(request, interruption,
                               [this](const sysv::Result& result) { end_call(result); });
    programs_.tell_agent([this, request] { begin_call(request); });
  });
}

void Process::begin_call(sysv::Request request) {
  programs_.notice_deaths();
  if (!alive()) return;
  const auto* attach = std::get_if<sysv::Attach>(&request);
  attaching_ = attach != nullptr ? std::optional(*attach) : std::nullopt;
  call_ = programs_.caller().call(subject_, std::move(request), *this);
}

void Process::on_result(sysv::CallId call, sysv::Result result) {
  sim_.require(call == std::exchange(call_, 0), "{} got a result for a call that it has not open", name());
  sim_.require(result.value != -EINTR || !alive(), "{} got an EINTR with no signal", name());
  if (attaching_ && result.value >= 0) {
    programs_.map(result.segment);
    attachments_.emplace_back(attaching_->id, result.segment);
    if (attaching_->may_fail)
      programs_.tell_agent(
          [this, call, id = attaching_->id] { programs_.caller().confirm_attach(id, call); });
    if (!alive()) on_death_noticed();
  }
  step(0ns, [this, result = std::move(result)] { end_call(result); });
}

void Process::end_call(const sysv::Result& result) {
  sim_.trace(Verbosity::Calls, "{} gets {} from {}", name(), result.value, doing_);
  sim_.absorb(result.value);
  doing_.clear();
  held_up_since_ = kEndOfTime;
  std::exchange(on_return_, nullptr)(result);
}

// A fetch can outlast its call, and a thread has one fault at a time.
void Process::fetch_inbox(const SegmentInfo& segment, std::function<void(bool)> done) {
  inbox_fetches_.push_back(std::move(done));
  if (inbox_fetches_.size() > 1) return;
  try_access({segment.id, 0, pages::Access::Write, serial()}, [this](const char* bytes) {
    for (const auto& each : std::exchange(inbox_fetches_, {})) each(bytes != nullptr);
  });
}

Pending<char*> Process::touch(const SegmentInfo& segment, pages::PageIndex page, pages::Access access) {
  return Pending<char*>([this, fault = pages::Fault{segment.id, page, access, serial()}](const auto& done) {
    step(0ns, [this, fault, done] { try_access(fault, done); });
  });
}

Pending<Process::Outcome> Process::execute(const SegmentInfo& segment, pages::PageIndex page,
                                           pages::RemoteExecution execution) {
  const pages::Access access = execution.stores() ? pages::Access::Write : pages::Access::Read;
  execution_ = std::move(execution);
  return Pending<Outcome>(
      [this, fault = pages::Fault{segment.id, page, access, serial(), 0, true}](const auto& done) {
        step(0ns, [this, fault, done] {
          try_access(fault, [this, done](char* bytes) {
            done(bytes != nullptr ? pages::run_here(execution_, bytes) : std::exchange(exec_result_, {}));
          });
        });
      });
}

// Now and then the thread cannot be stopped, as when a debugger has it.
void Process::begin_remote_exec(pages::Fault fault) {
  programs_.tell_agent([this, fault]() mutable {
    if (!alive()) return;
    pages::Cache& cache = programs_.agent().node().cache();
    if (!execution_.script.empty()) execution_.variables_read = programs_.agent().now();
    fault.may_exec_remotely = !sim_.random().percent(3);
    fault.may_exec_remotely ? cache.exec_remotely(fault, execution_) : cache.fault(fault);
  });
}

void Process::end_remote_exec(const Outcome& outcome) {
  if (!alive()) return;
  if (outcome) KS_PROBE("sim: a thread executed at a pinned page");
  exec_result_ = outcome;
  end_fault(false);
}

void Process::try_access(pages::Fault fault, Pending<char*>::Done done) {
  fault.process = pid();
  doing_.clear();
  Agent& agent = programs_.agent();
  if (char* bytes = agent.ram().access(serial(), fault.segment, fault.page, fault.access)) return done(bytes);

  doing_ = "a page fault";
  held_up_since_ = sim_.now();
  sim_.trace(Verbosity::Calls, "{} faults to {} page {} of {:x}", name(),
             fault.access == pages::Access::Write ? "write" : "read", fault.page, fault.segment);
  on_fault_end_ = [this, fault, done = std::move(done)](bool lost) {
    woken_ = true;
    held_up_since_ = kEndOfTime;
    // Now and then the thread waits long for a processor.
    step(!has_processor_ && sim_.random().percent(2) ? sim_.random().spread(100us, 5ms) : 0ns, [=, this] {
      woken_ = false;
      if (lost || exec_result_) return done(nullptr);
      try_access(fault, done);
    });
  };
  programs_.tell_agent([this, &agent, fault] {
    if (alive()) agent.node().cache().fault(fault);
  });
}

void Process::end_fault(bool lost) {
  sim_.require(on_fault_end_ != nullptr, "{} was woken from a fault that it has not open", name());
  std::exchange(on_fault_end_, nullptr)(lost);
}

void Process::kill() {
  if (!alive()) return;
  sim_.trace(Verbosity::Calls, "{} ends", name());
  died_at_ = sim_.now();
  make_system_call();
  for (const auto& [id, segment] : attachments_) programs_.agent().ram().unmap(serial(), segment.id);
  thread_.wake();
  programs_.on_death(*this);
}

void Process::on_death_noticed() {
  thread_.dismiss();
  if (call_ != 0) programs_.caller().withdraw(call_);
  if (!std::exchange(is_exiting_, true))
    programs_.caller().end_undo_list(subject_.undo, pid(), [this] { is_seen_to_end_ = true; });
  for (const auto& [id, segment] : std::exchange(attachments_, {})) programs_.unmap(subject_, id, segment);
}

}  // namespace keyspan::sim
