#pragma once

// A descriptor for another node's /proc/PID is of a copy, which does not change or die by itself. So each use
// of it asks for the process again. Everything here is async-signal-safe, and leaves errno alone.

#include <optional>
#include <span>

#include "shim/proc/absence.h"

namespace keyspan::shim {

// From now on this program's reads are worth a look.
void expect_held_copies();

// Calls that if a descriptor came across the exec.
void look_for_held_copies();

bool is_held_copy(int descriptor);

// lseek from the end as in /proc, since a copy's own end moves when a read renews it. Empty for any other
// file.
std::optional<long> seek_end_of_copy(int descriptor, long offset);

// Call when this process has itself asked for a copy by name.
void note_own_look();

// A number that all copies of one entry share, since `cp` compares stat with fstat. An empty path stands for
// the descriptor.
std::optional<uint64_t> inode_of_copy(int descriptor, const char* path);

// The newest copy of `entry` in the folder, if the folder is a copy. ESRCH if its process has gone.
std::optional<Mirrored> renew_in_folder(int folder, const char* entry);

// Call it when a read has put `count` bytes, at least one, in `buffer`. If they are the start of a copy, it
// reads the newest one instead. Returns the read's true result, or -errno.
enum class Reading { AtPosition, AtStart };  // by read, or by pread
long renew_read(int descriptor, std::span<char> buffer, long count, Reading reading);

// For a call that reads into no single buffer: puts the newest copy in place if a read from `offset`, or else
// from the position, would start at the start of one. Returns 0 or -errno.
long renew_before_read(int descriptor, std::optional<long> offset);

}  // namespace keyspan::shim
