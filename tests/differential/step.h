// Scripts: sequences of calls and process events. Any subsequence of a script is a script too.
#pragma once

#include <sys/sem.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace differential {

constexpr int kNodes = 3;
constexpr int kActors = 2 * kNodes;  // Actor i lives on node i % kNodes.
constexpr int kVariables = 2;        // Of each kind; each holds the id that a *get call last gave it.
constexpr int kViews = 2;            // An actor's variables for attached addresses.
constexpr int kMaxSemaphores = 4;

enum class Kind { kSet, kQueue, kSegment };
constexpr int kKinds = 3;

enum class Action {
  kGet,
  kStat,
  kSetOwner,
  kRemove,
  kControl,  // A command that takes or yields one number.
  kSemop,
  kGetAll,
  kSetAll,
  kSend,
  kReceive,
  kAttach,
  kDetach,
  kLoad,
  kStore,
  kBecome,
  kExec,
  kFork,  // Starts the other actor of the same node, if that one is not alive.
  kExit,  // SIGKILL if it is asleep.
  kSignal,
  kStopAndContinue,
  // For hosts only.
  kWatch,     // Opens the pipe that an actor holds until its exit or exec.
  kAwaitEnd,  // Reads that pipe to its end.
};
constexpr std::array<std::string_view, 20> kActionNames = {
    "get",   "stat",  "set",  "remove", "control", "semop", "getall", "setall", "msgsnd", "msgrcv",
    "shmat", "shmdt", "load", "store",  "become",  "exec",  "fork",   "exit",   "signal", "stop"};

enum class Timeout { kAbsent, kNull, kLong, kZero, kShort, kInvalid };

// Each action reads the fields that describe() prints for it.
struct Step {
  Action action = Action::kStat;
  int actor = 0;
  Kind kind = Kind::kSet;
  int variable = 0;
  int view = 0;
  int key = 0;  // 0 is IPC_PRIVATE; others are offsets from a base that each world has.
  int flags = 0;
  int command = 0;
  int number = 0;
  int user = 0;
  int group = 0;
  int64_t size = 0;
  int64_t value = 0;
  Timeout timeout = Timeout::kAbsent;
  std::array<sembuf, 4> operations{};
  std::array<unsigned short, kMaxSemaphores> values{};
  bool null_pointer = false;
};

using Script = std::vector<Step>;

// Whether the call could sleep until another step wakes it.
bool may_sleep(const Step& step);
bool is_system_v_call(const Step& step);
std::string describe(const Step& step);

}  // namespace differential
