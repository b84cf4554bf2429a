// Scenarios in which every process goes to the key table at once.
#include <sys/msg.h>
#include <sys/sem.h>

#include <set>

#include "bench/check.h"
#include "bench/scenario.h"
#include "bench/store.h"

namespace keyspan::bench {
namespace {

void expect_agreement(Run& run, uint64_t value, const char* claim) {
  expect(run.team.share(value) == value, claim);
}

}  // namespace

// Ten races, spread over the run's length. Each answer is timed from its race's start, so the maximum is when
// all were answered. The checks come last, since a large team's meetings take longer than a race.
Figures create_race(Run& run) {
  constexpr int kRounds = 10;
  Tally tally;
  std::array<int, kRounds> created{};
  const Time start = run.team.start_together();
  for (int round = 0; round < kRounds; ++round) {
    const Time due = start + round * run.length() / kRounds;
    std::this_thread::sleep_until(due);
    created[round] = semget(run.first_key() + round, 1, IPC_CREAT | IPC_EXCL | 0600);
    expect(created[round] != -1 || errno == EEXIST, "a loser gets EEXIST");
    tally.latencies["answer"].record(Clock::now() - due);
    if (created[round] != -1) ++tally.sums["winners" + std::to_string(round)];
  }
  tally.maxima["elapsed"] = (Clock::now() - start).count();
  report_own(run, tally);
  Tally all = run.team.total(tally);

  uint64_t digest = 0;
  for (int round = 0; round < kRounds; ++round) {
    if (run.leads()) expect(all.sums["winners" + std::to_string(round)] == 1, "there is one winner");
    const int id = checked(semget(run.first_key() + round, 0, 0), "semget");
    expect(created[round] == -1 || created[round] == id, "the key names the winner's set");
    digest = fingerprint(digest + id);
  }
  expect_agreement(run, digest, "everyone finds the same sets");
  for (int id : created) {
    if (id != -1) checked(semctl(id, 0, IPC_RMID), "semctl IPC_RMID");
  }

  Figures figures{{"races_s", to_seconds(Duration(all.maxima["elapsed"]))}};
  add_latency(figures, "answer", all.latencies["answer"]);
  return figures;
}

// Nothing exists at the start. Everyone asks for the objects in the same order, as copies of one
// program would, with IPC_CREAT.
Figures open_storm(Run& run) {
  const int sets = run.options.sets;
  std::vector<int> ids(sets + run.options.queues);
  Tally tally;
  Histogram& open = tally.latencies["open"];
  Time start = run.team.start_together();
  for (int i = 0; i < std::ssize(ids); ++i) {
    Time began = Clock::now();
    key_t key = run.first_key() + i;
    ids[i] = i < sets ? checked(semget(key, kCountersPerSet, IPC_CREAT | 0600), "semget")
                      : checked(msgget(key, IPC_CREAT | 0600), "msgget");
    open.record(Clock::now() - began);
  }
  tally.maxima["elapsed"] = (Clock::now() - start).count();
  report_own(run, tally);
  Tally all = run.team.total(tally);

  size_t distinct =
      std::set(ids.begin(), ids.begin() + sets).size() + std::set(ids.begin() + sets, ids.end()).size();
  expect(distinct == ids.size(), "different keys name different objects");
  uint64_t digest = 0;
  for (int id : ids) digest = fingerprint(digest + id);
  expect_agreement(run, digest, "everyone finds the same objects");
  for (int i = run.team.rank(); i < std::ssize(ids); i += run.team.size()) {
    checked(i < sets ? semctl(ids[i], 0, IPC_RMID) : msgctl(ids[i], IPC_RMID, nullptr), "IPC_RMID");
  }

  Figures figures{{"storm_s", to_seconds(Duration(all.maxima["elapsed"]))}};
  add_latency(figures, "open", all.latencies["open"]);
  return figures;
}

}  // namespace keyspan::bench
