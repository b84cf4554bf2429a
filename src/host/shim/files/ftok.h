#pragma once

// Keys from files: ftok, and a watch on the programs that do its work themselves.

#include <sys/stat.h>

#include "shim/files/devices.h"

namespace keyspan::shim {

// stat, with the numbers from which libc's formula makes the cluster's key for the file; see
// sysv/files/file_keys.h and path_key.h. Returns 0 or -errno.
long stat_for_ftok(const char* path, struct stat& file);

// Remembers a file that the program may make a key from.
void note_stat(const FileName& name, const struct statx& file, const devices::Place& place);

// Before semget, msgget or shmget: warns if the key seems to come from a file that ftok would treat
// otherwise.
void review_key(key_t key);

// After one that found no object: warns if another node may have made another key from the same file.
void review_unknown_key(key_t key, bool is_inline);

}  // namespace keyspan::shim
