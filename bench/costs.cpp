// The less common calls, each at two sizes ten times apart, to show costs that outgrow their work.
#include <fmt/core.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstring>

#include "bench/check.h"
#include "bench/scenario.h"

namespace keyspan::bench {
namespace {

template <typename Action>
double median_us(int repeats, Action action) {
  Histogram times;
  for (int i = 0; i < repeats; ++i) {
    Time began = Clock::now();
    action();
    times.record(Clock::now() - began);
  }
  return times.quantile_us(0.5);
}

char* attach(int id) {
  void* address = shmat(id, nullptr, 0);
  checked(reinterpret_cast<intptr_t>(address), "shmat");
  return static_cast<char*>(address);
}

void time_segment(size_t megabytes, Figures& figures) {
  size_t bytes = megabytes << 20;
  int id = checked(shmget(IPC_PRIVATE, bytes, 0600), "shmget");
  char* data = attach(id);
  std::memset(data, 1, bytes);
  figures[fmt::format("attach_detach_{}mb_us", megabytes)] =
      median_us(21, [&] { checked(shmdt(attach(id)), "shmdt"); });
  figures[fmt::format("fork_wait_{}mb_us", megabytes)] = median_us(21, [&] {
    pid_t child = checked(fork(), "fork");
    if (child == 0) _exit(data[bytes - 1] == 1 ? 0 : 1);
    int status = 0;
    checked(waitpid(child, &status, 0), "waitpid");
    expect(status == 0, "a child sees the segment");
  });
  checked(shmdt(data), "shmdt");
  checked(shmctl(id, IPC_RMID, nullptr), "shmctl IPC_RMID");
}

double time_getall(int count, Random& random) {
  int id = checked(semget(IPC_PRIVATE, count, 0600), "semget");
  std::vector<unsigned short> values(count);
  std::ranges::generate(values, [&] { return random() % 32768; });
  checked(semctl(id, 0, SETALL, values.data()), "semctl SETALL");
  double time = median_us(101, [&] {
    std::vector<unsigned short> read(count);
    checked(semctl(id, 0, GETALL, read.data()), "semctl GETALL");
    expect(read == values, "GETALL returns what SETALL stored");
  });
  checked(semctl(id, 0, IPC_RMID), "semctl IPC_RMID");
  return time;
}

// Every message has its own type, and the newest are asked for first.
double time_deep_receive(long depth) {
  int id = checked(msgget(IPC_PRIVATE, 0600), "msgget");
  for (long type = 1; type <= depth; ++type) checked(msgsnd(id, &type, 0, IPC_NOWAIT), "msgsnd");
  double time = median_us(101, [&] {
    long type = 0;
    checked(msgrcv(id, &type, 0, depth, IPC_NOWAIT), "msgrcv");
    expect(type == depth--, "msgrcv picks the type asked for");
  });
  checked(msgctl(id, IPC_RMID, nullptr), "msgctl IPC_RMID");
  return time;
}

size_t sets_listed() {
  FILE* listing = popen("ipcs -s", "r");
  if (listing == nullptr) checked(-1, "popen");
  size_t count = 0;
  for (char line[256]; std::fgets(line, sizeof line, listing) != nullptr;) count += line[0] == '0' ? 1 : 0;
  expect(pclose(listing) == 0, "ipcs succeeds");
  return count;
}

double time_ipcs(int count) {
  size_t before = sets_listed();
  std::vector<int> ids(count);
  for (int& id : ids) id = checked(semget(IPC_PRIVATE, 1, 0600), "semget");
  double time = median_us(3, [&] { expect(sets_listed() == before + ids.size(), "ipcs lists every set"); });
  for (int id : ids) checked(semctl(id, 0, IPC_RMID), "semctl IPC_RMID");
  return time;
}

// Ranks 1 to `sleepers` block on one semaphore, and rank 0 releases them all with one semop.
double time_wake(Run& run, int sleepers) {
  constexpr int kMostPolls = 60000;
  int id = checked(semget(run.first_key() + sleepers, 1, IPC_CREAT | 0600), "semget");
  run.team.barrier();
  Tally tally;
  if (run.leads()) {
    for (int polls = 0; checked(semctl(id, 0, GETNCNT), "semctl GETNCNT") != sleepers; ++polls) {
      expect(polls < kMostPolls, "GETNCNT counts every sleeper");
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    tally.maxima["released"] = wall_clock().count();
    sembuf release{0, static_cast<short>(sleepers), 0};
    checked(semop(id, &release, 1), "semop");
  } else if (run.team.rank() <= sleepers) {
    sembuf take{0, -1, 0};
    checked(semop(id, &take, 1), "semop");
    tally.maxima["woken"] = wall_clock().count();
  }
  Tally all = run.team.total(tally);
  if (!run.leads()) return 0;
  expect(semctl(id, 0, GETVAL) == 0, "each sleeper takes one");
  checked(semctl(id, 0, IPC_RMID), "semctl IPC_RMID");
  return to_seconds(Duration(all.maxima["woken"] - all.maxima["released"])) * 1e6;
}

// The sleepers want more than rank 0's posts give, and then lower types than its messages have.
void time_passing(Run& run, int sleepers, Figures& figures) {
  constexpr auto kTimeToFallAsleep = std::chrono::milliseconds(200);
  int set = checked(semget(run.first_key() + sleepers, 1, IPC_CREAT | 0600), "semget");
  int queue = checked(msgget(run.first_key() + sleepers, IPC_CREAT | 0600), "msgget");
  run.team.barrier();
  long type = 2;
  if (run.leads()) {
    std::this_thread::sleep_for(kTimeToFallAsleep);
    short change = -1;
    figures[fmt::format("post_past_{}_us", sleepers)] = median_us(101, [&] {
      for (int i = 0; i < 2; ++i) {
        sembuf op{0, change = static_cast<short>(-change), 0};
        checked(semop(set, &op, 1), "semop");
      }
    });
    checked(semctl(set, 0, SETVAL, 2 * sleepers), "semctl SETVAL");
    std::this_thread::sleep_for(kTimeToFallAsleep);
    figures[fmt::format("send_past_{}_us", sleepers)] = median_us(101, [&] { checked(msgsnd(queue, &type, 0, 0), "msgsnd"); });
    type = 1;
    for (int i = 0; i < sleepers; ++i) checked(msgsnd(queue, &type, 0, 0), "msgsnd");
  } else if (run.team.rank() <= sleepers) {
    sembuf take{0, -2, 0};
    checked(semop(set, &take, 1), "semop");
    checked(msgrcv(queue, &type, 0, -1, 0), "msgrcv");
    expect(type == 1, "a receiver gets no type above its bound");
  }
  run.team.barrier();
  if (!run.leads()) return;
  checked(semctl(set, 0, IPC_RMID), "semctl IPC_RMID");
  checked(msgctl(queue, IPC_RMID, nullptr), "msgctl IPC_RMID");
}

}  // namespace

Figures feature_costs(Run& run) {
  if (run.team.size() != 1) throw std::invalid_argument("costs needs --processes 1");
  Figures figures;
  for (int divisor : {10, 1}) {
    int semaphores = 32000 / divisor;
    int depth = 16000 / divisor;
    int sets = run.options.sets / divisor;
    time_segment(std::max<size_t>(run.options.megabytes / divisor, 1), figures);
    figures[fmt::format("getall_{}_us", semaphores)] = time_getall(semaphores, run.random);
    figures[fmt::format("deep_msgrcv_{}_us", depth)] = time_deep_receive(depth);
    figures[fmt::format("ipcs_{}_us", sets)] = time_ipcs(sets);
  }
  return figures;
}

Figures wake_sleepers(Run& run) {
  if (run.team.size() < 11) throw std::invalid_argument("sleepers needs --processes 11 or more");
  Figures figures;
  for (int divisor : {10, 1}) {
    int sleepers = (run.team.size() - 1) / divisor;
    figures[fmt::format("wake_{}_us", sleepers)] = time_wake(run, sleepers);
    run.team.barrier();
    time_passing(run, sleepers, figures);
  }
  return figures;
}

}  // namespace keyspan::bench
