// The folder's own position says which pid came last. So listings need no other state, and rewinddir works.

#include "shim/proc/space_listing.h"

#include <fcntl.h>

#include <atomic>
#include <cstddef>
#include <cstring>

#include "shim/ipc/exchange.h"
#include "shim/proc/absence.h"
#include "shim/proc/searches.h"
#include "shim/process/process.h"
#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/descriptors.h"
#include "shim/runtime/numbered_path.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

// The kernel lists nothing from this position on.
constexpr long kPastOwnPids = 2L * kFirstOutsideParent;
constexpr pid_t kNoMore = kFirstOutsideParent;

constexpr int kTries = 4;  // the agent may drop its file to make room
constexpr size_t kEntrySize = 32;

constinit std::atomic<bool> has_got_key = false;

// The first pid above `last` in the agent's file, kNoMore, or -errno.
long pid_after(pid_t last) {
  const SignalsBlocked blocked;
  const DescriptorsBorrowed borrowed;
  const NumberedPath path(warden::kMirrorPath, raw(SYS_getpid), warden::kKeySpaceEnding);
  const long file = marked(SYS_open, path.text, O_RDONLY | O_CLOEXEC);
  if (failed(file)) return file;
  pid_t found = kNoMore;
  for (long low = 0, high = raw(SYS_lseek, file, 0, SEEK_END) / long{sizeof(pid_t)}; low < high;) {
    const long middle = (low + high) / 2;
    pid_t pid = 0;
    raw(SYS_pread64, file, &pid, sizeof(pid), middle * sizeof(pid));
    if (pid <= last) {
      low = middle + 1;
    } else {
      found = pid;
      high = middle;
    }
  }
  raw(SYS_close, file);
  return found;
}

pid_t next_pid(pid_t last) {
  long result = last == 0 ? -ENOENT : pid_after(last);
  for (int tries = 0; tries < kTries && result == -ENOENT; ++tries) {
    result = tell_agent({.op = programs::Op::Mirror,
                         .id = static_cast<pid_t>(raw(SYS_getpid)),
                         .value = warden::kWholeKeySpace});
    if (result == 0) result = pid_after(last);
  }
  if (failed(result)) warn_of_miss();
  return failed(result) ? kNoMore : static_cast<pid_t>(result);
}

}  // namespace

void note_get_with_key() { has_got_key = true; }
bool lists_key_space() { return has_got_key && !may_have_own_filter(); }

bool next_of_key_space(int folder, dirent& entry) {
  if (!lists_key_space() || !is_proc(folder, ".")) return false;
  auto pid = static_cast<pid_t>(std::max(raw(SYS_lseek, folder, 0, SEEK_CUR) - kPastOwnPids, 0L));
  if (pid >= kNoMore) return false;
  do pid = next_pid(pid);
  while (pid != kNoMore && (!is_elsewhere(pid) || has_own_task(pid)));
  raw(SYS_lseek, folder, kPastOwnPids + pid, SEEK_SET);
  if (pid == kNoMore) return false;
  entry = {.d_ino = static_cast<ino_t>(pid),
           .d_off = kPastOwnPids + pid,
           .d_reclen = kEntrySize,
           .d_type = DT_DIR};
  stpcpy(entry.d_name, NumberedPath("", pid).text);
  return true;
}

long list_key_space(int folder, std::span<char> buffer) {
  size_t size = 0;
  for (dirent entry{}; size + kEntrySize <= buffer.size() && next_of_key_space(folder, entry);
       size += kEntrySize)
    std::memcpy(&buffer[size], &entry, kEntrySize);
  return static_cast<long>(size);
}

}  // namespace keyspan::shim
