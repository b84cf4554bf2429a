#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>

#include <fstream>

#include "fuse/mount.h"

namespace keyspan::fuse {
namespace {

constexpr int kRestartCode = 514;  // the kernel's ERESTARTNOHAND

class Restarter final : public File {
 public:
  using File::File;
  void on_ioctl(Request request, const fuse_ioctl_in&) override {
    mount().answer_ioctl(request.id, -kRestartCode);
  }
};

// With no signal pending, the kernel hands such a code to the program.
void check_restart_codes() {
  os::EventLoop loop;
  Mount mount(loop);
  Restarter restarter(mount, "probe", FOPEN_NOFLUSH);
  const os::Fd file = mount.open("probe", O_RDONLY);
  mount.serve_during([&] {
    if (ioctl(file.get(), _IO('k', 0), 0) != -1 || errno != kRestartCode) {
      throw std::runtime_error(
          "a FUSE ioctl cannot be restarted, so signals would end calls wrongly; use another kernel, or "
          "allow "
          "such ioctls in the security policy");
    }
  });
}

// Older kernels have neither setting.
void check_time_outs() {
  for (const char* name : {"default_request_timeout", "max_request_timeout"}) {
    int seconds = 0;
    std::ifstream(fmt::format("/proc/sys/fs/fuse/{}", name)) >> seconds;
    if (seconds == 0) continue;
    throw std::runtime_error(fmt::format(
        "a call that sleeps for {} s would end the node; set the sysctl fs.fuse.{} to 0", seconds, name));
  }
}

}  // namespace

void check_kernel() {
  check_time_outs();
  check_restart_codes();
}

}  // namespace keyspan::fuse
