#pragma once

#include <cstring>

#include "sim/stage.h"

namespace keyspan::sim {

inline constexpr Duration kJobHop = 1ms;
inline constexpr pages::PageIndex kJobPages = 4096;
inline constexpr int kWarmUp = 30;  // rounds
inline constexpr int kRounds = 40;

// Programs that run by themselves on one segment, across hops of a fixed length.
class Job : public Stage {
 public:
  explicit Job(Simulation& sim, pages::PageIndex size = kJobPages)
      : Stage(sim, Blueprint{.machines = 10,
                             .settings = {.object_shards = 16, .page_shards = 16},
                             .weather = {.delay = kJobHop, .jitter = 1us}}),
        owner(spawn(0)),
        id_(static_cast<int32_t>(
            call(owner, get(sysv::Kind::Segment, IPC_PRIVATE, size * pages::kPageSize, kCreate)).value)),
        segment_(call(owner, attach(id_)).segment) {}

  Process& join(int machine) {
    Process& process = spawn(machine);
    call(process, attach(id_));
    return process;
  }

  // The process stays, so that its exit saves nothing.
  void start(Process& process, Process::Routine routine) {
    ++running_;
    process.run([this, routine = std::move(routine)](Process& self) { return run_and_stay(self, routine); });
  }
  void await_all() {
    await([&] { return running_ == 0; });
  }

  // Each page has one word for each writer.
  Task write(Process& process, pages::PageIndex first, pages::PageIndex end, int word, int value) {
    for (pages::PageIndex page = first; page < end; ++page) {
      char* bytes = co_await process.touch(segment_, page, pages::Access::Write);
      expect(bytes != nullptr);
      std::memcpy(bytes + word * sizeof(value), &value, sizeof(value));
    }
  }

  // SIGBUS clears `whole`, or fails the run.
  Task read(Process& process, pages::PageIndex first, pages::PageIndex end, int word, int value,
            bool* whole = nullptr) {
    for (pages::PageIndex page = first; page < end; ++page) {
      const char* bytes = co_await process.touch(segment_, page, pages::Access::Read);
      if (bytes == nullptr && whole != nullptr) {
        *whole = false;
        continue;
      }
      expect(bytes != nullptr && std::memcmp(bytes + word * sizeof(value), &value, sizeof(value)) == 0);
    }
  }

  bool survives(pages::PageIndex first, pages::PageIndex end, int value) {
    bool whole = true;
    start(join(0), [&](Process& self) { return read(self, first, end, 0, value, &whole); });
    await_all();
    return whole;
  }

  // Call it at the start of each round, and after the last.
  void clock(int round) {
    if (round == kWarmUp) began_ = sim.now();
    if (round == kWarmUp + kRounds) took_ = sim.now() - began_;
  }
  void expect_hops(double most, Duration work = {}) {
    await_all();
    const double hops = static_cast<double>((took_ / kRounds - work).count()) / kJobHop.count();
    sim.note("a round takes {:.1f} hops", hops);
    sim.require(hops <= most, "a round took {:.1f} hops, not {}", hops, most);
  }

  Process& owner;

 private:
  Task run_and_stay(Process& process, Process::Routine routine) {
    co_await routine(process);
    --running_;
    co_await process.sleep(1h);
  }

  int32_t id_;
  SegmentInfo segment_;
  int running_ = 0;
  Instant began_{};
  Duration took_{};
};

}  // namespace keyspan::sim
