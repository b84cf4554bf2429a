#include "pager/userfault.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include <filesystem>

#include "base/check.h"
#include "pages/memory.h"

namespace keyspan::pager {
namespace {

using pages::kPageSize;

// Newer than Debian 12's headers.
constexpr uint64_t kFeaturePoison = 1 << 14;
constexpr uint64_t kContinueProtected = 1 << 1;
struct PoisonArguments {
  uffdio_range range;
  uint64_t mode;
  int64_t updated;
};
constexpr unsigned long kPoison = _IOWR(UFFDIO, 0x08, PoisonArguments);

// There are no REMOVE events: they do not tell MADV_REMOVE from MADV_DONTNEED, so the shim does that.
constexpr uint64_t kFeatures = UFFD_FEATURE_EVENT_FORK | UFFD_FEATURE_EVENT_REMAP | UFFD_FEATURE_EVENT_UNMAP |
                               UFFD_FEATURE_MISSING_SHMEM | UFFD_FEATURE_MINOR_SHMEM |
                               UFFD_FEATURE_WP_HUGETLBFS_SHMEM | UFFD_FEATURE_THREAD_ID |
                               UFFD_FEATURE_EXACT_ADDRESS | kFeaturePoison;

// Low, so that a range of any length may start there.
uint64_t unreadable_address() {
  static void* const page =
      mmap(nullptr, kPageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0);
  KS_CHECK(page != MAP_FAILED);
  return reinterpret_cast<uint64_t>(page);
}

}  // namespace

bool is_userfault(const os::Fd& descriptor) {
  std::error_code ignored;
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor.get()), ignored) ==
         "anon_inode:[userfaultfd]";
}

int Userfault::control(unsigned long request, void* argument) {
  return ioctl(fd_.get(), request, argument) == 0 ? 0 : errno;
}

int Userfault::activate() {
  from_program_ = true;
  uffdio_api api{.api = UFFD_API, .features = kFeatures};
  return control(UFFDIO_API, &api);
}

int Userfault::guard_segment(uint64_t address, uint64_t length) {
  uffdio_register arguments{
      .range = {address, length},
      .mode = UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_MINOR | UFFDIO_REGISTER_MODE_WP};
  return control(UFFDIO_REGISTER, &arguments);
}

int Userfault::guard_door(uint64_t address, uint64_t length) {
  uffdio_register arguments{.range = {address, length}, .mode = UFFDIO_REGISTER_MODE_MISSING};
  return control(UFFDIO_REGISTER, &arguments);
}

Userfault::Mapped Userfault::map(uint64_t address, uint64_t length, bool writable) {
  uffdio_continue arguments{.range = {address, length},
                            .mode = UFFDIO_CONTINUE_MODE_DONTWAKE | (writable ? 0 : kContinueProtected)};
  const int error = control(UFFDIO_CONTINUE, &arguments);
  if (arguments.mapped > 0) return {.length = static_cast<uint64_t>(arguments.mapped)};
  return {.error = error};
}

int Userfault::protect(uint64_t address, uint64_t length) {
  uffdio_writeprotect arguments{.range = {address, length}, .mode = UFFDIO_WRITEPROTECT_MODE_WP};
  return control(UFFDIO_WRITEPROTECT, &arguments);
}

int Userfault::unprotect(uint64_t address, uint64_t length) {
  uffdio_writeprotect arguments{.range = {address, length}, .mode = UFFDIO_WRITEPROTECT_MODE_DONTWAKE};
  return control(UFFDIO_WRITEPROTECT, &arguments);
}

int Userfault::poison(uint64_t address) {
  PoisonArguments arguments{.range = {address, kPageSize}};
  return control(kPoison, &arguments);
}

int Userfault::fill(uint64_t address, const void* page) {
  uffdio_copy arguments{.dst = address, .src = reinterpret_cast<uint64_t>(page), .len = kPageSize};
  return control(UFFDIO_COPY, &arguments);
}

// The kernel checks a copy's destination before it reads the source, and this source cannot be read.
int Userfault::probe(uint64_t address, uint64_t length) {
  uffdio_copy arguments{.dst = address, .src = unreadable_address(), .len = length};
  const int error = control(UFFDIO_COPY, &arguments);
  return error == EAGAIN || error == ENOENT || error == ESRCH || error == EINVAL ? error : 0;
}

void Userfault::wake(uint64_t address, uint64_t length) {
  uffdio_range range{address, length};
  control(UFFDIO_WAKE, &range);
}

void Userfault::stop_blocking() { fcntl(fd_.get(), F_SETFL, O_NONBLOCK); }

// A program can clear O_NONBLOCK through its copy. The descriptor from a fork event does not support
// RWF_NOWAIT, but no program has a copy of that.
long Userfault::read(std::span<uffd_msg> messages) {
  const iovec buffer{messages.data(), messages.size_bytes()};
  const ssize_t size = preadv2(fd_.get(), &buffer, 1, -1, from_program_ ? RWF_NOWAIT : 0);
  return size < 0 ? -errno : size / static_cast<long>(sizeof(uffd_msg));
}

}  // namespace keyspan::pager
