#include "sim/programs.h"

#include "base/probe.h"
#include "sim/agent.h"

namespace keyspan::sim {

Programs::Programs(Simulation& sim, Agent& agent, const DriftingClock& clock, Incarnation incarnation,
                   PidRange pids)
    : sim_(sim),
      agent_(agent),
      clock_(clock),
      incarnation_(incarnation),
      pids_(pids),
      warden_(sim, clock, agent.node().map().settings.lease,
              {.on_freeze = [this](bool frozen) { on_freeze(frozen); }, .on_fence = [this] { end(); }}),
      held_calls_(clock, caller()) {
  held_calls_.set_fetches_buffers();
  held_calls_.set_freeze_probe([this] { return unheard_freezes_ > 0; });
  caller().set_recounter([this](sysv::KeySpaceId, std::function<void()> done) {
    tell_agent([this, done = std::move(done)] {
      notice_deaths();
      done();
    });
  });
}

Process& Programs::spawn(int32_t guests_pid) {
  const auto serial = static_cast<uint32_t>(processes_.size() + 1);
  const auto pid = guests_pid != 0 ? guests_pid : static_cast<int32_t>(pids_.first + serial % pids_.count);
  return *processes_.emplace_back(std::make_unique<Process>(sim_, *this, pid, serial));
}

void Programs::end() {
  if (std::exchange(ended_, true)) return;
  sim_.note("node{}: the programs of incarnation {} are gone", agent_.machine(), incarnation_);
  warden_.retire();
  for (const auto& process : processes_) process->kill();
  parked_.clear();
  agent_.on_programs_gone();
}

void Programs::wind_up() {
  if (std::exchange(winding_up_, true)) return;
  for (const auto& process : processes_) process->kill();
  tell_agent([this] {
    notice_deaths();
    caller().when_settled([this] { agent_.node().cache().save_writes([this] { end(); }); });
  });
}

void Programs::condemn() {
  condemned_ = true;
  sim_.require(ended_ || warden_.frozen(), "fence: node{} was expelled while its programs could act",
               agent_.machine());
}

void Programs::set_paused(bool paused) {
  paused_ = paused;
  wake();
}

void Programs::on_freeze(bool frozen) {
  sim_.note("node{} is {}", agent_.machine(), frozen ? "frozen" : "thawed");
  sim_.require(frozen || !condemned_, "fence: node{} was thawed after its expulsion", agent_.machine());
  if (!frozen) KS_PROBE("sim: frozen programs ran again");
  ++unheard_freezes_;
  tell_agent([this, frozen] {
    --unheard_freezes_;
    held_calls_.set_frozen(frozen);
    caller().set_frozen(frozen);
    review_calls();
  });
  for (const auto& process : processes_) {
    if (frozen) process->thread().wake();
  }
  wake();
}

void Programs::wake() {
  if (!running()) return;
  for (const Action& action : std::exchange(parked_, {})) action();
}

sysv::Caller& Programs::caller() { return *agent_.node().caller(); }

void Programs::review_calls() {
  tell_agent([this] { held_calls_.review_woken(); });
}

void Programs::tell_agent(Action action) {
  agent_.post([this, action = std::move(action)] {
    if (!ended_) action();
  });
}

void Programs::on_death(Process& process) {
  if (ended_) return;
  unnoticed_deaths_.push_back(&process);
  sim_.after(sim_.random().spread(10us, 5ms), [this] { tell_agent([this] { notice_deaths(); }); });
}

void Programs::notice_deaths() {
  for (Process* process : std::exchange(unnoticed_deaths_, {})) {
    process->on_death_noticed();
    tell_agent([this, process] { agent_.node().cache().forget_thread(process->serial()); });
  }
}

bool Programs::deaths_committed() {
  if (ended_) return false;
  notice_deaths();
  if (caller().settled()) return true;
  caller().when_settled([this] { tell_agent([this] { agent_.node().cache().on_deaths_committed(); }); });
  return false;
}

void Programs::map(const SegmentInfo& segment) {
  tell_agent([this, segment] {
    if (mappings_[segment.id]++ == 0) agent_.node().cache().attach(segment);
  });
}

void Programs::unmap(const sysv::Subject& subject, int32_t id, const SegmentInfo& segment) {
  caller().call(subject, sysv::CountMappings{id, -1}, *this);
  tell_agent([this, segment, pid = subject.pid] {
    agent_.node().cache().on_unmapped(pid, segment.id);
    if (--mappings_[segment.id] == 0) agent_.node().cache().detach(segment.id);
  });
}

}  // namespace keyspan::sim
