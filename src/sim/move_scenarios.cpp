// A forked child's attachment, as the child moves between nodes; see sysv::kTwinAttach.

#include <sys/shm.h>

#include "sim/runs.h"
#include "sim/stage.h"
#include "sysv/objects/segment.h"

namespace keyspan::sim {
namespace {

void moving_child_counts_once(Simulation& sim) {
  Stage s(sim);
  Process& master = s.stranger();
  Process& child = s.stranger();
  Process& copy = s.stranger().programs().spawn(child.pid());
  const auto id =
      static_cast<int32_t>(s.call(master, get(sysv::Kind::Segment, IPC_PRIVATE, 4096, 0600)).value);
  const auto expect_count = [&](uint64_t count) {
    const uint64_t shown = attachments_of(s.call(master, sysv::Control{sysv::Kind::Segment, id, IPC_STAT}));
    sim.require(shown == count, "moves: shm_nattch is {}, not {}", shown, count);
  };
  const auto end = [&](Process& process, bool by_crash) {
    by_crash ? void(s.faults.crash(machine_of(process))) : process.kill();
    if (by_crash) s.await([&] { return s.is_expelled(process); });
    sim.run_for(2s);
  };
  for (Process* each : {&master, &child}) s.expect(s.call(*each, attach(id)).value >= 0);
  const Stage::Answer twin = s.begin(copy, sysv::Attach{id, sysv::kTwinAttach, true});
  if (sim.random().one_of({true, false})) s.faults.crash(sim.random().one_of({s.head(), s.tail()}));
  expect_count(2);
  s.expect(s.finish(twin).value >= 0);
  expect_count(2);

  // An exec commits the move. A child that is lost with its node leaves a copy that will never run.
  const bool child_is_first = sim.random().one_of({true, false});
  const bool by_crash = sim.random().one_of({true, false});
  end(child_is_first ? child : copy, by_crash);
  expect_count(child_is_first && by_crash ? 1 : 2);
  end(child_is_first ? copy : child, sim.random().one_of({true, false}));
  expect_count(1);
}

}  // namespace

std::vector<Scenario> move_scenarios() { return {{"moving-child-counts-once", moving_child_counts_once}}; }

}  // namespace keyspan::sim
