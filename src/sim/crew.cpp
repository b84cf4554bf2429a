#include "sim/crew.h"

namespace keyspan::sim {
namespace {

constexpr Duration kFillEvery = 50ms;
constexpr Duration kPatience = 60s;
constexpr Duration kLongestStall = 3s;  // once every fault has ended and the cluster is whole

}  // namespace

void Crew::start() {
  run_for_each(&Workload::set_up, "set-up");
  for (const auto& workload : workloads_) {
    for (int number = 0; number < workload->seats(); ++number) seats_.push_back({workload.get(), number});
  }
  fill_seats();
  sim_.every(kFillEvery, [this] {
    fill_seats();
    check_stalls();
  });
}

Programs* Crew::somewhere() {
  Programs* programs = cluster_.programs(sim_.random().pick(machines_));
  return programs != nullptr && programs->running() ? programs : nullptr;
}

void Crew::fill_seats() {
  if (tempo_.stopping) return;
  Random& random = sim_.random();
  for (Seat& seat : seats_) {
    if (seat.worker != nullptr && random.below(200) == 0) seat.worker->kill();
    if (seat.worker != nullptr && random.below(20) == 0) seat.worker->signal(Signal::Ignored);
    if (seat.worker != nullptr && seat.worker->alive()) continue;
    const bool stays = seat.worker != nullptr && seat.worker->programs().running() && random.percent(50) &&
                       std::ranges::binary_search(machines_, seat.worker->programs().agent().machine());
    Programs* programs = stays ? &seat.worker->programs() : somewhere();
    if (programs == nullptr) continue;
    seat.worker = &programs->spawn();
    seat.worker->run([seat](Process& process) { return seat.workload->work(process, seat.number); });
  }
}

void Crew::check_stalls() const {
  if (!cluster_.calm_for(kLongestStall)) return;
  for (const Seat& seat : seats_) {
    const Process* worker = seat.worker;
    if (worker == nullptr || !worker->alive() || worker->held_up_since() > sim_.now() - kLongestStall)
      continue;
    sim_.fail(
        fmt::format("progress: {} is held up in {}, in a healthy cluster", worker->name(), worker->doing()));
  }
}

void Crew::confine_to(const Group& machines) {
  machines_ = machines;
  for (const Seat& seat : seats_) {
    if (seat.worker == nullptr) continue;
    if (!std::ranges::binary_search(machines_, seat.worker->programs().agent().machine()))
      seat.worker->kill();
  }
}

void Crew::finish() {
  tempo_.stopping = true;
  sim_.note("the workers are told to stop");
  run_for_each(&Workload::release, "release");
  std::vector<Process*> workers;
  for (const Seat& seat : seats_) {
    if (seat.worker != nullptr) workers.push_back(seat.worker);
  }
  await_ends(workers, "work");
  run_for_each(&Workload::audit, "audit");
}

void Crew::run_for_each(Task (Workload::*routine)(Process&), const char* what) {
  std::vector<Process*> processes;
  for (const auto& workload : workloads_) {
    Programs* programs = nullptr;
    sim_.require(sim_.run_until([&] { return (programs = somewhere()) != nullptr; }, kPatience),
                 "progress: no node runs programs");
    processes.push_back(&programs->spawn());
    processes.back()->run([&workload, routine](Process& process) { return (*workload.*routine)(process); });
  }
  await_ends(processes, what);
  for (const Process* process : processes) {
    sim_.require(process->exited(), "progress: {} was killed in its {}", process->name(), what);
  }
}

void Crew::await_ends(const std::vector<Process*>& processes, const char* what) {
  const Instant end = sim_.now() + kPatience;
  for (const Process* process : processes) {
    if (sim_.run_until([&] { return !process->alive(); }, end - sim_.now())) continue;
    sim_.fail(fmt::format("progress: {} is stuck in its {}, in {}", process->name(), what, process->doing()));
  }
}

}  // namespace keyspan::sim
