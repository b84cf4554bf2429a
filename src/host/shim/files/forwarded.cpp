#include "shim/files/forwarded.h"

#include <sys/ioctl.h>
#include <sys/stat.h>

#include <climits>
#include <utility>

#include "abi/forwarded_files.h"
#include "os/ptrace.h"
#include "shim/memory/segment_door.h"
#include "shim/process/process.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/brief_mapping.h"
#include "shim/runtime/descriptors.h"
#include "shim/runtime/numbered_path.h"
#include "shim/runtime/own_memory.h"
#include "shim/runtime/questions.h"
#include "shim/signals/due_signals.h"

namespace keyspan::shim {
namespace {

using programs::SystemCall;
using spread::Control;

constexpr size_t kLongestTransfer = 0x7fff'f000;  // the kernel's
constexpr size_t kLargestPipe = 1 << 20;
constexpr long kUsualPipe = 64 << 10;
constexpr int kOwnFlags = O_APPEND | O_NONBLOCK;  // which the runner heeds beside the real file's

// Of the pipe whose read is to start again. Were it asked for each time, a fast timer could starve that read.
constinit thread_local long restarted_capacity = 0;

// It asks the runner nothing. 0 for anything but a regular file, which every forwarded one is to the kernel.
uint64_t inode_of(long descriptor) {
  struct statx file{};
  const long error =
      marked(SYS_statx, descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &file);
  return error == 0 && S_ISREG(file.stx_mode) ? file.stx_ino : 0;
}

// Empty if the file is another after all.
std::optional<long> ask(long descriptor, Control control, long value = 0, long whence = 0) {
  spread::ControlCall call{control, static_cast<int32_t>(whence), value};
  if (marked(SYS_ioctl, descriptor, spread::kControlRequest, &call) != 0) return std::nullopt;
  return call.value;
}

bool is_read(long number) {
  return number == SYS_read || number == SYS_pread64 || number == SYS_readv || number == SYS_preadv ||
         number == SYS_preadv2;
}

bool is_at_offset(const SystemCall& call) {
  const long number = call.number;
  return number == SYS_pread64 || number == SYS_pwrite64 || number == SYS_preadv || number == SYS_pwritev ||
         ((number == SYS_preadv2 || number == SYS_pwritev2) && call.arguments[3] != -1);
}

bool has_list(long number) {
  return number != SYS_read && number != SYS_write && number != SYS_pread64 && number != SYS_pwrite64;
}

long move_at_offset(const SystemCall& call, long descriptor, const iovec* parts, long count) {
  const bool has_flags = call.number == SYS_preadv2 || call.number == SYS_pwritev2;
  return marked(is_read(call.number) ? SYS_readv : SYS_writev, descriptor, parts, count, call.arguments[3],
                spread::kAtOffset | (has_flags ? static_cast<uint32_t>(call.arguments[5]) : 0));
}

// Any other file would take that call for one at its own offset. So it is made on a descriptor that no other
// thread knows.
std::optional<long> transfer_at_offset(SystemCall call) {
  auto& [descriptor, data, size, offset, high, flags] = call.arguments;
  const SparedDescriptor copy(
      [&] { return is_single_threaded() ? -1 : marked(SYS_fcntl, call.arguments[0], F_DUPFD_CLOEXEC, 0); });
  if (!failed(copy.get())) descriptor = copy.get();
  std::optional<long> result;
  if (const uint64_t inode = inode_of(descriptor); offset < 0 || spread::may_be_forwarded_pipe(inode)) {
    result = std::nullopt;
  } else if (marked(SYS_lseek, descriptor, 0, SEEK_CUR) != -ESPIPE || !spread::may_be_forwarded(inode)) {
    result = raw(call.number, descriptor, data, size, offset, high, flags);
  } else {
    const auto move = [](long file, const iovec& part, const void* made) {
      return move_at_offset(*static_cast<const SystemCall*>(made), file, &part, 1);
    };
    const iovec one{reinterpret_cast<void*>(data), static_cast<size_t>(size)};
    result = through_copy(call, move, &call);
    if (!result && has_list(call.number))
      result = move_at_offset(call, descriptor, reinterpret_cast<iovec*>(data), size);
    if (!result) result = move_at_offset(call, descriptor, &one, 1);
  }
  return result;
}

// The inherited file has none of its own unless a call has passed the shim by, as fdopen's does.
std::optional<long> flags_call(long descriptor, Control control, long value) {
  const long own = marked(SYS_fcntl, descriptor, F_GETFL);
  if (control == Control::SetFlags && (value & O_ASYNC) != 0) {
    warn("a spread worker cannot set O_ASYNC on a forwarded file");
    return -EINVAL;
  }
  if (failed(own) || (own & spread::kInheritedMark) == 0) return std::nullopt;
  const std::optional<long> result = ask(descriptor, control, value);
  if (!result || failed(*result)) return result;
  if (control == Control::GetFlags) return *result | (own & kOwnFlags);
  marked(SYS_fcntl, descriptor, F_SETFL, control == Control::SetFlags ? 0 : own & ~O_NONBLOCK);
  return 0;
}

std::optional<long> file_control(long descriptor, int command, long value) {
  const bool is_on_flags = command == F_GETFL || command == F_SETFL;
  if ((!is_on_flags && command != F_GETPIPE_SZ && command != F_SETPIPE_SZ) || !is_forwarded(descriptor))
    return std::nullopt;
  return is_on_flags
             ? flags_call(descriptor, command == F_GETFL ? Control::GetFlags : Control::SetFlags, value)
             : ask(descriptor, command == F_GETPIPE_SZ ? Control::GetPipeSize : Control::SetPipeSize, value);
}

std::optional<long> device_control(long descriptor, uint32_t request, uintptr_t address) {
  if ((request != FIONREAD && request != FIONBIO) || !is_forwarded(descriptor)) return std::nullopt;
  int value = 0;
  if (request == FIONBIO) {
    return OwnMemory().read(address, &value, sizeof value)
               ? flags_call(descriptor, Control::SetNonblocking, value)
               : -EFAULT;
  }
  const std::optional<long> count = ask(descriptor, Control::CountUnread);
  if (!count || failed(*count)) return count;
  value = static_cast<int>(*count);
  return OwnMemory().write(address, &value, sizeof value) ? 0 : -EFAULT;
}

uintptr_t start_of(const iovec& part) { return reinterpret_cast<uintptr_t>(part.iov_base); }

// How much of the first `size` bytes can be written. It fetches their pages, as the kernel does for a
// request.
size_t room_in(std::span<const iovec> parts, size_t size) {
  size_t room = 0;
  for (const iovec& part : parts) {
    const uintptr_t end = start_of(part) + std::min(part.iov_len, size - room);
    for (uintptr_t at = start_of(part); at < end;) {
      if (marked(SYS_madvise, at / kPageSize * kPageSize, kPageSize, MADV_POPULATE_WRITE) != 0) return room;
      const uintptr_t next = std::min(end, (at / kPageSize + 1) * kPageSize);
      room += next - std::exchange(at, next);
    }
  }
  return room;
}

using CopyPart = bool(uintptr_t part, char* copy, size_t length);

bool load(uintptr_t part, char* copy, size_t length) { return OwnMemory().read(part, copy, length); }
bool store(uintptr_t part, char* copy, size_t length) { return OwnMemory().write(part, copy, length); }

// For memory that room_in has found writable with no wait for input since, so only a lost page can fail. Its
// pages may have been saved meanwhile. A plain copy takes those back in runs, and a probe one at a time.
bool store_in_room(uintptr_t part, char* copy, size_t length) {
  if (!OwnMemory().is_readable(part, length)) return false;
  std::copy_n(copy, length, reinterpret_cast<char*>(part));
  return true;
}

// Returns how much it has copied.
size_t copy_parts(std::span<const iovec> parts, std::span<char> copy, CopyPart* copy_part) {
  size_t done = 0;
  for (const iovec& part : parts) {
    const size_t length = std::min(part.iov_len, copy.size() - done);
    if (!copy_part(start_of(part), copy.data() + done, length)) break;
    done += length;
  }
  return done;
}

// No handler runs in a visit, so the tracer makes a call that can wait.
long move_in_visit(long descriptor, const iovec& copy, bool reads) {
  const long number = reads ? SYS_readv : SYS_writev;
  return spread::may_be_forwarded_pipe(inode_of(descriptor))
             ? raw(kLeaveCall, descriptor, &copy, kOnlyToCall, 1, 0, number)
             : marked(number, descriptor, &copy, 1);
}

}  // namespace

void await_closes() {
  if (may_have_forwarded.load(std::memory_order_relaxed)) ask_tracer(Question::AwaitCloses);
}

// A program's own filter may forbid the look.
bool may_close_pipe(long descriptor) {
  return may_have_forwarded.load(std::memory_order_relaxed) &&
         (may_have_own_filter() || spread::may_be_forwarded_pipe(inode_of(descriptor)));
}

bool is_forwarded(long descriptor) {
  return may_have_forwarded.load(std::memory_order_relaxed) &&
         spread::may_be_forwarded(inode_of(descriptor)) &&
         marked(SYS_lseek, descriptor, 0, SEEK_CUR) == -ESPIPE;
}

bool is_refused_offset(const SystemCall& call) {
  return errno == ESPIPE && (call.number == SYS_lseek || is_at_offset(call)) &&
         inode_of(call.arguments[0]) != 0 && !spread::may_be_forwarded_pipe(inode_of(call.arguments[0]));
}

// A splice would read the page cache, which is refused. But past the size that the kernel has heard of, it
// would give an end without asking.
std::optional<long> forwarded_call(const SystemCall& call) {
  const auto& [a, b, c, d, e, f] = call.arguments;
  if (is_at_offset(call)) return is_forwarded(a) ? transfer_at_offset(call) : std::nullopt;
  switch (call.number) {
    case SYS_lseek:
      return is_forwarded(a) ? ask(a, Control::Seek, b, c) : std::nullopt;
    case SYS_close:
    case SYS_close_range: {
      if (call.number == SYS_close ? !may_close_pipe(a) : !may_have_forwarded) return std::nullopt;
      const long result = raw(call.number, a, b, c);
      await_closes();
      return result;
    }
    case SYS_syncfs:
      return is_forwarded(a) ? ask(a, Control::SyncAll) : std::nullopt;
    case SYS_fcntl:
      return file_control(a, static_cast<int>(b), c);
    case SYS_ioctl:
      return device_control(a, b, c);
    case SYS_splice:
    case SYS_sendfile:
      return is_forwarded(call.number == SYS_splice ? a : b) ? std::optional(-EINVAL) : std::nullopt;
    default:
      return std::nullopt;
  }
}

std::optional<long> through_copy(const SystemCall& call, Move* move, const void* context) {
  const auto& [descriptor, data, count, d, e, f] = call.arguments;
  const iovec one{reinterpret_cast<void*>(data), static_cast<size_t>(count)};
  if (!has_list(call.number)) return through_copy(descriptor, {&one, 1}, is_read(call.number), move, context);
  if (count <= 0 || count > IOV_MAX || !has_segments() ||
      !OwnMemory().is_readable(data, count * sizeof(iovec)))
    return std::nullopt;
  return through_copy(descriptor, std::span(reinterpret_cast<const iovec*>(data), count),
                      is_read(call.number), move, context);
}

std::optional<long> visit_through_copy(const Visit& visit) {
  const long number = visit.call.number;
  if (number != SYS_read && number != SYS_readv && number != SYS_write && number != SYS_writev)
    return std::nullopt;
  Move* const read = [](long file, const iovec& copy, const void*) {
    return move_in_visit(file, copy, true);
  };
  Move* const write = [](long file, const iovec& copy, const void*) {
    return move_in_visit(file, copy, false);
  };
  const std::optional<long> result = through_copy(visit.call, is_read(number) ? read : write);
  const bool is_interrupted =
      result == os::kRestartIfAsked && is_handler_due(visit.signal_mask | kForProcessorTime, SA_RESTART);
  return is_interrupted ? -EINTR : result;
}

// Memory that cannot be used is left for the kernel to judge. A read asks for no more than it can store, and
// fetches no long run of pages that the file has nothing for.
std::optional<long> through_copy(long descriptor, std::span<const iovec> parts, bool reads, Move* move,
                                 const void* context) {
  const auto is_shared = [](const iovec& part) { return touches_segment(start_of(part), part.iov_len); };
  if (std::ranges::none_of(parts, is_shared) || !is_forwarded(descriptor)) return std::nullopt;
  const bool is_pipe = spread::may_be_forwarded_pipe(inode_of(descriptor));
  size_t size = 0;
  for (const iovec& part : parts) {
    if (part.iov_len > SSIZE_MAX) return std::nullopt;
    size = std::min(size + part.iov_len, reads && is_pipe ? kLargestPipe : kLongestTransfer);
  }
  if (reads && size > kLargestPipe) {
    struct stat file{};
    marked(SYS_fstat, descriptor, &file);
    size = std::clamp<size_t>(file.st_size, kLargestPipe, size);
  }
  long capacity = std::exchange(restarted_capacity, 0);
  if (reads && is_pipe && size > kUsualPipe) {  // each page that is fetched must then be saved
    if (capacity == 0) capacity = std::max(ask(descriptor, Control::GetPipeSize).value_or(0), kUsualPipe);
    size = std::min<size_t>(size, capacity);
  }
  if (reads) size = room_in(parts, size);
  BriefMapping mapping;
  const long start =
      size == 0 ? -EFAULT
                : mapping.map(size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE);
  if (failed(start)) return std::nullopt;
  const std::span copy(reinterpret_cast<char*>(start), size);
  if (!reads && copy_parts(parts, copy, load) != size) return std::nullopt;
  const long moved = move(descriptor, {copy.data(), size}, context);
  if (os::is_restart(moved)) restarted_capacity = capacity;
  if (!reads || moved <= 0) return moved;
  const auto stored =
      static_cast<long>(copy_parts(parts, copy.first(moved), is_pipe ? store : store_in_room));
  // A page has been lost meanwhile. Only a read at the file's own offset has no context.
  if (stored != moved && context == nullptr) ask(descriptor, Control::Seek, stored - moved, SEEK_CUR);
  return stored == 0 ? -EFAULT : stored;
}

// A server's file has a cache on each machine, so it is no shared memory. The stand-in's fstat has sent it
// what the starting node has written.
long open_to_map(int forwarded, int flags) {
  static constinit std::atomic<bool> has_warned = false;
  struct stat file{};
  spread::FilePlace place;
  if (marked(SYS_fstat, forwarded, &file) != 0 || spread::may_be_forwarded_pipe(file.st_ino)) return -ENODEV;
  const long access = marked(SYS_fcntl, forwarded, F_GETFL) & O_ACCMODE;
  if (access == O_WRONLY) return -EACCES;
  const bool has_place =
      marked(SYS_fgetxattr, forwarded, spread::kPlaceAttribute, &place, sizeof place) == sizeof place &&
      (place.is_on_network == 0 || access == O_RDONLY || (flags & MAP_SHARED) == 0);
  const long found = has_place ? marked(SYS_open, place.path, O_PATH | O_CLOEXEC) : -ENOENT;
  const bool is_same =
      marked(SYS_fstat, found, &file) == 0 && file.st_dev == place.device && file.st_ino == place.inode;
  const long real =
      is_same ? marked(SYS_open, NumberedPath("/proc/thread-self/fd/", found).text, access | O_CLOEXEC)
              : -ENOENT;
  if (!failed(found)) raw(SYS_close, found);
  if (failed(real) && !has_warned.exchange(true))
    warn(
        "a spread worker cannot map this forwarded file, which is another machine's; read it instead, or "
        "leave the program out of --spread");
  return failed(real) ? -ENODEV : real;
}

// It stays open if the file is locked. A close would end the process's own record locks, and another's can
// hide those.
void close_real_file(int real) {
  struct flock lock{.l_type = F_WRLCK};
  marked(SYS_fcntl, real, F_OFD_GETLK, &lock);
  if (lock.l_type == F_UNLCK) raw(SYS_close, real);
}

}  // namespace keyspan::shim
