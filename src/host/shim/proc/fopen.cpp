// fopen, for files of /proc/PID. libc's streams open and read where the shim cannot see.

#include <fcntl.h>

#include <algorithm>
#include <cstdio>

#include "abi/entry_protocol.h"
#include "abi/state_file.h"
#include "shim/files/network_files.h"
#include "shim/locks/lock_files.h"
#include "shim/proc/absence.h"
#include "shim/proc/states.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/next.h"

namespace keyspan::shim {
namespace {

KS_NEXT(fopen, FILE*(const char*, const char*))

}  // namespace

KS_TWINS(FILE*, fopen, fopen64, const char* path, const char* mode) {
  const void* caller = __builtin_return_address(0);
  // libc goes first, since the path may be unreadable.
  const auto open = [&](const char* name) {
    FILE* file = next_fopen.get()(name, mode);
    if (const std::string_view letters = mode; std::ranges::count(letters, 'x') != 0)
      note_exclusive_creation(name, file != nullptr ? 0 : errno, file != nullptr ? fileno(file) : -1, caller);
    if (file != nullptr) note_opened_file(fileno(file));
    const bool is_reviewed =
        file != nullptr && programs::is_state_file(name) && suits_state_stream(mode, caller);
    if (!is_reviewed) return file;
    fclose(file);
    return open_state_file(name, mode);
  };
  return on_any_node(AT_FDCWD, path, open, fclose);
}

}  // namespace keyspan::shim
