#include "sim/stage.h"

#include <filesystem>

namespace keyspan::sim {
namespace {

Blueprint draw_blueprint(Random& random, Settings settings, int machines, int spares) {
  settings.object_shards = settings.page_shards = 1;
  return {.machines = machines,
          .spares = spares,
          .settings = settings,
          .weather = {.delay = random.spread(20us, 2ms), .jitter = random.spread(5us, 1ms)}};
}

}  // namespace

Stage::Stage(Simulation& sim, const Settings& settings, int machines, int spares)
    : Stage(sim, draw_blueprint(sim.random(), settings, machines, spares)) {}

Stage::Stage(Simulation& sim, const Blueprint& blueprint)
    : sim(sim), cluster(sim, blueprint), faults(cluster) {
  cluster.boot(100ms);
  await([&] { return cluster.calm_for(2s); });
  sim.run_for(sim.random().between(0s, 1s));
  strangers_ = cluster.except({0, 1, 2});
  for (const Placement& placement : cluster.map().shards) {
    for (NodeId id : placement.chain) std::erase(strangers_, machine_of(id));
  }
}

void Stage::start_spares() {
  for (int machine : cluster.everyone()) cluster.start(machine);
  await_health();
  sim.run_for(3s);
}

Process& Stage::stranger() {
  const int machine = sim.random().pick(strangers_);
  std::erase(strangers_, machine);
  return spawn(machine);
}

Stage::Answer Stage::begin(Process& process, sysv::Request request, Interruption interruption) {
  auto answer = std::make_shared<Answer::element_type>();
  process.call(std::move(request), interruption).then([answer](sysv::Result result) {
    *answer = std::move(result);
  });
  return answer;
}

Stage::Answer Stage::begin_to_sleep(Process& process, sysv::Request request, Where where) {
  Answer answer = begin(process, std::move(request));
  sim.run_for(100ms);
  expect(!*answer, where);
  return answer;
}

sysv::Result Stage::finish(const Answer& answer, Where where) {
  await([&] { return answer->has_value(); }, where);
  return **answer;
}

sysv::Result Stage::call(Process& process, sysv::Request request, Where where) {
  return finish(begin(process, std::move(request)), where);
}

int32_t Stage::make_set(Process& process, int value) {
  const auto id = static_cast<int32_t>(call(process, get(sysv::Kind::Set, IPC_PRIVATE, 1, kCreate)).value);
  expect(call(process, set_value(id, 0, value)).value == 0);
  return id;
}

int32_t Stage::make_queue(Process& process) {
  return static_cast<int32_t>(call(process, get(sysv::Kind::Queue, IPC_PRIVATE, 0, kCreate)).value);
}

SegmentInfo Stage::share(const std::vector<Process*>& processes) {
  const sysv::Result made = call(*processes.front(), get(sysv::Kind::Segment, IPC_PRIVATE, 1, kCreate));
  SegmentInfo segment;
  for (Process* process : processes)
    segment = call(*process, attach(static_cast<int32_t>(made.value))).segment;
  return segment;
}

void Stage::store(Process& process, const SegmentInfo& segment, char value, Where where) {
  bool done = false;
  process.touch(segment, 0, pages::Access::Write).then([&](char* bytes) {
    expect(bytes != nullptr, where);
    *bytes = value;
    done = true;
  });
  await([&] { return done; }, where);
}

int Stage::load(Process& process, const SegmentInfo& segment, Where where) {
  std::optional<int> value;
  process.touch(segment, 0, pages::Access::Read).then([&](const char* bytes) {
    value = bytes != nullptr ? *bytes : -1;
  });
  await([&] { return value.has_value(); }, where);
  return *value;
}

void Stage::expect(bool kept, Where where) const {
  sim.require(kept, "{}:{} does not hold", std::filesystem::path(where.file_name()).filename().string(),
              where.line());
}

void Stage::await(const std::function<bool()>& done, Where where) { expect(sim.run_until(done, 60s), where); }

bool Stage::is_expelled(const Process& process) const {
  return Cluster::is_expelled(process.programs(), cluster.map());
}

}  // namespace keyspan::sim
