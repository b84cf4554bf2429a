// `ps -p PID` lists /proc and picks its process from that. A listing of the whole cluster would ask every
// node, and let `pkill` loose on all of them. So it gains only the other nodes' processes that the program's
// arguments name.

#include <dirent.h>
#include <fcntl.h>

#include <cstring>
#include <string_view>

#include "shim/proc/absence.h"
#include "shim/proc/searches.h"
#include "shim/process/process.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/next.h"

namespace keyspan::shim {
namespace {

KS_NEXT(opendir, DIR*(const char*))
KS_NEXT(readdir, dirent*(DIR*))

constinit char** arguments = nullptr;

__attribute__((constructor)) void note_arguments(int count, char** given) {
  if (count > 0) arguments = given + 1;
}

// Goes through the runs of digits in the arguments.
class Numbers {
 public:
  // Empty at the end.
  std::string_view next() {
    constexpr char kDigits[] = "0123456789";
    for (; arguments != nullptr && arguments[word_] != nullptr; ++word_, offset_ = 0) {
      const char* word = arguments[word_];
      if (offset_ >= std::strlen(word)) continue;
      const size_t start = offset_ + std::strcspn(word + offset_, kDigits);
      offset_ = start + std::strspn(word + start, kDigits);
      if (offset_ > start) return {word + start, offset_ - start};
    }
    return {};
  }

 private:
  size_t word_ = 0;
  size_t offset_ = 0;
};

bool is_first_mention(std::string_view number) {
  Numbers all;
  std::string_view first = all.next();
  while (!first.empty() && first != number) first = all.next();
  return first.data() == number.data();
}

// The last listing of /proc that was opened. Only its reader uses the other two.
constinit std::atomic<DIR*> listing = nullptr;
constinit Numbers unlisted;
constinit dirent added{};

// pidof changes to the folder first.
bool names_proc(std::string_view path) {
  return path == "/proc" || path == "/proc/" || (path == "." && is_proc(AT_FDCWD, "."));
}

bool is_passing_relay(DIR* folder, const dirent& entry) {
  const pid_t pid = pid_named(entry.d_name);
  return pid != 0 && !has_own_task(pid) && is_proc(dirfd(folder), ".") && is_elsewhere(pid);
}

dirent* next_elsewhere(DIR* folder) {
  if (!is_proc(dirfd(folder), ".")) return nullptr;  // it was closed, and its memory used again
  for (std::string_view number; !(number = unlisted.next()).empty();) {
    const pid_t pid = pid_named(number);
    if (pid == 0 || !is_first_mention(number) || is_guest(pid) || !lives_elsewhere(pid)) continue;
    added = {.d_ino = static_cast<ino_t>(pid), .d_reclen = sizeof(added), .d_type = DT_DIR};
    std::memcpy(added.d_name, number.data(), number.size());
    return &added;
  }
  if (arguments != nullptr) warn_of_missed_programs(arguments - 1);
  return nullptr;
}

}  // namespace

KS_REPLACE(DIR*, opendir, const char* path) {
  DIR* folder = on_any_node(AT_FDCWD, path, next_opendir.get(), closedir);
  if (folder != nullptr && names_proc(path)) listing = folder;
  return folder;
}

KS_TWINS(dirent*, readdir, readdir64, DIR* folder) {
  dirent* entry = next_readdir.get()(folder);
  if (folder != listing.load(std::memory_order_relaxed)) return entry;
  while (entry != nullptr && is_passing_relay(folder, *entry)) entry = next_readdir.get()(folder);
  if (entry == nullptr) return next_elsewhere(folder);
  unlisted = {};
  return entry;
}

}  // namespace keyspan::shim
