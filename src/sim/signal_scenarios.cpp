// Signals that come just before or just after what a sleeper waits for.

#include "sim/crash_rehearsal.h"
#include "sim/runs.h"
#include "sim/stage.h"

namespace keyspan::sim {
namespace {

// An empty object, and calls on it.
struct Handover {
  sysv::Request take;
  sysv::Request give;
  sysv::Request try_take;
};

Handover make_handover(Stage& s, Process& maker) {
  if (s.sim.random().percent(50)) {
    const int32_t queue = s.make_queue(maker);
    return {receive(queue, 0), send(queue, 1, "text"), receive(queue, 0, IPC_NOWAIT)};
  }
  const int32_t set = s.make_set(maker, 0);
  const sysv::Request give = s.sim.random().percent(70) ? operate(set, op(0, 1)) : set_value(set, 0, 1);
  return {operate(set, op(0, -1)), give, operate(set, op(0, -1, IPC_NOWAIT))};
}

Signal any_signal(Simulation& sim) { return sim.random().one_of({Signal::Handled, Signal::Fatal}); }

// Keeps the process's node from hearing or from being heard, too briefly for a suspicion.
void delay_briefly(Stage& s, const Process& process) {
  const Group alone{machine_of(process)}, others = s.cluster.except(alone);
  const int way = s.sim.random().below(3);
  s.sim.after(s.sim.random().between(1ms, 40ms), way == 0   ? s.faults.stall_agent(machine_of(process))
                                                 : way == 1 ? s.faults.cut(others, alone, false)
                                                            : s.faults.cut(alone, others, false));
}

// Signals the sleepers at the very instant at which the call returns.
void call_and_signal(Stage& s, Process& waker, const sysv::Request& request,
                     const std::vector<Process*>& sleepers, Signal signal) {
  bool has_returned = false;
  waker.call(request).then([&](const sysv::Result& result) {
    s.expect(result.value == 0);
    for (Process* sleeper : sleepers) sleeper->signal(signal);
    has_returned = true;
  });
  s.await([&] { return has_returned; });
}

void signal_takes_nothing_back(Simulation& sim) {
  Stage s(sim);
  Process &sleeper = s.stranger(), &waker = s.stranger();
  const Handover handover = make_handover(s, waker);
  s.begin_to_sleep(sleeper, handover.take);
  delay_briefly(s, sleeper);
  call_and_signal(s, waker, handover.give, {&sleeper}, any_signal(sim));
  sim.require(s.call(waker, handover.try_take).value < 0, "signals: a later signal took a hand-over back");
}

void signalled_sleeper_takes_nothing_later(Simulation& sim) {
  Stage s(sim);
  Process &sleeper = s.stranger(), &waker = s.stranger();
  const Handover handover = make_handover(s, waker);
  s.begin_to_sleep(sleeper, handover.take);
  for (const int machine : {machine_of(sleeper), s.head()}) s.faults.jump_wall_clock(machine);
  delay_briefly(s, sleeper);
  sleeper.signal(any_signal(sim));
  s.call(waker, handover.give);
  sim.require(s.call(waker, handover.try_take).value >= 0,
              "signals: a sleeper took what came after its signal");
}

// The network is so quick that the offer can come before the agent has read of the signal.
void offer_outruns_an_interrupt(Simulation& sim) {
  Stage s(sim, Blueprint{.machines = 10,
                         .settings = {.object_shards = 1, .page_shards = 1},
                         .weather = {.delay = 10us, .jitter = 1us}});
  Process& waker = s.stranger();
  const int machine = machine_of(s.stranger());
  for (int round = 0; round < 20; ++round) {
    const Handover handover = make_handover(s, waker);
    Process& sleeper = s.spawn(machine);
    s.begin_to_sleep(sleeper, handover.take);
    sleeper.signal(any_signal(sim));
    s.call(waker, handover.give);
    sim.require(s.call(waker, handover.try_take).value >= 0,
                "signals: a sleeper took what came after its signal");
  }
}

// The first has had its signal, or its machine has crashed. The second's node is slow just as its turn comes.
void waker_waits_for_the_next_in_line(Simulation& sim) {
  Stage s(sim);
  Process &first = s.stranger(), &second = s.stranger(), &waker = s.stranger();
  const Handover handover = make_handover(s, waker);
  s.begin_to_sleep(first, handover.take);
  s.begin_to_sleep(second, handover.take);
  if (sim.random().percent(50)) {
    sim.after(10ms, s.faults.stall_agent(machine_of(first)));
    first.signal(any_signal(sim));
    sim.after(60ms, s.faults.stall_agent(machine_of(second)));
  } else {
    s.faults.crash(machine_of(first));
  }
  call_and_signal(s, waker, handover.give, {&second}, any_signal(sim));
  sim.require(s.call(waker, handover.try_take).value < 0, "signals: a later signal took a hand-over back");
}

void waker_needs_no_path_to_its_sleeper(Simulation& sim) {
  Stage s(sim);
  Process &sleeper = s.stranger(), &waker = s.stranger();
  const Handover handover = make_handover(s, waker);
  s.begin_to_sleep(sleeper, handover.take);
  s.faults.cut({machine_of(sleeper)}, {machine_of(waker)}, true);
  const Instant deadline = sim.now() + 200ms;  // before any relay
  s.expect(s.call(waker, handover.give).value == 0 && sim.now() < deadline);
}

// Their buffers share a page, so each waits for those before it long after the last send has returned.
void signal_takes_no_message_from_an_inbox(Simulation& sim) {
  Stage s(sim);
  Process& master = s.stranger();
  const std::array machines{machine_of(s.stranger()), machine_of(s.stranger())};
  std::vector<Process*> workers(sim.random().between(1, 6));
  for (Process*& worker : workers) worker = &s.spawn(sim.random().one_of({machines[0], machines[1]}));
  std::vector<Process*> all = workers;
  all.push_back(&master);
  const SegmentInfo board = s.share(all);
  const int32_t queue = s.make_queue(master);
  s.store(master, board, 1);
  std::vector<Stage::Answer> answers;
  for (Process* worker : workers) {
    worker->set_inbox(board);
    answers.push_back(s.begin_to_sleep(*worker, receive(queue, sim.random().one_of({0, 1, -5}))));
  }
  for (size_t i = 1; i < workers.size(); ++i) s.call(master, send(queue, 1, "text"));
  call_and_signal(s, master, send(queue, 1, "text"), workers, Signal::Handled);
  s.call(master, control(sysv::Kind::Queue, queue, IPC_RMID));
  for (const Stage::Answer& answer : answers)
    sim.require(s.finish(answer).value == 4, "signals: a later signal took a hand-over back");
}

// The worker fetches its page for the second message, and then moves up to one that is too long for it.
void failed_receive_risks_no_page(Simulation& sim) {
  Stage s(sim);
  Process &first = s.stranger(), &worker = s.stranger(), &master = s.stranger();
  const SegmentInfo board = s.share({&worker, &master});
  const int32_t queue = s.make_queue(master);
  s.store(master, board, 1);
  worker.set_inbox(board);
  s.begin_to_sleep(first, receive(queue, 0));
  bool has_failed = false;
  worker.call(sysv::Receive{queue, 0, 1}).then([&](const sysv::Result& result) {
    s.expect(result.value == -E2BIG);
    sim.require(rehearse_crash(s.cluster, worker.programs().agent().node().origin(), board).empty(),
                "signals: a crash would lose the page of a receive that failed");
    has_failed = true;
  });
  sim.run_for(100ms);
  const Action resume = s.faults.stall_agent(machine_of(first));
  first.signal(Signal::Handled);
  s.begin(master, send(queue, 1, "long"));
  sim.run_for(30ms);
  s.begin(s.spawn(machine_of(master)), send(queue, 1, "s"));
  sim.after(sim.random().spread(100us, 30ms), resume);
  s.await([&] { return has_failed; });
  sim.run_for(20ms);
  s.expect(rehearse_crash(s.cluster, worker.programs().agent().node().origin(), board).empty());
}

}  // namespace

std::vector<Scenario> signal_scenarios() {
  return {
      {"signal-takes-nothing-back", signal_takes_nothing_back},
      {"signalled-sleeper-takes-nothing-later", signalled_sleeper_takes_nothing_later},
      {"offer-outruns-an-interrupt", offer_outruns_an_interrupt},
      {"waker-waits-for-the-next-in-line", waker_waits_for_the_next_in_line},
      {"waker-needs-no-path-to-its-sleeper", waker_needs_no_path_to_its_sleeper},
      {"signal-takes-no-message-from-an-inbox", signal_takes_no_message_from_an_inbox},
      {"failed-receive-risks-no-page", failed_receive_risks_no_page},
  };
}

}  // namespace keyspan::sim
