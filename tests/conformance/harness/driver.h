// Starts the parties of a case and carries their meetings. It makes no System V call itself.
#pragma once

#include "harness/registry.h"
#include "harness/wire.h"

// Returns a report of kind kFinished, kSkipped or kFailed. `launcher` is a shell command prefix in which
// $NODE is the party's number.
Report drive_case(const Case* entry, const char* launcher, double seconds);

double monotonic_seconds(void);
