#pragma once

#include <dirent.h>
#include <fcntl.h>

#include <optional>

#include "shim/runtime/descriptors.h"
#include "shim/runtime/kernel.h"

namespace keyspan::shim {

// Whether `test(folder, name)` holds for any of the thread's descriptors, as links in /proc. Empty if they
// cannot be listed.
template <class Test>
std::optional<bool> any_descriptor(Test test) {
  const DescriptorsBorrowed borrowed;
  const long folder = marked(SYS_open, "/proc/thread-self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (failed(folder)) return std::nullopt;
  bool is_found = false;
  alignas(dirent64) char entries[1024];
  for (long size = 0; !is_found && (size = raw(SYS_getdents64, folder, entries, sizeof(entries))) > 0;) {
    for (long offset = 0; !is_found && offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(entries + offset);
      offset += entry->d_reclen;
      is_found = entry->d_type == DT_LNK && test(folder, entry->d_name);
    }
  }
  raw(SYS_close, folder);
  return is_found;
}

}  // namespace keyspan::shim
