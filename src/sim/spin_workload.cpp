// Workers contend for a spin lock whose word names its holder, so its page is pinned and they are parked
// there.

#include <map>

#include "pages/test_journeys.h"
#include "sim/workload.h"

namespace keyspan::sim {
namespace {

constexpr int kMostTries = 40;

class SpinWorkload final : public Workload {
 public:
  SpinWorkload(Cluster& cluster, const Tempo& tempo)
      : Workload(cluster, tempo, cluster.sim().random().between(3, 7)) {}

  Task set_up(Process& process) override {
    id_ = static_cast<int32_t>(
        (co_await process.call(get(sysv::Kind::Segment, IPC_PRIVATE, 1, kCreate))).value);
  }

  Task work(Process& process, int /*seat*/) override {
    const sysv::Result attached = co_await process.call(attach(id_));
    if (attached.value < 0) co_return unexpected(process, "spin locks: shmat", attached);
    while (carries_on()) {
      co_await think(process);
      for (int left = random_.between(1, 20); left > 0; --left) co_await pass(process, attached.segment);
    }
  }

  Task release(Process& /*process*/) override { co_return; }
  Task audit(Process& /*process*/) override { co_return; }

 private:
  // Each try has its own name, and is over once it is answered.
  Task pass(Process& process, SegmentInfo segment) {
    for (int tries = 0; tries < kMostTries; ++tries) {
      const uint64_t name = tries_.size() + 1;
      tries_[name] = &process;
      const Process::Outcome outcome =
          co_await process.execute(segment, 0, pages::compare_and_swap(0, 0, name, true));
      if (!outcome) co_return;
      const uint64_t found = outcome->general[0];
      if (found == 0) co_return co_await hold(process, segment, name);
      tries_[name] = nullptr;
      co_await free_if_abandoned(process, segment);
      co_await process.sleep(random_.spread(10us, 1ms));
    }
  }

  Task hold(Process& process, SegmentInfo segment, uint64_t name) {
    const Process* last = std::exchange(holder_, &process);
    sim_.require(last == nullptr || !last->alive(), "spin locks: {} got a lock that is held", process.name());
    co_await process.sleep(random_.spread(10us, 5ms));
    holder_ = nullptr;
    const Process::Outcome outcome =
        co_await process.execute(segment, 0, pages::compare_and_swap(0, name, 0, false));
    sim_.require(!outcome || outcome->general[0] == name, "spin locks: {} lost its lock", process.name());
  }

  Task free_if_abandoned(Process& process, SegmentInfo segment) {
    const Process::Outcome seen = co_await process.execute(segment, 0, pages::fetch_and_add(0, 0));
    if (!seen || seen->general[0] == 0) co_return;
    const Process* holder = tries_.at(seen->general[0]);
    sim_.require(holder != nullptr, "spin locks: a try that was answered as failed has taken the lock");
    if (!holder->alive())
      co_await process.execute(segment, 0, pages::compare_and_swap(0, seen->general[0], 0, false));
  }

  int32_t id_ = 0;
  const Process* holder_ = nullptr;
  std::map<uint64_t, const Process*> tries_;  // null for one that failed
};

}  // namespace

std::unique_ptr<Workload> make_spin_workload(Cluster& cluster, const Tempo& tempo) {
  return std::make_unique<SpinWorkload>(cluster, tempo);
}

}  // namespace keyspan::sim
