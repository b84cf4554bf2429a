// `ps -p PID` lists /proc and picks its process from that. A listing of the whole cluster would ask every
// node, and let `pkill` loose on all of them. So it gains only the other nodes' processes that the program's
// arguments name, and for `pgrep -P` and its like, their children. space_listing.h has the exception.

#include <dirent.h>
#include <fcntl.h>
#include <sys/mman.h>

#include <cstdlib>
#include <cstring>
#include <span>
#include <string_view>

#include "abi/spread_marks.h"
#include "shim/ipc/exchange.h"
#include "shim/locks/named_semaphores.h"
#include "shim/proc/absence.h"
#include "shim/proc/searches.h"
#include "shim/proc/space_listing.h"
#include "shim/process/process.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/descriptors.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/next.h"
#include "shim/runtime/numbered_path.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

KS_NEXT(opendir, DIR*(const char*))
KS_NEXT(readdir, dirent*(DIR*))
KS_NEXT(readdir_r, int(DIR*, dirent*, dirent**))

using Filter = int(const dirent*);
using Order = int(const dirent**, const dirent**);
KS_NEXT(scandir, int(const char*, dirent***, Filter*, Order*))

constinit char** arguments = nullptr;
constinit bool wants_children = false;

__attribute__((constructor)) void note_arguments(int count, char** given) {
  if (count > 0) arguments = given + 1;
  wants_children = count > 0 && selects_children(given);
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

// Null if there is none.
const char* first_mention(std::string_view number) {
  Numbers all;
  std::string_view first = all.next();
  while (!first.empty() && first != number) first = all.next();
  return first.data();
}

// The last listing of /proc that was opened. Only its reader uses the others.
constinit std::atomic<DIR*> listing = nullptr;
constinit Numbers unlisted;
constinit dirent added{};
constinit std::span<const pid_t> children;  // a mapping, since another search may replace their file
constinit size_t children_listed = 0;

template <class Use>
long with_file(const NumberedPath& path, Use use) {
  const SignalsBlocked blocked;
  const DescriptorsBorrowed borrowed;
  const long file = marked(SYS_open, path.text, O_RDONLY | O_CLOEXEC);
  if (failed(file)) return file;
  const long result = use(file);
  raw(SYS_close, file);
  return result;
}

// pidof changes to the folder first.
bool names_proc(std::string_view path) {
  return path == "/proc" || path == "/proc/" || (path == "." && is_proc(AT_FDCWD, "."));
}

bool is_passing_relay(DIR* folder, const dirent& entry) {
  const pid_t pid = pid_named(entry.d_name);
  return pid != 0 && !has_own_task(pid) && is_proc(dirfd(folder), ".") && is_elsewhere(pid);
}

bool is_witness(const dirent& entry) {
  char name[sizeof(spread::kWitnessName)] = {};
  with_file(NumberedPath("/proc/", pid_named(entry.d_name), "/comm"),
            [&](long file) { return marked(SYS_read, file, name, sizeof(name) - 1); });
  return std::string_view(name) == spread::kWitnessName;
}

dirent* add(pid_t pid) {
  added = {.d_ino = static_cast<ino_t>(pid), .d_reclen = sizeof(added), .d_type = DT_DIR};
  stpcpy(added.d_name, NumberedPath("", pid).text);
  return &added;
}

long map_children(long file) {
  const long size = raw(SYS_lseek, file, 0, SEEK_END);
  const long start = size <= 0 ? size : raw(SYS_mmap, nullptr, size, PROT_READ, MAP_PRIVATE, file, 0);
  if (!failed(start)) children = {reinterpret_cast<const pid_t*>(start), size / sizeof(pid_t)};
  return start;
}

void fetch_children(pid_t pid) {
  if (!wants_children || pid == 1 || !(may_have_spread() || is_elsewhere(pid))) return;
  long result = tell_agent({.op = programs::Op::Mirror, .id = pid, .value = warden::kOnlyChildren});
  if (result == 0)
    result = with_file(NumberedPath(warden::kMirrorPath, pid, warden::kChildrenEnding), map_children);
  if (failed(result) && result != -ESRCH) warn_of_miss();
}

// 0 at the end. It leaves out those that the listing has anyway.
pid_t next_child() {
  while (children_listed < children.size()) {
    const pid_t child = children[children_listed++];
    if (!is_guest(child) && first_mention(NumberedPath("", child).text) == nullptr) return child;
  }
  if (!children.empty()) raw(SYS_munmap, children.data(), children.size_bytes());
  children = {};
  children_listed = 0;
  return 0;
}

dirent* next_elsewhere(DIR* folder) {
  if (!is_proc(dirfd(folder), ".")) return nullptr;  // it was closed, and its memory used again
  if (const pid_t child = next_child()) return add(child);
  for (std::string_view number; !(number = unlisted.next()).empty();) {
    const pid_t pid = pid_named(number);
    if (pid == 0 || first_mention(number) != number.data() || is_guest(pid)) continue;
    fetch_children(pid);
    if (lives_elsewhere(pid)) return add(pid);
    if (const pid_t child = next_child()) return add(child);
  }
  if (arguments != nullptr) warn_of_missed_programs(arguments - 1);
  return nullptr;
}

// `has_named` if next_elsewhere has given the pids in the arguments.
dirent* next_in_key_space(DIR* folder, bool has_named) {
  static thread_local constinit dirent entry{};
  while (next_of_key_space(dirfd(folder), entry)) {
    if (!has_named || first_mention(entry.d_name) == nullptr) return &entry;
  }
  return nullptr;
}

// Adds to the list that libc's scandir has made, and returns its new length.
int scan_key_space(dirent**& list, int count, Filter* filter) {
  DIR* folder = next_opendir.get()("/proc");
  for (dirent entry{}; folder != nullptr && next_of_key_space(dirfd(folder), entry);) {
    if (filter != nullptr && filter(&entry) == 0) continue;
    void* longer = std::realloc(static_cast<void*>(list), (count + 1) * sizeof(dirent*));
    auto* copy = static_cast<dirent*>(std::malloc(sizeof(entry)));
    if (longer == nullptr || copy == nullptr) die("there is no memory to list the other nodes' processes");
    *copy = entry;
    list = static_cast<dirent**>(longer);
    list[count++] = copy;
  }
  folder != nullptr ? void(closedir(folder)) : warn_of_miss();
  return count;
}

}  // namespace

KS_REPLACE(DIR*, opendir, const char* path) {
  DIR* folder = on_any_node(AT_FDCWD, path, next_opendir.get(), closedir);
  if (folder != nullptr && names_proc(path)) listing = folder;
  if (folder != nullptr) review_listing(dirfd(folder));
  return folder;
}

KS_TWINS(dirent*, readdir, readdir64, DIR* folder) {
  dirent* entry = next_readdir.get()(folder);
  if (folder != listing.load(std::memory_order_relaxed))
    return entry != nullptr ? entry : next_in_key_space(folder, false);
  while (entry != nullptr && (is_passing_relay(folder, *entry) || (wants_children && is_witness(*entry))))
    entry = next_readdir.get()(folder);
  if (entry != nullptr) unlisted = {};
  if (entry == nullptr) entry = next_elsewhere(folder);
  return entry != nullptr ? entry : next_in_key_space(folder, true);
}

KS_TWINS(int, readdir_r, readdir64_r, DIR* folder, dirent* entry, dirent** result) {
  const int error = next_readdir_r.get()(folder, entry, result);
  if (dirent more{}; error == 0 && *result == nullptr && next_of_key_space(dirfd(folder), more))
    *result = static_cast<dirent*>(std::memcpy(entry, &more, more.d_reclen));
  return error;
}

KS_TWINS(int, scandir, scandir64, const char* path, dirent*** list, Filter* filter, Order* order) {
  int count = next_scandir.get()(path, list, filter, order);
  if (count < 0 || !lists_key_space() || !is_proc(AT_FDCWD, path)) return count;
  count = scan_key_space(*list, count, filter);
  if (order != nullptr && count > 0)
    std::qsort(static_cast<void*>(*list), count, sizeof(dirent*),
               reinterpret_cast<int (*)(const void*, const void*)>(order));
  return count;
}

}  // namespace keyspan::shim
