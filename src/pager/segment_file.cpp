#include "pager/segment_file.h"

#include <absl/container/inlined_vector.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <mutex>

#include "base/check.h"
#include "pager/protocol.h"

namespace keyspan::pager {
namespace {

using os::must;
using pages::kPageSize;

constexpr uint64_t kShortestBackgroundFill = 48;  // pages; fewer take less time than waking a thread
constexpr size_t kMostFills = 64;                 // past this, the caller does its own

void store(int fd, pages::PageIndex first, const Bytes& data) {
  off_t offset = first * kPageSize;
  absl::InlinedVector<iovec, 16> batch;
  ssize_t size = 0;
  const auto flush = [&] {
    KS_CHECK(must(pwritev(fd, batch.data(), batch.size(), offset), "store a segment's pages") == size);
    offset += std::exchange(size, 0);
    batch.clear();
  };
  for (absl::string_view chunk : data.Chunks()) {
    batch.push_back({const_cast<char*>(chunk.data()), chunk.size()});
    size += chunk.size();
    if (batch.size() == IOV_MAX) flush();
  }
  if (!batch.empty()) flush();
}

}  // namespace

// The agent's threads queue here for the file's lock, so one that waits in the kernel waits for a program.
struct SegmentFile::Inode {
  // Without the gate, a worker with many fills would take the mutex again before the loop woke.
  std::unique_lock<std::mutex> take_turn() {
    const std::lock_guard waiting(gate);
    return std::unique_lock(mutex);
  }

  os::Fd fd;
  std::mutex gate;
  std::mutex mutex;
};

// Done once, by whichever thread comes to it first.
struct SegmentFile::Fill {
  void finish(Inode& inode) {
    const auto turn = inode.take_turn();
    if (finished) return;
    if (data.empty()) {
      must(fallocate(inode.fd.get(), 0, range.first * kPageSize, range.count * kPageSize),
           "allocate a segment's pages");
    } else {
      store(inode.fd.get(), range.first, data);
    }
    data.Clear();
    finished = true;
  }

  const pages::PageRange range;
  Bytes data;  // empty for zeros
  std::atomic<bool> finished = false;
};

Window::Window(int fd, pages::PageRange range) {
  const size_t size = range.count * kPageSize;
  void* start = mmap(nullptr, size, PROT_READ, MAP_SHARED, fd, range.first * kPageSize);
  must(start == MAP_FAILED ? -1 : 0, "map a segment's pages");
  bytes_ = {static_cast<const char*>(start), size};
}

Window::~Window() {
  if (!bytes_.empty()) munmap(const_cast<char*>(bytes_.data()), bytes_.size());
}

SegmentFile::SegmentFile(uint32_t key, uint64_t page_count, os::Workers* workers)
    : inode_(std::make_shared<Inode>()), page_count_(page_count), workers_(workers) {
  inode_->fd = os::Fd(
      must(memfd_create(fmt::format("{}{:08x}", kFilePrefix, key).c_str(), MFD_CLOEXEC | MFD_ALLOW_SEALING),
           "create a segment's memfd"));
  // With the default mode, a reader could reopen its descriptor for writing through /proc.
  must(fchmod(inode_->fd.get(), 0600), "restrict a segment's memfd");
  must(ftruncate(inode_->fd.get(), page_count * kPageSize), "size a segment's memfd");
  must(fcntl(inode_->fd.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL),
       "seal a segment's memfd");
  struct stat status{};
  must(fstat(inode_->fd.get(), &status), "examine a memfd");
  id_ = {status.st_dev, status.st_ino};
}

// A new open file each time: the kernel then never merges two attachments, and the program's flags stay its
// own.
os::Fd SegmentFile::open(bool writable) const {
  const std::string path = fmt::format("/proc/self/fd/{}", inode_->fd.get());
  return os::Fd(must(::open(path.c_str(), (writable ? O_RDWR : O_RDONLY) | O_CLOEXEC), "reopen a memfd"));
}

void SegmentFile::write(pages::PageIndex first, const Bytes& data) {
  if (!data.empty()) fill({first, data.size() / kPageSize}, data);
}

void SegmentFile::allocate(pages::PageRange range) { fill(range, {}); }

void SegmentFile::fill(pages::PageRange range, const Bytes& data) {
  await(range);
  for (Stash& stash : stashes_) stash.cancel(range);
  std::erase_if(fills_, [](const auto& fill) { return fill->finished.load(); });
  if (!has_workers() || range.count < kShortestBackgroundFill || fills_.size() >= kMostFills) {
    const LockWatch watch(writers_);
    return Fill{range, data}.finish(*inode_);
  }
  fills_.emplace_back(new Fill{range, data});
  workers_->run(
      [inode = inode_, fill = fills_.back()] {
        try {
          fill->finish(*inode);
        } catch (const std::system_error&) {
          return;  // the loop tries again when it needs the pages, and reports the failure
        }
      },
      [] {});
}

void SegmentFile::await(pages::PageRange range) const {
  for (const auto& fill : fills_) {
    if (fill->finished || range.first >= fill->range.end() || fill->range.first >= range.end()) continue;
    const LockWatch watch(writers_);
    fill->finish(*inode_);
  }
}

Window SegmentFile::view(pages::PageRange range) const {
  await(range);
  return {inode_->fd.get(), range};
}

void SegmentFile::read(uint64_t offset, size_t size, void* out) const {
  await({offset / kPageSize, (offset % kPageSize + size + kPageSize - 1) / kPageSize});
  KS_CHECK(must(pread(inode_->fd.get(), out, size, offset), "read a segment's pages") ==
           static_cast<ssize_t>(size));
}

void SegmentFile::punch(pages::PageRange range) {
  await(range);
  for (Stash& stash : stashes_) stash.cancel(range);
  const LockWatch watch(writers_);
  const auto turn = inode_->take_turn();
  must(fallocate(inode_->fd.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, range.first * kPageSize,
                 range.count * kPageSize),
       "discard a segment's pages");
}

std::span<const PageRefs> SegmentFile::refs(pages::PageRange range) const {
  return count_refs(inode_->fd.get(), range);
}

bool SegmentFile::unmap(pages::PageRange range) {
  await({0, page_count_});
  // Punching part of a huge page would clear that part in place.
  struct stat status{};
  must(fstat(inode_->fd.get(), &status), "examine a memfd");
  const uint64_t folio = std::clamp<uint64_t>(status.st_blksize / kPageSize, 1, Stash::kMostPages);
  const pages::PageIndex end = std::min((range.end() + folio - 1) / folio * folio, page_count_);

  for (pages::PageIndex first = range.first / folio * folio; first < end; first += Stash::kMostPages) {
    const pages::PageRange step{first, std::min(Stash::kMostPages, end - first)};
    std::optional<Stash> stash = stashed(step) ? std::nullopt : Stash::take(inode_->fd.get(), step);
    if (!stash) return false;
    punch({first, (step.count + folio - 1) / folio * folio});  // a folio may reach past the file's end
    stashes_.push_back(std::move(*stash));
    put_back();
  }
  return true;
}

bool SegmentFile::stashed(pages::PageRange range) const {
  return std::ranges::any_of(stashes_, [&](const Stash& stash) { return stash.holds(range); });
}

void SegmentFile::put_back(pages::PageRange forced) {
  if (stashes_.empty()) return;
  const LockWatch watch(writers_);
  const auto turn = inode_->take_turn();
  for (Stash& stash : stashes_) stash.put_back(inode_->fd.get(), forced);
  std::erase_if(stashes_, std::mem_fn(&Stash::empty));
}

int64_t SegmentFile::wake_futex(uint64_t offset, int32_t count, uint32_t bits) const {
  const Window window = view({offset / kPageSize, 1});
  const auto* word = window.bytes().data() + offset % kPageSize;
  return std::max(syscall(SYS_futex, word, FUTEX_WAKE_BITSET, count, nullptr, nullptr, bits), 0L);
}

}  // namespace keyspan::pager
