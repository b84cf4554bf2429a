#include "pager/proofs/live_process.h"

#include <gtest/gtest.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>

#include "pager/puppet_test.h"

namespace keyspan::pager {
namespace {

// A refusal costs a proof all its decoded code.
TEST(LiveProcess, AProofOnTheLoopMayLookAtTheClocksPageOnceAnotherHas) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root";
  load_address_space_probe();
  const uint64_t clock = getauxval(AT_SYSINFO_EHDR) - 1;
  Userfault unused{os::Fd()};
  x86::ahead::Region listed;
  x86::ahead::Region found;

  // The kernel cannot tell while an earlier test's thread is changing this process's mappings.
  ASSERT_TRUE(eventually([&] {
    LiveProcess process(getpid(), gettid());
    process.begin({});
    listed = process.region(clock);
    process.remember_mappings();
    process.begin({.on_loop = &unused});
    found = process.region(clock);
    return !process.was_refused();
  }));
  EXPECT_NE(listed.end, 0);
  EXPECT_EQ(found, listed);
  EXPECT_EQ(listed.kind, x86::ahead::Region::Kind::Foreign);
}

TEST(LiveProcess, PagesThatAreReadTogetherAreReadAnewForEachProof) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root";
  load_address_space_probe();
  constexpr size_t kPage = pages::kPageSize;
  auto* const memory = static_cast<char*>(
      mmap(nullptr, 3 * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  LiveProcess process(getpid(), gettid());
  const auto first_byte = [&](size_t page) {
    std::array<char, kPage> bytes{};
    return process.read_page(reinterpret_cast<uint64_t>(memory + page * kPage), bytes.data()) ? bytes[0]
                                                                                              : '?';
  };

  // A busy machine can make a read on the loop late.
  const auto on_loop = [&](const auto& read) {
    for (;;) {
      process.begin({});
      for (const size_t page : {0, 1, 2}) first_byte(page);
      Userfault unused{os::Fd()};
      process.begin({.on_loop = &unused});
      std::string bytes = read();
      if (!process.was_refused()) return bytes;
    }
  };
  EXPECT_EQ(on_loop([&] {
              memory[0] = memory[kPage] = 'a';
              const char first = first_byte(0);
              memory[kPage] = 'b';
              return std::string{first, first_byte(1)};
            }),
            "aa");
  mprotect(memory + 2 * kPage, kPage, PROT_NONE);
  EXPECT_EQ(on_loop([&] { return std::string{first_byte(0), first_byte(1)}; }), "ab");
  munmap(memory, 3 * kPage);
}

}  // namespace
}  // namespace keyspan::pager
