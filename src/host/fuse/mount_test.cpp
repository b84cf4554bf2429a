#include "fuse/mount.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/wait.h>

#include <optional>

namespace keyspan::fuse {
namespace {

struct Holder final : File {
  explicit Holder(Mount& mount) : File(mount, "held", FOPEN_NOFLUSH) {}
  void on_ioctl(Request request, const fuse_ioctl_in&) override { held = request; }
  void on_interrupt(RequestId request) override { interrupted = request; }

  Request held;
  RequestId interrupted = 0;
};

// Starts a child that exits with the errno of an ioctl, and waits until that is held.
class MountTest : public testing::Test {
 protected:
  void SetUp() override {
    alarm(120);
    const os::Fd file = mount_->open("held", O_RDONLY);
    child_ = fork();
    if (child_ == 0) {
      close(mount_->device());
      _exit(ioctl(file.get(), _IO('k', 0), 0) == 0 ? 0 : errno);
    }
    serve_until_set(holder_->held.id);
  }

  void serve_until_set(const RequestId& request) {
    pollfd ready{mount_->device(), POLLIN};
    while (request == 0 && poll(&ready, 1, -1) > 0) mount_->serve();
  }

  int reap() const {
    int status = 0;
    EXPECT_EQ(waitpid(child_, &status, 0), child_);
    return status;
  }

  os::EventLoop loop_;
  std::optional<Mount> mount_{loop_};
  std::optional<Holder> holder_{*mount_};
  pid_t child_ = 0;
};

TEST_F(MountTest, AKilledThreadEndsOnlyAfterItsAnswer) {
  EXPECT_EQ(holder_->held.thread, child_);
  kill(child_, SIGKILL);
  serve_until_set(holder_->interrupted);
  EXPECT_EQ(holder_->interrupted, holder_->held.id);
  usleep(50'000);
  EXPECT_EQ(waitpid(child_, nullptr, WNOHANG), 0);
  mount_->answer_ioctl(holder_->held.id, 0);
  EXPECT_EQ(WTERMSIG(reap()), SIGKILL);
}

TEST_F(MountTest, TheServersEndLetsAThreadGo) {
  holder_.reset();
  mount_.reset();
  EXPECT_EQ(WEXITSTATUS(reap()), ECONNABORTED);
}

TEST(KernelCheck, PassesHere) { EXPECT_NO_THROW(check_kernel()); }

}  // namespace
}  // namespace keyspan::fuse
