#include "pager/storage/fill_view.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <array>

#include "os/fd.h"

namespace keyspan::pager {
namespace {

using pages::kPageSize;

// Never closed, since a worker may outlast main().
int own_userfault() {
  static const int only = [] {
    const int fd = os::must(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY)),
                            "create the agent's userfaultfd");
    uffdio_api api{.api = UFFD_API};
    os::must(ioctl(fd, UFFDIO_API, &api), "start the agent's userfaultfd");
    return fd;
  }();
  return only;
}

// Both return the bytes done.
size_t copy_zeros(uint64_t to, size_t size) {
  uffdio_zeropage arguments{.range = {to, size}, .mode = UFFDIO_ZEROPAGE_MODE_DONTWAKE};
  ioctl(own_userfault(), UFFDIO_ZEROPAGE, &arguments);
  return std::max<int64_t>(arguments.zeropage, 0);
}

size_t copy_chunks(uint64_t to, const Bytes& data) {
  size_t done = 0;
  const auto put = [&](const char* from, size_t size) {
    uffdio_copy arguments{to + done, reinterpret_cast<uint64_t>(from), size, UFFDIO_COPY_MODE_DONTWAKE};
    if (size != 0) ioctl(own_userfault(), UFFDIO_COPY, &arguments);
    done += std::max<int64_t>(arguments.copy, 0);
    return std::cmp_equal(arguments.copy, size);
  };
  std::array<char, kPageSize> joined;  // a page that lies in several chunks
  size_t used = 0;
  for (absl::string_view chunk : data.Chunks()) {
    if (used > 0) {
      const size_t taken = chunk.copy(&joined[used], kPageSize - used);
      chunk.remove_prefix(taken);
      used += taken;
      if (used < kPageSize) continue;
      if (!put(joined.data(), kPageSize)) break;
    }
    const size_t whole = chunk.size() / kPageSize * kPageSize;
    if (!put(chunk.data(), whole)) break;
    used = chunk.copy(joined.data(), kPageSize, whole);
  }
  return done;
}

}  // namespace

void FillView::prepare() { own_userfault(); }

FillView::FillView(int memfd, uint64_t page_count) : size_(page_count * kPageSize) {
  const int userfault = own_userfault();
  // The agent's budget counts on all the addresses that a limit leaves it.
  if (rlimit limit{}; getrlimit(RLIMIT_AS, &limit) != 0 || limit.rlim_cur != RLIM_INFINITY) return;
  void* const start = mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_SHARED, memfd, 0);
  if (start == MAP_FAILED) return;
  start_ = static_cast<char*>(start);
  uffdio_register range{.range = {reinterpret_cast<uint64_t>(start), size_},
                        .mode = UFFDIO_REGISTER_MODE_MISSING};
  // A child would keep the file's pages, and a core dump would read every absent one.
  if (madvise(start, size_, MADV_DONTFORK) != 0 || madvise(start, size_, MADV_DONTDUMP) != 0 ||
      ioctl(userfault, UFFDIO_REGISTER, &range) != 0)
    munmap(std::exchange(start_, nullptr), size_);
}

FillView::~FillView() {
  if (start_ != nullptr) munmap(start_, size_);
}

uint64_t FillView::fill(pages::PageRange range, const Bytes& data) const {
  if (start_ == nullptr) return 0;
  char* const first = start_ + range.first * kPageSize;
  const auto to = reinterpret_cast<uint64_t>(first);
  const size_t done = data.empty() ? copy_zeros(to, range.count * kPageSize) : copy_chunks(to, data);
  madvise(first, done, MADV_DONTNEED);
  return done / kPageSize;
}

}  // namespace keyspan::pager
