#include "differential/step.h"

#include <fmt/format.h>
#include <sys/shm.h>

#include <algorithm>
#include <map>

namespace differential {
namespace {

std::string command_name(const Step& step) {
  static const std::map<int, std::string> kSetCommands = {
      {GETVAL, "GETVAL"}, {SETVAL, "SETVAL"}, {GETPID, "GETPID"}, {GETNCNT, "GETNCNT"}, {GETZCNT, "GETZCNT"}};
  if (step.kind == Kind::kSet && kSetCommands.contains(step.command)) return kSetCommands.at(step.command);
  if (step.kind == Kind::kSegment && step.command == SHM_LOCK) return "SHM_LOCK";
  if (step.kind == Kind::kSegment && step.command == SHM_UNLOCK) return "SHM_UNLOCK";
  return std::to_string(step.command);
}

std::string describe_operations(const Step& step) {
  constexpr std::array kTimeouts = {"",           " timeout=NULL",  " timeout=1h",
                                    " timeout=0", " timeout=100us", " timeout=invalid"};
  std::string text;
  for (size_t i = 0; i < std::min<size_t>(step.size, step.operations.size()); i++) {
    const sembuf& operation = step.operations[i];
    text += fmt::format(" {{{},{:+}{}{}}}", operation.sem_num, operation.sem_op,
                        operation.sem_flg & SEM_UNDO ? ",UNDO" : "",
                        operation.sem_flg & IPC_NOWAIT ? ",NOWAIT" : "");
  }
  return fmt::format("nsops={}{}{}", step.size, text, kTimeouts.at(static_cast<size_t>(step.timeout)));
}

std::string describe_arguments(const Step& step) {
  constexpr std::array kKindNames = {"set", "queue", "segment"};
  const std::string object =
      fmt::format("{}{}", kKindNames.at(static_cast<size_t>(step.kind)), step.variable);
  switch (step.action) {
    case Action::kGet:
      return fmt::format("{} key={} size={} flags={:#o}", object, step.key, step.size, step.flags);
    case Action::kSetOwner:
      return fmt::format("{} uid={} gid={} mode={:#o}{}", object, step.user, step.group, step.flags,
                         step.kind == Kind::kQueue ? fmt::format(" qbytes={}", step.size) : "");
    case Action::kControl:
      return fmt::format("{} {} semnum={} value={}", object, command_name(step), step.number, step.value);
    case Action::kSemop:
      return fmt::format("{} {}", object, describe_operations(step));
    case Action::kSetAll:
      return fmt::format("{} {}", object, fmt::join(step.values, ","));
    case Action::kSend:
    case Action::kReceive:
      return fmt::format("{} type={} size={} flags={:#o}", object, step.value, step.size, step.flags);
    case Action::kAttach:
      return fmt::format("view{} {} flags={:#o}{}", step.view, object, step.flags,
                         step.number != 0 ? " at a taken address" : "");
    case Action::kDetach:
      return fmt::format("view{}", step.view);
    case Action::kLoad:
      return fmt::format("view{}[{} % size]", step.view, step.size);
    case Action::kStore:
      return fmt::format("view{}[{} % size] value={}", step.view, step.size, step.value);
    case Action::kBecome:
      return fmt::format("euid={} egid={}", step.user, step.group);
    default:
      return is_system_v_call(step) ? object : "";
  }
}

}  // namespace

bool may_sleep(const Step& step) {
  if (step.action == Action::kSemop) return step.timeout <= Timeout::kLong;
  return (step.action == Action::kSend || step.action == Action::kReceive) && !(step.flags & IPC_NOWAIT);
}

bool is_system_v_call(const Step& step) { return step.action <= Action::kDetach; }

std::string describe(const Step& step) {
  return fmt::format("p{}: {} {}{}", step.actor, kActionNames.at(static_cast<size_t>(step.action)),
                     describe_arguments(step), step.null_pointer ? " pointer=NULL" : "");
}

}  // namespace differential
