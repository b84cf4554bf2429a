#include "cli/spread/real_pipes.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "cli/spread/room.h"
#include "cli/spread/without_waiting.h"
#include "shim/runtime/kernel.h"

namespace keyspan::spread {
namespace {

using shim::marked;
using Verb = PipeCall::Verb;

constexpr uint32_t kReportedAtATime = 16 << 10;

}  // namespace

void RealPipes::add(uint32_t stream, os::Fd file, bool is_input) {
  pipes_[stream] = is_input ? Pipe{std::move(file), POLLIN} : Pipe{std::move(file), POLLOUT, POLLOUT};
}

FileAnswer RealPipes::serve(PipeCall& call) {
  FileAnswer answer{call.number};
  answer.result = run(call, answer.bytes);
  answer.is_nonblocking = (marked(SYS_fcntl, pipes_.at(call.stream).file.get(), F_GETFL) & O_NONBLOCK) != 0;
  return answer;
}

int64_t RealPipes::run(PipeCall& call, std::string& bytes) {
  Pipe& pipe = pipes_.at(call.stream);
  const int file = pipe.file.get();
  switch (call.verb) {
    case Verb::Read:
    case Verb::Peek: {
      bytes.resize(call.size);
      const int64_t result = transfer(call, bytes);
      bytes.resize(std::max<int64_t>(result, 0));
      return result;
    }
    case Verb::PutBack:
      pipe.put_back.insert(0, call.bytes);
      look(call.stream);
      return 0;
    case Verb::Write:
      return transfer(call, call.bytes);
    case Verb::Poll:
      look(call.stream);
      return 0;
    case Verb::CountUnread: {
      int count = 0;
      const long result = marked(SYS_ioctl, file, FIONREAD, &count);
      return result < 0 ? result : count + std::ssize(pipe.put_back);
    }
    case Verb::CountReady: {
      if (!pipe.put_back.empty()) return std::ssize(pipe.put_back);
      const int64_t result = pipe.late.empty() ? ready_bytes(file, pipe.direction) : -EAGAIN;
      if (result == -EAGAIN) tell(call.stream, 0);
      return result;
    }
    case Verb::GetSize:
      return marked(SYS_fcntl, file, F_GETPIPE_SZ);
    case Verb::SetSize:
      return marked(SYS_fcntl, file, F_SETPIPE_SZ, call.size);
    case Verb::Control:
      bytes = std::move(call.bytes);
      return control_terminal(file, call.request,
                              bytes.empty() ? call.size : reinterpret_cast<uintptr_t>(bytes.data()),
                              call.may_stop);
  }
  return -EINVAL;
}

int64_t RealPipes::transfer(const PipeCall& call, std::string& bytes) {
  Pipe& pipe = pipes_.at(call.stream);
  if (const size_t size = pipe.put_back.copy(bytes.data(), bytes.size())) {
    if (call.verb == Verb::Read) pipe.put_back.erase(0, size);
    return static_cast<int64_t>(size);
  }
  const int64_t result = !pipe.late.empty() ? -EAGAIN
                         : call.verb == Verb::Peek
                             ? peek_at_pipe(pipe.file.get(), bytes)
                             : move_without_waiting(pipe.file.get(), pipe.direction, bytes, call.may_stop);
  if (result == -EPIPE) {
    tell(call.stream, POLLERR);
  } else if (result < std::ssize(bytes)) {
    tell(call.stream, result == -EAGAIN ? 0 : pipe.told & ~pipe.direction);
  } else if (call.verb == Verb::Read) {
    look(call.stream);  // if the pipe is now empty, EPOLLET needs an edge for what comes next
  }
  return result;
}

void RealPipes::on_data(Data data) {
  const uint32_t stream = data.stream;
  pipes_.at(stream).late.push_back(std::move(data));
  write_late_output(stream);
}

void RealPipes::write_late_output(uint32_t stream) {
  Pipe& pipe = pipes_.at(stream);
  while (!pipe.late.empty()) {
    std::string& piece = pipe.late.front().bytes;
    if (piece.empty()) {
      pipe.file = {};
      return pipe.late.clear();
    }
    const int64_t result = move_without_waiting(pipe.file.get(), POLLOUT, piece, false);
    if (result == -EAGAIN) break;
    if (result < 0) tell(stream, POLLERR);
    const size_t gone = result < 0 ? piece.size() : result;
    pipe.unreported += gone;
    if (!piece.erase(0, gone).empty()) continue;
    pipe.unreported += pipe.late.front().cost();
    pipe.late.pop_front();
  }
  tell(stream, pipe.told);
}

void RealPipes::watch(std::vector<pollfd>& watched) const {
  for (const auto& [stream, pipe] : pipes_) {
    const uint32_t known = pipe.late.empty() ? pipe.told : 0;
    watched.push_back({(known & (POLLHUP | POLLERR)) != 0 ? -1 : pipe.file.get(),
                       static_cast<short>(pipe.direction & ~known)});
  }
}

void RealPipes::serve(std::span<const pollfd> polled) {
  for (auto entry = polled.begin(); const auto& [stream, pipe] : pipes_) {
    if (entry++->revents == 0) continue;
    write_late_output(stream);
    if (pipe.late.empty()) look(stream);
  }
}

void RealPipes::look(uint32_t stream) {
  const Pipe& pipe = pipes_.at(stream);
  pollfd state{pipe.file.get(), pipe.direction};
  if (pipe.late.empty()) poll(&state, 1, 0);
  tell(stream, state.revents | (pipe.put_back.empty() ? 0 : POLLIN));
}

void RealPipes::tell(uint32_t stream, uint32_t events) {
  Pipe& pipe = pipes_.at(stream);
  if (std::exchange(pipe.told, events) != events || pipe.unreported >= kReportedAtATime)
    send_(Flow{stream, events, std::exchange(pipe.unreported, 0)});
}

std::optional<int> RealPipes::source_for_splice(uint32_t stream) const {
  const Pipe& pipe = pipes_.at(stream);
  return pipe.put_back.empty() && !has_unwritten() ? std::optional(pipe.file.get()) : std::nullopt;
}

void RealPipes::make_room() const {
  for (const auto& [stream, pipe] : pipes_) {
    const long size = pipe.late.empty() ? 0 : marked(SYS_fcntl, pipe.file.get(), F_GETPIPE_SZ);
    if (size > 0) marked(SYS_fcntl, pipe.file.get(), F_SETPIPE_SZ, 2 * size);
  }
}

bool RealPipes::has_unwritten() const {
  return std::ranges::any_of(pipes_, [](const auto& entry) { return !entry.second.late.empty(); });
}

}  // namespace keyspan::spread
