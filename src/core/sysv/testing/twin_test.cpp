// Random overlapping calls must be linearizable against a naive model of one Linux machine.

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/overloaded.h"
#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

constexpr int kThreads = 6;
constexpr int kSemaphores = 4;
constexpr int kMixedSemaphores = 3;
constexpr size_t kQueueBytes = 8;

struct Exit {};
struct Intent {
  std::variant<Exit, Request> action;
  int32_t pid = 0;
  bool signalled = false;

  template <class T>
  const T* as() const {
    return action.index() == 0 ? nullptr : std::get_if<T>(&std::get<Request>(action));
  }
};
using Intents = std::array<Intent, kThreads>;

// One set and one queue, with every sleeper tried again after every change.
struct Model {
  enum class Phase : uint8_t { Idle, Called, Asleep, Ended };
  struct Progress {
    Phase phase = Phase::Idle;
    int64_t value = 0;
    std::string text;
    int blocked_at = 0;
    std::array<int, kSemaphores> adjustments{};

    auto operator<=>(const Progress&) const = default;
  };

  std::array<int, kSemaphores> values{};
  std::array<int, kSemaphores> pids{};
  std::vector<std::pair<int64_t, std::string>> messages;
  std::vector<int> sleepers;
  std::array<Progress, kThreads> threads;

  auto operator<=>(const Model&) const = default;

  bool end(int thread, int64_t value, std::string text = {}) {
    threads[thread] = {Phase::Ended, value, std::move(text), 0, threads[thread].adjustments};
    std::erase(sleepers, thread);
    return true;
  }

  bool try_semop(int thread, const Intents& intents) {
    const auto& ops = intents[thread].as<Operate>()->ops;
    auto scratch = values;
    for (size_t index = 0; index < ops.size(); ++index) {
      const SemOp& op = ops[index];
      scratch[op.number] += op.change;
      if (op.change == 0 ? scratch[op.number] == 0 : scratch[op.number] >= 0) continue;
      threads[thread].blocked_at = static_cast<int>(index);
      return (op.flags & IPC_NOWAIT) != 0 && end(thread, -EAGAIN);
    }
    values = scratch;
    for (const SemOp& op : ops) {
      pids[op.number] = intents[thread].pid;
      if ((op.flags & SEM_UNDO) != 0) threads[thread].adjustments[op.number] -= op.change;
    }
    return end(thread, 0);
  }

  void wake(const Intents& intents) {
    for (bool altering : {false, true}) {
      for (int thread : sleepers) {
        const auto* operate = intents[thread].as<Operate>();
        if (operate == nullptr) continue;
        if (std::ranges::any_of(operate->ops, [](SemOp op) { return op.change != 0; }) != altering) continue;
        if (try_semop(thread, intents)) return wake(intents);
      }
    }
  }

  bool try_receive(int thread, const Receive& receive) {
    auto best = messages.end();
    for (auto at = messages.begin(); at != messages.end(); ++at) {
      const bool except = (receive.flags & MSG_EXCEPT) != 0;
      const bool wanted = receive.type > 0 ? (at->first == receive.type) != except
                                           : receive.type == 0 || at->first <= -receive.type;
      if (wanted && (best == messages.end() || (receive.type < 0 && at->first < best->first))) best = at;
    }
    if (best == messages.end()) return (receive.flags & IPC_NOWAIT) != 0 && end(thread, -ENOMSG);
    if (std::ssize(best->second) > receive.capacity) return end(thread, -E2BIG);
    end(thread, std::ssize(best->second), best->second);
    messages.erase(best);
    return true;
  }

  bool try_send(int thread, const Intents& intents) {
    const Send& send = *intents[thread].as<Send>();
    size_t bytes = send.text.size();
    for (const auto& [type, text] : messages) bytes += text.size();
    if (bytes > kQueueBytes) return (send.flags & IPC_NOWAIT) != 0 && end(thread, -EAGAIN);
    messages.emplace_back(send.type, std::string(send.text));
    for (int other : std::vector(sleepers)) {
      if (const auto* receive = intents[other].as<Receive>()) try_receive(other, *receive);
    }
    return end(thread, 0);
  }

  bool run_control(int thread, const Control& control, const Intents& intents) {
    if (control.kind == Kind::Queue) return end(thread, std::ssize(messages));
    if (control.command == GETVAL) return end(thread, values[control.number]);
    if (control.command == GETPID) return end(thread, pids[control.number]);
    if (control.command == SETVAL) {
      values[control.number] = control.value;
      pids[control.number] = intents[thread].pid;
      for (Progress& other : threads) other.adjustments[control.number] = 0;
      return end(thread, 0);
    }
    return end(thread, std::ranges::count_if(sleepers, [&](int other) {
                 const auto* operate = intents[other].as<Operate>();
                 if (operate == nullptr) return false;
                 const SemOp& op = operate->ops[threads[other].blocked_at];
                 return op.number == control.number && (op.change == 0) == (control.command == GETZCNT);
               }));
  }

  bool run_exit(int thread, int32_t pid) {
    for (int number = 0; number < kSemaphores; ++number) {
      const int adjustment = std::exchange(threads[thread].adjustments[number], 0);
      values[number] = std::max(0, values[number] + adjustment);
      if (adjustment != 0) pids[number] = pid;
    }
    return end(thread, 0);
  }

  // Lets a call take effect. A sender without room stays as it is, since Linux only ever lets it try again.
  bool run(int thread, const Intents& intents) {
    const Intent& intent = intents[thread];
    if (intent.as<Send>() != nullptr) return try_send(thread, intents);
    const bool ended = intent.as<Operate>() != nullptr   ? try_semop(thread, intents)
                       : intent.as<Receive>() != nullptr ? try_receive(thread, *intent.as<Receive>())
                       : intent.as<Control>() != nullptr ? run_control(thread, *intent.as<Control>(), intents)
                                                         : run_exit(thread, intent.pid);
    if (!ended) {
      threads[thread].phase = Phase::Asleep;
      sleepers.push_back(thread);
    }
    wake(intents);
    return true;
  }
};

std::string to_string(const Intent& intent) {
  if (intent.action.index() == 0) return "exit";
  auto semop = [](const Operate& operate) {
    std::string text = "semop";
    for (SemOp op : operate.ops) text += fmt::format(" {{{} {:+} {:#o}}}", op.number, op.change, op.flags);
    return text;
  };
  return std::visit(Overloaded{
                        semop,
                        [](const Send& send) {
                          return fmt::format("send {} {} {:#o}", send.type, std::string(send.text),
                                             send.flags);
                        },
                        [](const Receive& take) {
                          return fmt::format("receive {} {} {:#o}", take.type, take.capacity, take.flags);
                        },
                        [](const Control& call) {
                          return fmt::format("control {} {} {}", call.command, call.number, call.value);
                        },
                        [](const auto&) { return std::string(); },
                    },
                    std::get<Request>(intent.action));
}

// Tracks every state that one machine could be in, given what the threads have seen.
class Judge {
 public:
  Intents intents;
  std::string history;  // up to the first event that one machine cannot explain

  bool consistent() const { return !states_.empty(); }

  void called(int thread) {
    note(thread, to_string(intents[thread]));
    transform([&](Model& model) {
      model.threads[thread].phase = Model::Phase::Called;
      return true;
    });
  }

  void returned(int thread, int64_t value, const std::string& text) {
    note(thread, fmt::format("= {} {}", value, text));
    explore();
    transform([&](Model& model) {
      const Model::Progress seen = model.threads[thread];
      model.threads[thread] = {.adjustments = seen.adjustments};
      return seen.phase == Model::Phase::Ended && seen.value == value && seen.text == text;
    });
  }

  // No message is in flight, so every call that has not returned must be blocked.
  void quiet() {
    note(-1, "quiet");
    explore();
    transform([&](Model& model) {
      for (int thread = 0; thread < kThreads; ++thread) {
        const Model::Phase phase = model.threads[thread].phase;
        if (phase == Model::Phase::Ended || (phase != Model::Phase::Idle && intents[thread].signalled))
          return false;
        if (phase != Model::Phase::Called) continue;
        Model next = model;
        if (next.run(thread, intents)) return false;
      }
      return true;
    });
  }

  // A call has ended without effect, and is to be made again.
  void restarted(int thread) {
    note(thread, "restarted");
    explore();
    transform([&](Model& model) {
      const Model::Progress seen = model.threads[thread];
      model.end(thread, 0);
      model.threads[thread].phase = Model::Phase::Idle;
      return seen.phase != Model::Phase::Ended || seen.value == -EINTR;
    });
  }

  void signalled(int thread) {
    note(thread, "signalled");
    explore();
    intents[thread].signalled = true;
  }

 private:
  void note(int thread, const std::string& event) {
    if (consistent()) history += fmt::format("{} {}\n", thread, event);
  }

  void transform(const std::function<bool(Model&)>& keep) {
    std::set<Model> next;
    for (Model model : states_) {
      if (keep(model)) next.insert(std::move(model));
    }
    states_ = std::move(next);
  }

  void explore() {
    std::vector<Model> open(states_.begin(), states_.end());
    while (!open.empty()) {
      const Model from = std::move(open.back());
      open.pop_back();
      for (int thread = 0; thread < kThreads; ++thread) {
        const Model::Phase phase = from.threads[thread].phase;
        if (phase != Model::Phase::Called && phase != Model::Phase::Asleep) continue;
        Model next = from;
        if (phase == Model::Phase::Asleep || !next.run(thread, intents)) {
          if (!intents[thread].signalled) continue;
          next.end(thread, -EINTR);
        }
        if (states_.insert(next).second) open.push_back(std::move(next));
      }
    }
  }

  std::set<Model> states_{Model{}};
};

// What programs do with a set. Random calls seldom make the patterns that have paths of their own.
enum class Style : uint8_t { Mixed, Locks, Barriers, Pairs };

class RandomRun {
 public:
  // With `outside`, exits and stops come often, and everyone knows of each as soon as the kernel lets it go.
  RandomRun(Kind kind, uint64_t seed, bool outside, Style style, bool parks)
      : kind_(kind),
        style_(style),
        outside_(outside),
        parks_(parks),
        cluster_(TestCluster::few_shards(1), seed) {
    cluster_.check_snapshots = seed % 8 == 0;
    one_in_ = seed % 3 == 0 ? 6 : 2;  // with fewer long calls, semaphores more often stand apart
    id_ = make(cluster_, kind, kSemaphores);
    if (kind == Kind::Queue) cluster_.call(0, resize_queue(id_, kQueueBytes));
    for (int index = 0; index < kThreads; ++index) spawn(index);
    for (int lock = 0; style == Style::Locks && lock < 2; ++lock) {
      call(0, control(kind, id_, SETVAL, lock, 1));
      cluster_.settle();
    }
  }

  testing::AssertionResult run() {
    for (int round = 0; round < 12 && judge_.consistent(); ++round) {
      for (int action = 0; action < 25; ++action) act();
      cluster_.settle();
      while (std::ranges::count(parked_, true) > 0) {
        for (int index = 0; index < kThreads; ++index) unpark(index);
        cluster_.settle();
      }
      if (parks_ && kind_ == Kind::Queue) look_at_sleepers();
      judge_.quiet();
      if (const int index = pick(kThreads); busy_[index]) stop(index);
    }
    return testing::AssertionResult(judge_.consistent()) << judge_.history;
  }

 private:
  // From now on the judge takes them to be asleep, which a program knows only if it has looked. A parked
  // receiver that nobody has seen asleep may restart, as if its signal had come before its call.
  void look_at_sleepers() {
    for (const Thread* thread : threads_)
      cluster_.node(thread->node).caller.show_asleep(thread->call, [](bool) {});
    cluster_.settle();
  }

  void stop(int index) {
    judge_.signalled(index);
    threads_[index]->running = false;
    cluster_.node(threads_[index]->node).caller.withdraw(threads_[index]->call);
  }

  void park(int index) {
    const Thread& thread = *threads_[index];
    Caller& caller = cluster_.node(thread.node).caller;
    caller.catch_up(thread.call, [this, index, &thread, &caller, call = thread.call] {
      if (thread.call != call || thread.result) return;
      parked_[index] = true;
      caller.set_parked(call, true);
    });
  }

  void unpark(int index) {
    if (std::exchange(parked_[index], false))
      cluster_.node(threads_[index]->node).caller.set_parked(threads_[index]->call, false);
  }

  int pick(int count) { return static_cast<int>(cluster_.random() % count); }

  void spawn(int index) {
    threads_[index] = &cluster_.spawn(index % 4);
    busy_[index] = false;
  }

  void act() {
    const int index = pick(kThreads);
    if (pick(2) == 0) {
      cluster_.deliver();
    } else if (!busy_[index]) {
      kind_ == Kind::Set&& pick(outside_ ? 5 : 12) == 0 ? exit(index) : call(index);
    } else if (parked_[index] && pick(3) == 0) {
      pick(3) == 0 ? stop(index) : unpark(index);
    } else if (parks_ && !parked_[index] && pick(3) == 0) {
      park(index);
    } else if (pick(outside_ ? 5 : 10) == 0) {
      judge_.signalled(index);
      cluster_.interrupt(*threads_[index], EINTR);
    }
  }

  void call(int index) { call(index, kind_ == Kind::Set ? styled_request(index) : queue_request()); }

  void call(int index, const Request& request) {
    Thread& thread = *threads_[index];
    judge_.intents[index] = {request, thread.subject.pid, false};
    judge_.called(index);
    busy_[index] = true;
    thread.observer = [this, index, &thread] {
      const Intent& intent = judge_.intents[index];
      int64_t value = thread.result->value;
      if (kind_ == Kind::Queue && intent.as<Control>() != nullptr && value == 0) {
        value = static_cast<int64_t>(read_as<msqid_ds>(thread.result->data).msg_qnum);
      }
      thread.running = true;
      if (thread.result->restarts) {
        judge_.restarted(index);
      } else {
        judge_.returned(index, value, intent.as<Receive>() != nullptr && value >= 0 ? thread.text() : "");
      }
      busy_[index] = parked_[index] = false;
    };
    cluster_.begin(thread, request);
  }

  void exit(int index) {
    judge_.intents[index] = {Exit{}, threads_[index]->subject.pid, false};
    judge_.called(index);
    busy_[index] = true;
    const auto on_seen = [this, index] {
      judge_.returned(index, 0, "");
      spawn(index);
    };
    if (outside_) return cluster_.kill(*threads_[index], on_seen);
    cluster_.exit(*threads_[index]);
    cluster_.node(threads_[index]->node).caller.when_settled(on_seen);
  }

  Request styled_request(int index) {
    if (style_ == Style::Mixed || pick(one_in_ * 4) == 0) return set_request();
    const auto op = [](int number, int change, int flags = 0) {
      return SemOp{static_cast<uint16_t>(number), static_cast<int16_t>(change), static_cast<int16_t>(flags)};
    };
    const int number = pick(2);
    if (pick(8) == 0) return control(Kind::Set, id_, pick(2) == 0 ? GETPID : GETVAL, number);
    if (style_ == Style::Barriers) {
      const int flags = pick(6) == 0 ? SEM_UNDO : 0;
      return Operate{id_, {op(number, std::array{-1, -1, -1, -1, 0, 0, 1, 3}[pick(8)], flags)}};
    }
    if (style_ == Style::Pairs) {
      if (pick(2) == 0) return Operate{id_, {op(2 * number, -1), op(2 * number + 1, pick(4) == 0 ? 1 : -1)}};
      return Operate{id_, {op(pick(kSemaphores), 1), op(pick(kSemaphores), std::array{1, 1, -1}[pick(3)])}};
    }
    const auto locks = [](SemOp each) { return each.change < 0 && (each.flags & SEM_UNDO) != 0; };
    if (const auto* last = judge_.intents[index].as<Operate>();
        last != nullptr && threads_[index]->value() == 0 && std::ranges::all_of(last->ops, locks)) {
      Operate unlock = *last;
      for (SemOp& each : unlock.ops) each.change = static_cast<int16_t>(-each.change);
      return unlock;
    }
    if (pick(8) == 0) return Operate{id_, {op(0, -1, SEM_UNDO), op(1, -1, SEM_UNDO)}};
    return Operate{id_, {op(number, -1, SEM_UNDO)}};
  }

  Request set_request() {
    if (pick(5) == 0) {
      const int command = std::array{GETVAL, GETPID, SETVAL, GETNCNT, GETZCNT}[pick(5)];
      return control(Kind::Set, id_, command, pick(kMixedSemaphores), pick(3));
    }
    Operate operate{id_, {}};
    const int undo = pick(2) == 0 ? SEM_UNDO : 0;
    for (int left = pick(one_in_) != 0 ? 1 : 1 + pick(3); left > 0; --left) {
      const int change = std::array{-2, -1, -1, -1, 0, 1, 1, 1, 2}[pick(9)];
      const int flags = undo | (pick(8) == 0 ? IPC_NOWAIT : 0);
      operate.ops.push_back({static_cast<uint16_t>(pick(kMixedSemaphores)), static_cast<int16_t>(change),
                             static_cast<int16_t>(flags)});
    }
    // Linux tries a wait for several zeros at fewer moments than this model does.
    if (std::ranges::all_of(operate.ops, [](SemOp op) { return op.change == 0; })) operate.ops.resize(1);
    return operate;
  }

  Request queue_request() {
    const int flags = pick(4) == 0 ? IPC_NOWAIT : 0;
    if (pick(12) == 0) return control(Kind::Queue, id_, IPC_STAT);
    if (pick(2) == 0)
      return Receive{id_, pick(7) - 3, pick(6) == 0 ? 2 : 9, flags | (pick(5) == 0 ? MSG_EXCEPT : 0)};
    return Send{id_, 1 + pick(3), Bytes(std::string(1 + pick(4), static_cast<char>('A' + sent_++ % 58))),
                flags};
  }

  Kind kind_;
  Style style_;
  bool outside_;
  bool parks_;
  TestCluster cluster_;
  int32_t id_ = 0;
  Judge judge_;
  std::array<Thread*, kThreads> threads_{};
  std::array<bool, kThreads> busy_{};
  std::array<bool, kThreads> parked_{};
  int sent_ = 0;
  int one_in_ = 0;
};

// --gtest_repeat with --gtest_shuffle draws fresh seeds.
void compare_with_model(Kind kind, bool outside = false, Style style = Style::Mixed, bool parks = false) {
  checks_every_step = true;
  const absl::Cleanup stop_checking = [] { checks_every_step = false; };
  const uint64_t first =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * 1000ULL : 0;
  const int runs = style == Style::Mixed && !parks ? 1000 : 200;
  for (uint64_t seed = first; seed < first + runs; ++seed) {
    RandomRun run(kind, seed, outside, style, parks);
    EXPECT_TRUE(run.run()) << "seed " << seed;
  }
}

TEST(Twin, SetsActLikeOneMachine) { compare_with_model(Kind::Set); }
TEST(Twin, SetsActLikeOneMachineWhenNewsTakesOtherRoutes) { compare_with_model(Kind::Set, true); }
TEST(Twin, LocksActLikeOneMachine) { compare_with_model(Kind::Set, false, Style::Locks); }
TEST(Twin, LocksDoWhenNewsTakesOtherRoutes) { compare_with_model(Kind::Set, true, Style::Locks); }
TEST(Twin, BarriersActLikeOneMachine) { compare_with_model(Kind::Set, false, Style::Barriers); }
TEST(Twin, BarriersDoWhenNewsTakesOtherRoutes) { compare_with_model(Kind::Set, true, Style::Barriers); }
TEST(Twin, PairsActLikeOneMachine) { compare_with_model(Kind::Set, false, Style::Pairs); }
TEST(Twin, QueuesActLikeOneMachine) { compare_with_model(Kind::Queue); }

TEST(Twin, ParkingChangesNothing) {
  for (const Style style : {Style::Mixed, Style::Locks}) compare_with_model(Kind::Set, false, style, true);
  compare_with_model(Kind::Queue, false, Style::Mixed, true);
}

}  // namespace
}  // namespace keyspan::sysv
