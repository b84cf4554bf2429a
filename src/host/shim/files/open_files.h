#pragma once

// Finds the files that a process has open or mapped, and of which each machine keeps a cache of its own.
// Everything here is async-signal-safe and leaves errno alone.

#include <sys/stat.h>

#include <cstdint>

namespace keyspan::shim {

struct OpenFile {
  uint64_t identity = 0;
  int descriptor = -1;         // or -1 for a mapping
  const char* path = nullptr;  // of a mapping
  bool is_writable = false;
};

// Differs between the files of one machine.
uint64_t identity_of(const struct statx& file);

// From this machine's cache. False if the descriptor is closed.
bool glance_at(int descriptor, struct statx& file);

// For a file that has been glanced at. A log is none: that is a write-only file that was made somebody's
// standard error. With KEYSPAN_FILES=cached, no file is.
bool is_network_file(int descriptor, const struct statx& file);

// Reports each such descriptor, and then each shared mapping. One thread at a time, with signals blocked.
void find_network_files(void (*found)(const OpenFile&));

}  // namespace keyspan::shim
