// Scenarios of semaphore and message calls, for System V or the peer.
#include <sys/msg.h>

#include <numeric>

#include "bench/check.h"
#include "bench/scenario.h"
#include "bench/workload.h"

namespace keyspan::bench {
namespace {

Workload make_workload(Run& run, int sets, int queues) {
  const Options& options = run.options;
  if (!options.peer_ports.empty())
    return {run, make_peer_store(options.peer_ports, options.safe_pops), sets, queues};
  std::vector<key_t> keys = options.keys;
  if (keys.empty()) {
    keys.resize(sets + queues);
    std::iota(keys.begin(), keys.end(), run.first_key());
  }
  if (std::ssize(keys) != sets + queues) throw std::invalid_argument("--keys needs one key for each object");
  return {run, make_sysv_store(std::move(keys), sets), sets, queues};
}

// Sends, then receives the same type from the same queue. The receive may get another process's
// letter, but never waits for ever. Returns when the send finished.
Time exchange(Workload& workload) {
  Letter letter = workload.send();
  Time sent = Clock::now();
  workload.receive(static_cast<int>(letter.queue), letter.type);
  return sent;
}

// Audits the run, and reports each latency and the rate of the calls named in `counted`.
Figures conclude(Run& run, Workload& workload, Time start, Tally tally,
                 std::initializer_list<std::string> counted) {
  tally.maxima["elapsed"] = std::max(Clock::now() - start, run.length()).count();
  Tally all = run.total(tally);
  workload.audit();
  Figures figures{{"start_wall_s", to_seconds(wall_clock() - (Clock::now() - start))}};
  for (const auto& [name, histogram] : all.latencies) add_latency(figures, name, histogram);
  for (const auto& [name, sum] : all.sums) figures[name] = static_cast<double>(sum);
  for (const std::string& name : counted) {
    figures[name + "_per_s"] =
        static_cast<double>(all.latencies[name].count()) / to_seconds(Duration(all.maxima["elapsed"]));
  }
  return figures;
}

// Repeats `round`, which makes its calls through the function that it is given, with a pause before each.
template <typename Round>
Figures paced(Run& run, Workload& workload, Round round) {
  Tally tally;
  const auto call = [&](const std::string& name, auto action) {
    std::this_thread::sleep_for(std::chrono::microseconds(run.options.gap_us));
    const Duration used = cpu_time();
    const Time began = Clock::now();
    action();
    const Duration took = Clock::now() - began;
    tally.sums["cpu_ns"] += (cpu_time() - used).count();
    ++tally.sums["calls"];
    tally.latencies[name].record(took);
  };
  const Time start = run.team.start_together();
  closed_loop(start + run.length(), [&](Time) { round(call); });
  Figures figures = conclude(run, workload, start, tally, {});
  const double calls = figures.extract("calls").mapped();
  figures["program_cpu_us"] = figures.extract("cpu_ns").mapped() / 1000 / calls;
  figures["calls_per_s"] = calls / run.options.seconds;
  return figures;
}

}  // namespace

Figures paced_semop(Run& run) {
  Workload workload = make_workload(run, run.options.sets, 0);
  return paced(run, workload, [&](auto call) { call("semop", [&] { workload.semop(); }); });
}

Figures paced_messages(Run& run) {
  Workload workload = make_workload(run, 0, run.options.queues);
  return paced(run, workload, [&](auto call) {
    Letter letter{};
    call("msgsnd", [&] { letter = workload.send(); });
    call("msgrcv", [&] { workload.receive(static_cast<int>(letter.queue), letter.type); });
  });
}

Figures semop_flat_out(Run& run) {
  Workload workload = make_workload(run, run.options.sets, 0);
  Tally tally;
  Histogram& semop = tally.latencies["semop"];
  Time start = run.team.start_together();
  closed_loop(start + run.length(), [&](Time began) {
    workload.semop();
    semop.record(Clock::now() - began);
  });
  return conclude(run, workload, start, tally, {"semop"});
}

Figures messages_flat_out(Run& run) {
  Workload workload = make_workload(run, 0, run.options.queues);
  Tally tally;
  Histogram& send = tally.latencies["msgsnd"];
  Histogram& receive = tally.latencies["msgrcv"];
  Time start = run.team.start_together();
  closed_loop(start + run.length(), [&](Time began) {
    Time sent = exchange(workload);
    receive.record(Clock::now() - sent);
    send.record(sent - began);
  });
  return conclude(run, workload, start, tally, {"msgrcv"});
}

// Rank 0 makes paced calls on other queues. For the second half of the run the others keep one queue full,
// and rank 1 empties it as fast as it can.
Figures full_queue(Run& run) {
  if (run.team.size() < 3) throw std::invalid_argument("full-queue needs at least 3 processes");
  Workload workload = make_workload(run, 0, run.options.queues);
  const int queue = checked(msgget(run.first_key() + run.options.queues, IPC_CREAT | 0600), "msgget");
  Tally tally;
  const Time start = run.team.start_together();
  const Time half = start + run.length() / 2;
  if (run.leads()) {
    closed_loop(start + run.length(), [&](Time) {
      std::this_thread::sleep_for(std::chrono::microseconds(run.options.gap_us));
      const Time began = Clock::now();
      tally.latencies[began < half ? "alone" : "beside"].record(exchange(workload) - began);
    });
    checked(msgctl(queue, IPC_RMID, nullptr), "msgctl IPC_RMID");
  } else {
    std::this_thread::sleep_until(half);
    struct {
      long type = 1;
      Letter letter{};
    } message;
    const bool receives = run.team.rank() == 1;
    while ((receives ? msgrcv(queue, &message, sizeof(Letter), 0, 0)
                     : msgsnd(queue, &message, sizeof(Letter), 0)) >= 0)
      tally.sums["received"] += receives ? 1 : 0;
    expect(errno == EIDRM || errno == EINVAL, "the queue is removed at the end");
  }
  return conclude(run, workload, start, tally, {});
}

// Rank 0 sends to rank 1, which is already asleep. The time is one way, so it needs a common clock.
Figures handoff(Run& run) {
  constexpr uint64_t kPing = 1;
  constexpr uint64_t kAcknowledgement = 2;
  constexpr auto kTimeToFallAsleep = std::chrono::milliseconds(1);
  if (run.team.size() != 2) throw std::invalid_argument("handoff needs --processes 2");
  Workload workload = make_workload(run, 0, run.options.queues);
  Random shared(run.seed);
  Zipf pick_queue(run.options.queues);
  Tally tally;
  Time start = run.team.start_together();
  for (int64_t round = 0; round <= run.length() / kTimeToFallAsleep / 2; ++round) {
    int queue = pick_queue(shared);
    if (run.leads()) {
      std::this_thread::sleep_for(kTimeToFallAsleep);
      workload.send(queue, kPing);
      workload.receive(queue, kAcknowledgement);
    } else {
      Duration sent(workload.receive(queue, kPing).sent_ns);
      tally.latencies["handoff"].record(wall_clock() - sent);
      workload.send(queue, kAcknowledgement);
    }
  }
  return conclude(run, workload, start, tally, {});
}

// semop and msgsnd are timed from their scheduled moment, and as "_call" from when they began.
Figures customer_mix(Run& run) {
  constexpr double kEventsPerSecond = kSemopsPerSecond + kMessagesPerSecond;
  constexpr auto kGrace = std::chrono::seconds(1);
  Workload workload = make_workload(run, run.options.sets, run.options.queues);
  Duration interval = from_seconds(run.team.size() / (kEventsPerSecond * run.options.multiplier));
  Duration phase(run.random() % interval.count());
  std::bernoulli_distribution is_semop(kSemopsPerSecond / kEventsPerSecond);
  Tally tally;
  Time start = run.team.start_together();
  Time end = start + run.length();
  uint64_t dropped = open_loop(start + phase, interval, end, end + kGrace, [&](Time due) {
    Time began = Clock::now();
    auto record = [&](const std::string& call, Time finished) {
      tally.latencies[call].record(finished - due);
      tally.latencies[call + "_call"].record(finished - began);
    };
    if (is_semop(run.random)) {
      workload.semop();
      record("semop", Clock::now());
    } else {
      Time sent = exchange(workload);
      tally.latencies["msgrcv"].record(Clock::now() - sent);
      record("msgsnd", sent);
    }
  });
  tally.sums["dropped_calls"] = dropped;
  // Reporting is traffic too, so it waits until the others have finished.
  std::this_thread::sleep_until(end);
  return conclude(run, workload, start, tally, {"semop", "msgrcv"});
}

}  // namespace keyspan::bench
