#include "pager/io_holds/page_refs.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <memory>
#include <mutex>
#include <vector>

#include "base/check.h"
#include "bpf/object.h"
#include "os/fd.h"

KS_EMBED_BPF(page_refs);

namespace keyspan::pager {
namespace {

using os::must;
using pages::kPageSize;

void* map_or_throw(size_t size, int flags, int fd) {
  void* start = mmap(nullptr, size, PROT_READ | PROT_WRITE, flags, fd, 0);
  must(start == MAP_FAILED ? -1 : 0, "map memory");
  return start;
}

class Counter {
 public:
  // Without a file, it counts `folios`.
  std::span<const PageRefs> run(int fd, pages::PageRange range, std::span<const PageRefs> folios = {}) {
    thread_local std::vector<PageRefs> result;
    KS_CHECK(range.count <= kPagesPerCall);
    const std::lock_guard lock(mutex_);
    std::ranges::copy(folios, call->pages);
    call->fd = fd;
    call->first = range.first;
    call->count = range.count;
    bpf::Object::run(program_);
    if (call->failed != 0)
      throw std::runtime_error("the BPF program that finds pages held for I/O cannot read them");
    result.assign(call->pages, call->pages + range.count);
    return result;
  }

  bpf::Object object{page_refs};
  PageRefsCall* call = object.map_call<PageRefsCall>();

 private:
  int program_ = object.program("count_refs");
  std::mutex mutex_;
};

// Never destroyed, since a worker may outlast main().
Counter& counter() {
  static Counter& only = *new Counter;
  return only;
}

// Migration needs exact counts, so the kernel drains first, even if there is nothing to move.
long move_no_pages() {
  const int node = 0;
  return syscall(SYS_move_pages, 0, 0, nullptr, &node, nullptr, 0);
}

}  // namespace

std::span<const PageRefs> count_refs(int fd, pages::PageRange range) { return counter().run(fd, range); }

std::span<const PageRefs> recount_refs(std::span<const PageRefs> folios) {
  return counter().run(-1, {0, folios.size()}, folios);
}

bool are_unheld(int fd, pages::PageIndex first, const pages::PageSet& pages) {
  bool are_all = true;
  pages.for_each_run([&](unsigned from, unsigned end) {
    are_all =
        are_all && std::ranges::all_of(count_refs(fd, {first + from, end - from}), [](const PageRefs& refs) {
          return refs.extra <= 0 && refs.held_for_io == 0 && refs.large == 0;
        });
  });
  return are_all;
}

void drain_this_core() {
  static void* const unused = map_or_throw(kPageSize, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  madvise(unused, kPageSize, MADV_COLD);
}

void drain_every_core() { move_no_pages(); }

// The program depends on how the kernel counts, which no interface promises. Counting too few would lose data
// in silence, so a new page and a settled one must each show one reference of a pipe's, and then none.
void check_page_refs() {
  constexpr pages::PageIndex kPage = 70;  // below two levels of the file's tree
  counter();
  const os::Fd file(must(memfd_create("trial", MFD_CLOEXEC), "create a memfd"));
  must(ftruncate(file.get(), (kPage + 1) * kPageSize), "size a memfd");
  std::array<int, 2> ends{};
  must(pipe2(ends.data(), O_CLOEXEC), "create a pipe");
  const os::Fd out(ends[0]), in(ends[1]);

  const auto unmap = [](char* start) { munmap(start, (kPage + 1) * kPageSize); };
  const std::unique_ptr<char, decltype(unmap)> memory(
      static_cast<char*>(map_or_throw((kPage + 1) * kPageSize, MAP_SHARED, file.get())), unmap);
  const iovec byte{memory.get() + kPage * kPageSize, 1};
  const auto extra = [&] { return count_refs(file.get(), {kPage, 1})[0].extra; };
  // Reclaim or compaction may hold the page for a moment too.
  const auto settles_at = [&](int expected) {
    for (int tries = 0; tries < 100; ++tries) {
      must(move_no_pages(), "cannot call move_pages (the kernel needs CONFIG_NUMA and CONFIG_MIGRATION)");
      if (extra() == expected) return true;
    }
    return false;
  };

  must(vmsplice(in.get(), &byte, 1, 0), "lend a page to a pipe");
  const bool seen = extra() >= 1 && settles_at(1);
  char ignored = 0;
  must(read(out.get(), &ignored, 1), "read a pipe");
  if (!seen || !settles_at(0)) {
    throw std::runtime_error(
        "this kernel counts references to pages in a way that Keyspan does not know, so direct I/O into "
        "shared "
        "memory could lose data; use a kernel that docs/install.md names");
  }
}

}  // namespace keyspan::pager
