// counts-calls ROW SEED: what each call on a busy object costs in the simulator. With no row, lists them.

#include <numeric>

#include "sim/stage.h"

namespace keyspan::sim {
namespace {

constexpr int kMachines = 10;
constexpr Duration kHop = 1ms;
constexpr Duration kSettling = 2500ms;  // Heads move in that time.
constexpr Duration kCounting = 500ms;

class Crowd : public Stage {
 public:
  explicit Crowd(Simulation& sim)
      : Stage(sim, Blueprint{.machines = kMachines,
                             .settings = {.object_shards = 64, .page_shards = 16},
                             .weather = {.delay = kHop, .jitter = 20us}}),
        maker_(spawn(0)) {}

  int32_t make(sysv::Kind kind, uint64_t size) {
    return static_cast<int32_t>(call(maker_, get(kind, ++last_key_, size, kCreate)).value);
  }

  int32_t make_set(const std::vector<int>& values) {
    const int32_t set = make(sysv::Kind::Set, values.size());
    for (int i = 0; i < std::ssize(values); ++i) call(maker_, set_value(set, i, values[i]));
    return set;
  }

  // Deals that many processes out to the machines. Each repeats `round`, which gets its number and the
  // round's.
  void start(int count, const std::function<Task(Process&, int, int)>& round) {
    for (int number = 0; number < count; ++number) {
      spawn(started_++ % kMachines).run([round, number](Process& self) -> Task {
        for (int turn = 0;; ++turn) co_await round(self, number, turn);
      });
    }
  }

  // Makes the call, which must succeed, and counts it under that name.
  Task ask(Process& self, const char* name, sysv::Request request, sysv::Result* answer = nullptr) {
    const Instant began = sim.now();
    sysv::Result result = co_await self.call(std::move(request));
    sim.require(result.value >= 0, "{} gave {}", name, result.value);
    count(name, began, self.last_claim() > began);
    if (answer != nullptr) *answer = std::move(result);
  }

  Task store(Process& self, const SegmentInfo& segment) {
    const Instant began = sim.now();
    char* const bytes = co_await self.touch(segment, 0, pages::Access::Write);
    sim.require(bytes != nullptr, "the page is lost");
    ++*bytes;
    count("store", began, false);
  }

  // Hops are the mean wait, queueing included. Packets are all that the cluster sent, for each call of any
  // kind.
  void report() {
    sim.run_for(kSettling);
    totals_.clear();
    const uint64_t before = packets();
    sim.run_for(kCounting);
    sim.require(!totals_.empty(), "no call ended");
    double calls = 0;
    for (const auto& [name, total] : totals_) {
      fmt::print("{0} hops {1}\n{0} offers {2}\n", name, total.hops / total.calls,
                 total.offers / total.calls);
      calls += total.calls;
    }
    fmt::print("packets {}\n", static_cast<double>(packets() - before) / calls);
  }

 private:
  struct Total {
    double calls = 0;
    double hops = 0;
    double offers = 0;  // calls whose node had to confirm that they still wait, as a claim or a save needs
  };

  void count(const char* name, Instant began, bool was_offered) {
    Total& total = totals_[name];
    total.calls += 1;
    total.hops += std::chrono::duration<double>(sim.now() - began) / kHop;
    total.offers += was_offered ? 1 : 0;
  }

  uint64_t packets() {
    const Census& census = cluster.fabric().census();
    return std::reduce(census.begin(), census.end());
  }

  Process& maker_;
  int32_t last_key_ = 0;
  int started_ = 0;
  std::map<std::string, Total> totals_;
};

// No take can block, so all run side by side.
void plentiful_set(Crowd& s) {
  const int32_t set = s.make_set({30000, 30000, 30000, 30000});
  s.start(60, [&s, set](Process& self, int number, int turn) {
    const int by = turn % 2 == 0 ? -1 : 1;
    Ops ops;
    for (int i = 0; i < 3; ++i) ops.push_back(op((number + i) % 4, by, SEM_UNDO));
    return s.ask(self, by < 0 ? "take" : "post", operate(set, ops));
  });
}

void start_lockers(Crowd& s, int lockers, int locks, int flags) {
  const int32_t set = s.make_set(std::vector(locks, 1));
  s.start(lockers, [=, &s](Process& self, int number, int turn) {
    const bool takes = turn % 2 == 0;
    return s.ask(self, takes ? "take" : "post", operate(set, op(number % locks, takes ? -1 : 1, flags)));
  });
}

void own_locks(Crowd& s) { start_lockers(s, 30, 30, SEM_UNDO); }
void one_lock(Crowd& s) { start_lockers(s, 10, 1, SEM_UNDO); }
void one_plain_lock(Crowd& s) { start_lockers(s, 10, 1, 0); }

void lock_and_page(Crowd& s) {
  const int32_t set = s.make_set({1});
  const int32_t id = s.make(sysv::Kind::Segment, 1);
  const auto segment = std::make_shared<sysv::Result>();
  s.start(10, [=, &s](Process& self, int, int turn) -> Task {
    if (turn == 0) co_await s.ask(self, "shmat", attach(id), segment.get());
    co_await s.ask(self, "take", operate(set, op(0, -1, SEM_UNDO)));
    co_await s.store(self, segment->segment);
    co_await s.ask(self, "post", operate(set, op(0, 1, SEM_UNDO)));
  });
}

// Three semaphores take turns, so that the first process can refill an idle one.
void barrier(Crowd& s) {
  static constexpr int kRanks = 30;
  const int32_t set = s.make_set({kRanks, 0, 0});
  s.start(kRanks, [&s, set](Process& self, int number, int turn) -> Task {
    if (number == 0) co_await s.ask(self, "post", operate(set, op((turn + 1) % 3, kRanks)));
    co_await s.ask(self, "take", operate(set, op(turn % 3, -1)));
    co_await s.ask(self, "zero", operate(set, op(turn % 3, 0)));
  });
}

void control_calls(Crowd& s) {
  const int32_t set = s.make_set({0});
  s.start(30, [&s, set](Process& self, int, int turn) -> Task {
    co_await s.ask(self, "semget", get(sysv::Kind::Set, 1, 0, 0));
    co_await s.ask(self, "setval", set_value(set, 0, turn % 2));
    co_await s.ask(self, "getval", get_value(set, 0));
  });
}

// Each receives what it has just sent, so none blocks.
void start_senders(Crowd& s, int types) {
  const int32_t queue = s.make(sysv::Kind::Queue, 0);
  s.start(40, [=, &s](Process& self, int number, int) -> Task {
    const std::string text(256, 'x');
    co_await s.ask(self, "msgsnd", send(queue, 1 + number % types, text));
    co_await s.ask(self, "msgrcv", receive(queue, 1 + number % types));
  });
}

void own_types(Crowd& s) { start_senders(s, 40); }
void four_types(Crowd& s) { start_senders(s, 4); }

// Clients' requests have their own numbers as types.
void start_service(Crowd& s, int servers, int clients) {
  const int32_t requests = s.make(sysv::Kind::Queue, 0);
  const int32_t replies = s.make(sysv::Kind::Queue, 0);
  s.start(servers, [=, &s](Process& self, int, int) -> Task {
    sysv::Result request;
    const std::string text = "reply";
    co_await s.ask(self, "server's msgrcv", receive(requests, 0), &request);
    co_await s.ask(self, "server's msgsnd", send(replies, type_of(request), text));
  });
  s.start(clients, [=, &s](Process& self, int number, int) -> Task {
    const std::string text = "request";
    co_await s.ask(self, "msgsnd", send(requests, 1 + number, text));
    co_await s.ask(self, "msgrcv", receive(replies, 1 + number));
  });
}

void master(Crowd& s) { start_service(s, 1, 30); }
void idle_servers(Crowd& s) { start_service(s, 20, 10); }

void full_queue(Crowd& s) {
  const int32_t queue = s.make(sysv::Kind::Queue, 0);
  s.start(1, [&s, queue](Process& self, int, int) { return s.ask(self, "msgrcv", receive(queue, 0)); });
  s.start(20, [&s, queue](Process& self, int, int) {
    return s.ask(self, "msgsnd", send(queue, 1, std::string(500, 'x')));
  });
}

int run(const std::vector<std::string>& words) {
  const std::map<std::string, void (*)(Crowd&)> rows = {
      {"plentiful-set", plentiful_set}, {"own-locks", own_locks},
      {"one-lock", one_lock},           {"one-plain-lock", one_plain_lock},
      {"lock-and-page", lock_and_page}, {"barrier", barrier},
      {"control-calls", control_calls}, {"own-types", own_types},
      {"four-types", four_types},       {"master", master},
      {"idle-servers", idle_servers},   {"full-queue", full_queue}};
  if (words.empty()) {
    for (const auto& [name, start] : rows) fmt::print("{}\n", name);
    return 0;
  }
  Simulation sim(std::stoul(words.at(1)), Verbosity::Quiet);
  Crowd crowd(sim);
  rows.at(words.front())(crowd);
  crowd.report();
  sim.pass();
}

}  // namespace
}  // namespace keyspan::sim

int main(int argc, char** argv) { return keyspan::sim::run({argv + 1, argv + argc}); }
