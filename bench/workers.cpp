// The life of a job on few large machines: each process of the team forks hundreds of workers.
#include <sys/prctl.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "bench/check.h"
#include "bench/scenario.h"

namespace keyspan::bench {
namespace {

constexpr int kTurns = 5;
constexpr int kBarriers = 8;

struct alignas(4096) Page {
  int writes;
};

template <typename T>
T* attach(int segment) {
  void* address = shmat(segment, nullptr, 0);
  checked(reinterpret_cast<intptr_t>(address), "shmat");
  return static_cast<T*>(address);
}

void change(int set, int number, int by, short flags = 0) {
  sembuf operation{static_cast<unsigned short>(number), static_cast<short>(by), flags};
  checked(semop(set, &operation, 1), "semop");
}

class Job {
 public:
  explicit Job(Run& run) : run_(run), size_(run.team.size() * run.options.workers) {
    const auto shared = [&](auto create) {
      return static_cast<int>(run.team.share(run.leads() ? checked(create(), "create an object") : 0));
    };
    barriers_ = shared([] { return semget(IPC_PRIVATE, kBarriers, 0600); });
    living_ = shared([] { return semget(IPC_PRIVATE, 1, 0600); });
    segment_ = shared([&] { return shmget(IPC_PRIVATE, size_ * sizeof(Page), 0600); });
    for (int i = 0; run.leads() && i < kBarriers; ++i) checked(semctl(barriers_, i, SETVAL, size_), "SETVAL");
    pages_ = attach<Page>(segment_);
    last_ = run.team.start_together();
  }

  Figures lead() {
    for (int worker = run_.team.rank(); worker < size_; worker += run_.team.size()) {
      if (checked(fork(), "fork") != 0) continue;
      checked(prctl(PR_SET_PDEATHSIG, SIGKILL), "prctl");
      work(worker);
      _exit(0);
    }
    for (const char* phase : {"start", "barrier", "calls", "releases", "exchange", "attach", "status"}) {
      change(barriers_, passed_++, 0);
      note(phase);
    }
    for (int status = 0; wait(&status) != -1;) expect(status == 0, "every worker succeeds");
    run_.team.barrier();
    note("exit");
    if (run_.leads()) audit();
    run_.team.share(0);
    return figures_;
  }

 private:
  void work(int self) {
    change(living_, 0, +1, SEM_UNDO);
    barrier();
    barrier();
    const int own = checked(semget(IPC_PRIVATE, 1, 0600), "semget");
    for (int turn = 0; turn < kTurns; ++turn) change(own, 0, +1, SEM_UNDO);
    barrier();
    for (int turn = 0; turn < kTurns; ++turn) {
      ++pages_[self].writes;
      change(own, 0, -1, SEM_UNDO);
    }
    barrier();
    expect(pages_[(self + 1) % size_].writes++ == kTurns, "a worker sees its neighbour's writes");
    barrier();
    expect(attach<Page>(segment_)[self].writes == kTurns + 1, "a second attachment shows the same page");
    checked(semctl(own, 0, IPC_RMID), "IPC_RMID");
    barrier();
    if (self < run_.team.size())
      expect(attachments() == run_.team.size() + 2 * size_, "every attachment is counted");
    barrier();
  }

  void barrier() {
    change(barriers_, passed_, -1);
    change(barriers_, passed_++, 0);
  }

  void note(const std::string& phase) {
    const Time now = Clock::now();
    figures_[phase + "_s"] = to_seconds(now - std::exchange(last_, now));
  }

  int attachments() const {
    shmid_ds status{};
    checked(shmctl(segment_, IPC_STAT, &status), "IPC_STAT");
    return static_cast<int>(status.shm_nattch);
  }

  void audit() const {
    expect(checked(semctl(living_, 0, GETVAL), "GETVAL") == 0, "every worker's undo is applied");
    expect(attachments() == run_.team.size(), "every worker is detached");
    checked(shmctl(segment_, IPC_RMID, nullptr), "IPC_RMID");
    for (const int set : {barriers_, living_}) checked(semctl(set, 0, IPC_RMID), "IPC_RMID");
  }

  Run& run_;
  int size_;
  int barriers_ = -1;  // One semaphore for each, which counts down to zero.
  int living_ = -1;
  int segment_ = -1;
  Page* pages_ = nullptr;
  int passed_ = 0;
  Time last_;
  Figures figures_;
};

}  // namespace

// Each phase ends with a barrier of all the workers.
Figures many_workers(Run& run) { return Job(run).lead(); }

}  // namespace keyspan::bench
