#pragma once

// A lock in or on a local file is *split* if two machines that share a System V object each have their own at
// one path. On one machine they would have had one. See journal/decisions/split-locks.md.

#include <cstdint>

#include "shim/loader/loaded_object.h"

namespace keyspan::shim {

// Where a local file is. All zeros for any other.
struct LocalPlace {
  uint64_t path = 0;
  uint64_t device = 0;  // differs between machines
};

// `path` is empty for the descriptor's own file. Also zeros if the user has vouched for local locks.
LocalPlace local_place(int folder, const char* path);

// What the process knows of its use of a file.
enum class Evidence : uint8_t {
  MayBeLock,  // a split earns a message
  IsLock,     // a split ends the program
};

// Which shared objects show that two machines run one job.
enum class Tie : uint8_t { Segment, AnyObject };

// Compares the place with other machines' now.
void check_for_split(LocalPlace place, Evidence evidence);

// Whether to check at this use of a lock, counted from 1. That happens ever more seldom, so a lock stays
// fast.
constexpr bool is_due_for_check(uint32_t use) { return (use & (use - 1)) == 0; }

// Checks now, and for each object that the process gets later.
void watch_for_split(LocalPlace place, Evidence evidence, Tie tie);

// Libraries such as PMIx use one path on every machine, for that machine alone. So only the executable
// counts, Fortran's runtime, and code that uses System V. The tracer gives no caller, since it sees only the
// executable.
bool may_guard_objects(const void* caller);
bool imports_system_v(const LoadedObject& code);
bool is_fortran_runtime(const void* code);

// Call after the program has attached the segment, or has got a set or queue by its key.
void note_shared_object(long get_call, int id);
bool has_had_segment();

// Call after an mmap that shares_file(), and after mq_open.
void note_mapped_path(int file, const void* caller);
void note_posix_queue(long queue, const void* caller);

}  // namespace keyspan::shim
