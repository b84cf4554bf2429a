#include "cli/spread/remote_files.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <climits>
#include <csignal>
#include <sstream>
#include <thread>

#include "cli/spread/parts.h"
#include "fuse/device.h"
#include "os/proc.h"

namespace keyspan::spread {
namespace {

using namespace std::chrono_literals;
using fuse::parse;
using Verb = FileCall::Verb;

constexpr uint64_t kFirstFile = kFirstForwardedInode;
constexpr uint32_t kLargestPiece = Channel::kLargestPiece;
constexpr uint16_t kPagesInPiece = 256;  // each buffer of a writev takes at least one
constexpr int kLookIntervalMs = 8;       // nothing tells of a held call's death
constexpr size_t kBufferSize = kLargestPiece + FUSE_MIN_READ_BUFFER;
constexpr uint32_t kAllowSharedMappings = 1 << 4;  // FUSE_DIRECT_IO_ALLOW_MMAP, of Linux 6.6

// A handle is a descriptor of the stand-in's, with this bit if the worker has inherited it.
constexpr uint64_t kInherited = uint64_t{1} << 32;

FileCall call_on(uint64_t handle, Verb verb, uint64_t offset = 0, uint64_t size = 0) {
  return {.verb = verb,
          .descriptor = static_cast<int32_t>(handle),
          .offset = (handle & kInherited) != 0 ? -1 : static_cast<int64_t>(offset),
          .size = size};
}

// The thread has made a request, so it is asleep or about to be.
programs::SystemCall call_behind_request(pid_t thread) {
  std::string line;
  while ((line = os::read_proc(thread, "syscall")).starts_with("running")) std::this_thread::sleep_for(1us);
  std::istringstream words(line);
  programs::SystemCall call{.number = -1};
  words >> call.number >> std::hex;
  for (long& argument : call.arguments) {
    if (uint64_t value = 0; words >> value) argument = static_cast<long>(value);
  }
  return call;
}

// Of the calls that come here for an inherited file, only io_submit names an offset. It waits for its
// requests, since we do not ask for FUSE_ASYNC_DIO.
uint64_t handle_for(const fuse_in_header& request, uint64_t handle) {
  constexpr long kSubmit32 = 248;
  if ((handle & kInherited) == 0) return handle;
  const long call = call_behind_request(static_cast<pid_t>(request.pid)).number;
  return call == SYS_io_submit || call == kSubmit32 ? handle & ~kInherited : handle;
}

// The request does not say whose lock it is, and its range may count from a stream's offset, which is 0.
bool read_record_lock(pid_t thread, uint64_t process, LockCall& call) {
  const programs::SystemCall made = call_behind_request(thread);
  const auto command = static_cast<int>(made.arguments[1]);
  if (command != F_OFD_GETLK && command != F_OFD_SETLK && command != F_OFD_SETLKW) call.owner = process;
  struct flock lock{};
  if (!tracer::peek(thread, made.arguments[2], &lock, sizeof lock)) return false;
  std::tie(call.whence, call.start, call.length) = std::tie(lock.l_whence, lock.l_start, lock.l_len);
  return true;
}

std::optional<struct stat> status_in(const FileAnswer& answer) {
  if (answer.bytes.size() != sizeof(struct stat)) return std::nullopt;
  return parse<struct stat>(std::as_bytes(std::span(answer.bytes)));
}

fuse_lk_out as_answer(const struct flock& lock) {
  const uint64_t start = lock.l_start;
  return {{start, lock.l_len == 0 ? INT64_MAX : start + lock.l_len - 1, static_cast<uint32_t>(lock.l_type)}};
}

}  // namespace

RemoteFiles::RemoteFiles(const Launch& launch, OriginCalls& origin, FileCalls& calls, Copier& copier)
    : launch_(launch),
      origin_(origin),
      calls_(calls),
      copier_(copier),
      device_(fuse::open_device()),
      root_(fuse::mount_on(device(), false, kLargestPiece)),
      buffer_(std::make_unique_for_overwrite<std::byte[]>(kBufferSize)) {}

tracer::Guest::File RemoteFiles::identity_of(uint32_t stream) const {
  return {tracer::identity_of(getpid(), folder()).first, kFirstFile + stream};
}

void RemoteFiles::catch_up() {
  if (!close_may_unlock_) return;
  for (pollfd requests{device(), POLLIN}; poll(&requests, 1, 0) > 0; requests.fd = device()) serve();
  finish_closes();
}

void RemoteFiles::keep_open(uint32_t stream, const HeldCall& call) {
  const std::pair key(launch_.files[stream].descriptors.at(0), call.thread());
  if (!keepers_.contains(key))
    std::erase_if(keepers_, [](const auto& old) { return !old.second.is_alive(); });
  keepers_.insert_or_assign(key, call);
}

int RemoteFiles::finish_closes() {
  std::erase_if(closing_, [this](int descriptor) {
    const bool is_kept = std::ranges::any_of(
        keepers_, [=](const auto& each) { return each.first.first == descriptor && each.second.is_alive(); });
    if (!is_kept) origin_.ask(0, {.verb = Verb::Close, .descriptor = descriptor}, [](const FileAnswer&) {});
    return !is_kept;
  });
  if (closing_.empty()) return -1;
  if (close_may_unlock_) eventfd_write(kReadOutput, 1);  // so an announcement still waits for catch_up()
  return kLookIntervalMs;
}

void RemoteFiles::forget_size(uint32_t stream) {
  constexpr uint64_t kFarAway = uint64_t{1} << 62;
  const struct {
    fuse_out_header header;
    fuse_notify_store_out place;
    uint64_t bytes = 0;
  } notice{{sizeof notice, FUSE_NOTIFY_STORE}, {kFirstFile + stream, kFarAway, sizeof notice.bytes}};
  std::ignore = ::write(device(), &notice, sizeof notice);
  ends_moved_.set(stream);
}

// The kernel checks an append against its own end of the file, and puts the offset there.
void RemoteFiles::let_go(const HeldCall& call, uint32_t stream, int flags) {
  const bool appends = call.is_write() && ((flags | call.write_flags()) & O_APPEND) != 0;
  if (!appends || !ends_moved_[stream]) return call.answer();
  copier_.refresh("/proc/self/fd/" + std::to_string(folder()) + "/" + name_of(stream),
                  [call](int64_t, const std::string&) { call.answer(); });
}

void RemoteFiles::serve_mapping(const HeldCall& call, uint32_t stream) {
  // As in start(), for a file that has been opened again.
  const int flags = os::flags_of(call.thread(), static_cast<int>(call.arguments[4]));
  if ((call.arguments[3] & MAP_SHARED) != 0 && (flags & O_ACCMODE) == O_RDWR) return call.answer(-ENODEV);
  // The kernel finds a grown file's end again when a read of its pages comes short.
  const uint64_t node = kFirstFile + stream;
  const auto hear = [=, this](const FileAnswer& got) {
    if (const auto real = status_in(got); real && real->st_size > described_sizes_[node]) forget_size(stream);
    call.answer();
  };
  origin_.ask(call.thread(), {.verb = Verb::Status, .descriptor = any_descriptor(node)}, hear);
}

void RemoteFiles::sync_all(const HeldCall& call, uint32_t stream) {
  origin_.ask(call.thread(), {.verb = Verb::SyncAll, .descriptor = any_descriptor(kFirstFile + stream)},
              [call](const FileAnswer& got) { call.answer(got.result); });
}

void RemoteFiles::serve() {
  if (close_may_unlock_) eventfd_write(kReadOutput, 1);
  const ssize_t size = read(device(), buffer_.get(), kBufferSize);
  if (size < 0 && errno != EAGAIN) disconnect();
  if (size < 0) return;
  const std::span<const std::byte> request(buffer_.get(), size);
  const auto header = parse<fuse_in_header>(request);
  const std::span body = request.subspan(sizeof header);
  switch (header.opcode) {
    case FUSE_INIT:
      return start(header.unique);
    case FUSE_LOOKUP:
      return look_up(header.unique, reinterpret_cast<const char*>(body.data()));
    case FUSE_STATFS:
      return answer(header.unique, fuse_statfs_out{{.bsize = PIPE_BUF}});
    case FUSE_INTERRUPT:  // as on a disk, a signal waits for any other call
      if (const auto call = lock_calls_.extract(parse<fuse_interrupt_in>(body).unique))
        origin_.interrupt(call.mapped());
      return;
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
      return;
    default:
      return header.nodeid < kFirstFile ? send(header.unique, ENOSYS) : serve_file(header, body);
  }
}

// Stores through a shared mapping would stay in this machine's cache. So none is allowed if an inherited file
// could take them.
void RemoteFiles::start(uint64_t request) {
  const bool allows_mappings = std::ranges::none_of(launch_.files, [](const OpenFile& file) {
    return file.is_regular() && (file.flags & O_ACCMODE) == O_RDWR;
  });
  answer(request, fuse_init_out{.major = FUSE_KERNEL_VERSION,
                                .minor = fuse::kMinorVersion,
                                .flags = FUSE_ATOMIC_O_TRUNC | FUSE_MAX_PAGES | FUSE_POSIX_LOCKS |
                                         FUSE_FLOCK_LOCKS | FUSE_INIT_EXT,
                                .max_write = kLargestPiece,
                                .max_pages = kPagesInPiece,
                                .flags2 = allows_mappings ? kAllowSharedMappings : 0});
}

void RemoteFiles::look_up(uint64_t request, std::string_view name) {
  for (uint32_t stream = 0; stream < launch_.files.size(); ++stream) {
    if (name != name_of(stream)) continue;
    const uint64_t node = kFirstFile + stream;
    return answer(request, fuse_entry_out{.nodeid = node,
                                          .entry_valid = UINT32_MAX,
                                          .attr = {.ino = node, .mode = S_IFREG | 0600, .nlink = 1}});
  }
  send(request, ENOENT);
}

void RemoteFiles::serve_file(const fuse_in_header& header, std::span<const std::byte> body) {
  switch (header.opcode) {
    case FUSE_OPEN:
      return open(header, static_cast<int>(parse<fuse_open_in>(body).flags));
    case FUSE_RELEASE: {
      const uint64_t handle = parse<fuse_release_in>(body).fh;
      if ((handle & kInherited) != 0) closed_.set(header.nodeid - kFirstFile);
      std::erase(descriptors_[header.nodeid], closing_.emplace_back(static_cast<int>(handle)));
      finish_closes();
      return send(header.unique, 0);
    }
    case FUSE_READ: {
      const auto wanted = parse<fuse_read_in>(body);
      const bool is_for_mapping = (wanted.read_flags & FUSE_READ_LOCKOWNER) == 0;
      return ask(
          header,
          call_on(is_for_mapping ? wanted.fh & ~kInherited : handle_for(header, wanted.fh), Verb::Read,
                  wanted.offset, wanted.size),
          [=, this](const FileAnswer& got) { send(header.unique, 0, std::as_bytes(std::span(got.bytes))); });
    }
    case FUSE_WRITE:
      return write(header, body);
    case FUSE_FSYNC:
      return ask(header, call_on(parse<fuse_fsync_in>(body).fh, Verb::Sync));
    case FUSE_GETATTR:
      return describe(header);
    case FUSE_SETATTR:
      return change(header, parse<fuse_setattr_in>(body));
    case FUSE_FALLOCATE: {
      const auto wanted = parse<fuse_fallocate_in>(body);
      FileCall call = call_on(wanted.fh & ~kInherited, Verb::Allocate, wanted.offset, wanted.length);
      call.flags = static_cast<int32_t>(wanted.mode);
      return ask(header, call);
    }
    case FUSE_GETLK:
    case FUSE_SETLK:
    case FUSE_SETLKW:
      return lock(header, parse<fuse_lk_in>(body));
    case FUSE_FLUSH:
      return flush(header, parse<fuse_flush_in>(body));
    case FUSE_GETXATTR:
      return identify(header, body);
    case FUSE_IOCTL:
      return send(header.unique, ENOTTY);
    default:
      return send(header.unique, ENOSYS);
  }
}

void RemoteFiles::open(const fuse_in_header& header, int flags) {
  const auto opened = [=, this](uint64_t handle, uint32_t kind) {
    descriptors_[header.nodeid].push_back(static_cast<int>(handle));
    answer(header.unique, fuse_open_out{.fh = handle, .open_flags = FOPEN_DIRECT_IO | kind});
  };
  if (!descriptors_.contains(header.nodeid))
    return opened(launch_.files.at(header.nodeid - kFirstFile).descriptors.at(0) | kInherited, FOPEN_STREAM);
  // The stand-in has rights that the worker may have given up.
  if (header.uid != launch_.rights.uid) return send(header.unique, EACCES);
  ask(header, {.verb = Verb::Open, .descriptor = any_descriptor(header.nodeid), .flags = flags & ~O_DIRECT},
      [=](const FileAnswer& got) { opened(got.result, 0); });
}

void RemoteFiles::write(const fuse_in_header& header, std::span<const std::byte> body) {
  const auto piece = parse<fuse_write_in>(body);
  const auto thread = static_cast<pid_t>(header.pid);
  const bool is_from_mapping = (piece.write_flags & FUSE_WRITE_CACHE) != 0;
  FileCall call = call_on(handle_for(header, piece.fh), Verb::Write, piece.offset);
  call.flags = is_from_mapping ? 0 : static_cast<int32_t>(piece.flags);
  if (!is_from_mapping && (piece.fh & kInherited) == 0) {
    if (const auto split = split_writes_.extract({thread, piece.fh, piece.offset}))
      return report(header, piece, split.mapped());
    const programs::SystemCall made = call_behind_request(thread);
    const int64_t size = HeldCall(thread, made, nullptr).size();
    const HeldCall whole(thread, made, [=, this](std::optional<long> result) {
      result < 0 ? send(header.unique, static_cast<int>(-result.value_or(0)))
                 : report(header, piece, {size, result.value_or(0)});
    });
    call.flags |= whole.write_flags();  // the request lacks RWF_APPEND
    if (whole.is_write() && size > piece.size)
      return calls_.serve({whole, call.descriptor, call.offset, call.flags});
  }
  call.bytes.assign(reinterpret_cast<const char*>(&body[sizeof piece]), piece.size);
  // A mapping's pages are written even for a thread that is dying.
  origin_.ask(is_from_mapping ? 0 : thread, std::move(call), [=, this](const FileAnswer& got) {
    if (got.result >= 0) return answer(header.unique, fuse_write_out{static_cast<uint32_t>(got.result)});
    signal_if_too_large(thread, got.result);
    send(header.unique, static_cast<int>(-got.result));
  });
}

// The kernel asks no further once a piece has come short.
void RemoteFiles::report(const fuse_in_header& header, const fuse_write_in& piece, SplitWrite left) {
  const auto written = static_cast<uint32_t>(std::min<int64_t>(piece.size, left.unreported));
  if (written == piece.size && left.unasked > written)
    split_writes_[{header.pid, piece.fh, piece.offset + written}] = {left.unasked - written,
                                                                     left.unreported - written};
  answer(header.unique, fuse_write_out{written});
}

// Each request comes from one system call.
void RemoteFiles::change(const fuse_in_header& header, const fuse_setattr_in& wanted) {
  const auto has = [&](uint32_t parts) { return (wanted.valid & parts) != 0; };
  if (!has(FATTR_FH) && header.uid != launch_.rights.uid) return send(header.unique, EPERM);  // as in open()
  FileCall call{.descriptor =
                    has(FATTR_FH) ? static_cast<int32_t>(wanted.fh) : any_descriptor(header.nodeid)};
  if (has(FATTR_SIZE)) {
    std::tie(call.verb, call.size) = std::pair(Verb::Truncate, wanted.size);
  } else if (has(FATTR_UID | FATTR_GID)) {
    return send(header.unique, EPERM);
  } else if (has(FATTR_MODE)) {
    std::tie(call.verb, call.flags) = std::pair(Verb::SetMode, wanted.mode);
  } else {
    std::array<timespec, 2> times{
        {{static_cast<time_t>(wanted.atime), has(FATTR_ATIME) ? wanted.atimensec : UTIME_OMIT},
         {static_cast<time_t>(wanted.mtime), has(FATTR_MTIME) ? wanted.mtimensec : UTIME_OMIT}}};
    if (has(FATTR_ATIME_NOW)) times[0].tv_nsec = UTIME_NOW;
    if (has(FATTR_MTIME_NOW)) times[1].tv_nsec = UTIME_NOW;
    call.verb = Verb::SetTimes;
    call.bytes.assign(reinterpret_cast<const char*>(times.data()), sizeof times);
  }
  ask(header, call, [=, this](const FileAnswer&) { describe(header); });
}

void RemoteFiles::flush(const fuse_in_header& header, const fuse_flush_in& closed) {
  // Copier::close must not wait for the stand-in, nor take an error that is due to the worker's close.
  if (tgkill(getpid(), static_cast<pid_t>(header.pid), 0) == 0) return send(header.unique, 0);
  const FileCall call = call_on(closed.fh, Verb::Flush);
  const bool had_locks = lockers_.erase({header.nodeid, closed.lock_owner}) != 0;
  if (had_locks) {
    const LockCall release{
        .verb = LockCall::Verb::Release, .descriptor = call.descriptor, .owner = closed.lock_owner};
    origin_.ask(0, release, [](const FileAnswer&) {});
  }
  origin_.take_written(call.descriptor) || had_locks ? ask(header, call) : send(header.unique, 0);
}

void RemoteFiles::lock(const fuse_in_header& header, const fuse_lk_in& wanted) {
  using enum LockCall::Verb;
  const auto thread = static_cast<pid_t>(header.pid);
  const bool is_flock = (wanted.lk_flags & FUSE_LK_FLOCK) != 0;
  LockCall call{.verb = is_flock                      ? Flock
                        : header.opcode == FUSE_GETLK ? Get
                                                      : Set,
                .descriptor = static_cast<int32_t>(wanted.fh),
                .type = static_cast<int32_t>(wanted.lk.type),
                .waits = header.opcode == FUSE_SETLKW};
  if (!is_flock && !read_record_lock(thread, wanted.owner, call)) return send(header.unique, ENOLCK);
  // A close does not wait for FUSE_RELEASE, so the worker's next announcement has to.
  if (epoll_event readable{EPOLLIN}; call.owner == 0 && !std::exchange(close_may_unlock_, true))
    epoll_ctl(kUnreadOutput, EPOLL_CTL_ADD, device(), &readable);
  lockers_.emplace(header.nodeid, call.owner);
  lock_calls_[header.unique] = origin_.ask(thread, call, [=, this](const FileAnswer& got) {
    lock_calls_.erase(header.unique);
    lockers_.emplace(header.nodeid, call.owner);  // another thread may have closed a copy meanwhile
    if (got.result < 0 || call.verb != Get) return send(header.unique, static_cast<int>(-got.result));
    if (got.bytes.size() != sizeof(struct flock)) return send(header.unique, EIO);
    answer(header.unique, as_answer(parse<struct flock>(std::as_bytes(std::span(got.bytes)))));
  });
}

void RemoteFiles::describe(const fuse_in_header& header) {
  const auto hear = [=, this](const FileAnswer& got) {
    const std::optional<struct stat> found = status_in(got);
    if (!found) return send(header.unique, EIO);
    const struct stat& real = *found;
    described_sizes_[header.nodeid] = real.st_size;
    fuse_attr status{.ino = header.nodeid, .mode = S_IFREG | (real.st_mode & ACCESSPERMS)};
    std::tie(status.size, status.blocks, status.blksize, status.nlink, status.uid, status.gid) =
        std::tie(real.st_size, real.st_blocks, real.st_blksize, real.st_nlink, real.st_uid, real.st_gid);
    std::tie(status.atime, status.mtime, status.ctime) =
        std::tie(real.st_atime, real.st_mtime, real.st_ctime);
    std::tie(status.atimensec, status.mtimensec, status.ctimensec) =
        std::tie(real.st_atim.tv_nsec, real.st_mtim.tv_nsec, real.st_ctim.tv_nsec);
    answer(header.unique, fuse_attr_out{.attr = status});
  };
  ask(header, {.verb = Verb::Status, .descriptor = any_descriptor(header.nodeid)}, hear);
}

void RemoteFiles::identify(const fuse_in_header& header, std::span<const std::byte> body) {
  const std::string_view name = reinterpret_cast<const char*>(&body[sizeof(fuse_getxattr_in)]);
  if (name == kKeyAttribute && parse<fuse_getxattr_in>(body).size == sizeof(int64_t)) {
    return void(origin_.ask(static_cast<pid_t>(header.pid),
                            {.verb = Verb::Key, .descriptor = any_descriptor(header.nodeid)},
                            [=, this](const FileAnswer& got) { answer(header.unique, got.result); }));
  }
  const OpenFile& file = launch_.files.at(header.nodeid - kFirstFile);
  if (const std::optional<dev_t> device = device_here(file.id);
      device && name == kPlaceAttribute && parse<fuse_getxattr_in>(body).size == sizeof(FilePlace)) {
    FilePlace place{{*device, file.id.inode}};
    file.path.copy(place.path, sizeof place.path - 1);
    return answer(header.unique, place);
  }
  if (name != kIdentityAttribute || parse<fuse_getxattr_in>(body).size != sizeof(FileIdentity))
    return send(header.unique, EOPNOTSUPP);
  answer(header.unique, FileIdentity{file.device, file.inode});
}

int RemoteFiles::any_descriptor(uint64_t node) const {
  const auto found = descriptors_.find(node);
  return found == descriptors_.end() || found->second.empty() ? -1 : found->second.front();
}

void RemoteFiles::ask(const fuse_in_header& header, FileCall call, OriginCalls::Done done) {
  origin_.ask(static_cast<pid_t>(header.pid), std::move(call),
              [this, request = header.unique, done = std::move(done)](const FileAnswer& got) {
                if (got.result < 0) return send(request, static_cast<int>(-got.result));
                done ? done(got) : send(request, 0);
              });
}

// The stand-in is its user's process, and may say anything.
void RemoteFiles::send(uint64_t request, int error, std::span<const std::byte> body) {
  if (!fuse::send(device(), request, std::clamp(error, 0, EHWPOISON), body))
    fuse::send(device(), request, EIO);
}

}  // namespace keyspan::spread
