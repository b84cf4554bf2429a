#include "cli/spread/streams.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>

namespace keyspan::spread {
namespace {

constexpr int64_t kWindow = 96 << 10;
constexpr int64_t kWindowToCatchUp = 160 << 10;  // a sink takes two windows
constexpr uint32_t kReportedAtATime = 16 << 10;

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

// Reads a socket or pipe, and leaves the bytes there.
ssize_t preview(int file, std::string& piece) {
  const ssize_t peeked = recv(file, piece.data(), piece.size(), MSG_PEEK | MSG_DONTWAIT);
  if (peeked >= 0 || errno != ENOTSOCK) return peeked;
  std::array<int, 2> ends{};
  os::must(pipe2(ends.data(), O_CLOEXEC), "cannot make a pipe");
  const os::Fd out(ends[0]), into(ends[1]);
  const ssize_t size = tee(file, into.get(), piece.size(), SPLICE_F_NONBLOCK);
  return size <= 0 ? size : read(out.get(), piece.data(), size);
}

}  // namespace

void Streams::add_source(uint32_t stream, os::Fd file, bool on_demand) {
  sources_[stream] = {std::move(file), on_demand, on_demand ? size_t{0} : PIPE_BUF};
}

// Each piece from a pipe of one page ends where a write did.
void Streams::add_output(uint32_t stream, os::Fd pipe) {
  fcntl(pipe.get(), F_SETPIPE_SZ, PIPE_BUF);
  add_source(stream, std::move(pipe));
}

bool Streams::send_output(uint32_t stream, std::string_view bytes) {
  if (!sources_.contains(stream) || sources_[stream].in_flight >= kWindow) return false;
  if (pollfd earlier{sources_[stream].file.get(), POLLIN}; poll(&earlier, 1, 0) > 0) {
    before_read_();
    read_piece(stream);
    if (!sources_.contains(stream)) return false;
  }
  for (size_t sent = 0; sent < bytes.size(); sent += PIPE_BUF) {
    const std::string_view piece = bytes.substr(sent, PIPE_BUF);
    sources_[stream].in_flight += cost_of(piece.size());
    channel_.queue(Data{stream, std::string(piece)});
  }
  return true;
}

void Streams::add_sink(uint32_t stream, os::Fd file) { sinks_[stream] = {std::move(file)}; }

void Streams::on_message(Message& message) {
  eagerness_.note(message, clock_.now());
  if (auto* data = std::get_if<Data>(&message); data != nullptr && sinks_.contains(data->stream)) {
    Sink& sink = sinks_[data->stream];
    sink.unwritten += cost_of(data->bytes.size());
    sink.pieces.push_back(std::move(data->bytes));
    sink.unwritten > 2 * kWindow ? break_sink(data->stream) : write_pieces(data->stream);
  }
  if (const auto* flow = std::get_if<Flow>(&message); flow != nullptr && sources_.contains(flow->stream)) {
    Source& source = sources_[flow->stream];
    if (flow->kind == Flow::Kind::Written)
      source.in_flight = std::max<int64_t>(source.in_flight - flow->amount, 0);
    const size_t amount = std::min<size_t>(flow->amount, PIPE_BUF);
    if (flow->kind == Flow::Kind::Skipped) {
      std::string now(amount, '\0');
      const bool is_there =
          std::cmp_equal(preview(source.file.get(), now), amount) && source.last_preview.starts_with(now);
      has_spoiled_input_ |=
          !is_there || without_waiting(preadv2, source.file.get(), {now.data(), amount}, POLLIN) <= 0;
    }
    if (flow->kind == Flow::Kind::Wanted || flow->kind == Flow::Kind::Watched) {
      source.wanted = amount;
      source.previews = flow->kind == Flow::Kind::Watched;
      if (amount != 0) read_piece(flow->stream);
    }
    if (flow->kind == Flow::Kind::Broken) {
      has_spoiled_input_ |= source.on_demand && amount != 0;
      sources_.erase(flow->stream);
    }
  }
}

void Streams::wait(std::span<pollfd> others, int timeout_ms) {
  std::vector<pollfd> watched(others.begin(), others.end());
  std::vector<uint32_t> streams(others.size());
  for (const auto& [stream, source] : sources_) {
    if (source.wanted == 0 || source.in_flight >= kWindow) continue;
    watched.push_back({source.file.get(), POLLIN});
    streams.push_back(stream);
  }
  for (const auto& [stream, sink] : sinks_) {
    watched.push_back({sink.file.get(), static_cast<short>(sink.pieces.empty() ? 0 : POLLOUT)});
    streams.push_back(stream);
  }
  poll_eagerly(watched, timeout_ms);
  std::copy_n(watched.begin(), others.size(), others.begin());
  for (size_t i = others.size(); i < watched.size(); ++i) {
    if (watched[i].revents == 0) continue;
    if (watched[i].events == POLLIN) {
      before_read_();
      read_piece(streams[i]);
    } else {
      watched[i].revents == POLLOUT ? write_pieces(streams[i]) : break_sink(streams[i]);
    }
  }
  channel_.flush();
}

void Streams::poll_eagerly(std::span<pollfd> watched, int timeout_ms) {
  for (Time now = clock_.now(); timeout_ms != 0 && now < eagerness_.until() && spare_cores_.any(now);
       now = clock_.now()) {
    if (poll(watched.data(), watched.size(), 0) != 0) return;
    spare_cores_.give_way();
  }
  poll(watched.data(), watched.size(), timeout_ms);
}

void Streams::read_last_pieces() {
  for (auto next = sources_.begin(); next != sources_.end();) read_piece(next++->first);
}

void Streams::catch_up() {
  for (int round = 0; round < 2; ++round) {  // the second finds the ends
    for (auto next = sources_.begin(); next != sources_.end();) {
      const auto& [stream, source] = *next++;
      if (source.in_flight < kWindowToCatchUp) read_piece(stream);
    }
  }
}

bool Streams::has_unwritten() const {
  return std::ranges::any_of(sinks_, [](const auto& entry) { return !entry.second.pieces.empty(); });
}

int Streams::sink(uint32_t stream) const {
  return sinks_.contains(stream) ? sinks_.at(stream).file.get() : -1;
}

void Streams::read_piece(uint32_t stream) {
  Source& source = sources_.at(stream);
  std::string piece(source.wanted, '\0');
  const ssize_t size =
      source.previews ? preview(source.file.get(), piece)
                      : without_waiting(preadv2, source.file.get(), {piece.data(), piece.size()}, POLLIN);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return;
  piece.resize(std::max<ssize_t>(size, 0));
  if (source.on_demand) source.wanted = 0;
  if (!source.on_demand) source.in_flight += cost_of(piece.size());
  const bool is_preview = source.previews;
  if (is_preview) source.last_preview = piece;
  if (piece.empty()) sources_.erase(stream);
  channel_.send(Data{stream, std::move(piece), is_preview});
}

void Streams::write_pieces(uint32_t stream) {
  Sink& sink = sinks_.at(stream);
  uint32_t freed = 0;
  while (!sink.pieces.empty()) {
    std::string& piece = sink.pieces.front();
    if (piece.empty()) return void(sinks_.erase(stream));
    const ssize_t size = without_waiting(pwritev2, sink.file.get(), {piece.data(), piece.size()}, POLLOUT);
    if (size < 0 && (errno == EAGAIN || errno == EINTR)) break;
    if (size < 0) return break_sink(stream);
    freed += size;
    if (!piece.erase(0, size).empty()) continue;
    freed += cost_of(0);
    sink.pieces.pop_front();
  }
  sink.unwritten -= freed;
  sink.unreported += freed;
  if (sink.unreported >= kReportedAtATime)
    channel_.queue(Flow{stream, Flow::Kind::Written, std::exchange(sink.unreported, 0)});
}

void Streams::break_sink(uint32_t stream) {
  int unread = 0;
  ioctl(sink(stream), FIONREAD, &unread);
  sinks_.erase(stream);
  channel_.send(Flow{stream, Flow::Kind::Broken, static_cast<uint32_t>(unread)});
}

}  // namespace keyspan::spread
