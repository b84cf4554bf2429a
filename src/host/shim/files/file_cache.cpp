// NFS does not drop a changed file's pages while any process of the machine has it open for writing, so that
// is done here. A file's times and size make its *stamp*. Times come from a coarse clock, so an equal stamp
// proves nothing at first. But once a stamp is a tick old, every later write changes it. A cache that is
// dropped after that is therefore true for as long as the stamp stays. No two machines' clocks are compared.

#include "shim/files/file_cache.h"

#include <fcntl.h>

#include <array>
#include <utility>

#include "shim/files/open_files.h"
#include "shim/ipc/exchange.h"
#include "shim/runtime/descriptors.h"
#include "shim/runtime/latest.h"
#include "shim/runtime/node_state.h"
#include "sysv/files/memo.h"
#include "sysv/files/memo_names.h"

namespace keyspan::shim {
namespace {

using sysv::Memo;

constexpr int64_t kFineTick = 20'000'000;
constexpr int64_t kCoarseTick = 2'000'000'000;  // for times in whole seconds

// So large a file is worth a round trip, by which a machine's processes spare each other a drop.
constexpr uint64_t kLargeFile = 1 << 20;

constexpr long kCachestat = 451;
constexpr int kDrops = 3;

struct Record {
  uint64_t identity;
  uint64_t stamp;
  int64_t since;  // this process had seen the stamp by then
  bool is_first;  // stamp that it has seen
  bool is_true;   // the cache, while the stamp stays
};

KS_OF_NODE constinit Latest<Record, 1024> records{};

uint64_t stamp_of(const struct statx& file) {
  return sysv::digest(file.stx_ctime.tv_sec, file.stx_ctime.tv_nsec, file.stx_mtime.tv_sec,
                      file.stx_mtime.tv_nsec, file.stx_size) &
         Memo::kValueMask;
}

int64_t tick_of(const struct statx& file) { return file.stx_ctime.tv_nsec != 0 ? kFineTick : kCoarseTick; }

Record& record_of(const struct statx& file) {
  const std::span<Record> known = records.values();
  const auto found = std::ranges::find(known, identity_of(file), &Record::identity);
  if (found != known.end() && found->stamp == stamp_of(file)) return *found;
  Record& record = found != known.end() ? *found : records.next();
  return record = {identity_of(file), stamp_of(file), monotonic_nanoseconds(), found == known.end(), false};
}

// 0 without /proc.
uint64_t this_machine() {
  KS_OF_NODE static constinit uint64_t machine = 0;
  if (machine != 0) return machine;
  const DescriptorsBorrowed borrowed;
  const long file = marked(SYS_open, "/proc/sys/kernel/random/boot_id", O_RDONLY | O_CLOEXEC);
  std::array<uint64_t, 4> id{};
  if (marked(SYS_read, file, id.data(), sizeof(id)) == sizeof(id))
    machine = sysv::digest(id[0], id[1], id[2], id[3]);
  raw(SYS_close, file);
  return machine;
}

// The stamp at which this machine's cache of a large file is true, after setting it unless `stamp` is 0.
uint64_t share_stamp(const struct statx& file, uint64_t stamp) {
  if (file.stx_size < kLargeFile || this_machine() == 0) return 0;
  const Memo memo{.name = sysv::digest(sysv::Topic::CachedStamp, this_machine(), identity_of(file)),
                  .value = stamp,
                  .author = this_machine(),
                  .expendable = 1};
  const long answer = tell_agent({.op = programs::Op::Ftok, .length = sizeof(memo)}, &memo);
  return answer < 0 ? 0 : answer & Memo::kValueMask;
}

// The kernel keeps a page that is mapped, being read or dirty. It may refuse to count another user's.
bool drops_all(int descriptor) {
  raw(SYS_fadvise64, descriptor, 0, 0, POSIX_FADV_DONTNEED);
  const std::array<uint64_t, 2> whole_file{};
  std::array<uint64_t, 5> counts{};
  return raw(kCachestat, descriptor, whole_file.data(), counts.data(), 0) != 0 || counts[0] == 0;
}

// NFS discards even those pages when a lock is taken. This one is on a byte that no file has. It fails if a
// program has locked the whole file, and then that lock has done the same.
void discard_by_lock(int descriptor) {
  const bool reads = (marked(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) != O_WRONLY;
  struct flock lock{
      .l_type = short{reads ? short{F_RDLCK} : short{F_WRLCK}}, .l_start = INT64_MAX - 1, .l_len = 1};
  if (marked(SYS_fcntl, descriptor, F_OFD_SETLK, &lock) != 0) return;
  lock.l_type = F_UNLCK;
  marked(SYS_fcntl, descriptor, F_OFD_SETLK, &lock);
}

}  // namespace

bool look_at_server(int folder, const char* path, struct statx& file) {
  constexpr unsigned kWanted = STATX_INO | STATX_SIZE | STATX_CTIME | STATX_MTIME;
  return marked(SYS_statx, folder, path, AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, kWanted, &file) == 0;
}

bool may_be_stale(const struct statx& file) {
  Record& record = record_of(file);
  if (!record.is_true && record.is_first) record.is_true = share_stamp(file, 0) == record.stamp;
  return !record.is_true;
}

void drop_cache(int descriptor, const struct statx& file, bool is_mapped) {
  Record& record = record_of(file);
  // Otherwise a series of short programs would each drop a large file, and none would stay to see it rest.
  if (std::exchange(record.is_first, false) && file.stx_size >= kLargeFile && tick_of(file) == kFineTick) {
    const timespec tick{.tv_nsec = kFineTick};
    persist(SYS_nanosleep, &tick, nullptr);
  }
  const bool is_old = monotonic_nanoseconds() - record.since >= tick_of(file);
  bool is_dropped = false;
  for (int tries = 0; tries < kDrops && !is_dropped && !is_mapped; ++tries)
    is_dropped = drops_all(descriptor);
  if (!is_dropped) {
    discard_by_lock(descriptor);
    drops_all(descriptor);
  }
  record.is_true = is_old;
  if (is_old) share_stamp(file, record.stamp);
}

}  // namespace keyspan::shim
