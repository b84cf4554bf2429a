#include "shim/ipc/slurm_jobs.h"

#include <atomic>
#include <cstdlib>

#include "shim/files/sightings.h"
#include "shim/ipc/calls.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/questions.h"

namespace keyspan::shim {
namespace {

using programs::SystemCall;

constexpr long kUnknown = -1;

// As Question::SideOfJob gives it.
long own_side() {
  static constinit std::atomic<long> side = kUnknown;
  if (side == kUnknown)
    side = getenv("SLURM_JOB_ID") == nullptr ? 0 : std::max(ask_tracer(Question::SideOfJob), 0L);
  return side;
}

// The call that controls a get's object stands for its kind.
long kind_of(const SystemCall& get) {
  if (get.number == SYS_semget) return SYS_semctl;
  return get.number == SYS_msgget ? SYS_msgctl : SYS_shmctl;
}

long control(long kind, long id, int command, void* status = nullptr) {
  const auto buffer = reinterpret_cast<long>(status);
  return perform(kind == SYS_semctl ? SystemCall{kind, {id, 0, command, buffer}}
                                    : SystemCall{kind, {id, command, buffer}});
}

// Sets the memo unless `value` is 0. Gives its value, or 0.
long note(uint64_t name, uint64_t value = 0) {
  constexpr uint64_t kAnyone = 1;
  return std::max(ask_in_any_space({name, value, kAnyone}), 0L) & sysv::Memo::kValueMask;
}

uint64_t name_of_key(long side, long kind, key_t key) {
  return sysv::digest(sysv::Topic::JobsKey, side, kind, key);
}

uint64_t name_of_removal(long side, long kind, int id) {
  return sysv::digest(sysv::Topic::JobRemoved, side | kAmongTasks, kind, id);
}

[[gnu::noinline]] bool is_in_own_space(long kind, int id) {
  std::byte status[programs::kLargestStatus];
  return control(kind, id, IPC_STAT, status) != -EINVAL;
}

}  // namespace

void review_jobs_get(const SystemCall& get, long id, bool has_created) {
  const auto key = static_cast<key_t>(get.arguments[0]);
  if (key == IPC_PRIVATE || (id < 0 && id != -ENOENT)) return;
  const long side = own_side();
  // What a task finds, one of the job's tasks has created.
  if (side == 0 || ((side & kAmongTasks) != 0 && id >= 0 && !has_created)) return;
  const long kind = kind_of(get);
  if (id >= 0) note(name_of_key(side, kind, key), id + 1);
  const auto other = static_cast<int>(note(name_of_key(side ^ kAmongTasks, kind, key)) - 1);
  if (other < 0 || note(name_of_removal(side, kind, other)) != 0 || is_in_own_space(kind, other)) return;
  if (has_created) control(kind, id, IPC_RMID);
  die("this key is refused: the Slurm job uses it both in its tasks' key space and outside that. Under "
      "salloc, "
      "remove the job's objects with ipcrm, run `export KEYSPAN_SPACE=slurm:$SLURM_JOB_ID`, and start each "
      "program with `keyspan run`");
}

void note_jobs_control(const SystemCall& control) {
  if (static_cast<int>(control.arguments[control.number == SYS_semctl ? 2 : 1]) != IPC_RMID) return;
  if (const long side = own_side())
    note(name_of_removal(side, control.number, static_cast<int>(control.arguments[0])), 1);
}

}  // namespace keyspan::shim
