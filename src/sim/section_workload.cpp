// Workers add 1 to two counters under a lock. Most come with a section that does so at the pages. The others
// hold the lock in the ordinary way, and watch that nothing changes meanwhile.

#include <cstring>
#include <set>

#include "pages/test_journeys.h"
#include "sim/workload.h"

namespace keyspan::sim {
namespace {

using pages::Access;

class SectionWorkload final : public Workload {
 public:
  SectionWorkload(Cluster& cluster, const Tempo& tempo)
      : Workload(cluster, tempo, cluster.sim().random().between(2, 8)),
        flags_(random_.percent(80) ? SEM_UNDO : 0),
        excludes_(random_.percent(30)),
        ordinary_(random_.one_of({0, 3, 30})) {}

  Task set_up(Process& process) override {
    id_ = static_cast<int32_t>(
        (co_await process.call(get(sysv::Kind::Segment, IPC_PRIVATE, 2 * pages::kPageSize, kCreate))).value);
    set_ = static_cast<int32_t>((co_await process.call(get(sysv::Kind::Set, IPC_PRIVATE, 1, kCreate))).value);
    const sysv::Result set = co_await process.call(set_value(set_, 0, excludes_ ? 0 : 1));
    sim_.require(id_ >= 0 && set.value == 0, "sections: cannot create the objects");
  }

  Task work(Process& process, int /*seat*/) override {
    const sysv::Result attached = co_await process.call(attach(id_));
    if (attached.value < 0) co_return unexpected(process, "sections: shmat", attached);
    while (carries_on()) {
      co_await think(process);
      for (int left = random_.one_of({1, 1, 6}); left > 0 && !gone(); --left)
        co_await pass(process, attached.segment);
      if (random_.percent(ordinary_)) co_await look(process, attached.segment);
    }
  }

  Task release(Process& /*process*/) override { co_return; }

  Task audit(Process& process) override {
    const sysv::Result attached = co_await process.call(attach(id_));
    if (attached.value < 0) co_return unexpected(process, "sections: shmat", attached);
    co_await look(process, attached.segment);
    // Every permit must come back. The run fails if this never ends.
    const sysv::Result removed = co_await process.call(control(sysv::Kind::Set, set_, IPC_RMID));
    if (removed.value != 0) unexpected(process, "sections: IPC_RMID", removed);
  }

 private:
  // A plain lock stays held if its holder dies, so every lock has a time limit.
  Task pass(Process& process, SegmentInfo segment) {
    const Ops lock = excludes_ ? Ops{op(0, 0), op(0, 1, flags_)} : Ops{op(0, -1, flags_)};
    const Interruption limit{random_.spread(1ms, 2s), EAGAIN};
    const uint64_t least = reached_;
    const int32_t fatal_bits = random_.percent(ordinary_) ? 1 : 0;
    ++begun_;
    sysv::Result result;
    if (random_.percent(ordinary_)) {
      result = co_await process.call(operate(set_, lock), limit);
    } else {
      result = co_await process.lock(operate(set_, lock), pages::count_twice(segment.id, fatal_bits), limit);
    }
    if (result.value == -EAGAIN) {
      --begun_;
    } else if (result.value != 0) {
      unexpected(process, "sections: a lock", result);
    } else if (result.ran_section) {
      const auto& found = process.section_registers().general;
      draw(process, found[0], least);
      sim_.require(found[0] - found[1] <= torn_, "sections: {} found counters of {} and {}", process.name(),
                   found[0], found[1]);
    } else {
      co_await hold(process, segment, least);
      result = co_await process.call(operate(set_, op(0, excludes_ ? -1 : 1, flags_)));
      if (result.value != 0) unexpected(process, "sections: an unlock", result);
    }
  }

  Task hold(Process& process, SegmentInfo segment, uint64_t least) {
    const char* seen = co_await process.touch(segment, 0, Access::Read);
    if (seen == nullptr) co_return;
    const uint64_t before = word_at(seen);
    co_await process.sleep(random_.spread(10us, 20ms));
    char* first = co_await process.touch(segment, 0, Access::Write);
    if (first == nullptr) co_return;
    sim_.require(word_at(first) == before || cluster_.audit().objects_lost(),
                 "sections: a counter changed while {} held its lock", process.name());
    draw(process, add_one(first), least);
    ++torn_;
    char* second = co_await process.touch(segment, 1, Access::Write);
    if (second == nullptr) co_return;
    add_one(second);
    --torn_;
  }

  Task look(Process& process, SegmentInfo segment) {
    const sysv::Result result = co_await process.call(control(sysv::Kind::Set, set_, GETPID));
    if (result.value < 0) co_return unexpected(process, "sections: GETPID", result);
    const uint64_t least = reached_;
    const char* bytes = co_await process.touch(segment, 0, Access::Read);
    sim_.require(bytes == nullptr || (word_at(bytes) >= least && word_at(bytes) <= begun_),
                 "sections: {} read a counter that was never so", process.name());
  }

  void draw(const Process& process, uint64_t found, uint64_t least) {
    sim_.require(found >= least && found < begun_ && drawn_.insert(found).second,
                 "sections: {} drew {} from a counter that was at least {} and under {}", process.name(),
                 found, least, begun_);
    reached_ = std::max(reached_, found + 1);
  }

  static uint64_t word_at(const char* bytes) {
    uint64_t word = 0;
    std::memcpy(&word, bytes, sizeof(word));
    return word;
  }

  static uint64_t add_one(char* bytes) {
    const uint64_t next = word_at(bytes) + 1;
    std::memcpy(bytes, &next, sizeof(next));
    return next - 1;
  }

  const int flags_;
  const bool excludes_;
  const int ordinary_;  // percent
  int32_t id_ = 0;
  int32_t set_ = 0;
  uint64_t begun_ = 0;
  uint64_t reached_ = 0;
  uint64_t torn_ = 0;  // holders that have added to the first counter alone
  std::set<uint64_t> drawn_;
};

}  // namespace

std::unique_ptr<Workload> make_section_workload(Cluster& cluster, const Tempo& tempo) {
  return std::make_unique<SectionWorkload>(cluster, tempo);
}

}  // namespace keyspan::sim
