#include "pager/io_holds/page_refs.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <array>
#include <thread>

#include "base/check.h"
#include "pager/storage/segment_file.h"

namespace keyspan::pager {
namespace {

using pages::kPageSize;
using pages::PageIndex;

class Mapped {
 public:
  Mapped(int fd, uint64_t pages)
      : size_(pages * kPageSize),
        start_(static_cast<char*>(mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0))) {
    KS_CHECK(start_ != MAP_FAILED);
  }
  Mapped(const Mapped&) = delete;
  ~Mapped() { munmap(start_, size_); }

  char* page(PageIndex index) const { return start_ + index * kPageSize; }

 private:
  size_t size_;
  char* start_;
};

// Holds a plain reference to a page, as NFS does for direct I/O.
os::Fd refer_to(char* page) {
  std::array<int, 2> ends{};
  KS_CHECK(pipe(ends.data()) == 0);
  const os::Fd in(ends[1]);
  const iovec byte{page, 1};
  KS_CHECK(vmsplice(in.get(), &byte, 1, 0) == 1);
  return os::Fd(ends[0]);
}

// Holds a page as a driver does. Empty if the machine has io_uring turned off.
os::Fd io_hold(char* page) {
  io_uring_params parameters{};
  os::Fd ring(syscall(SYS_io_uring_setup, 1, &parameters));
  const iovec buffer{page, kPageSize};
  if (syscall(SYS_io_uring_register, ring.get(), IORING_REGISTER_BUFFERS, &buffer, 1) != 0) return {};
  return ring;
}

void end_io_hold(const os::Fd& ring) {
  KS_CHECK(syscall(SYS_io_uring_register, ring.get(), IORING_UNREGISTER_BUFFERS, nullptr, 0) == 0);
}

bool memfds_are_huge() {
  struct stat status{};
  return fstat(SegmentFile(1, 1024).open(true).get(), &status) == 0 && status.st_blksize > 4096;
}

// The kernel may hold any page for a moment.
template <class Condition>
bool settles(Condition holds) {
  for (int tries = 0; tries < 1000; ++tries) {
    drain_every_core();
    if (holds()) return true;
    std::this_thread::sleep_for(5ms);
  }
  return false;
}

std::vector<PageIndex> in_use(int fd, pages::PageRange range) {
  std::vector<PageIndex> found;
  PageIndex page = range.first;
  for (const PageRefs& refs : count_refs(fd, range)) {
    EXPECT_GE(refs.extra, 0);
    if (refs.extra > 0) found.push_back(page);
    ++page;
  }
  return found;
}

TEST(PageRefs, PassesItsOwnCheck) { check_page_refs(); }

TEST(PageRefs, FindsTheOnePageInUseAtAnyDepth) {
  if (memfds_are_huge()) GTEST_SKIP() << "a reference to one page is one to its neighbours";
  for (const PageIndex page : {0, 1, 63, 64, 4095, 4096, 300'000, 20'000'000}) {
    const SegmentFile file(1, page + 300);
    const os::Fd fd = file.open(true);
    const Mapped memory(fd.get(), page + 300);
    const pages::PageRange around{page - std::min<PageIndex>(page, 100), 300};
    *memory.page(page) = 1;
    if (page != 0) *memory.page(page - 1) = 1;
    os::Fd reference = refer_to(memory.page(page));
    EXPECT_GT(count_refs(fd.get(), {page, 1})[0].extra, 0);
    EXPECT_TRUE(settles([&] { return in_use(fd.get(), around) == std::vector{page}; })) << page;
    reference = {};
    EXPECT_TRUE(settles([&] { return in_use(fd.get(), around).empty(); })) << page;
  }
}

TEST(PageRefs, TellsAPinFromAPlainReference) {
  const SegmentFile file(1, 1024);
  const Mapped memory(file.open(true).get(), 1024);
  const os::Fd reference = refer_to(memory.page(0));
  const os::Fd ring = io_hold(memory.page(1000));
  if (!ring) GTEST_SKIP() << "no io_uring";
  EXPECT_FALSE(file.refs({0, 1})[0].held_for_io);
  EXPECT_TRUE(file.refs({1000, 1})[0].held_for_io);
  end_io_hold(ring);
  EXPECT_TRUE(settles([&] { return !file.refs({1000, 1})[0].held_for_io; }));
}

TEST(PageRefs, FollowsAPinAfterThePunch) {
  SegmentFile file(1, 2);
  const Mapped memory(file.open(true).get(), 2);
  const os::Fd ring = io_hold(memory.page(1));
  if (!ring) GTEST_SKIP() << "no io_uring";
  const PageRefs folio = file.refs({1, 1})[0];
  file.punch({0, 512});
  EXPECT_TRUE(recount_refs({&folio, 1})[0].held_for_io);
  end_io_hold(ring);
  EXPECT_TRUE(settles([&] { return !recount_refs({&folio, 1})[0].held_for_io; }));
}

TEST(PageRefs, MappingsThatComeAndGoNeverHideAReference) {
  const SegmentFile file(1, 1);
  const os::Fd fd = file.open(true);
  const Mapped memory(fd.get(), 1);
  const os::Fd reference = refer_to(memory.page(0));
  const auto churn = [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) *Mapped(fd.get(), 1).page(0) = 1;
  };
  const std::jthread one(churn), other(churn);
  for (int look = 0; look < 200'000; ++look) ASSERT_GT(file.refs({0, 1})[0].extra, 0);
}

// A memfd has them only by a setting of the whole machine, so this uses a tmpfs that is mounted nowhere.
TEST(PageRefs, UnderstandsHugePages) {
  const os::Fd context(fsopen("tmpfs", 0));
  if (fsconfig(context.get(), FSCONFIG_SET_STRING, "huge", "always", 0) != 0) GTEST_SKIP() << "no huge pages";
  ASSERT_EQ(fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0), 0);
  const os::Fd root(fsmount(context.get(), 0, 0));
  const os::Fd fd(openat(root.get(), "file", O_RDWR | O_CREAT, 0600));
  ASSERT_EQ(fallocate(fd.get(), 0, 0, 1024 * kPageSize), 0);
  const Mapped memory(fd.get(), 1024);
  *memory.page(3) = *memory.page(600) = 1;
  if (count_refs(fd.get(), {512, 1})[0].folio != count_refs(fd.get(), {1023, 1})[0].folio)
    GTEST_SKIP() << "no huge page was free";

  os::Fd reference = refer_to(memory.page(600));
  EXPECT_TRUE(settles([&] { return in_use(fd.get(), {510, 4}) == std::vector<PageIndex>{512, 513}; }));
  std::optional<Stash> stash = Stash::take(fd.get(), {512, 512});
  ASSERT_EQ(fallocate(fd.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 512 * kPageSize, 512 * kPageSize),
            0);
  stash->put_back(fd.get(), {});
  EXPECT_TRUE(stash->holds({600, 1}));
  reference = {};
  EXPECT_TRUE(settles([&] { return stash->put_back(fd.get(), {}), stash->empty(); }));
  EXPECT_EQ(*memory.page(600), 1);
  EXPECT_TRUE(settles([&] { return in_use(fd.get(), {256, 512}).empty(); }));
}

struct Stashing : testing::Test {
  Stashing() { file.write(0, Bytes(std::string(600 * kPageSize, 'a'))); }

  bool puts_back_all_but(PageIndex page) {
    return settles([&] {
      file.put_back();
      return !file.stashed({0, page}) && !file.stashed({page + 1, 600});
    });
  }

  SegmentFile file{1, 600};
  Mapped memory{file.open(true).get(), 600};
};

TEST_F(Stashing, KeepsOnlyTheHeldPageOutAndOnlyWhileItIsHeld) {
  if (memfds_are_huge()) GTEST_SKIP() << "a reference to one page is one to its neighbours";
  const os::Fd ring = io_hold(memory.page(300));
  if (!ring) GTEST_SKIP() << "no io_uring";
  ASSERT_TRUE(file.unmap({0, 600}));
  ASSERT_TRUE(puts_back_all_but(300));
  EXPECT_TRUE(file.stashed({300, 1}));
  EXPECT_FALSE(file.unmap({300, 1}));
  end_io_hold(ring);
  ASSERT_TRUE(puts_back_all_but(600));
  std::string contents(600 * kPageSize, 0);
  file.read(0, contents.size(), contents.data());
  EXPECT_TRUE(contents == std::string(600 * kPageSize, 'a'));
}

TEST_F(Stashing, KeepsTheBytesOfAHugePageAndSeesItsHolder) {
  constexpr int kCollapse = 25;
  constexpr size_t kHuge = 512 * kPageSize;
  const Mapped room(file.open(true).get(), 1024);
  char* aligned = room.page(0) + -reinterpret_cast<uintptr_t>(room.page(0)) % kHuge;
  ASSERT_EQ(mmap(aligned, kHuge, PROT_READ, MAP_SHARED | MAP_FIXED, file.open(true).get(), 0), aligned);
  drain_every_core();
  if (madvise(aligned, kHuge, kCollapse) != 0) GTEST_SKIP() << "no huge page was to be had";
  EXPECT_TRUE(file.refs({7, 1})[0].large);
  os::Fd reference = refer_to(memory.page(7));
  ASSERT_TRUE(file.unmap({7, 1}));
  EXPECT_TRUE(file.stashed({7, 1}));
  reference = {};
  EXPECT_TRUE(settles([&] { return file.put_back(), !file.has_stash(); }));
  EXPECT_EQ(std::string_view(memory.page(0), 600 * kPageSize).find_first_not_of('a'), std::string_view::npos);
}

TEST_F(Stashing, ALaterFillWins) {
  os::Fd reference = refer_to(memory.page(7));
  ASSERT_TRUE(file.unmap({7, 1}));
  ASSERT_TRUE(file.stashed({7, 1}));
  file.write(7, Bytes(std::string(kPageSize, 'b')));
  reference = {};
  EXPECT_TRUE(settles([&] { return file.put_back(), !file.has_stash(); }));
  EXPECT_EQ(*memory.page(7), 'b');
}

// The pipe gets the kernel's page of zeros for these, so the punch frees them.
TEST_F(Stashing, KeepsNoPageThatWasAllocatedAndNeverUsed) {
  file.punch({0, 600});
  file.allocate({0, 600});
  drain_every_core();
  ASSERT_TRUE(file.unmap({0, 600}));
  EXPECT_TRUE(puts_back_all_but(600));
}

TEST_F(Stashing, CanBeForced) {
  const os::Fd reference = refer_to(memory.page(7));
  ASSERT_TRUE(file.unmap({7, 1}));
  file.put_back({0, 600});
  EXPECT_FALSE(file.has_stash());
  EXPECT_EQ(*memory.page(7), 'a');
}

}  // namespace
}  // namespace keyspan::pager
