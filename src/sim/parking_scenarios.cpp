// Calls whose threads are let go for a moment, or whose buffers other nodes want.

#include "sim/runs.h"
#include "sim/stage.h"

namespace keyspan::sim {
namespace {

// Two sleepers on one empty object.
struct Line {
  explicit Line(Stage& stage) : s(stage), first(s.stranger()), second(s.stranger()), waker(s.stranger()) {
    const bool is_queue = s.sim.random().percent(50);
    const int32_t id = is_queue ? s.make_queue(waker) : s.make_set(waker, 0);
    const sysv::Request take = is_queue ? receive(id, 0) : operate(id, op(0, -1));
    give = is_queue ? send(id, 1, "text") : operate(id, op(0, 1));
    firsts = s.begin_to_sleep(first, take);
    seconds = s.begin_to_sleep(second, take);
  }

  void park_first(Duration span) {
    first.thread().delay_next_return(span);
    first.signal(Signal::Ignored);
    s.await([&] { return first.thread().is_parked(); });
  }

  bool is_served(const Stage::Answer& answer) {
    return s.sim.run_until([&] { return answer->has_value(); }, 5s) && (*answer)->value >= 0;
  }

  Stage& s;
  Process &first, &second, &waker;
  sysv::Request give;
  Stage::Answer firsts, seconds;
};

void parked_sleeper_keeps_its_place(Simulation& sim) {
  Stage s(sim);
  Line line(s);
  line.park_first(sim.random().spread(50ms, 3s));
  s.begin(line.waker, line.give);
  sim.require(line.is_served(line.firsts) && !*line.seconds, "parking: a sleeper lost its place");
}

// It stops, dies, or is taken elsewhere by a handler.
void deserted_call_takes_nothing(Simulation& sim) {
  Stage s(sim);
  Line line(s);
  line.park_first(20ms);
  line.first.signal(sim.random().one_of({Signal::Stop, Signal::Stop, Signal::Fatal, Signal::Handled}));
  sim.run_for(sim.random().spread(10us, 200ms));
  s.begin(line.waker, line.give);
  sim.require(line.is_served(line.seconds), "parking: a thread that had left kept its place");
}

void frozen_sleepers_sleep_on(Simulation& sim) {
  Stage s(sim);
  Line line(s);
  const Action mend = s.faults.outage();
  s.await([&] { return !line.first.can_act() && !line.second.can_act(); });
  mend();
  s.await_health();
  sim.run_for(3s);
  s.expect(!*line.firsts && !*line.seconds);
  s.call(line.waker, line.give);
  s.expect(line.is_served(line.firsts) && !*line.seconds);
}

// The signal comes while the post is on its way, and the thread stops as soon as it is let go.
void no_call_lands_after_its_stop(Simulation& sim) {
  Stage s(sim);
  Process &poster = s.stranger(), &watchdog = s.stranger();
  const int32_t set = s.make_set(watchdog, 0);
  sim.after(100ms, s.faults.cut({machine_of(poster)}, s.cluster.except({machine_of(poster)}), false));
  const Stage::Answer answer = s.begin(poster, operate(set, op(0, 1)));
  poster.thread().delay_next_return(1s);
  poster.signal(Signal::Ignored);
  s.await([&] { return poster.thread().is_let_go(); });
  poster.signal(Signal::Stop);
  const int64_t seen = s.call(watchdog, get_value(set, 0)).value;
  sim.run_for(2s);
  sim.require(s.call(watchdog, get_value(set, 0)).value == seen,
              "parking: a stopped thread's post came late");
  poster.signal(Signal::Continue);
  s.expect(s.finish(answer).value == 0 && s.call(watchdog, get_value(set, 0)).value == 1);
}

// Another node keeps writing the page, and the claim is slow.
void inbox_stays_until_its_store(Simulation& sim) {
  Stage s(sim);
  Process &receiver = s.stranger(), &neighbour = s.stranger();
  Process& sender = s.spawn(machine_of(neighbour));
  const SegmentInfo board = s.share({&receiver, &neighbour});
  const int32_t queue = s.make_queue(sender);
  receiver.set_inbox(board);
  for (int i = 0; i < 5; ++i) {
    const Stage::Answer answer = s.begin_to_sleep(receiver, receive(queue, 0));
    sim.after(60ms, s.faults.cut({machine_of(receiver)}, {s.head(), s.tail()}, false));
    s.begin(sender, send(queue, 1, "text"));
    sim.run_for(30ms);
    s.store(neighbour, board, 1);
    s.expect(text_of(s.finish(answer)) == "text");
  }
}

}  // namespace

std::vector<Scenario> parking_scenarios() {
  return {
      {"parked-sleeper-keeps-its-place", parked_sleeper_keeps_its_place},
      {"deserted-call-takes-nothing", deserted_call_takes_nothing},
      {"frozen-sleepers-sleep-on", frozen_sleepers_sleep_on},
      {"no-call-lands-after-its-stop", no_call_lands_after_its_stop},
      {"inbox-stays-until-its-store", inbox_stays_until_its_store},
  };
}

}  // namespace keyspan::sim
