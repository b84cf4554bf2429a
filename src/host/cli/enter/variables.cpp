// The job's variables, behind their shield.

#include <cstdlib>

#include "cli/enter/enter.h"
#include "model/lazy_segments.h"

namespace keyspan::enter {

std::string_view callers_variable(std::string_view name) {
  const char* value = getenv((kVariableShield + std::string(name)).c_str());
  return value != nullptr ? value : "";
}

void choose_strict_saves() { setenv((kVariableShield + std::string(kSavesVariable)).c_str(), "strict", 1); }

}  // namespace keyspan::enter
