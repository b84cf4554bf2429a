#include "spread/ends/remote_files.h"

#include <asm/termbits.h>
#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include <climits>

#include "os/packet.h"
#include "os/ptrace.h"
#include "spread/ends/parts.h"

namespace keyspan::spread {
namespace {

using fuse::parse;
using Verb = FileCall::Verb;

constexpr uint32_t kLargestPiece = Channel::kLargestPiece;
constexpr uint16_t kPagesInPiece = 256;  // each buffer of a writev takes at least one
constexpr uint16_t kMostRequests = UINT16_MAX;
constexpr size_t kBufferSize = kLargestPiece + FUSE_MIN_READ_BUFFER;
constexpr uint32_t kParallelWrites = 1 << 6;  // FOPEN_PARALLEL_DIRECT_WRITES
constexpr uint32_t kCopyLongRange = 53;       // FUSE_COPY_FILE_RANGE_64

constexpr uint32_t kTerminalQuestions[] = {TCGETS, TCGETS2, TIOCGWINSZ};
constexpr uint32_t kTerminalOrders[] = {TCSETS,   TCSETSW,  TCSETSF, TCSETS2,
                                        TCSETSW2, TCSETSF2, TCSBRK,  TCFLSH};

uint64_t node_of(const OpenFile& file, uint64_t stream) {
  return kFirstForwardedInode + 2 * stream + (file.is_regular() ? 0 : 1);
}

// The kernel goes by this until the first fstat. It checks an append there against RLIMIT_FSIZE, so a file
// that is written must seem no larger than it is. But a splice that passes the shim by would find an end
// there.
uint64_t first_size_of(const OpenFile& file) {
  const int mode = file.flags & O_ACCMODE;
  if (!file.is_regular() || mode == O_RDONLY) return kSizeOfPipe;
  return std::max<uint64_t>(file.size, mode == O_RDWR ? 1 : 0);
}

// Of what a terminal's ioctl points to. 0 if it takes a number.
size_t size_of_argument(uint32_t request) {
  if (request == TIOCGWINSZ) return sizeof(winsize);
  return request >= TCGETS && request <= TCSETSF ? sizeof(termios) : _IOC_SIZE(request);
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

RemoteFiles::RemoteFiles(const Launch& launch, OriginCalls& origin, Catches& catches)
    : launch_(launch),
      origin_(origin),
      catches_(catches),
      root_(fuse::mount_on(device(), false, kLargestPiece)),
      buffer_(std::make_unique_for_overwrite<std::byte[]>(kBufferSize)) {
  epoll_event readable{EPOLLIN};
  os::must(epoll_ctl(kUnreadRequests, EPOLL_CTL_ADD, device(), &readable), "cannot watch a FUSE device");
  os::must(os::send_packet(kToSpareDevice, "", 1, std::array{device()}) ? 0 : -1,
           "cannot keep a FUSE device");
}

void RemoteFiles::disconnect() {
  char unused = 0;
  os::receive_packet(kSpareDevice, &unused, 1);
  close_device();
}

void RemoteFiles::serve(int most_requests) {
  show_closes(true);
  for (; most_requests > 0; --most_requests) {
    const ssize_t size = read(device(), buffer_.get(), kBufferSize);
    if (size < 0 && errno != EAGAIN) disconnect();
    if (size < 0) break;
    const std::span<const std::byte> request(buffer_.get(), size);
    dispatch(parse<fuse_in_header>(request), request.subspan(sizeof(fuse_in_header)));
  }
  if (!released_.empty()) close(std::exchange(released_, {}), [] {});
  show_closes(closes_under_way_ != 0);
}

void RemoteFiles::show_closes(bool may_have_some) {
  eventfd_t count = 0;
  if (std::exchange(shows_closes_, may_have_some) != may_have_some)
    may_have_some ? eventfd_write(kUnmadeCloses, 1) : eventfd_read(kUnmadeCloses, &count);
}

void RemoteFiles::close(std::vector<int32_t> descriptors, const std::function<void()>& done) {
  ++closes_under_way_;
  origin_.ask(0, CloseCall{.descriptors = std::move(descriptors)}, [=, this](const FileAnswer&) {
    show_closes(--closes_under_way_ != 0);
    done();
  });
}

void RemoteFiles::when_closed(const std::function<void()>& done) {
  serve(kMostRequests);
  closes_under_way_ == 0 ? done() : close({}, done);
}

void RemoteFiles::on_ready(const Ready& ready) {
  transfers_.on_ready(ready.descriptor);
  const auto stream = streams_.find(ready.descriptor);
  if (stream == streams_.end()) return;
  if (const std::optional<uint64_t> poller = stream->second.poller) requests_.wake(*poller);
}

void RemoteFiles::dispatch(const fuse_in_header& header, std::span<const std::byte> body) {
  switch (header.opcode) {
    case FUSE_INIT:  // a limit on requests in the background would let later ones pass a release
      return requests_.give(header.unique, fuse_init_out{.major = FUSE_KERNEL_VERSION,
                                                         .minor = fuse::kMinorVersion,
                                                         .flags = FUSE_ATOMIC_O_TRUNC | FUSE_MAX_PAGES |
                                                                  FUSE_POSIX_LOCKS | FUSE_FLOCK_LOCKS,
                                                         .max_background = kMostRequests,
                                                         .max_write = kLargestPiece,
                                                         .max_pages = kPagesInPiece});
    case FUSE_LOOKUP:
      return look_up(header.unique, reinterpret_cast<const char*>(body.data()));
    case FUSE_STATFS:
      return requests_.give(header.unique, fuse_statfs_out{{.bsize = PIPE_BUF}});
    case FUSE_INTERRUPT: {  // as on a disk, a signal waits for any other call
      const uint64_t request = parse<fuse_interrupt_in>(body).unique;
      const auto call = lock_calls_.extract(request);
      return call ? origin_.interrupt(call.mapped()) : transfers_.interrupt(request);
    }
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
      return;
    default:
      return may_be_forwarded(header.nodeid) ? serve_file(header, body)
                                             : requests_.answer(header.unique, ENOSYS);
  }
}

void RemoteFiles::look_up(uint64_t request, std::string_view name) {
  const uint32_t stream = strtoul(&name[std::min(name.rfind('-') + 1, name.size() - 1)], nullptr, 10);
  if (name != name_of(stream) || stream >= launch_.files.size()) return requests_.answer(request, ENOENT);
  const uint64_t node = node_of(launch_.files[stream], stream);
  const uint64_t size = first_size_of(launch_.files[stream]);
  requests_.give(request,
                 fuse_entry_out{.nodeid = node,
                                .entry_valid = UINT32_MAX,
                                .attr = {.ino = node, .size = size, .mode = S_IFREG | 0600, .nlink = 1}});
}

const OpenFile& RemoteFiles::file_of(const fuse_in_header& header) const {
  return launch_.files.at((header.nodeid - kFirstForwardedInode) / 2);
}

void RemoteFiles::serve_file(const fuse_in_header& header, std::span<const std::byte> body) {
  switch (header.opcode) {
    case FUSE_OPEN:
      return open(header, static_cast<int>(parse<fuse_open_in>(body).flags));
    case FUSE_RELEASE: {
      const auto descriptor = static_cast<int>(parse<fuse_release_in>(body).fh);
      streams_.erase(descriptor);
      std::erase(descriptors_[header.nodeid], released_.emplace_back(descriptor));
      return requests_.answer(header.unique, 0);
    }
    case FUSE_READ:
    case FUSE_WRITE:
      return transfer(header, body);
    case FUSE_POLL:
      return poll(header, parse<fuse_poll_in>(body));
    case FUSE_IOCTL:
      return control(header, body);
    case FUSE_FSYNC:
      return ask(header, {.verb = Verb::Sync, .descriptor = static_cast<int>(parse<fuse_fsync_in>(body).fh)});
    case FUSE_GETATTR:
      return describe(header);
    case FUSE_SETATTR:
      return change(header, parse<fuse_setattr_in>(body));
    case FUSE_FALLOCATE: {
      const auto wanted = parse<fuse_fallocate_in>(body);
      return ask(header, {.verb = Verb::Allocate,
                          .descriptor = static_cast<int>(wanted.fh),
                          .offset = static_cast<int64_t>(wanted.offset),
                          .size = wanted.length,
                          .flags = static_cast<int32_t>(wanted.mode)});
    }
    case FUSE_GETLK:
    case FUSE_SETLK:
    case FUSE_SETLKW:
      return lock(header, parse<fuse_lk_in>(body));
    case FUSE_FLUSH:
      return flush(header, static_cast<int>(parse<fuse_flush_in>(body).fh));
    case FUSE_GETXATTR:
      return identify(header, body);
    case FUSE_COPY_FILE_RANGE:
    case kCopyLongRange:
      return requests_.answer(header.unique, EINVAL);
    default:
      return requests_.answer(header.unique, ENOSYS);
  }
}

// In older kernels a flush waits for the file's writes, so a close would wait for a full pipe.
void RemoteFiles::open(const fuse_in_header& header, int flags) {
  const OpenFile& file = file_of(header);
  const uint32_t kind =
      FOPEN_DIRECT_IO | FOPEN_STREAM |
      (file.is_regular() || (flags & O_ACCMODE) == O_RDONLY ? 0 : kParallelWrites | FOPEN_NOFLUSH);
  const auto opened = [=, this](int descriptor) {
    descriptors_[header.nodeid].push_back(descriptor);
    streams_[descriptor] = {};
    requests_.give(header.unique, fuse_open_out{.fh = static_cast<uint64_t>(descriptor), .open_flags = kind});
  };
  if (!descriptors_.contains(header.nodeid)) return opened(file.descriptors.at(0));
  // The stand-in has rights that the worker may have given up.
  if (header.uid != launch_.rights.uid) return requests_.answer(header.unique, EACCES);
  ask(header, {.verb = Verb::Open, .descriptor = any_descriptor(header.nodeid), .flags = flags},
      [=](const FileAnswer& got) { opened(static_cast<int>(got.result)); });
}

// The two requests start alike. A read for the page cache is a mapping's or a splice's, and would have the
// next splice take those bytes whatever the file's offset. The tracer's own lines must not keep it waiting.
void RemoteFiles::transfer(const fuse_in_header& header, std::span<const std::byte> body) {
  const auto wanted = parse<fuse_read_in>(body);
  const bool writes = header.opcode == FUSE_WRITE;
  Transfers::Piece piece{header.unique,
                         static_cast<pid_t>(header.pid),
                         static_cast<int>(wanted.fh),
                         file_of(header).way,
                         static_cast<int>(wanted.flags),
                         writes,
                         wanted.offset,
                         wanted.size};
  if (!writes && (wanted.read_flags & FUSE_READ_LOCKOWNER) == 0)
    return requests_.answer(header.unique, EINVAL);
  if (writes) piece.bytes.assign(reinterpret_cast<const char*>(&body[sizeof(fuse_write_in)]), wanted.size);
  if (writes && catches_.is_tracer(piece.thread)) {
    origin_.ask(0, {.verb = Verb::Say, .descriptor = piece.descriptor, .bytes = std::move(piece.bytes)});
    return requests_.give(header.unique, fuse_write_out{wanted.size});
  }
  streams_[piece.descriptor].is_written |= writes && piece.is_regular();
  transfers_.serve(std::move(piece));
}

void RemoteFiles::poll(const fuse_in_header& header, const fuse_poll_in& wanted) {
  const auto descriptor = static_cast<int>(wanted.fh);
  if (file_of(header).is_regular() || catches_.is_tracer(static_cast<pid_t>(header.pid)))
    return requests_.give(header.unique, fuse_poll_out{POLLIN | POLLOUT | POLLRDNORM | POLLWRNORM});
  streams_[descriptor].poller = wanted.kh;
  ask(header, {.verb = Verb::Poll, .descriptor = descriptor, .flags = static_cast<uint16_t>(wanted.events)},
      [=, this](const FileAnswer& got) {
        requests_.give(header.unique, fuse_poll_out{static_cast<uint32_t>(got.result)});
      });
}

void RemoteFiles::control(const fuse_in_header& header, std::span<const std::byte> body) {
  const auto wanted = parse<fuse_ioctl_in>(body);
  if (wanted.cmd != kControlRequest) return control_terminal(header, wanted);
  const auto call = parse<ControlCall>(body.subspan(sizeof wanted));
  const auto hear = [=, this](const FileAnswer& got) {
    const struct {
      fuse_ioctl_out head;
      ControlCall call;
    } answer{.call = {.value = got.result}};
    requests_.give(header.unique, answer);
  };
  if (call.control == Control::CatchUp) return void(origin_.ask(0, CloseCall{}, hear));
  origin_.ask(static_cast<pid_t>(header.pid),
              {.verb = Verb::Control,
               .descriptor = static_cast<int>(wanted.fh),
               .offset = call.value,
               .size = static_cast<uint32_t>(call.whence),
               .flags = static_cast<int32_t>(call.control)},
              hear);
}

// The kernel copies nothing for the older of these, since their numbers have no size.
void RemoteFiles::control_terminal(const fuse_in_header& header, const fuse_ioctl_in& wanted) {
  const auto thread = static_cast<pid_t>(header.pid);
  const bool asks = std::ranges::count(kTerminalQuestions, wanted.cmd) != 0;
  if (!file_of(header).is_terminal() || (!asks && std::ranges::count(kTerminalOrders, wanted.cmd) == 0))
    return requests_.answer(header.unique, ENOTTY);
  const size_t size = size_of_argument(wanted.cmd);
  FileCall call{.verb = Verb::Terminal,
                .descriptor = static_cast<int>(wanted.fh),
                .size = wanted.arg,
                .flags = static_cast<int32_t>(wanted.cmd),
                .bytes = std::string(size, '\0'),
                .may_stop = !asks && (ThreadState(thread).unheeded() & shim::signal_bit(SIGTTOU)) == 0};
  if (!asks && size != 0 && !tracer::peek(thread, wanted.arg, call.bytes.data(), size))
    return requests_.answer(header.unique, EFAULT);
  origin_.ask(thread, std::move(call), [=, this](const FileAnswer& got) {
    if (got.result == -EAGAIN) {
      return ThreadState(thread).has_due_signal()
                 ? transfers_.restart(header.unique, thread, os::kRestartIfAsked)
                 : control_terminal(header, wanted);
    }
    if (got.result < 0) return requests_.answer(header.unique, -got.result);
    if (asks && (got.bytes.size() != size || !tracer::poke(thread, wanted.arg, got.bytes.data(), size)))
      return requests_.answer(header.unique, EFAULT);
    requests_.give(header.unique, fuse_ioctl_out{});
  });
}

// Each request comes from one system call.
void RemoteFiles::change(const fuse_in_header& header, const fuse_setattr_in& wanted) {
  const auto has = [&](uint32_t parts) { return (wanted.valid & parts) != 0; };
  if (!has(FATTR_FH) && header.uid != launch_.rights.uid)
    return requests_.answer(header.unique, EPERM);  // as in open()
  FileCall call{.descriptor =
                    has(FATTR_FH) ? static_cast<int32_t>(wanted.fh) : any_descriptor(header.nodeid)};
  if (has(FATTR_SIZE)) {
    // After a refused asynchronous write, the kernel would cut the file back to the size that it has cached.
    if (!Caller(static_cast<pid_t>(header.pid)).is_truncate()) return requests_.answer(header.unique, EINVAL);
    std::tie(call.verb, call.size) = std::pair(Verb::Truncate, wanted.size);
  } else if (has(FATTR_UID | FATTR_GID)) {
    return requests_.answer(header.unique, EPERM);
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

// If this is the last copy, its release follows before the thread is out of the call. So a thread is kept
// there if others could see the close: as the end of a pipe's readers, or of a lock. The shim's own copies
// matter to nobody, and must not take an error that is due to the worker's close.
void RemoteFiles::flush(const fuse_in_header& header, int descriptor) {
  const auto thread = static_cast<pid_t>(header.pid);
  Stream& stream = streams_[descriptor];
  const bool may_be_seen = stream.may_be_locked || !file_of(header).is_regular();
  const FileCall call{.verb = Verb::Flush, .descriptor = descriptor};
  if ((!stream.is_written && !may_be_seen) || catches_.is_tracer(thread))
    return requests_.answer(header.unique, 0);
  if (!runs_program(thread)) {
    if (stream.is_written) origin_.ask(0, call);
    return requests_.answer(header.unique, 0);
  }
  if (!catches_.is_programs(thread) || Caller(thread).is_shims_close())
    return requests_.answer(header.unique, 0);
  const auto then = [=, this, is_written = std::exchange(stream.is_written, false)](bool) {
    is_written ? ask(header, call) : requests_.answer(header.unique, 0);
  };
  if (!may_be_seen) return then(false);
  catches_.hold(thread, then, [=, this](std::optional<long> result) {
    if (result) when_closed([=, this] { catches_.release(thread, *result); });
  });
}

// The request does not say whose lock it is, and its range may count from a stream's offset, which is 0. A
// process's own lock could not merge with those that it takes by the file's path.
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
  if (!is_flock) {
    const Caller caller(thread);
    const auto command = static_cast<int>(caller.arguments[1]);
    if (command != F_OFD_GETLK && command != F_OFD_SETLK && command != F_OFD_SETLKW) {
      if (call.type != F_UNLCK)
        say("cannot take a record lock on a forwarded file; use flock, or open the file by its path");
      return requests_.answer(header.unique, call.type == F_UNLCK ? 0 : ENOLCK);
    }
    struct flock lock{};
    if (!tracer::peek(thread, caller.arguments[2], &lock, sizeof lock))
      return requests_.answer(header.unique, ENOLCK);
    std::tie(call.whence, call.start, call.length) = std::tie(lock.l_whence, lock.l_start, lock.l_len);
  }
  streams_[call.descriptor].may_be_locked = true;
  lock_calls_[header.unique] = origin_.ask(thread, call, [=, this](const FileAnswer& got) {
    lock_calls_.erase(header.unique);
    if (got.result < 0 || call.verb != Get) return requests_.answer(header.unique, -got.result);
    if (got.bytes.size() != sizeof(struct flock)) return requests_.answer(header.unique, EIO);
    requests_.give(header.unique, as_answer(parse<struct flock>(std::as_bytes(std::span(got.bytes)))));
  });
}

void RemoteFiles::describe(const fuse_in_header& header) {
  if (const FileIdentity& real = file_of(header).identity; !file_of(header).is_regular()) {
    return requests_.give(header.unique, fuse_attr_out{.attr = {.ino = header.nodeid,
                                                                .size = kSizeOfPipe,
                                                                .mode = S_IFREG | (real.mode & ACCESSPERMS),
                                                                .nlink = 1,
                                                                .uid = real.user,
                                                                .gid = real.group,
                                                                .blksize = PIPE_BUF}});
  }
  const auto hear = [=, this](const FileAnswer& got) {
    const std::optional<struct stat> found = status_in(got);
    if (!found) return requests_.answer(header.unique, EIO);
    const struct stat& real = *found;
    fuse_attr status{.ino = header.nodeid, .mode = S_IFREG | (real.st_mode & ACCESSPERMS)};
    std::tie(status.size, status.blocks, status.blksize, status.nlink, status.uid, status.gid) =
        std::tie(real.st_size, real.st_blocks, real.st_blksize, real.st_nlink, real.st_uid, real.st_gid);
    std::tie(status.atime, status.mtime, status.ctime) =
        std::tie(real.st_atime, real.st_mtime, real.st_ctime);
    std::tie(status.atimensec, status.mtimensec, status.ctimensec) =
        std::tie(real.st_atim.tv_nsec, real.st_mtim.tv_nsec, real.st_ctim.tv_nsec);
    requests_.give(header.unique, fuse_attr_out{.attr = status});
  };
  ask(header, {.verb = Verb::Status, .descriptor = any_descriptor(header.nodeid)}, hear);
}

void RemoteFiles::identify(const fuse_in_header& header, std::span<const std::byte> body) {
  const std::string_view name = reinterpret_cast<const char*>(&body[sizeof(fuse_getxattr_in)]);
  if (name == kKeyAttribute && parse<fuse_getxattr_in>(body).size == sizeof(int64_t)) {
    return void(origin_.ask(static_cast<pid_t>(header.pid),
                            {.verb = Verb::Key, .descriptor = any_descriptor(header.nodeid)},
                            [=, this](const FileAnswer& got) { requests_.give(header.unique, got.result); }));
  }
  const OpenFile& file = file_of(header);
  if (name == kIdentityAttribute && parse<fuse_getxattr_in>(body).size == sizeof(FileIdentity))
    return requests_.give(header.unique, file.identity);
  const bool wants_place = name == kPlaceAttribute && parse<fuse_getxattr_in>(body).size == sizeof(FilePlace);
  const std::optional<dev_t> device = wants_place ? device_here(file.id) : std::nullopt;
  if (!device) return requests_.answer(header.unique, EOPNOTSUPP);
  FilePlace place{*device, file.id.inode, file.id.is_on_network ? 1U : 0U};
  file.path.copy(place.path, sizeof place.path - 1);
  requests_.give(header.unique, place);
}

void RemoteFiles::say(std::string_view line, int32_t flags) {
  if (!said_.emplace(line).second) return;
  for (uint32_t stream = 0; stream < launch_.files.size(); ++stream) {
    const OpenFile& file = launch_.files[stream];
    if (std::ranges::count(file.descriptors, STDERR_FILENO) == 0 || !file.is_standard_error) continue;
    origin_.ask(0, {.verb = Verb::Say,
                    .descriptor = any_descriptor(node_of(file, stream)),
                    .flags = flags,
                    .bytes = fmt::format("keyspan: {:?} is spread, and {}\n", launch_.program, line)});
  }
}

int RemoteFiles::any_descriptor(uint64_t node) const {
  const auto found = descriptors_.find(node);
  return found == descriptors_.end() || found->second.empty() ? -1 : found->second.front();
}

void RemoteFiles::ask(const fuse_in_header& header, FileCall call, OriginCalls::Done done) {
  origin_.ask(static_cast<pid_t>(header.pid), std::move(call),
              [this, request = header.unique, done = std::move(done)](const FileAnswer& got) {
                if (got.result < 0 || !done) return requests_.answer(request, -got.result);
                done(got);
              });
}

}  // namespace keyspan::spread
