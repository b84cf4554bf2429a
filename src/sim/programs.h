#pragma once

#include <map>
#include <memory>

#include "model/cluster_map.h"
#include "sim/process.h"
#include "sim/ram.h"
#include "sim/warden.h"

namespace keyspan::sim {

class Agent;

// One incarnation's processes and their warden, and what the Linux layer does for them in the agent.
class Programs final : public Ram::Threads, sysv::Waiter {
 public:
  Programs(Simulation& sim, Agent& agent, const DriftingClock& clock, Incarnation incarnation, PidRange pids);

  Process& spawn(int32_t guests_pid = 0);

  // Kills every process and ends the incarnation.
  void end();

  // For a drain: kills every process, saves their pages, and only then ends the incarnation.
  void wind_up();

  // The council has expelled the incarnation, so none of its processes may act from now on.
  void condemn();

  void set_paused(bool paused);

  bool ended() const { return ended_; }
  bool running() const { return !ended_ && !winding_up_ && !paused_ && !warden_.frozen(); }
  Incarnation incarnation() const { return incarnation_; }
  Warden& warden() { return warden_; }
  Agent& agent() const { return agent_; }

  // The rest is for Process and Agent.
  sysv::Caller& caller();
  sysv::HeldCalls& held_calls() { return held_calls_; }
  const Clock& clock() const { return clock_; }
  void review_calls();
  void tell_agent(Action action);
  void when_running(Action action) { parked_.push_back(std::move(action)); }
  void on_death(Process& process);
  void notice_deaths();
  void map(const SegmentInfo& segment);
  void unmap(const sysv::Subject& subject, int32_t id, const SegmentInfo& segment);

 private:
  void on_freeze(bool frozen);
  void wake();

  bool exists(uint32_t thread) override { return processes_[thread - 1]->alive(); }
  void begin_remote_exec(const pages::Fault& fault) override {
    processes_[fault.thread - 1]->begin_remote_exec(fault);
  }
  void end_remote_exec(uint32_t thread, const std::optional<x86::Registers>& registers) override {
    processes_[thread - 1]->end_remote_exec(registers);
  }
  void end_fault(uint32_t thread, bool lost) override { processes_[thread - 1]->end_fault(lost); }
  std::vector<pages::PageRange> bound_writes(uint32_t thread) override {
    return processes_[thread - 1]->bound_writes();
  }
  bool has_run(uint32_t thread) override { return !exists(thread) || processes_[thread - 1]->has_run(); }
  uint64_t system_calls(uint32_t thread) override { return processes_[thread - 1]->system_calls(); }
  bool deaths_committed() override;

  void on_result(sysv::CallId /*call*/, sysv::Result /*result*/) override {}
  bool can_claim(sysv::CallId /*call*/) override { return false; }

  Simulation& sim_;
  Agent& agent_;
  const Clock& clock_;
  const Incarnation incarnation_;
  const PidRange pids_;
  Warden warden_;
  std::vector<std::unique_ptr<Process>> processes_;  // by serial, from 1
  sysv::HeldCalls held_calls_;                       // ends first, so that the processes' calls tell nobody
  int unheard_freezes_ = 0;                          // and thaws
  std::vector<Process*> unnoticed_deaths_;
  std::vector<Action> parked_;
  std::map<pages::SegmentId, int> mappings_;
  bool paused_ = false;
  bool condemned_ = false;
  bool winding_up_ = false;
  bool ended_ = false;
};

}  // namespace keyspan::sim
