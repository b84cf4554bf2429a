#include "cli/spread/demand.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "os/proc.h"

namespace keyspan::spread {
namespace {

using namespace std::chrono_literals;

constexpr auto kLongestPause = 128ms;

std::filesystem::path name_of(pid_t thread, uint64_t descriptor) {
  std::error_code closed;
  return std::filesystem::read_symlink(fmt::format("/proc/{}/fd/{}", thread, descriptor), closed);
}

template <class Item>
std::vector<Item> read_array(pid_t thread, uint64_t address, uint64_t count) {
  std::vector<Item> items(std::min<uint64_t>(count, IOV_MAX));
  const iovec here{items.data(), items.size() * sizeof(Item)};
  const iovec there{reinterpret_cast<void*>(address), here.iov_len};
  process_vm_readv(thread, &here, 1, &there, 1, 0);
  return items;
}

// The descriptors that a call waits to become readable.
std::vector<int> watched_by(pid_t thread, long call, uint64_t first, uint64_t second) {
  std::vector<int> found;
  if (call == SYS_poll || call == SYS_ppoll) {
    for (const pollfd& entry : read_array<pollfd>(thread, first, second)) {
      if ((entry.events & POLLIN) != 0) found.push_back(entry.fd);
    }
  } else if (call == SYS_select || call == SYS_pselect6) {
    const std::vector<uint8_t> bits = read_array<uint8_t>(thread, second, (first + 7) / 8);
    for (int number = 0; std::cmp_less(number, std::min(first, 8 * bits.size())); ++number) {
      if ((bits[number / 8] >> number % 8 & 1) != 0) found.push_back(number);
    }
  } else if (call == SYS_epoll_wait || call == SYS_epoll_pwait || call == SYS_epoll_pwait2) {
    std::istringstream words(os::read_proc(thread, fmt::format("fdinfo/{}", first)));
    for (std::string word; words >> word;) {
      if (word == "tfd:") words >> found.emplace_back();
    }
  }
  return found;
}

// What a thread asks of the pipe as it sleeps, or 0. One that only watches it has named no size.
uint64_t awaited_by(pid_t thread, const std::filesystem::path& pipe) {
  long call = -1;
  uint64_t first = 0, second = 0, third = 0;
  std::istringstream(os::read_proc(thread, "syscall")) >> call >> std::hex >> first >> second >> third;
  const auto is_pipe = [&](uint64_t descriptor) { return name_of(thread, descriptor) == pipe; };
  if (call == SYS_read && is_pipe(first)) return third;
  if (call != SYS_readv || !is_pipe(first))
    return std::ranges::any_of(watched_by(thread, call, first, second), is_pipe) ? PIPE_BUF : 0;
  uint64_t size = 0;
  for (const iovec& part : read_array<iovec>(thread, second, third)) size += part.iov_len;
  return size;
}

uint32_t awaited_from(int pipe, const os::Fd& cgroup) {
  if (int unread = 0; ioctl(pipe, FIONREAD, &unread) != 0 || unread != 0) return 0;
  std::ifstream threads(fmt::format("/proc/self/fd/{}/cgroup.threads", cgroup.get()));
  for (pid_t thread = 0; threads >> thread;) {
    if (const uint64_t size = awaited_by(thread, name_of(getpid(), pipe)))
      return std::min<uint64_t>(size, PIPE_BUF);
  }
  return 0;
}

}  // namespace

void Demand::on_data(uint32_t stream) {
  if (!wanted_.contains(stream)) return;
  wanted_[stream] = 0;
  next_look_ = {};
  pause_ = {};
}

int Demand::look(const os::Fd& cgroup) {
  if (wanted_.empty()) return -1;
  if (Clock::now() < next_look_) return pause_.count();
  std::erase_if(wanted_, [&](const auto& entry) { return streams_.sink(entry.first) < 0; });
  for (auto& [stream, wanted] : wanted_) {
    const uint32_t size = awaited_from(streams_.sink(stream), cgroup);
    if (std::exchange(wanted, size) != size) channel_.send(Flow{stream, Flow::Kind::Wanted, size});
  }
  pause_ = std::clamp(2 * pause_, 1ms, kLongestPause);
  next_look_ = Clock::now() + pause_;
  return pause_.count();
}

}  // namespace keyspan::spread
