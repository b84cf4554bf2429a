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
#include <array>
#include <climits>

#include "base/check.h"
#include "pager/protocol.h"

namespace keyspan::pager {
namespace {

using os::must;
using pages::kPageSize;

constexpr uint64_t kHugePages = 512;  // the largest folio that the kernel puts in a memfd
constexpr uint64_t kPipePages = 256;  // the default of fs.pipe-max-size

// Made once, while descriptors are plentiful: unmap() must not fail.
struct Pipe {
  Pipe() {
    std::array<int, 2> ends{};
    must(pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), "create a pipe");
    out = os::Fd(ends[0]);
    in = os::Fd(ends[1]);
    must(fcntl(in.get(), F_SETPIPE_SZ, kPipePages * kPageSize), "enlarge a pipe");
  }
  os::Fd in;
  os::Fd out;
};

const auto& page_pipes() {
  static const std::array<Pipe, kHugePages / kPipePages> pipes;
  return pipes;
}

void splice_all(int from, off_t* from_offset, int to, off_t* to_offset, size_t size) {
  while (size > 0) {
    const ssize_t moved = must(splice(from, from_offset, to, to_offset, size, 0), "move a segment's pages");
    KS_CHECK(moved > 0);
    size -= moved;
  }
}

}  // namespace

Window::Window(int fd, pages::PageRange range) {
  const size_t size = range.count * kPageSize;
  void* start = mmap(nullptr, size, PROT_READ, MAP_SHARED, fd, range.first * kPageSize);
  must(start == MAP_FAILED ? -1 : 0, "map a segment's pages");
  bytes_ = {static_cast<const char*>(start), size};
}

Window::~Window() {
  if (!bytes_.empty()) munmap(const_cast<char*>(bytes_.data()), bytes_.size());
}

SegmentFile::SegmentFile(uint32_t key, uint64_t page_count)
    : fd_(must(
          memfd_create(fmt::format("{}{:08x}", kFilePrefix, key).c_str(), MFD_CLOEXEC | MFD_ALLOW_SEALING),
          "create a segment's memfd")),
      page_count_(page_count) {
  page_pipes();
  // With the default mode, a reader could reopen its descriptor for writing through /proc.
  must(fchmod(fd_.get(), 0600), "restrict a segment's memfd");
  must(ftruncate(fd_.get(), page_count * kPageSize), "size a segment's memfd");
  must(fcntl(fd_.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL), "seal a segment's memfd");
}

// A new open file each time: the kernel then never merges two attachments, and the program's flags stay its
// own.
os::Fd SegmentFile::open(bool writable) const {
  const std::string path = fmt::format("/proc/self/fd/{}", fd_.get());
  return os::Fd(must(::open(path.c_str(), (writable ? O_RDWR : O_RDONLY) | O_CLOEXEC), "reopen a memfd"));
}

void SegmentFile::write(pages::PageIndex first, const Bytes& data) {
  const LockWatch watch(writers_);
  off_t offset = first * kPageSize;
  absl::InlinedVector<iovec, 16> batch;
  ssize_t size = 0;
  const auto flush = [&] {
    KS_CHECK(must(pwritev(fd_.get(), batch.data(), batch.size(), offset), "store a segment's pages") == size);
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

void SegmentFile::read(uint64_t offset, size_t size, void* out) const {
  KS_CHECK(must(pread(fd_.get(), out, size, offset), "read a segment's pages") == static_cast<ssize_t>(size));
}

void SegmentFile::allocate(pages::PageRange range) {
  const LockWatch watch(writers_);
  must(fallocate(fd_.get(), 0, range.first * kPageSize, range.count * kPageSize),
       "allocate a segment's pages");
}

void SegmentFile::punch(pages::PageRange range) {
  const LockWatch watch(writers_);
  must(fallocate(fd_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, range.first * kPageSize,
                 range.count * kPageSize),
       "discard a segment's pages");
}

// A pipe holds references to the pages, not copies, so it has every store that landed before the punch.
void SegmentFile::unmap(pages::PageRange range) {
  // Punching part of a huge page would clear that part in place.
  struct stat status{};
  must(fstat(fd_.get(), &status), "examine a memfd");
  const uint64_t folio = std::clamp<uint64_t>(status.st_blksize / kPageSize, 1, kHugePages);
  const pages::PageIndex end = std::min((range.end() + folio - 1) / folio * folio, page_count_);

  for (pages::PageIndex first = range.first / folio * folio; first < end; first += kHugePages) {
    const pages::PageRange step{first, std::min(kHugePages, end - first)};
    const auto share = [&](off_t offset) {
      return std::min(kPipePages * kPageSize, step.end() * kPageSize - offset);
    };
    off_t from = first * kPageSize;
    off_t to = from;
    for (const Pipe& pipe : page_pipes()) splice_all(fd_.get(), &from, pipe.in.get(), nullptr, share(from));
    punch(step);
    const LockWatch watch(writers_);
    for (const Pipe& pipe : page_pipes()) splice_all(pipe.out.get(), nullptr, fd_.get(), &to, share(to));
  }
}

void SegmentFile::wake_futex(uint64_t offset) const {
  const Window window = view({offset / kPageSize, 1});
  syscall(SYS_futex, window.bytes().data() + offset % kPageSize, FUTEX_WAKE, INT_MAX);
}

}  // namespace keyspan::pager
