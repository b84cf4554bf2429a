#pragma once

#include <sched.h>

#include "abi/marshal.h"

namespace keyspan::shim {

// Whether the kernel will clear a word of the parent's memory when the child ends, as for pthread_join.
constexpr bool announces_exit(uint64_t flags) {
  return (flags & (CLONE_VM | CLONE_CHILD_CLEARTID)) == (CLONE_VM | CLONE_CHILD_CLEARTID);
}

// Whether the child is a process that shares the parent's memory, and runs beside it.
constexpr bool makes_lodger(uint64_t flags) {
  return (flags & (CLONE_VM | CLONE_THREAD | CLONE_VFORK)) == CLONE_VM;
}

// The agent's search of such a child's forebears would miss its memory. So it needs an exit word even if that
// memory has no segment yet. Other children are spared, since a word takes time and descriptors.
constexpr bool makes_hidden_lodger(uint64_t flags) {
  return makes_lodger(flags) && (flags & (CLONE_PARENT | CLONE_CHILD_SETTID)) != 0;
}

// False, with a message, for a clone or clone3 whose word is in a segment.
bool allows_clone(const programs::SystemCall& call);

// Call in both processes with the result of a fork, which it returns. Whichever of the two goes on first, the
// child's attachments are counted by then. The child's call also tells the pager who it is.
long note_fork(long result);

// The same for a child whose libc has set it up. One with segments also gets an exit word.
void start_forked_child();

// The same for a clone with CLONE_VM. The kernel resumes the parent of vfork before the child's exit can be
// held, so that parent saves for it. Any other child gets an exit word, at which the agent sees whose memory
// it has.
long note_sharing(uint64_t flags, long result);

// A child can see the end of the thread that made it, by PR_SET_PDEATHSIG, so that thread needs an exit word.
void prepare_for_child();

}  // namespace keyspan::shim
