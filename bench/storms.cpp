// The start of a job, when every process goes to the key table at once, and listings of what it has made.
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>

#include <array>
#include <cstdio>
#include <functional>
#include <set>

#include "bench/check.h"
#include "bench/scenario.h"
#include "bench/store.h"

namespace keyspan::bench {
namespace {

void expect_agreement(Run& run, uint64_t value, const char* claim) {
  expect(run.team.share(value) == value, claim);
}

// A job's objects are numbered: first the sets, then the queues.
int object_count(const Run& run) { return run.options.sets + run.options.queues; }

int get_object(const Run& run, int number, int flags) {
  const key_t key = run.first_key() + number;
  return number < run.options.sets ? checked(semget(key, kCountersPerSet, flags | 0600), "semget")
                                   : checked(msgget(key, flags | 0600), "msgget");
}

void create_own_share(const Run& run) {
  for (int i = run.team.rank(); i < object_count(run); i += run.team.size())
    get_object(run, i, IPC_CREAT | IPC_EXCL);
}

void remove_own_share(const Run& run) {
  for (int i = run.team.rank(); i < object_count(run); i += run.team.size()) {
    const int id = get_object(run, i, 0);
    checked(i < run.options.sets ? semctl(id, 0, IPC_RMID) : msgctl(id, IPC_RMID, nullptr), "IPC_RMID");
  }
}

// Runs `work` in every process from a common start, and gives the time until the last has finished.
double seconds_for_all(Run& run, const std::function<void()>& work) {
  const Time start = run.team.start_together();
  work();
  return to_seconds(
      Duration(run.team.total({.maxima = {{"elapsed", (Clock::now() - start).count()}}}).maxima["elapsed"]));
}

// Everyone asks for the objects in the same order, as copies of one program would, and then removes a share.
Figures open_all(Run& run, int flags) {
  std::vector<int> ids(object_count(run));
  Tally tally;
  Histogram& open = tally.latencies["open"];
  Figures figures;
  figures["storm_s"] = seconds_for_all(run, [&] {
    for (int i = 0; i < std::ssize(ids); ++i) {
      Time began = Clock::now();
      ids[i] = get_object(run, i, flags);
      open.record(Clock::now() - began);
    }
  });
  add_latency(figures, "open", run.team.total(tally).latencies["open"]);

  const auto queues = ids.begin() + run.options.sets;
  size_t distinct = std::set(ids.begin(), queues).size() + std::set(queues, ids.end()).size();
  expect(distinct == ids.size(), "different keys name different objects");
  uint64_t digest = 0;
  for (int id : ids) digest = fingerprint(digest + id);
  expect_agreement(run, digest, "everyone finds the same objects");
  figures["removal_s"] = seconds_for_all(run, [&] { remove_own_share(run); });
  return figures;
}

int objects_that_ipcs_lists() {
  FILE* output = popen("ipcs", "r");
  expect(output != nullptr, "ipcs starts");
  int listed = 0;
  for (std::array<char, 256> line{}; fgets(line.data(), line.size(), output) != nullptr;)
    listed += std::string_view(line.data()).starts_with("0x") ? 1 : 0;
  expect(pclose(output) == 0, "ipcs succeeds");
  return listed;
}

// As `ipcrm -a` finds them.
int sets_that_a_walk_finds() {
  seminfo info{};
  semid_ds status{};
  int found = 0;
  for (int slot = 0, last = checked(semctl(0, 0, SEM_INFO, &info), "SEM_INFO"); slot <= last; ++slot)
    found += semctl(slot, 0, SEM_STAT, &status) != -1 ? 1 : 0;
  return found;
}

}  // namespace

// Each answer is timed from the common start, so the maximum is when all were answered.
Figures create_race(Run& run) {
  constexpr int kRounds = 10;
  Histogram answers;
  for (int round = 0; round < kRounds; ++round) {
    key_t key = run.first_key() + round;
    Time start = run.team.start_together();
    int created = semget(key, 1, IPC_CREAT | IPC_EXCL | 0600);
    expect(created != -1 || errno == EEXIST, "a loser gets EEXIST");
    answers.record(Clock::now() - start);

    Tally all = run.team.total({.sums = {{"winners", created != -1 ? 1 : 0}}});
    if (run.leads()) expect(all.sums["winners"] == 1, "there is one winner");
    int id = checked(semget(key, 0, 0), "semget");
    expect(created == -1 || created == id, "the key names the winner's set");
    expect_agreement(run, id, "everyone finds the same set");
    if (created != -1) checked(semctl(id, 0, IPC_RMID), "semctl IPC_RMID");
  }
  Figures figures;
  add_latency(figures, "answer", run.team.total({.latencies = {{"answer", answers}}}).latencies["answer"]);
  return figures;
}

// Nothing exists at the start, and everyone asks with IPC_CREAT.
Figures open_storm(Run& run) { return open_all(run, IPC_CREAT); }

Figures open_existing(Run& run) {
  create_own_share(run);
  return open_all(run, 0);
}

// One process creates the objects and gives the semaphores their values. Then everyone opens them.
Figures set_up_and_open(Run& run) {
  const double set_up = seconds_for_all(run, [&] {
    const std::vector<uint16_t> values(kCountersPerSet, 1);
    for (int i = 0; run.leads() && i < object_count(run); ++i) {
      const int id = get_object(run, i, IPC_CREAT | IPC_EXCL);
      if (i < run.options.sets) checked(semctl(id, 0, SETALL, values.data()), "SETALL");
    }
  });
  Figures figures = open_all(run, 0);
  figures["set_up_s"] = set_up;
  figures["total_s"] = set_up + figures["storm_s"];
  return figures;
}

Figures attach_storm(Run& run) {
  const int id = static_cast<int>(run.team.share(
      run.leads() ? checked(shmget(IPC_PRIVATE, run.options.megabytes << 20, 0600), "shmget") : 0));
  void* address = nullptr;
  Figures figures;
  figures["attach_s"] = seconds_for_all(run, [&] {
    address = shmat(id, nullptr, 0);
    checked(reinterpret_cast<intptr_t>(address), "shmat");
  });
  const auto attachments = [&] {
    shmid_ds status{};
    checked(shmctl(id, IPC_STAT, &status), "IPC_STAT");
    return static_cast<int>(status.shm_nattch);
  };
  if (run.leads()) expect(attachments() == run.team.size(), "every attachment is counted");
  figures["detach_s"] = seconds_for_all(run, [&] { checked(shmdt(address), "shmdt"); });
  if (run.leads()) {
    expect(attachments() == 0, "no attachment is left");
    checked(shmctl(id, IPC_RMID, nullptr), "IPC_RMID");
  }
  return figures;
}

// The team's own queues are listed too.
Figures listing(Run& run) {
  create_own_share(run);
  Figures figures;
  figures["ipcs_s"] = seconds_for_all(run, [&] {
    if (run.leads()) expect(objects_that_ipcs_lists() >= object_count(run), "ipcs lists every object");
  });
  figures["walk_s"] = seconds_for_all(run, [&] {
    if (run.leads()) expect(sets_that_a_walk_finds() >= run.options.sets, "a walk finds every set");
  });
  remove_own_share(run);
  return figures;
}

}  // namespace keyspan::bench
