#include "shim/foreign_writes.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <climits>
#include <cstring>

#include "pager/protocol.h"
#include "shim/agent.h"
#include "shim/kernel.h"
#include "shim/own_memory.h"

namespace keyspan::shim {
namespace {

// The kernel's struct procmap_query, since Linux 6.11.
struct Query {
  uint64_t size = sizeof(Query);
  uint64_t flags = 0x32;  // the next mapping at or after `address` that is of a file, and writable
  uint64_t address = 0;
  uint64_t start = 0;
  uint64_t end = 0;
  uint64_t unused[5] = {};
  uint32_t name_size = 0;
  uint32_t build_id_size = 0;
  char* name = nullptr;
  char* build_id = nullptr;
};

long open_maps(uint32_t process) {
  char digits[12] = {};
  char* first = std::end(digits) - 1;
  for (; process != 0; process /= 10) *--first = static_cast<char>('0' + process % 10);
  char path[32];
  stpcpy(stpcpy(stpcpy(path, "/proc/"), first), "/maps");
  return raw(SYS_open, path, O_RDONLY | O_CLOEXEC);
}

bool starts_with(const char* text, const char* prefix) {
  while (*prefix != '\0' && *text == *prefix) ++text, ++prefix;
  return *prefix == '\0';
}

bool overlaps_segment(long maps, const iovec& part) {
  constexpr char kMemfd[] = "/memfd:";
  const auto start = reinterpret_cast<uintptr_t>(part.iov_base);
  char name[PATH_MAX] = {};
  for (uintptr_t next = start; next - start < part.iov_len;) {
    Query query{.address = next, .name_size = sizeof(name), .name = name};
    if (raw(SYS_ioctl, maps, _IOWR('f', 17, Query), &query) != 0) return false;
    if (query.start > start && query.start - start >= part.iov_len) return false;
    if (starts_with(name, kMemfd) && starts_with(name + sizeof(kMemfd) - 1, pager::kFilePrefix)) return true;
    next = query.end;
  }
  return false;
}

}  // namespace

bool refuses_foreign_write(pid_t target, const iovec* parts, unsigned long count) {
  const long maps = open_maps(target);
  if (failed(maps)) return false;  // then the call itself will fail
  bool refused = false;
  iovec part{};
  for (size_t i = 0; i < std::min<size_t>(count, IOV_MAX) && !refused; ++i) {
    refused = OwnMemory().read(reinterpret_cast<uintptr_t>(parts + i), &part, sizeof(part)) &&
              overlaps_segment(maps, part);
  }
  raw(SYS_close, maps);
  if (refused) warn("process_vm_writev into shared memory is refused: other machines might miss the data");
  return refused;
}

KS_EXPORT ssize_t process_vm_writev(pid_t target, const iovec* from, unsigned long from_count,
                                    const iovec* to, unsigned long to_count, unsigned long flags) noexcept {
  if (refuses_foreign_write(target, to, to_count)) return to_libc(-EFAULT);
  return to_libc(raw(SYS_process_vm_writev, target, from, from_count, to, to_count, flags));
}

}  // namespace keyspan::shim
