#pragma once

// What the shim asks the tracer at moments when a program's own seccomp filter may kill it for any call but
// futex. So a question is a private wake that finds nobody, with this for its count.

#include <linux/futex.h>

#include "shim/runtime/kernel.h"

namespace keyspan::shim {

inline constexpr uint32_t kQuestionSize = 0x4b53'3f3f;

enum class Question : uint8_t {
  LacksOwnFilter,
  // Whether the nearest of the process and its forebears that was started with KEYSPAN_SAVES chose strict.
  InheritsStrictSaves,
  // The first 7 bytes of what the program was started with in one of kAskedVariables, or 0. The program
  // itself may have lost the right to read that.
  Variable,
  KeepProgram,  // see tracer::Diversions
  // A hash of the name of its Slurm job's key space, with kAmongTasks if it was started in that. 0 if it has
  // no such job, or has chosen another space.
  SideOfJob,
  HasSubreaper,   // see tracer::Subreapers
  IsTraced,       // by a debugger, or by the tracer for good
  SpreadProgram,  // gives a descriptor of keyspan-spread
  CatchUp,        // answered once the tracer has dealt with the signals that any threads have taken

  // A spread worker's runner answers these. Any other process gets 0.
  AwaitCloses,   // once the stand-in has closed all that the worker's processes have
  WillWriteFile  // of a descriptor on a local file system; 1 if the runner wants to hear of more
};

constexpr bool is_for_runner(Question question) { return question >= Question::AwaitCloses; }

inline constexpr long kAmongTasks = 1;

inline constexpr char kAskedVariables[][24] = {"KEYSPAN_SAVES", "KEYSPAN_LOCKS", "SLURM_JOB_ID",
                                               "KEYSPAN_FILES", "KEYSPAN_LOST_WAIT_MS"};

inline long ask_tracer(Question question, size_t index = 0) {
  const uint32_t word = 0;
  return persist(SYS_futex, &word, FUTEX_WAKE_PRIVATE, kQuestionSize, static_cast<long>(question), index);
}

inline bool has_own_filter() { return ask_tracer(Question::LacksOwnFilter) != 1; }

}  // namespace keyspan::shim
