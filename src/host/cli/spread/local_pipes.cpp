#include "cli/spread/local_pipes.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <climits>

#include "os/proc.h"

namespace keyspan::spread {
namespace {

constexpr int64_t kWindowToCatchUp = 160 << 10;

// The kernel's O_LARGEFILE, which `open` sets and `pipe` does not.
constexpr int kOpenedByPath = 0100000;

}  // namespace

os::Fd LocalPipes::Pipe::open(int access) const {
  os::Fd opened = os::open_proc(getpid(), "fd/" + std::to_string(place.get()), access | O_NONBLOCK);
  os::must(opened.get(), "cannot open a pipe");
  return opened;
}

// In a pipe of one page, the mark is never mixed with output, and each piece ends where a write did.
os::Fd LocalPipes::add(uint32_t stream, bool is_input) {
  std::array<int, 2> ends{};
  os::must(pipe2(ends.data(), O_CLOEXEC), "cannot make a pipe");
  os::Fd theirs(ends[is_input ? 0 : 1]);
  Pipe& pipe = pipes_[stream] = {.place = os::Fd(ends[is_input ? 1 : 0]), .is_input = is_input};
  os::must(fcntl(theirs.get(), F_SETPIPE_SZ, PIPE_BUF), "cannot set a pipe's size");
  pipe.place = pipe.open(O_PATH);
  show(pipe, is_input ? 0 : POLLOUT);
  return theirs;
}

bool LocalPipes::shares_flags(const OpenFile& file, int flags) {
  return !file.is_terminal && (flags & kOpenedByPath) == 0;
}

bool LocalPipes::may_wait(const OpenFile& file, int flags, const FileAnswer& latest) {
  return shares_flags(file, flags) ? !latest.is_nonblocking : (flags & O_NONBLOCK) == 0;
}

long LocalPipes::error_for_other_end(const OpenFile& file, int flags) {
  const bool has_it = (flags & O_PATH) == 0 && (flags & O_ACCMODE) != (file.is_input() ? O_RDONLY : O_WRONLY);
  return has_it ? -EOPNOTSUPP : -EBADF;
}

void LocalPipes::show(Pipe& pipe, uint32_t events) {
  pipe.events = events;
  std::array<char, PIPE_BUF> mark{};
  if (pipe.is_input ? (events & POLLIN) != 0 : events == 0) {
    pipe.is_marked = pipe.is_marked || write(pipe.open(O_WRONLY).get(), mark.data(), mark.size()) > 0;
  } else if (std::exchange(pipe.is_marked, false)) {
    std::ignore = read(pipe.open(O_RDONLY).get(), mark.data(), mark.size());
  }
  if ((events & (POLLHUP | POLLERR)) != 0) {
    pipe.end = {};
  } else if (!pipe.end) {
    pipe.end = pipe.open(pipe.is_input ? O_WRONLY : O_RDONLY);
    epoll_event readable{EPOLLIN};
    os::must(epoll_ctl(kUnreadOutput, EPOLL_CTL_ADD, pipe.end.get(), &readable), "cannot watch a pipe");
  }
}

void LocalPipes::on_flow(const Flow& flow) {
  const auto found = pipes_.find(flow.stream);
  if (found == pipes_.end() || found->second.is_closed) return;
  Pipe& pipe = found->second;
  pipe.in_flight = std::max<int64_t>(pipe.in_flight - flow.written, 0);
  show(pipe, flow.events);
}

void LocalPipes::begin_call(uint32_t stream) {
  ++pipes_.at(stream).calls;
  pass_on(stream);
}

void LocalPipes::watch(std::vector<pollfd>& watched) const {
  for (const auto& [stream, pipe] : pipes_) {
    const bool is_watched = pipe.in_flight < kWindow && pipe.calls == 0;
    watched.push_back({is_watched ? pipe.end.get() : -1, static_cast<short>(pipe.is_marked ? 0 : POLLIN)});
  }
}

void LocalPipes::serve(std::span<const pollfd> polled) {
  for (auto entry = polled.begin(); const auto& [stream, pipe] : pipes_) {
    if (entry++->revents != 0) pass_on(stream);
  }
}

void LocalPipes::catch_up(bool is_last) {
  for (const auto& [stream, pipe] : pipes_) {
    // The second finds the close.
    if ((is_last || pipe.in_flight < kWindowToCatchUp) && pass_on(stream)) pass_on(stream);
  }
}

bool LocalPipes::pass_on(uint32_t stream) {
  Pipe& pipe = pipes_.at(stream);
  pollfd news{pipe.end.get(), static_cast<short>(pipe.is_marked ? 0 : POLLIN)};
  if (poll(&news, 1, 0) <= 0) return false;
  eventfd_write(kReadOutput, 1);
  std::string piece;
  if ((news.revents & POLLIN) != 0) {
    piece.resize(PIPE_BUF);
    piece.resize(std::max<ssize_t>(read(news.fd, piece.data(), piece.size()), 0));
    if (piece.empty()) return false;
  } else {
    if (pipe.calls != 0) return false;
    pipe.end = {};
    pipe.is_closed = true;
  }
  Data data{stream, std::move(piece)};
  pipe.in_flight += data.cost();
  channel_.send(std::move(data));
  return true;
}

}  // namespace keyspan::spread
