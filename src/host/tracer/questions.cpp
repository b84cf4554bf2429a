#include "tracer/questions.h"

#include <unistd.h>

#include "cli/enter/enter.h"
#include "model/lazy_segments.h"
#include "tracer/process.h"
#include "warden/transfer.h"

namespace keyspan::tracer {
namespace {

// A runner and its tracer have their job's variables behind a shield.
std::string saves_of(pid_t process) {
  const auto value_of = [&](const std::string& name) -> std::string {
    if (process != getpid()) return variable_of(process, name);
    const char* value = getenv(name.c_str());
    return value != nullptr ? value : "";
  };
  const std::string own = value_of(kSavesVariable);
  return own.empty() ? value_of(enter::kVariableShield + std::string(kSavesVariable)) : own;
}

// A daemon has lost its forebears, but not its job's tracer.
bool inherits_strict_saves(pid_t process) {
  for (; process > 1; process = parent_of(process)) {
    if (const std::string saves = saves_of(process); !saves.empty()) return saves == "strict";
  }
  return saves_of(getpid()) == "strict";
}

long start_of(const std::string& text) {
  long bytes = 0;
  text.copy(reinterpret_cast<char*>(&bytes), sizeof(bytes) - 1);
  return bytes;
}

}  // namespace

long answer_to(pid_t thread, shim::Question question, size_t index) {
  switch (question) {
    case shim::Question::LacksOwnFilter:
      return warden::has_own_filter(thread) ? 0 : 1;
    case shim::Question::InheritsStrictSaves:
      return inherits_strict_saves(thread) ? 1 : 0;
    case shim::Question::KeepProgram:
      break;
    case shim::Question::Variable:
      if (index < std::size(shim::kAskedVariables))
        return start_of(variable_of(thread, shim::kAskedVariables[index]));
  }
  return 0;
}

}  // namespace keyspan::tracer
