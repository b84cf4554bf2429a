#pragma once

// Keeps a Slurm job from using one key in two key spaces. Its tasks are in the job's own space. But salloc's
// command is no task, and if that starts inside Keyspan, or before the space exists, it stays where it was.
//
// So each of the two sides notes the objects that it gets, and those that it removes, where the other can see
// that. Each notes before it looks, so whichever comes second finds the other's object, and is ended. A job
// whose sides use different keys, or the same ones in turn, goes on.

#include "abi/marshal.h"

namespace keyspan::shim {

// After a get that has given `id`, or -errno.
void review_jobs_get(const programs::SystemCall& get, long id, bool has_created);

// Before a semctl, msgctl or shmctl.
void note_jobs_control(const programs::SystemCall& control);

}  // namespace keyspan::shim
