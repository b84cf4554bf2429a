#include "shim/files/network_files.h"

#include <fcntl.h>
#include <sys/sem.h>

#include <atomic>
#include <cstring>
#include <span>

#include "shim/files/file_cache.h"
#include "shim/files/local_output.h"
#include "shim/files/open_files.h"
#include "shim/memory/drivers.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/descriptors.h"
#include "shim/runtime/numbered_path.h"
#include "shim/runtime/own_area.h"
#include "shim/runtime/own_memory.h"
#include "shim/runtime/process_lock.h"
#include "shim/signals/late_timers.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

using programs::SystemCall;

constexpr char kRemedy[] = "If no two machines share this program's files, set KEYSPAN_FILES=cached.";

// Nothing tells of an munmap.
constexpr int64_t kMappingsLast = 1'000'000'000;

struct File : OpenFile {
  bool is_mapped = false;
};

struct Table {
  std::span<File> files() { return {all, count}; }

  File all[4096];
  size_t count;
  char paths[1 << 18];
  size_t paths_size;
};

// The table is made anew when `changes` has moved on: after an open, or when one of its descriptors turns out
// to be closed, which may have left a copy or a mapping. So no close, dup or mmap needs to be seen.
constinit std::atomic<uint64_t> changes = 1;
constinit std::atomic<uint64_t> changes_known = 0;
constinit std::atomic<bool> has_begun = false;  // to make calls
constinit std::atomic<bool> has_files = false;
constinit std::atomic<bool> has_writable_files = false;

constinit ProcessLock lock;  // for the rest
constinit Table* table = nullptr;
constinit int64_t mappings_expire = 0;  // 0 if there is none

struct Turn {
  const SignalsBlocked blocked;
  const ProcessLock::Held held{lock};
};

void add(const OpenFile& found) {
  if (table == nullptr) {
    const long made = map_own(sizeof(Table), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
    if (failed(made)) die("there is no memory for a list of this program's network files. ", kRemedy);
    table = reinterpret_cast<Table*>(made);
  }
  File* file = std::ranges::find(table->all, table->all + table->count, found.identity, &File::identity);
  if (file == table->all + table->count) {
    const size_t size = found.path != nullptr ? std::strlen(found.path) + 1 : 0;
    if (table->count == std::size(table->all) || table->paths_size + size > sizeof(table->paths))
      die("refused: this program has too many network files open to check them at each call. ", kRemedy);
    *file = {found};
    if (size != 0) file->path = std::strcpy(table->paths + table->paths_size, found.path);
    table->paths_size += size;
    ++table->count;
  }
  file->is_writable |= found.is_writable;
  file->is_mapped |= found.path != nullptr;
}

void search(uint64_t changes_seen) {
  has_begun = true;
  if (table != nullptr) table->count = table->paths_size = 0;
  if (!may_have_own_filter()) find_network_files(add);
  const std::span<File> files = table != nullptr ? table->files() : std::span<File>();
  has_files = !files.empty();
  has_writable_files = std::ranges::any_of(files, &File::is_writable);
  mappings_expire =
      std::ranges::any_of(files, &File::is_mapped) ? monotonic_nanoseconds() + kMappingsLast : 0;
  changes_known = changes_seen;
}

bool is_still_there(const File& file) {
  struct statx seen{};
  const bool exists = file.descriptor >= 0
                          ? glance_at(file.descriptor, seen)
                          : marked(SYS_statx, AT_FDCWD, file.path, AT_STATX_DONT_SYNC, STATX_INO, &seen) == 0;
  return exists && identity_of(seen) == file.identity;
}

std::span<File> current_files() {
  if (has_files && (!std::ranges::all_of(table->files(), is_still_there) ||
                    (mappings_expire != 0 && monotonic_nanoseconds() > mappings_expire)))
    ++changes;
  if (const uint64_t seen = changes; seen != changes_known) search(seen);
  return has_files ? table->files() : std::span<File>();
}

// The close ends none of the program's record locks, since it has no descriptor for this file.
template <class Use>
void with_descriptor(const File& file, Use use) {
  if (file.descriptor >= 0) return use(file.descriptor);
  const SparedDescriptor opened(
      [&] { return marked(SYS_open, file.path, O_RDONLY | O_CLOEXEC | O_NONBLOCK); });
  if (!failed(opened.get())) use(static_cast<int>(opened.get()));
}

// The kernel reports a failed write once, so the program's own close would now succeed.
void flush(int descriptor) {
  const long result = persist(SYS_fdatasync, descriptor);
  const auto is = [&](auto... errors) { return ((result == -errors) || ...); };
  if (!is(EIO, ENOSPC, EDQUOT, EFBIG, EACCES, EPERM, ENOTCONN)) return;
  static constinit char path[256] = {};
  marked(SYS_readlink, NumberedPath("/proc/thread-self/fd/", descriptor).text, path, sizeof(path) - 1);
  die(is(ENOSPC, EDQUOT, EFBIG)
          ? "this program is ended before it can announce a write for which the file's server has no room: "
          : "this program is ended before it can announce a write that has not reached the file's server: ",
      path);
}

void refresh(const File& file) {
  struct statx seen{};
  const bool is_open = file.descriptor >= 0;
  if (look_at_server(is_open ? file.descriptor : AT_FDCWD, is_open ? "" : file.path, seen) &&
      identity_of(seen) == file.identity && may_be_stale(seen))
    with_descriptor(file, [&](int descriptor) { drop_cache(descriptor, seen, file.is_mapped); });
}

int command_of(const SystemCall& call) {
  return static_cast<int>(call.arguments[call.number == SYS_semctl ? 2 : 1]);
}

bool is_semop(const SystemCall& call) { return call.number == SYS_semop || call.number == SYS_semtimedop; }

bool is_control(const SystemCall& call) {
  return call.number == SYS_semctl || call.number == SYS_msgctl || call.number == SYS_shmctl;
}

// Even a semop that takes a lock may give a waiter its zero.
bool may_announce(const SystemCall& call) {
  if (!is_control(call)) return is_semop(call) || call.number == SYS_msgsnd;
  const int command = command_of(call);
  return command == IPC_RMID || (call.number == SYS_semctl && (command == SETVAL || command == SETALL));
}

bool only_posts(const SystemCall& call) {
  for (long i = 0; i < static_cast<uint32_t>(call.arguments[2]); ++i) {
    sembuf operation{};
    OwnMemory().read(call.arguments[1] + i * sizeof(operation), &operation, sizeof(operation));
    if (operation.sem_op <= 0) return false;
  }
  return true;
}

// Programs also wait for an object's removal, and poll its state.
bool may_bring_news(const SystemCall& call, long result) {
  if (result < 0) return result == -EIDRM || result == -EINVAL;
  if (is_semop(call)) return !only_posts(call);
  if (!is_control(call)) return call.number == SYS_msgrcv;
  const int command = command_of(call);
  return command == IPC_STAT || (call.number == SYS_semctl && command >= GETPID && command <= GETZCNT);
}

[[gnu::noinline]] void flush_all() {
  const Turn turn;
  for (const File& file : current_files()) {
    if (file.is_writable) with_descriptor(file, flush);
  }
}

[[gnu::noinline]] void refresh_all(bool puts_off_alarm) {
  const Turn turn;
  for (const File& file : current_files()) refresh(file);
  if (puts_off_alarm && has_files && (turn.blocked.before() & signal_bit(SIGALRM)) == 0) put_off_due_alarm();
}

// Another process of this machine may be keeping old pages in the cache.
[[gnu::noinline]] void review_opened(int descriptor) {
  struct statx file{};
  if (may_have_own_filter() || !glance_at(descriptor, file) || !is_network_file(descriptor, file)) return;
  ++changes;
  if (file.stx_size == 0) return;
  const Turn turn;
  refresh({{.identity = identity_of(file), .descriptor = descriptor}});
}

// The agent flushes an ending process's descriptors, but cannot reach its mappings.
__attribute__((destructor)) void flush_mappings() {
  if (mappings_expire != 0 || (has_begun && changes != changes_known)) flush_network_files();
}

}  // namespace

void flush_network_files() {
  if (changes != changes_known || has_writable_files) flush_all();
}

void order_files_before(const SystemCall& call) {
  if (may_announce(call)) flush_network_files();
}

void order_files_after(const SystemCall& call, long result, bool is_visit) {
  if ((changes != changes_known || has_files) && may_bring_news(call, result))
    refresh_all(!is_visit && result >= 0 && programs::may_sleep(call));
}

void note_opened_file(long descriptor) {
  if (descriptor < 0) return;
  review_device(static_cast<int>(descriptor));
  review_output(static_cast<int>(descriptor));
  if (has_begun) review_opened(static_cast<int>(descriptor));
}

void note_new_descriptors() {
  ++changes;
  review_devices();
}

}  // namespace keyspan::shim
