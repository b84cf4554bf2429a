#include "differential/generate.h"

#include <sys/msg.h>
#include <sys/shm.h>

#include <climits>
#include <initializer_list>
#include <random>

namespace differential {
namespace {

constexpr size_t kScriptLength = 400;

class Generator {
 public:
  explicit Generator(uint64_t seed) : random_(seed) {
    // A script dwells on few objects and leaves some actions out, which reaches deeper states than an even
    // mix does.
    kinds_ = pick<std::vector<Kind>>({{Kind::kSet},
                                      {Kind::kSet},
                                      {Kind::kQueue},
                                      {Kind::kQueue},
                                      {Kind::kSegment},
                                      {Kind::kSet, Kind::kQueue, Kind::kSegment}});
    variables_ = 1 + below(kVariables);
    semaphores_ = 1 + below(kMaxSemaphores);
    odd_percent_ = pick({0, 2, 10});
    for (Kind kind : kinds_) add_actions(kind);
    add(Action::kExit, 2);
    add(Action::kSignal, 4);
    add(Action::kBecome, pick({0, 4}));
    add(Action::kFork, 2);
    add(Action::kExec, pick({0, 0, 0, 1}));
  }

  Script script() {
    Script script;
    for_each_variable([&](Step step) {
      step.action = Action::kGet;
      step.key = step.variable + 1;
      step.size = step.kind == Kind::kSet ? semaphores_ : 9000;
      step.flags = IPC_CREAT | 0666;
      script.push_back(step);
    });
    while (script.size() < kScriptLength) {
      Step step = menu_[below(menu_.size())];
      step.actor = below(kActors);
      step.variable = below(variables_);
      step.view = below(kViews);
      fill(step);
      if (step.action == Action::kFork) {
        script.push_back({.action = Action::kExit, .actor = (step.actor + kNodes) % kActors});
      }
      script.push_back(step);
      if (step.action == Action::kRemove && percent(90)) script.push_back(replacement(step));
    }
    for (int actor = 0; actor < kActors; actor++) script.push_back({.action = Action::kExit, .actor = actor});
    for_each_variable([&](Step step) {
      script.push_back(step);
      step.action = Action::kGetAll;
      if (step.kind == Kind::kSet) script.push_back(step);
    });
    return script;
  }

 private:
  int below(size_t bound) { return static_cast<int>(random_() % bound); }
  bool percent(int chance) { return below(100) < chance; }
  bool odd() { return percent(odd_percent_); }
  int flag(int bits, int chance) { return percent(chance) ? bits : 0; }

  template <typename T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

  template <typename Visit>
  void for_each_variable(Visit visit) {
    for (Kind kind : kinds_) {
      for (int variable = 0; variable < variables_; variable++)
        visit(Step{.kind = kind, .variable = variable});
    }
  }

  void add(Action action, int weight, Kind kind = Kind::kSet) {
    menu_.insert(menu_.end(), weight, Step{.action = action, .kind = kind});
  }

  void add_actions(Kind kind) {
    add(Action::kGet, 3, kind);
    add(Action::kStat, 12, kind);
    add(Action::kSetOwner, pick({0, 3}), kind);
    add(Action::kRemove, pick({0, 1}), kind);
    if (kind == Kind::kSet) {
      add(Action::kSemop, 50, kind);
      add(Action::kControl, 25, kind);
      add(Action::kGetAll, 8, kind);
      add(Action::kSetAll, pick({0, 3}), kind);
      add(Action::kStopAndContinue, pick({0, 1}));
    } else if (kind == Kind::kQueue) {
      add(Action::kSend, pick({30, 50}), kind);
      add(Action::kReceive, 40, kind);
      add(Action::kControl, 1, kind);
    } else {
      for (Action action : {Action::kAttach, Action::kLoad, Action::kStore}) add(action, 20, kind);
      add(Action::kDetach, 12, kind);
      add(Action::kControl, 3, kind);
    }
  }

  int user() { return pick({0, 0, 61001, 61002}); }
  int mode() { return percent(70) ? 0666 : below(01000); }
  int semaphore() { return odd() ? pick({kMaxSemaphores, 32767}) : below(semaphores_); }
  int semaphore_value() { return odd() ? pick({32766, 32767, 32768}) : below(3); }

  Step replacement(const Step& removal) {
    Step step = {.action = Action::kGet, .actor = below(kActors), .kind = removal.kind};
    step.variable = removal.variable;
    fill(step);
    step.flags |= IPC_CREAT;
    return step;
  }

  void fill_get(Step& step) {
    step.key = percent(70) ? step.variable + 1 : below(4);
    step.flags = flag(IPC_CREAT, 70);
    step.flags |= flag(IPC_EXCL, 20);
    step.flags |= mode();
    if (step.kind == Kind::kSet) step.size = odd() ? pick({-1, 0, 1, kMaxSemaphores, 32001}) : semaphores_;
    if (step.kind == Kind::kSegment) step.size = pick({0, 1, 4096, 9000, 9001});
  }

  void fill_control(Step& step) {
    step.command = 99;
    if (odd() || step.kind == Kind::kQueue) return;
    if (step.kind == Kind::kSegment) {
      step.command = pick({SHM_LOCK, SHM_UNLOCK});
      return;
    }
    step.command = pick({GETVAL, GETPID, GETPID, GETNCNT, GETNCNT, GETZCNT, SETVAL});
    step.number = odd() ? -1 : semaphore();
    if (step.command == SETVAL) step.value = odd() ? -1 : semaphore_value();
  }

  void fill_semop(Step& step) {
    step.size = odd() ? pick({0, 501}) : pick({1, 1, 1, 2, 2, 3, 4});
    for (sembuf& operation : step.operations) {
      operation.sem_num = semaphore();
      operation.sem_op = odd() ? pick({32767, -32767, -32768, 20000}) : pick({-2, -1, -1, -1, 0, 1, 1, 1, 2});
      operation.sem_flg = flag(SEM_UNDO, 35);
      operation.sem_flg |= flag(IPC_NOWAIT, 25);
    }
    if (percent(20)) step.timeout = pick({Timeout::kNull, Timeout::kLong, Timeout::kZero, Timeout::kShort});
    if (odd()) step.timeout = Timeout::kInvalid;
  }

  void fill_message(Step& step) {
    step.flags = flag(IPC_NOWAIT, 45);
    if (step.action == Action::kSend) {
      step.value = odd() ? pick({0L, -1L, LONG_MAX}) : 1 + below(4);
      step.size = odd() ? pick({-1, 8193}) : pick({0, 1, 5, 20, 20, 300, 5000, 8192});
      return;
    }
    step.value = odd() ? pick({LONG_MIN, LONG_MAX}) : pick({0, 0, 1, 2, 3, 4, -1, -2, -3});
    step.size = odd() ? pick({-1L, LONG_MAX}) : pick({0, 5, 300, 8192, 8192, 8192, 8192});
    step.flags |= flag(MSG_NOERROR, 30);
    step.flags |= flag(MSG_EXCEPT, 15);
    step.flags |= flag(MSG_COPY, 6);
  }

  void fill(Step& step) {
    switch (step.action) {
      case Action::kGet:
        return fill_get(step);
      case Action::kControl:
        return fill_control(step);
      case Action::kAttach:
        step.flags = odd() ? pick({SHM_EXEC, SHM_REMAP, SHM_RND}) : flag(SHM_RDONLY, 25);
        step.number = step.flags != SHM_REMAP && percent(15) ? 1 : 0;  // at an address that is taken
        return;
      case Action::kLoad:
      case Action::kStore:
        step.size = pick({0, 4095, 4096, 12287});
        step.value = 1 + below(255);
        return;
      case Action::kBecome:
        step.user = user();
        step.group = user();
        return;
      case Action::kSetOwner:
        step.user = odd() ? -1 : user();
        step.group = odd() ? -1 : user();
        step.flags = odd() ? 07777 : mode();
        step.size = odd() ? pick({0L, 16385L, (1L << 32) + 40}) : pick({3, 40, 400, 9000, 16384});
        break;
      case Action::kSemop:
        fill_semop(step);
        break;
      case Action::kSetAll:
        for (unsigned short& value : step.values) value = semaphore_value();
        break;
      case Action::kSend:
      case Action::kReceive:
        fill_message(step);
        break;
      case Action::kStat:
      case Action::kGetAll:
        break;
      default:
        return;
    }
    step.null_pointer = odd();
  }

  std::mt19937_64 random_;
  std::vector<Kind> kinds_;
  int variables_;
  int semaphores_;
  int odd_percent_;  // How often an argument is bad or extreme.
  Script menu_;
};

}  // namespace

Script generate(uint64_t seed) { return Generator(seed).script(); }

}  // namespace differential
