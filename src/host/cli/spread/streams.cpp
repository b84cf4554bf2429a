#include "cli/spread/streams.h"

#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>

namespace keyspan::spread {
namespace {

constexpr int64_t kWindow = 96 << 10;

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
    sink.unwritten > 2 * kWindow ? break_sink(data->stream) : write_pieces(data->stream);
  }
  if (const auto* flow = std::get_if<Flow>(&message); flow != nullptr && sources_.contains(flow->stream)) {
    Source& source = sources_[flow->stream];
    if (flow->kind == Flow::Kind::Written)
      source.in_flight = std::max<int64_t>(source.in_flight - flow->amount, 0);
    if (flow->kind == Flow::Kind::Wanted) source.wanted = std::min<size_t>(flow->amount, PIPE_BUF);
    if (flow->kind == Flow::Kind::Broken) sources_.erase(flow->stream);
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
  poll(watched.data(), watched.size(), timeout_ms);
  std::copy_n(watched.begin(), others.size(), others.begin());
  for (size_t i = others.size(); i < watched.size(); ++i) {
    if (watched[i].revents == 0) continue;
    if (watched[i].events == POLLIN) {
      read_piece(streams[i]);
    } else {
      watched[i].revents == POLLOUT ? write_pieces(streams[i]) : break_sink(streams[i]);
    }
  }
  channel_.flush();
}

void Streams::read_last_pieces() {
  for (auto next = sources_.begin(); next != sources_.end();) read_piece(next++->first);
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
