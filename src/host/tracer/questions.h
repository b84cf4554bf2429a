#pragma once

#include <sys/types.h>

#include "shim/runtime/questions.h"

namespace keyspan::tracer {

// The answer to shim::ask_tracer.
long answer_to(pid_t thread, shim::Question question, size_t index);

}  // namespace keyspan::tracer
