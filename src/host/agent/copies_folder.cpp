#include "agent/copies_folder.h"

#include <absl/strings/numbers.h>
#include <dirent.h>
#include <sys/stat.h>

#include <bit>

#include "abi/entry_protocol.h"
#include "base/slice.h"
#include "fuse/device.h"
#include "programs/proc.h"

namespace keyspan::agent {
namespace {

// The values of Node::entry. Files and links follow in the order of warden::kMirroredFiles and
// kMirroredLinks.
constexpr uint8_t kRootEntry = FUSE_ROOT_ID;
constexpr uint8_t kProcessEntry = 2;
constexpr uint8_t kOwnersEntry = 3;
constexpr uint8_t kFirstFileEntry = 4;
constexpr uint8_t kFirstLinkEntry = kFirstFileEntry + std::size(warden::kMirroredFiles);

constexpr size_t kMostKeptText = 64 << 20;
constexpr Duration kBetweenSignalChecks = 50ms;

constexpr bool is_file_entry(uint8_t entry) { return entry >= kFirstFileEntry && entry < kFirstLinkEntry; }

// 0 if it is none of those names.
template <size_t Count>
uint8_t entry_named(std::string_view name, const char (&names)[Count][8], uint8_t first) {
  const auto* found = std::ranges::find_if(names, [&](const char* each) { return name == each; });
  return found == std::end(names) ? 0 : first + (found - std::begin(names));
}

std::string_view part_of(std::string_view text, const fuse_read_in& range) {
  return text.substr(std::min<size_t>(range.offset, text.size()), range.size);
}

}  // namespace

CopiesFolder::CopiesFolder(os::EventLoop& loop, const ProcMirror& mirror, programs::SignalRouter ask)
    : loop_(loop), mirror_(mirror), ask_(std::move(ask)), device_(fuse::open_device()) {
  root_ = fuse::mount_on(device(), true);
  watch_ = loop.watch(device(), EPOLLIN, [this](uint32_t) { serve(); });
  serve();  // the kernel's greeting
  loop.add(*this);
}

void CopiesFolder::let_readers_go() {
  watch_ = {};
  device_ = {};
  signalled_.clear();
}

// Other signals wait, since Linux's files never give EINTR. The kernel tells only of a request's first.
bool CopiesFolder::poll() {
  if (signalled_.empty() || loop_.turn_time() < next_check_) return false;
  next_check_ = loop_.turn_time() + kBetweenSignalChecks;
  for (const uint64_t request : std::set(signalled_)) {
    if (programs::proc::due_signals(reads_.at(request).thread).fatal != 0) end_read(request, EINTR);
  }
  return false;
}

void CopiesFolder::serve() {
  std::array<std::byte, FUSE_MIN_READ_BUFFER> buffer;
  for (const Slice slice(loop_.clock()); !slice.is_over();) {
    const ssize_t size = read(device(), buffer.data(), buffer.size());
    if (size < 0 && errno == EAGAIN) return;
    const std::span request = std::span(buffer).first(os::must(size, "cannot read from /dev/fuse"));
    take(fuse::parse<fuse_in_header>(request), request.subspan(sizeof(fuse_in_header)));
  }
}

void CopiesFolder::take(const fuse_in_header& header, std::span<const std::byte> body) {
  const uint64_t request = header.unique;
  const auto node = std::bit_cast<Node>(header.nodeid);
  switch (header.opcode) {
    case FUSE_INIT:
      return answer(request, fuse_init_out{.major = FUSE_KERNEL_VERSION,
                                           .minor = fuse::kMinorVersion,
                                           .max_background = UINT16_MAX,
                                           .congestion_threshold = UINT16_MAX});
    case FUSE_LOOKUP:
      return look_up(header, reinterpret_cast<const char*>(body.data()));
    case FUSE_GETATTR:
      return answer_status(header, fuse::parse<fuse_getattr_in>(body));
    case FUSE_STATFS:
      return answer(request, fuse_statfs_out{{.bsize = 4096}});
    case FUSE_READLINK: {
      const ProcessSnapshot* process = process_of(node);
      const std::string_view target =
          process != nullptr ? process->links.at(node.entry - kFirstLinkEntry) : std::string_view();
      return send(request, target.empty() ? ENOENT : 0, target.substr(0, PATH_MAX - 1));
    }
    case FUSE_OPEN:
      return answer(request,
                    fuse_open_out{.fh = ++last_handle_, .open_flags = FOPEN_DIRECT_IO | FOPEN_NOFLUSH});
    case FUSE_READ:
      return begin_read(request, {static_cast<pid_t>(header.pid), node, fuse::parse<fuse_read_in>(body)});
    case FUSE_RELEASE:
      forget_text(fuse::parse<fuse_release_in>(body).fh);
      return send(request, 0);
    case FUSE_OPENDIR:
      return answer(request, fuse_open_out{});
    case FUSE_READDIR:
      return list(request, node, fuse::parse<fuse_read_in>(body).offset);
    case FUSE_RELEASEDIR:
      return send(request, 0);
    case FUSE_INTERRUPT:
      if (const uint64_t woken = fuse::parse<fuse_interrupt_in>(body).unique; reads_.contains(woken))
        signalled_.insert(woken);
      return;
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
      return;
    case FUSE_IOCTL:
      return send(request, ENOTTY);
    default:
      return send(request, ENOSYS);
  }
}

// The kernel may keep no name, so each caller's right to the links is checked.
void CopiesFolder::look_up(const fuse_in_header& header, std::string_view name) {
  auto node = std::bit_cast<Node>(header.nodeid);
  const ProcessSnapshot* process = process_of(node);
  if (int32_t pid = 0; node.entry == kRootEntry) {
    process = absl::SimpleAtoi(std::string(name), &pid) ? mirror_.find(pid) : nullptr;
    if (process != nullptr) node = {kProcessEntry, static_cast<uint32_t>(pid), process->birth};
  } else if (node.entry == kProcessEntry) {
    node.entry = name == warden::kOwnersFolder ? kOwnersEntry
                                               : entry_named(name, warden::kMirroredFiles, kFirstFileEntry);
  } else if (process != nullptr) {
    if (header.uid != 0 && header.uid != process->links_uid) return send(header.unique, EACCES);
    node.entry = entry_named(name, warden::kMirroredLinks, kFirstLinkEntry);
    if (node.entry != 0 && process->links[node.entry - kFirstLinkEntry].empty()) node.entry = 0;
  }
  if (process == nullptr || node.entry == 0) return send(header.unique, ENOENT);
  fuse_entry_out found{.nodeid = std::bit_cast<uint64_t>(node), .attr = status_of(node)};
  if (is_file_entry(node.entry)) found.attr.size = INT32_MAX;
  answer(header.unique, found);
}

// As for /proc/sysvipc, the kernel keeps a file's large size from its lookup, so that a splice reaches the
// server and can be refused. See journal/bugs/script-misses-listing.md.
void CopiesFolder::answer_status(const fuse_in_header& header, const fuse_getattr_in& query) {
  const auto node = std::bit_cast<Node>(header.nodeid);
  if (is_file_entry(node.entry)) {
    const bool seeks_end = (query.getattr_flags & FUSE_GETATTR_FH) != 0;
    const bool has_end = node.entry == entry_named("cmdline", warden::kMirroredFiles, kFirstFileEntry);
    if (seeks_end && !has_end) return send(header.unique, EINVAL);
    const fuse_notify_inval_inode_out status_only{.ino = header.nodeid, .off = -1};
    if (!seeks_end)
      fuse::send(device(), 0, -FUSE_NOTIFY_INVAL_INODE, std::as_bytes(std::span(&status_only, 1)));
  }
  answer(header.unique, fuse_attr_out{.attr = status_of(node)});
}

// Gives one file at a time.
void CopiesFolder::list(uint64_t request, Node folder, uint64_t first) {
  if (folder.entry != kProcessEntry || first >= std::size(warden::kMirroredFiles)) return send(request, 0);
  std::string name = warden::kMirroredFiles[first];
  folder.entry = kFirstFileEntry + first;
  const fuse_dirent entry{std::bit_cast<uint64_t>(folder), first + 1, static_cast<uint32_t>(name.size()),
                          DT_REG};
  name.resize(FUSE_DIRENT_ALIGN(name.size()));
  answer(request, entry, name);
}

void CopiesFolder::begin_read(uint64_t request, const Read& read) {
  // Only a read for the page cache, as by a splice, has no lock owner.
  if ((read.range.read_flags & FUSE_READ_LOCKOWNER) == 0) return send(request, EINVAL);
  if (const auto kept = texts_.find(read.range.fh); kept != texts_.end() && read.range.offset != 0)
    return send(request, 0, part_of(kept->second, read.range));
  reads_[request] = read;
  ask_({.target = static_cast<int32_t>(read.node.pid), .mirror = true},
       [this, alive = std::weak_ptr(alive_), request](int error) {
         if (!alive.expired() && error != programs::kSignalMissed) end_read(request, error);
       });
}

void CopiesFolder::end_read(uint64_t request, int error) {
  const auto waited = reads_.extract(request);
  if (!waited) return;
  signalled_.erase(request);
  const Read& read = waited.mapped();
  const ProcessSnapshot* process = process_of(read.node);
  if (error != 0 || process == nullptr) return send(request, error != 0 ? error : ESRCH);
  const std::string& text = process->files.at(read.node.entry - kFirstFileEntry);
  forget_text(read.range.fh);
  while (kept_bytes_ > kMostKeptText) forget_text(texts_.begin()->first);  // its next read asks again
  texts_[read.range.fh] = text;
  kept_bytes_ += text.size();
  send(request, 0, part_of(text, read.range));
}

void CopiesFolder::forget_text(uint64_t handle) {
  if (const auto kept = texts_.extract(handle)) kept_bytes_ -= kept.mapped().size();
}

// Null once its pid has passed to another process.
const ProcessSnapshot* CopiesFolder::process_of(Node node) const {
  const ProcessSnapshot* process = mirror_.find(static_cast<int32_t>(node.pid));
  return process != nullptr && process->birth == node.birth ? process : nullptr;
}

fuse_attr CopiesFolder::status_of(Node node) const {
  const auto now = static_cast<uint64_t>(time(nullptr));
  fuse_attr status{.ino = std::bit_cast<uint64_t>(node),
                   .atime = now,
                   .mtime = now,
                   .ctime = now,
                   .mode = S_IFDIR | 0555,
                   .nlink = 1};
  if (node.entry >= kFirstFileEntry)
    status.mode = is_file_entry(node.entry) ? S_IFREG | 0444 : S_IFLNK | 0777;
  if (const ProcessSnapshot* process = process_of(node)) {
    status.uid = node.entry == kProcessEntry ? process->uid : process->links_uid;
    status.gid = process->gid;
  }
  return status;
}

void CopiesFolder::send(uint64_t request, int error, std::string_view first, std::string_view second) {
  // ENOENT: root has aborted the connection, which the next read reports.
  KS_CHECK(!device_ ||
           fuse::send(device(), request, error, std::as_bytes(std::span(first)),
                      std::as_bytes(std::span(second))) ||
           errno == ENOENT);
}

}  // namespace keyspan::agent
