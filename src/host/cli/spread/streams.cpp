#include "cli/spread/streams.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>

namespace keyspan::spread {
namespace {

constexpr int64_t kWindow = 96 << 10;
constexpr int64_t kWindowToCatchUp = 160 << 10;  // a sink takes two windows

constexpr size_t kPacketsInPipe = 16;
constexpr size_t kLargestWrite = 512 << 10;
constexpr size_t kLargestPiece = kLargestWrite + kPacketsInPipe * PIPE_BUF;  // a worker may enlarge its pipe
static_assert(kLargestPiece < Channel::kLargestMessage);
constexpr std::chrono::milliseconds kWritePatience{1000};  // for the rest of a write that may have ended

// Of the window. Tiny pieces must not pile up without limit.
uint32_t cost_of(size_t bytes) { return bytes + 64; }

// The file's flags are shared with other processes, so O_NONBLOCK is not ours to set. Terminals and named
// pipes lack RWF_NOWAIT.
template <class Call>
ssize_t without_waiting(Call call, int file, iovec part, short event) {
  const ssize_t size = call(file, &part, 1, -1, RWF_NOWAIT);
  if (size >= 0 || errno != EOPNOTSUPP) return size;
  if (pollfd ready{file, event}; poll(&ready, 1, 0) > 0) return call(file, &part, 1, -1, 0);
  errno = EAGAIN;
  return -1;
}

}  // namespace

void Streams::add_source(uint32_t stream, os::Fd file, bool on_demand) {
  sources_[stream] = {std::move(file), on_demand, on_demand ? size_t{0} : PIPE_BUF};
}

// Each piece from a pipe of one page ends where a write did.
void Streams::add_output(uint32_t stream, os::Fd pipe, bool is_for_file) {
  fcntl(pipe.get(), F_SETPIPE_SZ, (is_for_file ? kPacketsInPipe : 1) * PIPE_BUF);
  add_source(stream, std::move(pipe));
  sources_[stream].is_for_file = is_for_file;
}

void Streams::add_sink(uint32_t stream, os::Fd file) {
  struct stat status{};
  fstat(file.get(), &status);
  sinks_[stream] = {std::move(file), S_ISREG(status.st_mode)};
}

void Streams::on_message(Message& message) {
  if (auto* data = std::get_if<Data>(&message); data != nullptr && sinks_.contains(data->stream)) {
    Sink& sink = sinks_[data->stream];
    sink.unwritten += cost_of(data->bytes.size());
    sink.pieces.push_back(std::move(data->bytes));
    sink.unwritten > 2 * kWindow && !sink.is_regular ? break_sink(data->stream) : write_pieces(data->stream);
  }
  if (const auto* flow = std::get_if<Flow>(&message); flow != nullptr && sources_.contains(flow->stream)) {
    Source& source = sources_[flow->stream];
    if (flow->kind == Flow::Kind::Written)
      source.in_flight = std::max<int64_t>(source.in_flight - flow->amount, 0);
    if (flow->kind == Flow::Kind::Wanted) source.wanted = std::min<size_t>(flow->amount, PIPE_BUF);
    if (flow->kind == Flow::Kind::Broken) sources_.erase(flow->stream);
  }
}

// Regular files have one window together, since their pieces are large and none can hold up another.
bool Streams::has_room(const Source& source) const {
  int64_t in_flight = 0;
  for (const auto& [stream, each] : sources_)
    in_flight += &each == &source || (each.is_for_file && source.is_for_file) ? each.in_flight : 0;
  return in_flight < kWindow;
}

void Streams::wait(std::span<pollfd> others, int timeout_ms) {
  std::vector<pollfd> watched(others.begin(), others.end());
  std::vector<uint32_t> streams(others.size());
  for (const auto& [stream, source] : sources_) {
    if (source.wanted == 0 || !has_room(source)) continue;
    if (timeout_ms < 0 && !source.open_write.empty()) timeout_ms = kWritePatience.count();
    watched.push_back({source.file.get(), POLLIN});
    streams.push_back(stream);
  }
  for (const auto& [stream, sink] : sinks_) {
    watched.push_back({sink.file.get(), static_cast<short>(sink.pieces.empty() ? 0 : POLLOUT)});
    streams.push_back(stream);
  }
  poll(watched.data(), watched.size(), timeout_ms);
  std::copy_n(watched.begin(), others.size(), others.begin());
  for (size_t i = others.size(); i < watched.size(); ++i) {
    if (watched[i].events == POLLIN) {
      const Source& source = sources_.at(streams[i]);
      const bool is_idle = watched[i].revents == 0;
      if (is_idle && (source.open_write.empty() || Clock::now() < source.read_at + kWritePatience)) continue;
      before_read_();
      read_piece(streams[i], is_idle);
    } else if (watched[i].revents != 0) {
      watched[i].revents == POLLOUT ? write_pieces(streams[i]) : break_sink(streams[i]);
    }
  }
  channel_.flush();
}

void Streams::read_last_pieces() {
  for (auto next = sources_.begin(); next != sources_.end();) read_piece(next++->first, true);
}

void Streams::catch_up() {
  for (int round = 0; round < 2; ++round) {  // the second finds the ends
    for (auto next = sources_.begin(); next != sources_.end();) {
      const auto& [stream, source] = *next++;
      if (source.is_for_file || source.in_flight < kWindowToCatchUp) read_piece(stream, true);
    }
  }
}

bool Streams::has_unwritten() const {
  return std::ranges::any_of(sinks_, [](const auto& entry) { return !entry.second.pieces.empty(); });
}

int Streams::sink(uint32_t stream) const {
  return sinks_.contains(stream) ? sinks_.at(stream).file.get() : -1;
}

// A write has ended at a short packet, or if the pipe cannot have been full, since its writer keeps the
// pipe's lock until then. No read may end inside a packet, whose rest would be dropped.
void Streams::read_writes(uint32_t stream, bool is_urgent) {
  Source& source = sources_.at(stream);
  std::string& bytes = source.open_write;
  pollfd closing{source.file.get()};
  const bool is_closed = poll(&closing, 1, 0) > 0;
  int unread = 0;
  ioctl(source.file.get(), FIONREAD, &unread);
  size_t end = bytes.size(), whole = 0;
  for (bytes.resize(end + unread); end < bytes.size(); ++source.packets) {
    const ssize_t size =
        without_waiting(preadv2, source.file.get(), {&bytes[end], bytes.size() - end}, POLLIN);
    if (size <= 0) break;
    end += size;
    if (size % PIPE_BUF != 0) whole = end;
  }
  bytes.resize(end);
  source.read_at = Clock::now();
  if (is_urgent || is_closed || source.packets < kPacketsInPipe) whole = end;
  if (ioctl(source.file.get(), FIONREAD, &unread) == 0 && unread == 0) source.packets = 0;
  if (whole == 0 && end >= kLargestWrite) whole = kLargestWrite;
  for (size_t sent = 0; sent < whole; sent += kLargestPiece) {
    const size_t size = std::min(whole - sent, kLargestPiece);
    source.in_flight += cost_of(size);
    channel_.send(Data{stream, bytes.substr(sent, size)});
  }
  bytes.erase(0, whole);
  if (!is_closed) return;
  sources_.erase(stream);
  channel_.send(Data{stream});
}

void Streams::read_piece(uint32_t stream, bool is_urgent) {
  Source& source = sources_.at(stream);
  if (source.is_for_file) return read_writes(stream, is_urgent);
  std::string piece(source.wanted, '\0');
  const ssize_t size = without_waiting(preadv2, source.file.get(), {piece.data(), piece.size()}, POLLIN);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return;
  piece.resize(std::max<ssize_t>(size, 0));
  source.in_flight += cost_of(piece.size());
  if (source.on_demand) source.wanted = 0;
  if (piece.empty()) sources_.erase(stream);
  channel_.send(Data{stream, std::move(piece)});
}

void Streams::write_pieces(uint32_t stream) {
  Sink& sink = sinks_.at(stream);
  uint32_t freed = 0;
  while (!sink.pieces.empty()) {
    std::string& piece = sink.pieces.front();
    if (piece.empty()) return void(sinks_.erase(stream));
    const int file = sink.file.get();
    const ssize_t size = sink.is_regular
                             ? write(file, piece.data(), piece.size())
                             : without_waiting(pwritev2, file, {piece.data(), piece.size()}, POLLOUT);
    if (size < 0 && (errno == EAGAIN || errno == EINTR)) break;
    if (size < 0) return break_sink(stream);
    freed += size;
    if (!piece.erase(0, size).empty()) continue;
    freed += cost_of(0);
    sink.pieces.pop_front();
  }
  sink.unwritten -= freed;
  if (freed != 0) channel_.send(Flow{stream, Flow::Kind::Written, freed});
}

void Streams::break_sink(uint32_t stream) {
  if (sinks_.at(stream).is_regular) file_error_ = errno;
  sinks_.erase(stream);
  channel_.send(Flow{stream, Flow::Kind::Broken});
}

}  // namespace keyspan::spread
