#include "fuse/mount.h"

#include <absl/cleanup/cleanup.h>
#include <dirent.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <future>

#include "base/check.h"
#include "fuse/device.h"
#include "os/start_thread.h"

namespace keyspan::fuse {
namespace {

constexpr uint64_t kFirstFile = FUSE_ROOT_ID + 1;
constexpr uint64_t kForEver = uint64_t{1} << 32;  // seconds for which the kernel may cache a name or a status
constexpr uint64_t kFileSize = uint64_t{1} << 46;
constexpr uint32_t kBlockSize = 4096;
constexpr int kRequestsPerTurn = 256;

bool drop(int device, uint64_t node, uint64_t offset) {
  const fuse_notify_inval_inode_out page{.ino = node, .off = static_cast<int64_t>(offset), .len = kBlockSize};
  return send(device, 0, -FUSE_NOTIFY_INVAL_INODE, std::as_bytes(std::span(&page, 1)));
}

}  // namespace

File::File(Mount& mount, std::string name, uint32_t open_flags)
    : mount_(mount), name_(std::move(name)), open_flags_(open_flags) {
  mount_.files_.push_back(this);
}

File::~File() { *std::ranges::find(mount_.files_, this) = nullptr; }

uint64_t File::size() const { return kFileSize; }
void File::on_getxattr(Request request) { mount_.fail(request.id, ENOSYS); }
void File::on_ioctl(Request request, const fuse_ioctl_in&) { mount_.fail(request.id, ENOTTY); }
void File::on_read(Request request, uint64_t, uint32_t) { mount_.fail(request.id, EINVAL); }
void File::on_write(Request request, std::span<const std::byte>) { mount_.fail(request.id, EINVAL); }
void File::on_flush(Request request) { mount_.answer_flush(request.id); }

Mount::Mount(os::EventLoop& loop, Purpose purpose) : purpose_(purpose), device_(open_device()) {
  root_ = mount_on(device(), purpose == Purpose::Listings);
  watch_ = loop.watch(device(), EPOLLIN, [this, &loop](uint32_t) { serve(Slice(loop.clock())); });
  serve();  // the kernel's greeting
}

void Mount::disconnect() {
  watch_ = {};
  device_ = {};
}

void Mount::serve(std::optional<Slice> slice) {
  std::array<std::byte, FUSE_MIN_READ_BUFFER> buffer;
  for (int i = 0; i < kRequestsPerTurn; ++i) {
    const ssize_t size = read(device(), buffer.data(), buffer.size());
    if (size < 0 && errno == EAGAIN) return;
    const std::span request = std::span(buffer).first(os::must(size, "cannot read from /dev/fuse"));
    take(parse<fuse_in_header>(request), request.subspan(sizeof(fuse_in_header)));
    if (slice && slice->is_over()) return;
  }
}

void Mount::serve_during(const std::function<void()>& work) {
  const os::Fd ended(os::must(eventfd(0, EFD_CLOEXEC), "cannot make an eventfd"));
  std::future<void> outcome = os::start_thread([&] {
    return std::async(std::launch::async, [&] {
      const absl::Cleanup tell = [&] { eventfd_write(ended.get(), 1); };
      work();
    });
  });
  std::array<pollfd, 2> events{{{ended.get(), POLLIN}, {device(), POLLIN}}};
  while (events[0].revents == 0) {
    poll(events.data(), events.size(), -1);
    serve();
  }
  outcome.get();
}

os::Fd Mount::open(const std::string& name, int flags) {
  os::Fd file;
  serve_during([&] {
    file = os::Fd(os::must(openat(root(), name.c_str(), flags | O_CLOEXEC), "cannot open a FUSE file"));
  });
  return file;
}

bool Mount::drop_page(const File& file, uint64_t offset) {
  const auto copy = std::make_shared<os::Fd>(fcntl(device(), F_DUPFD_CLOEXEC, 0));
  return dropper_([copy, node = node_of(file), offset] { return drop(copy->get(), node, offset); })
      .has_value();
}

void Mount::drop_idle_page(const File& file, uint64_t offset) { drop(device(), node_of(file), offset); }

void Mount::extend(const File& file) {
  constexpr std::array<std::byte, 1> kZero{};
  const fuse_notify_store_out last{.nodeid = node_of(file), .offset = file.size() - 1, .size = 1};
  fuse::send(device(), 0, -FUSE_NOTIFY_STORE, std::as_bytes(std::span(&last, 1)), kZero);
  drop_idle_page(file, last.offset / kBlockSize * kBlockSize);
}

void Mount::take(const fuse_in_header& header, std::span<const std::byte> body) {
  const RequestId request = header.unique;
  switch (header.opcode) {
    case FUSE_INIT:
      return answer(request, fuse_init_out{.major = FUSE_KERNEL_VERSION,
                                           .minor = kMinorVersion,
                                           .max_readahead = purpose_ == Purpose::Gate ? kBlockSize : 0,
                                           .flags = purpose_ == Purpose::Gate ? FUSE_ASYNC_READ : 0U,
                                           .max_background = UINT16_MAX,
                                           .congestion_threshold = UINT16_MAX,
                                           .max_write = kBlockSize});
    case FUSE_LOOKUP:
      return look_up(request, reinterpret_cast<const char*>(body.data()));
    case FUSE_GETATTR:
      return answer_status(header, parse<fuse_getattr_in>(body));
    case FUSE_STATFS:  // process accounting pauses on a disk that looks full
      if (purpose_ == Purpose::Listings) return answer(request, fuse_statfs_out{{.bsize = kBlockSize}});
      return answer(request,
                    fuse_statfs_out{{.blocks = 100, .bfree = 100, .bavail = 100, .bsize = kBlockSize}});
    case FUSE_INTERRUPT:
      for (File* file : files_) {
        if (file != nullptr) file->on_interrupt(parse<fuse_interrupt_in>(body).unique);
      }
      return;
    case FUSE_OPENDIR:
      return answer(request, fuse_open_out{});
    case FUSE_READDIR:
      return list(request, parse<fuse_read_in>(body).offset);
    case FUSE_RELEASE:
      if (File* file = file_at(header.nodeid)) file->on_release(parse<fuse_release_in>(body).fh);
      [[fallthrough]];
    case FUSE_RELEASEDIR:
      return send(request, 0);
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
      return;
    default:
      if (File* file = file_at(header.nodeid)) return take_for(*file, header, body);
      return fail(request, header.nodeid == FUSE_ROOT_ID ? ENOSYS : ENOTCONN);
  }
}

void Mount::take_for(File& file, const fuse_in_header& header, std::span<const std::byte> body) {
  const Request request{header.unique, static_cast<pid_t>(header.pid)};
  switch (header.opcode) {
    case FUSE_OPEN:
      return answer(request.id, fuse_open_out{.fh = ++last_handle_, .open_flags = file.open_flags_});
    case FUSE_IOCTL:
      return file.on_ioctl(request, parse<fuse_ioctl_in>(body));
    case FUSE_READ: {
      const auto read = parse<fuse_read_in>(body);
      // Only a read for the page cache, which all key spaces would share, has no lock owner.
      if (purpose_ == Purpose::Listings && (read.read_flags & FUSE_READ_LOCKOWNER) == 0)
        return fail(request.id, EINVAL);
      return file.on_read({request.id, request.thread, read.fh}, read.offset, read.size);
    }
    case FUSE_WRITE:
      return file.on_write(request, body.subspan(sizeof(fuse_write_in)));
    case FUSE_GETXATTR:
      return file.on_getxattr(request);
    case FUSE_FLUSH:
      return file.on_flush(request);
    default:
      return fail(request.id, ENOSYS);
  }
}

File* Mount::file_at(uint64_t node) const {
  return node - kFirstFile < files_.size() ? files_[node - kFirstFile] : nullptr;
}

uint64_t Mount::node_of(const File& file) const {
  return kFirstFile + (std::ranges::find(files_, &file) - files_.begin());
}

fuse_attr Mount::status_of(uint64_t node) const {
  const bool is_root = node == FUSE_ROOT_ID;
  if (purpose_ == Purpose::Listings)
    return {.ino = node, .mode = is_root ? S_IFDIR | 0555U : S_IFREG | 0444U, .nlink = 1};
  const File* file = file_at(node);
  return {.ino = node,
          .size = file != nullptr ? file->size() : kFileSize,
          .mode = is_root ? S_IFDIR | 0500U : S_IFREG | 0600U,
          .nlink = 1};
}

// splice stops at the size that the kernel has cached, so a listing keeps the large one of its lookup. A
// status that is invalidated on its way reaches stat, but not that cache. See
// journal/bugs/script-misses-listing.md.
void Mount::answer_status(const fuse_in_header& header, const fuse_getattr_in& query) {
  if (purpose_ == Purpose::Listings && header.nodeid != FUSE_ROOT_ID) {
    if ((query.getattr_flags & FUSE_GETATTR_FH) != 0) return fail(header.unique, EINVAL);  // SEEK_END
    const fuse_notify_inval_inode_out status_only{.ino = header.nodeid, .off = -1};
    send(0, -FUSE_NOTIFY_INVAL_INODE, std::as_bytes(std::span(&status_only, 1)));
  }
  answer(header.unique, fuse_attr_out{.attr_valid = kForEver, .attr = status_of(header.nodeid)});
}

// Gives one entry at a time.
void Mount::list(RequestId request, uint64_t first) {
  for (uint64_t place = first; place < files_.size(); ++place) {
    if (files_[place] == nullptr) continue;
    std::string name = files_[place]->name_;
    const fuse_dirent entry{kFirstFile + place, place + 1, static_cast<uint32_t>(name.size()), DT_REG};
    name.resize(FUSE_DIRENT_ALIGN(name.size()));
    return answer(request, entry, std::as_bytes(std::span(name)));
  }
  send(request, 0);
}

void Mount::look_up(RequestId request, std::string_view name) {
  const auto found =
      std::ranges::find_if(files_, [&](const File* file) { return file != nullptr && file->name_ == name; });
  if (found == files_.end()) return fail(request, ENOENT);
  const uint64_t node = kFirstFile + (found - files_.begin());
  fuse_entry_out entry{.nodeid = node,
                       .entry_valid = kForEver,
                       .attr_valid = purpose_ == Purpose::Listings ? 0 : kForEver,
                       .attr = status_of(node)};
  entry.attr.size = (*found)->size();
  answer(request, entry);
}

void Mount::answer_ioctl(RequestId request, int32_t result, std::span<const std::byte> data) {
  answer(request, fuse_ioctl_out{.result = result}, data);
}

void Mount::answer_write(RequestId request, uint32_t size) { answer(request, fuse_write_out{.size = size}); }

void Mount::send(RequestId request, int error, std::span<const std::byte> first,
                 std::span<const std::byte> second) {
  if (!device_) return;
  // ENOENT: root has aborted the connection, which the next read reports.
  KS_CHECK(fuse::send(device(), request, error, first, second) || errno == ENOENT);
}

}  // namespace keyspan::fuse
