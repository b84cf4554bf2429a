#pragma once

#include "tracer/space.h"

namespace keyspan::tracer {

// A static program can load a library, whose ftok and stat the filter does not report. Given each call that
// it does report, this tells such a program that its next key may be this machine's own.
void doubt_key(pid_t thread, const programs::SystemCall& call, uint64_t address, Space& space);

}  // namespace keyspan::tracer
