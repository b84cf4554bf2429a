#pragma once

// A lock in a file exists once on each machine, so it cannot guard a segment that several machines use. A
// process that has such a lock and a segment made on another node is refused, whichever it gets first. Of any
// two nodes that share a segment, one did not make it. Where there may be a fault but no proof of one, the
// process gets a message.

#include <sys/mman.h>

#include <cstddef>
#include <cstdint>

namespace keyspan::shim {

inline constexpr char kLockRemedy[] =
    "Put the lock in a System V segment, or use sem_open in a dynamic program with KEYSPAN_LOCKS=cluster. If "
    "no such lock guards a segment, set KEYSPAN_LOCKS=local.";

// What KEYSPAN_LOCKS says that named semaphores are for. Local also vouches for the locks in files.
enum class LockScope : uint8_t { Unsaid, Local, Cluster };
LockScope declared_lock_scope();

// Call after the program has attached it.
void note_segment(int id);

// For a named semaphore of this machine's.
void note_local_semaphore();

// Call as a lock of any kind is initialised, anywhere. False if that must fail with ENOTSUP.
bool allows_lock_at(const volatile void* address);

// Call when the program holds a lock on a local file.
void note_file_lock();

// Takes mmap's arguments.
constexpr bool shares_file(long access, long flags) {
  return (access & PROT_WRITE) != 0 && (flags & (MAP_SHARED | MAP_ANONYMOUS)) == MAP_SHARED;
}

// Call after such an mmap, and before anything unmaps a range.
void note_shared_file(int file, uintptr_t start, size_t length);
void forget_shared_files(uintptr_t start, size_t length);

}  // namespace keyspan::shim
