// Each worker has a set and a queue of its own. It starts a victim on any node, kills it during its one call,
// and looks at the object as soon as it sees the death. That call may have taken effect before, but never
// after. It also signals a receiver just before or after a send.

#include "sim/workload.h"

namespace keyspan::sim {
namespace {

constexpr int kVictimsValue = 5;
constexpr int kWatchdogsValue = 9;

class WatchdogWorkload final : public Workload {
 public:
  WatchdogWorkload(Cluster& cluster, const Tempo& tempo)
      : Workload(cluster, tempo, cluster.sim().random().between(1, 4)) {}

  Task set_up(Process& /*process*/) override { co_return; }

  Task work(Process& process, int /*seat*/) override {
    while (carries_on()) co_await watch_new_objects(process);
  }

  Task release(Process& /*process*/) override { co_return; }
  Task audit(Process& /*process*/) override { co_return; }

 private:
  Task watch_new_objects(Process& process) {
    co_await think(process);
    const sysv::Result set = co_await process.call(get(sysv::Kind::Set, IPC_PRIVATE, 1, kCreate));
    if (set.value < 0) co_return unexpected(process, "watchdog: semget", set);
    const sysv::Result queue = co_await process.call(get(sysv::Kind::Queue, IPC_PRIVATE, 0, kCreate));
    if (queue.value < 0) co_return unexpected(process, "watchdog: msgget", queue);
    for (bool ended = true; ended && carries_on();) {
      co_await think(process);
      const int choice = random_.below(5);
      if (choice < 2) {
        co_await watch_change(process, static_cast<int32_t>(set.value), ended);
      } else if (choice < 3) {
        co_await watch_sleep(process, static_cast<int32_t>(set.value), ended);
      } else if (choice < 4) {
        co_await watch_signal(process, static_cast<int32_t>(queue.value), ended);
      } else {
        co_await watch_send(process, static_cast<int32_t>(queue.value), ended);
      }
    }
    co_await process.call(control(sysv::Kind::Set, static_cast<int32_t>(set.value), IPC_RMID));
    co_await process.call(control(sysv::Kind::Queue, static_cast<int32_t>(queue.value), IPC_RMID));
  }

  static Task call_once(Process& process, sysv::Request request) {
    co_await process.call(std::move(request));
  }

  // Null if the chosen machine runs no programs just now.
  Process* start_victim(const sysv::Request& request) {
    Programs* programs = cluster_.programs(random_.pick(cluster_.everyone()));
    if (programs == nullptr || !programs->running()) return nullptr;
    Process& victim = programs->spawn();
    victim.run([request](Process& process) { return call_once(process, request); });
    return &victim;
  }

  // Lets that time pass. Now and then the victim's call is being parked as it ends.
  Task disturb(Process& process, Process* victim, Duration span) {
    co_await process.sleep(span);
    if (victim == nullptr || random_.percent(70)) co_return;
    victim->signal(Signal::Ignored);
    co_await process.sleep(random_.spread(20us, 10ms));
  }

  // Gives up on a victim whose node or home is out of reach. Its call may then still arrive.
  Task kill_and_wait(Process& process, Process& victim, bool& seen) {
    victim.kill();
    for (Duration pause = 20us; !victim.is_seen_to_end() && pause < 100ms; pause += pause / 4)
      co_await process.sleep(pause);
    seen = victim.is_seen_to_end();
  }

  Task kill_during(Process& process, sysv::Request request, bool& seen) {
    Process* victim = start_victim(request);
    co_await disturb(process, victim, random_.spread(20us, 10ms));
    if (victim != nullptr) co_await kill_and_wait(process, *victim, seen);
  }

  Task ask(Process& process, sysv::Request request, int64_t& answer) {
    const sysv::Result result = co_await process.call(std::move(request));
    if (result.value < 0 && result.value != -ENOMSG) unexpected(process, "watchdog: a call", result);
    answer = result.value;
  }

  Task watch_change(Process& process, int32_t set, bool& ended) {
    int64_t seen = 0;
    co_await ask(process, set_value(set, 0, random_.below(2)), seen);
    sysv::Request change = set_value(set, 0, kVictimsValue);
    const int flags = random_.one_of({0, SEM_UNDO});
    if (random_.percent(80)) change = operate(set, op(0, random_.one_of({-1, 1}), flags));
    co_await kill_during(process, change, ended);
    if (!ended) co_return;

    if (random_.percent(50)) {
      co_await ask(process, get_value(set, 0), seen);
    } else {
      co_await ask(process, set_value(set, 0, kWatchdogsValue), seen);
      seen = kWatchdogsValue;
    }
    co_await think(process);
    int64_t later = 0;
    co_await ask(process, get_value(set, 0), later);
    sim_.require(later == seen || gone(),
                 "watchdog: after its thread's death, {} changed a value from {} to {}", describe(change),
                 seen, later);
  }

  Task watch_send(Process& process, int32_t queue, bool& ended) {
    co_await kill_during(process, send(queue, 1, "late"), ended);
    if (!ended) co_return;
    int64_t size = 0;
    co_await ask(process, receive(queue, 0, IPC_NOWAIT), size);
    co_await think(process);
    co_await ask(process, receive(queue, 0, IPC_NOWAIT), size);
    sim_.require(size == -ENOMSG || gone(), "watchdog: after its thread's death, msgsnd added a message");
  }

  // A receiver that has had a signal takes no later message, whatever the faults. One that has its signal
  // later keeps the message, unless it can have been passed over.
  Task watch_signal(Process& process, int32_t queue, bool& ended) {
    const Instant began = sim_.now();
    Process* victim = start_victim(receive(queue, 0));
    if (victim == nullptr) co_return;
    co_await disturb(process, victim, random_.spread(20us, 500ms));
    const bool is_asleep = sim_.now() - began > 250ms, is_first = random_.percent(50);
    if (is_first) victim->signal(Signal::Fatal);
    int64_t size = 0;
    co_await ask(process, send(queue, 1, "text"), size);
    if (!is_first) victim->signal(Signal::Fatal);
    co_await ask(process, receive(queue, 0, IPC_NOWAIT), size);
    if (is_first) {
      sim_.require(size >= 0 || gone(), "watchdog: a receiver took a message that was sent after its signal");
    } else if (is_asleep && cluster_.calm_for(sim_.now() - began + 2s)) {
      sim_.require(size < 0, "watchdog: a later signal took a message back");
    }
    co_await kill_and_wait(process, *victim, ended);
  }

  Task watch_sleep(Process& process, int32_t set, bool& ended) {
    int64_t first = 0;
    co_await ask(process, set_value(set, 0, 1), first);
    const bool for_zero = random_.percent(50);
    Process* victim = start_victim(operate(set, op(0, for_zero ? 0 : -2)));
    if (victim == nullptr) co_return;
    const sysv::Request count = count_sleepers(set, 0, for_zero);
    co_await think(process);
    co_await ask(process, count, first);
    co_await think(process);
    int64_t later = 0;
    co_await ask(process, count, later);
    sim_.require((later <= 1 && (later >= first || !victim->can_act())) || gone(),
                 "watchdog: one sleeper was counted as {}, and then as {}", first, later);
    co_await kill_and_wait(process, *victim, ended);
    if (!ended) co_return;
    co_await ask(process, count, later);
    sim_.require(later == 0 || gone(), "watchdog: a dead sleeper was counted");
  }
};

}  // namespace

std::unique_ptr<Workload> make_watchdog_workload(Cluster& cluster, const Tempo& tempo) {
  return std::make_unique<WatchdogWorkload>(cluster, tempo);
}

}  // namespace keyspan::sim
