#include "os/pidfd.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <array>
#include <filesystem>
#include <thread>

#include "os/fd.h"
#include "os/standard_error.h"

namespace keyspan::os {
namespace {

namespace fs = std::filesystem;

TEST(Tell, NoChildCanInheritTheFileOfAStalledMessage) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const Fd out(ends[0]);
  mark_standard_error(ends[1], syscall);
  const pid_t program = fork();
  if (program == 0) {
    if (write(dup2(ends[1], STDERR_FILENO), "", 1) == 1) sleep(120);
    _exit(0);
  }
  close(ends[1]);
  std::array<char, 4096> bytes{};
  EXPECT_EQ(read(out.get(), bytes.data(), 1), 1);

  const Fd pidfd(open_pidfd(program));
  const std::jthread teller([&] { tell_apart(pidfd.get(), std::string(1 << 20, '.'), IfFull::Wait); });
  EXPECT_EQ(read(out.get(), bytes.data(), 1), 1);
  const fs::path name = fs::read_symlink("/proc/self/fd/" + std::to_string(out.get()));
  int holders = 0;
  for (const fs::directory_entry& each : fs::directory_iterator("/proc/self/fd"))
    holders += fs::read_symlink(each) == name ? 1 : 0;
  EXPECT_EQ(holders, 1);

  kill(program, SIGKILL);
  waitpid(program, nullptr, 0);
  while (read(out.get(), bytes.data(), bytes.size()) > 0) continue;
}

}  // namespace
}  // namespace keyspan::os
