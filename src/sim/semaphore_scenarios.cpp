// How many hops locks take, and the races of the paths that keep them few.

#include "sim/runs.h"
#include "sim/stage.h"

namespace keyspan::sim {
namespace {

constexpr Duration kHop = 10ms;  // long enough that nothing else counts

// One set, on a network whose every hop takes the same time. No process runs on the set's chain.
class Course : public Stage {
 public:
  Course(Simulation& sim, int machines, int semaphores)
      : Stage(sim, {.machines = machines + 2,
                    .settings = {.object_shards = 1, .page_shards = 1},
                    .weather = {.delay = kHop, .jitter = 1us}}),
        machines_(cluster.except({head(), tail()})) {
    set = static_cast<int32_t>(call(next(), get(sysv::Kind::Set, IPC_PRIVATE, semaphores, kCreate)).value);
  }

  // A process on the next machine in turn.
  Process& next() { return spawn(machines_[spawned_++ % machines_.size()]); }

  Task change(Process& process, int number, int by, int flags) {
    expect((co_await process.call(operate(set, op(number, by, flags)))).value == 0);
  }

  void expect_hops(const char* what, Duration time, double most) const {
    const double hops = seconds(time) / seconds(kHop);
    sim.note("{}: {:.2f} hops", what, hops);
    sim.require(hops < most * 1.01 + 0.2, "{} takes {:.2f} hops, not {}", what, hops, most);
  }

  int32_t set = 0;

 private:
  Group machines_;
  size_t spawned_ = 0;
};

Task lock_and_unlock(Course& course, Process& process, int rounds, std::vector<Instant>& unlocks) {
  for (int round = 0; round < rounds; ++round) {
    co_await course.change(process, 0, -1, SEM_UNDO);
    co_await course.change(process, 0, 1, SEM_UNDO);
    unlocks.push_back(course.sim.now());
  }
  co_await process.sleep(24h);
}

// The first unlock has no permit, and is left out.
void time_lock(Simulation& sim, int processes, int rounds) {
  Course course(sim, 8, 1);
  std::vector<Instant> unlocks;
  for (int index = 0; index < processes; ++index)
    course.next().run([&](Process& process) { return lock_and_unlock(course, process, rounds, unlocks); });
  sim.run_for(1s);
  course.call(course.next(), operate(course.set, op(0, 1)));
  course.await([&] { return std::ssize(unlocks) == int64_t{processes} * rounds; });
  course.expect_hops("a turn", (unlocks.back() - unlocks[2]) / (unlocks.size() - 3), 3);
}

void uncontended_lock(Simulation& sim) { time_lock(sim, 1, 20); }
void contended_lock(Simulation& sim) { time_lock(sim, 8, 10); }
void long_line_at_a_lock(Simulation& sim) { time_lock(sim, 500, 1); }

// A set whose lock `holder` has, with a permit.
int32_t hold_with_permit(Stage& s, Process& holder) {
  const int32_t set = s.make_set(holder, 1);
  for (const int change : {-1, 1, -1})
    s.expect(s.call(holder, operate(set, op(0, change, SEM_UNDO))).value == 0);
  return set;
}

void removal_recalls_a_permit(Simulation& sim) {
  Stage s(sim);
  Process &holder = s.stranger(), &remover = s.stranger();
  const int32_t set = hold_with_permit(s, holder);
  s.expect(s.call(remover, control(sysv::Kind::Set, set, IPC_RMID)).value == 0);
  s.expect(s.call(holder, operate(set, op(0, 1, SEM_UNDO))).value == -EINVAL);
}

void unheard_unlock_comes_before_later_calls(Simulation& sim) {
  Stage s(sim);
  Process &holder = s.stranger(), &other = s.stranger();
  const int32_t set = hold_with_permit(s, holder);
  const Action heal = s.faults.blip(machine_of(holder));
  s.expect(s.call(holder, operate(set, op(0, 1, SEM_UNDO))).value == 0);
  sim.after(100ms, heal);
  s.expect(s.call(other, operate(set, op(0, 1))).value == 0);
  sim.run_for(2s);
  s.expect(s.call(other, control(sysv::Kind::Set, set, GETPID)).value == other.pid());
  s.expect(s.call(other, get_value(set, 0)).value == 2);
}

void unheard_unlock_is_made_once_by_the_undo(Simulation& sim) {
  Stage s(sim);
  Process &holder = s.stranger(), &other = s.stranger();
  const int32_t set = hold_with_permit(s, holder);
  const Action heal = s.faults.isolate({machine_of(holder)});
  s.expect(s.call(holder, operate(set, op(0, 1, SEM_UNDO))).value == 0);
  s.expect(s.call(other, get_value(set, 0)).value == 1 && s.is_expelled(holder));
  heal();
  s.await_health();
  s.expect(s.call(other, get_value(set, 0)).value == 1);
}

void permit_survives_a_failover(Simulation& sim) {
  Stage s(sim);
  Process &holder = s.stranger(), &sleeper = s.stranger();
  const int32_t set = hold_with_permit(s, holder);
  const Stage::Answer answer = s.begin_to_sleep(sleeper, operate(set, op(0, -1, SEM_UNDO)));
  s.faults.crash(sim.random().percent(50) ? s.head() : s.tail());
  const Instant crash = sim.now();
  s.expect(s.call(holder, operate(set, op(0, 1, SEM_UNDO))).value == 0 && sim.now() < crash + 10ms);
  s.expect(s.finish(answer).value == 0 && s.call(holder, get_value(set, 0)).value == 0);
}

// The dead sleeper's offer is the last, so it would give the last pid.
void dead_waiter_for_zero_leaves_no_pid(Simulation& sim) {
  Stage s(sim);
  Process &live = s.stranger(), &dead = s.stranger(), &waker = s.stranger();
  const int32_t set = s.make_set(waker, 1);
  const Stage::Answer answer = s.begin_to_sleep(live, operate(set, op(0, 0)));
  s.begin_to_sleep(dead, operate(set, op(0, 0)));
  s.faults.crash(machine_of(dead));
  s.call(waker, operate(set, op(0, -1)));
  s.expect(s.finish(answer).value == 0 && s.call(waker, get_value(set, 0)).value == 0 &&
           !s.is_expelled(dead));
  s.expect(s.call(waker, control(sysv::Kind::Set, set, GETPID)).value == live.pid());
}

void slow_waiter_for_zero_gives_the_last_pid(Simulation& sim) {
  Stage s(sim);
  Process &slow = s.stranger(), &waker = s.stranger();
  const int32_t set = s.make_set(waker, 1);
  s.begin_to_sleep(slow, operate(set, op(0, 0)));
  sim.after(80ms, s.faults.stall_agent(machine_of(slow)));
  s.call(waker, operate(set, op(0, -1)));
  s.expect(s.call(waker, control(sysv::Kind::Set, set, GETPID)).value == slow.pid());
}

// Without the dead sleeper, the post would have served the one that wants two.
void unequal_takes_wait_for_a_dead_sleeper(Simulation& sim) {
  Stage s(sim);
  Process &dead = s.stranger(), &wants_two = s.stranger(), &wants_one = s.stranger();
  Process& poster = s.spawn(machine_of(wants_one));  // a stage may have only three strangers
  const int32_t set = s.make_set(poster, 0);
  s.begin_to_sleep(dead, operate(set, op(0, -1)));
  const Stage::Answer served = s.begin_to_sleep(wants_two, operate(set, op(0, -2)));
  const Stage::Answer left = s.begin_to_sleep(wants_one, operate(set, op(0, -1)));
  s.faults.crash(machine_of(dead));
  s.call(poster, operate(set, op(0, 2)));
  s.expect(s.finish(served).value == 0 && !*left);
}

}  // namespace

std::vector<Scenario> semaphore_scenarios() {
  return {
      {"uncontended-lock", uncontended_lock},
      {"contended-lock", contended_lock},
      {"long-line-at-a-lock", long_line_at_a_lock},
      {"removal-recalls-a-permit", removal_recalls_a_permit},
      {"unheard-unlock-comes-before-later-calls", unheard_unlock_comes_before_later_calls},
      {"unheard-unlock-is-made-once-by-the-undo", unheard_unlock_is_made_once_by_the_undo},
      {"permit-survives-a-failover", permit_survives_a_failover},
      {"dead-waiter-for-zero-leaves-no-pid", dead_waiter_for_zero_leaves_no_pid},
      {"slow-waiter-for-zero-gives-the-last-pid", slow_waiter_for_zero_gives_the_last_pid},
      {"unequal-takes-wait-for-a-dead-sleeper", unequal_takes_wait_for_a_dead_sleeper},
  };
}

}  // namespace keyspan::sim
