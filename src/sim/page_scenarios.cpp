// Races between page rights and the failure of their holders.

#include "sim/runs.h"
#include "sim/stage.h"

namespace keyspan::sim {
namespace {

// The reader's mapping outlives its agent's attention. A short stall costs it nothing.
void write_waits_for_a_stalled_reader(Simulation& sim) {
  Stage s(sim);
  Process &reader = s.stranger(), &writer = s.stranger();
  const SegmentInfo segment = s.share({&reader, &writer});
  s.expect(s.load(reader, segment) == 0);
  const Duration stall = sim.random().between(1s, 5s);
  const Instant resumes = sim.now() + stall;
  sim.after(stall, s.faults.stall_agent(machine_of(reader)));
  s.store(writer, segment, 1);
  s.expect(sim.now() >= resumes || (s.is_expelled(reader) && !reader.can_act()));
  s.await([&] { return reader.can_act() || !reader.alive(); });
  s.expect(reader.alive() ? s.load(reader, segment) == 1 : stall > 2s);
}

void lost_page_is_handed_back(Simulation& sim) {
  Stage s(sim);
  Process &writer = s.stranger(), &reader = s.stranger();
  const SegmentInfo segment = s.share({&writer, &reader});
  s.store(writer, segment, 1);
  const Action heal = s.faults.isolate({machine_of(writer)});
  s.expect(s.load(reader, segment) == -1);
  heal();
  s.await([&] { return s.cluster.calm_for(1s); });
  s.expect(s.load(reader, segment) == 1);
}

void access_waits_out_a_short_cut(Simulation& sim) {
  Stage s(sim);
  Process &writer = s.stranger(), &reader = s.stranger();
  const SegmentInfo segment = s.share({&writer, &reader});
  s.store(writer, segment, 1);
  sim.after(sim.random().between(5s, 20s), s.faults.isolate({machine_of(writer)}));
  s.expect(s.load(reader, segment) == 1);
  s.expect(s.is_expelled(writer));
}

void access_waits_for_no_restarted_holder(Simulation& sim) {
  Stage s(sim);
  Process &writer = s.stranger(), &reader = s.stranger();
  const SegmentInfo segment = s.share({&writer, &reader});
  s.store(writer, segment, 1);
  const Instant began = sim.now();
  sim.after(1s, s.faults.crash(machine_of(writer)));
  s.expect(s.load(reader, segment) == -1);
  s.expect(sim.now() < began + 15s);
}

void cleared_page_is_not_handed_back(Simulation& sim) {
  Stage s(sim);
  Process &writer = s.stranger(), &reader = s.stranger();
  const SegmentInfo segment = s.share({&writer, &reader});
  s.store(writer, segment, 1);
  const Action heal = s.faults.isolate({machine_of(writer)});
  s.expect(s.load(reader, segment) == -1);
  std::optional<uint64_t> cleared;
  s.cluster.agent(machine_of(reader))
      ->node()
      .cache()
      .recover(segment.id, pages::Remedy::Zeros,
               [&](const pages::Report& report) { cleared = report.lost_pages; });
  s.await([&] { return cleared.has_value(); });
  s.expect(cleared == 1);
  heal();
  s.await([&] { return s.cluster.calm_for(1s); });
  s.expect(s.load(reader, segment) == 0);
}

void idle_writer_loses_nothing(Simulation& sim) {
  Stage s(sim);
  Process &writer = s.stranger(), &reader = s.stranger();
  const SegmentInfo segment = s.share({&writer, &reader});
  s.store(writer, segment, 1);
  sim.run_for(200ms);
  s.faults.crash(machine_of(writer));
  s.expect(s.load(reader, segment) == 1);
}

// The holder is slow, but not for long enough that anybody suspects the dead node.
void dead_waiter_is_passed_over(Simulation& sim) {
  Stage s(sim);
  Process &holder = s.stranger(), &dead = s.stranger(), &next = s.stranger();
  const SegmentInfo segment = s.share({&holder, &dead, &next});
  s.store(holder, segment, 1);
  sim.after(100ms, s.faults.stall_agent(machine_of(holder)));
  dead.touch(segment, 0, pages::Access::Write).then([](const char*) {});
  sim.run_for(20ms);
  s.faults.crash(machine_of(dead));
  s.store(next, segment, 2);
  s.expect(!s.is_expelled(dead));
  s.await([&] { return s.is_expelled(dead); });
  s.expect(s.load(holder, segment) == 2);
}

void waiter_that_was_passed_over_is_served(Simulation& sim) {
  Stage s(sim);
  Process &holder = s.stranger(), &slow = s.stranger(), &next = s.stranger();
  const SegmentInfo segment = s.share({&holder, &slow, &next});
  s.store(holder, segment, 1);
  sim.after(100ms, s.faults.stall_agent(machine_of(holder)));
  std::optional<int> found;
  slow.touch(segment, 0, pages::Access::Write).then([&](const char* bytes) { found = *bytes; });
  sim.run_for(20ms);
  const Action resume = s.faults.stall_agent(machine_of(slow));
  s.store(next, segment, 2);
  resume();
  s.await([&] { return found.has_value(); });
  s.expect(found == 2);
}

void released_work_is_never_lost(Simulation& sim) {
  Stage s(sim);
  Process &writer = s.stranger(), &reader = s.stranger();
  const SegmentInfo segment = s.share({&writer, &reader});
  const int32_t queue = s.make_queue(reader);
  const Stage::Answer answer = s.begin_to_sleep(reader, receive(queue, 0));
  s.store(writer, segment, 1);
  s.begin(writer, send(queue, 1, "done"));
  s.finish(answer);
  s.faults.crash(machine_of(writer));
  s.expect(s.load(reader, segment) == 1);
}

void lost_shard_never_reads_as_zeros(Simulation& sim) {
  Stage s(sim);
  Process &writer = s.stranger(), &reader = s.stranger();
  const SegmentInfo segment = s.share({&writer, &reader});
  s.store(writer, segment, 1);
  sim.run_for(1s);
  const Chain chain = s.cluster.map().shards.back().chain;
  for (NodeId id : chain) sim.after(1s, s.faults.crash(s.cluster.audit().agent(id).machine()));
  s.expect(s.load(reader, segment) == -1);
  s.cluster.tell_council({machine_of(reader)}, [](council::Participant& council) { council.accept_loss(); });
  s.await([&] { return s.cluster.calm_for(1s); });
  s.expect(s.load(reader, segment) == -1);
}

// The last user's request is slow, and its end is not.
void free_overtakes_a_request(Simulation& sim) {
  Stage s(sim);
  Process& user = s.stranger();
  const auto id = static_cast<int32_t>(s.call(user, get(sysv::Kind::Segment, IPC_PRIVATE, 1, kCreate)).value);
  const SegmentInfo segment = s.call(user, attach(id)).segment;
  s.expect(s.call(user, control(sysv::Kind::Segment, id, IPC_RMID)).value == 0);
  s.expect(s.load(user, segment) == 0);
  const int machine = machine_of(user);
  const int home = s.cluster.audit().agent(s.cluster.map().shards.back().chain.front()).machine();
  sim.after(sim.random().between(20ms, 100ms), s.faults.cut({machine}, {home}, false));
  user.touch(segment, 0, pages::Access::Write).then([](const char*) {});
  sim.run_for(2ms);
  user.kill();
  s.await([&] { return s.cluster.calm_for(1s); });
  s.expect(s.cluster.agent(machine)->node().cache().stats().resident_pages == 0);
}

}  // namespace

std::vector<Scenario> page_scenarios() {
  return {
      {"write-waits-for-a-stalled-reader", write_waits_for_a_stalled_reader},
      {"lost-page-is-handed-back", lost_page_is_handed_back},
      {"access-waits-out-a-short-cut", access_waits_out_a_short_cut},
      {"access-waits-for-no-restarted-holder", access_waits_for_no_restarted_holder},
      {"cleared-page-is-not-handed-back", cleared_page_is_not_handed_back},
      {"idle-writer-loses-nothing", idle_writer_loses_nothing},
      {"dead-waiter-is-passed-over", dead_waiter_is_passed_over},
      {"waiter-that-was-passed-over-is-served", waiter_that_was_passed_over_is_served},
      {"released-work-is-never-lost", released_work_is_never_lost},
      {"free-overtakes-a-request", free_overtakes_a_request},
      {"lost-shard-never-reads-as-zeros", lost_shard_never_reads_as_zeros},
  };
}

}  // namespace keyspan::sim
