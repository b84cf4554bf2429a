#include "cli/spread/pipe_calls.h"

#include <asm/termbits.h>
#include <linux/major.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <csignal>

#include "cli/spread/thread_state.h"
#include "os/ptrace.h"

namespace keyspan::spread {
namespace {

using shim::signal_bit;
using Verb = PipeCall::Verb;

// Nothing tells a filter's listener of a signal.
constexpr std::chrono::milliseconds kLookInterval{8};

constexpr int64_t kUsualPipeSize = 64 << 10;

bool may_wait(const HeldCall& call, const OpenFile& file, const FileAnswer& latest) {
  return !call.has_flag(RWF_NOWAIT) &&
         (call.number == SYS_vmsplice ||
          LocalPipes::may_wait(file, os::flags_of(call.thread(), static_cast<int>(call.arguments[0])),
                               latest));
}

// Of what a terminal's ioctl points to. 0 if it takes a number.
size_t size_of_argument(uint32_t request) {
  if (request == TIOCGWINSZ) return sizeof(winsize);
  return request >= TCGETS && request <= TCSETSF ? sizeof(termios) : _IOC_SIZE(request);
}

// It keeps the local pipe's numbers. By the real ones, ttyname could find a stranger's terminal here.
void describe_terminal(const HeldCall& call) {
  const auto& words = call.arguments;
  if (char path = 0; call.number == SYS_newfstatat) {
    const bool is_read = words[1] == 0 || tracer::peek(call.thread(), words[1], &path, 1);
    if (!is_read || path != 0 || (words[3] & AT_EMPTY_PATH) == 0) return call.answer();
  }
  struct stat status{};
  const os::Fd pipe =
      os::open_proc(call.thread(), "fd/" + std::to_string(static_cast<int>(words[0])), O_PATH);
  if (fstatat(pipe.get(), "", &status, AT_EMPTY_PATH | AT_STATX_DONT_SYNC) != 0 ||
      !S_ISFIFO(status.st_mode) || !call.is_alive())
    return call.answer();
  status.st_rdev =
      makedev(UNIX98_PTY_SLAVE_MAJOR + UNIX98_PTY_MAJOR_COUNT - 1, 0);  // unused, but glibc knows it
  status.st_mode = S_IFCHR | (status.st_mode & ACCESSPERMS);
  const long address = words[call.number == SYS_fstat ? 1 : 2];
  call.answer(tracer::poke(call.thread(), address, &status, sizeof status) ? 0 : -EFAULT);
}

}  // namespace

void PipeCalls::serve(const HeldCall& call, uint32_t stream) {
  if (call.number == SYS_fstat || call.number == SYS_newfstatat) return describe_terminal(call);
  if (call.number == SYS_ioctl && static_cast<int>(call.arguments[1]) != FIONREAD)
    return control_terminal(call, stream);
  if (call.number == SYS_ioctl || call.number == SYS_fcntl) return control(call, stream);
  // The local pipe has Linux's answer to these.
  if (call.size() == 0 || call.offset()) return call.answer();
  if (const OpenFile& file = launch_.files[stream]; call.is_read() != file.is_input()) {
    return call.answer(LocalPipes::error_for_other_end(
        file, os::flags_of(call.thread(), static_cast<int>(call.arguments[0]))));
  }
  pipes_.begin_call(stream);
  queues_[stream].transfers.push_back({call});
  advance(stream);
}

void PipeCalls::control(const HeldCall& call, uint32_t stream) {
  const Verb verb = call.number == SYS_ioctl                              ? Verb::CountUnread
                    : static_cast<int>(call.arguments[1]) == F_SETPIPE_SZ ? Verb::SetSize
                                                                          : Verb::GetSize;
  const PipeCall made{.verb = verb, .stream = stream, .size = static_cast<uint32_t>(call.arguments[2])};
  origin_.ask(call.thread(), made, [=](const FileAnswer& got) {
    verb == Verb::CountUnread ? call.answer_at(call.arguments[2], got.result) : call.answer(got.result);
  });
}

// An output cannot be read, so it must not pass for a terminal: a pager would want its keys from it.
void PipeCalls::control_terminal(const HeldCall& call, uint32_t stream) {
  if (!launch_.files[stream].is_input()) return call.answer();
  const auto request = static_cast<uint32_t>(call.arguments[1]);
  const long argument = call.arguments[2];
  const size_t size = size_of_argument(request);
  const bool asks = request == TCGETS || request == TCGETS2 || request == TIOCGWINSZ;
  PipeCall made{.verb = Verb::Control,
                .stream = stream,
                .size = static_cast<uint32_t>(argument),
                .may_stop = !asks && (ThreadState(call.thread()).unheeded() & signal_bit(SIGTTOU)) == 0,
                .bytes = std::string(size, '\0'),
                .request = request};
  if (!asks && size != 0 && !tracer::peek(call.thread(), argument, made.bytes.data(), size))
    return call.answer(-EFAULT);
  origin_.ask(call.thread(), std::move(made), [=, this](const FileAnswer& got) {
    if (!call.is_alive()) return;
    if (got.result == -EAGAIN) {  // see end_if_interrupted
      return ThreadState(call.thread()).sleeps_deeply() ? call.answer(os::kRestartIfAsked)
                                                        : control_terminal(call, stream);
    }
    if (!asks || got.result < 0) return call.answer(got.result);
    call.answer(got.bytes.size() == size && tracer::poke(call.thread(), argument, got.bytes.data(), size)
                    ? 0
                    : -EFAULT);
  });
}

void PipeCalls::serve_poll(const HeldCall& call, tracer::Guest::Streams streams) {
  for (uint32_t stream = 0; streams.any(); ++stream) {
    if (!streams[stream]) continue;
    origin_.ask(call.thread(), PipeCall{.verb = Verb::Poll, .stream = stream},
                [call, is_last = streams.reset(stream).none()](const FileAnswer&) {
                  if (is_last) call.answer();
                });
  }
}

int PipeCalls::look(bool at_once) {
  const bool is_due = at_once || Clock::now() >= next_look_;
  if (is_due) next_look_ = Clock::now() + kLookInterval;
  bool any_waits = false;
  for (auto& [stream, queue] : queues_) {
    if (is_due) queue.transfers.remove_if(std::bind_front(&PipeCalls::end_if_interrupted, this, stream));
    advance(stream);
    any_waits |= !queue.transfers.empty();
  }
  return any_waits ? static_cast<int>(kLookInterval.count()) : -1;
}

void PipeCalls::advance(uint32_t stream) {
  for (Queue& queue = queues_[stream]; !queue.is_busy;) {
    const auto next = std::ranges::find_if(
        queue.transfers, [&](const Transfer& each) { return !each.waits || pipes_.may_be_ready(stream); });
    if (next == queue.transfers.end()) return;
    const Transfer transfer = std::move(*next);
    queue.transfers.erase(next);
    if (!end_if_interrupted(stream, transfer)) attempt(stream, transfer);
  }
}

void PipeCalls::attempt(uint32_t stream, const Transfer& transfer) {
  const HeldCall& call = transfer.call;
  const int64_t left = call.size() - transfer.done;
  PipeCall made{.verb = call.is_write()                  ? Verb::Write
                        : call.has_flag(HeldCall::kPeek) ? Verb::Peek
                                                         : Verb::Read,
                .stream = stream};
  const int64_t size =
      std::min(left, transfer.waits && call.is_write() ? kUsualPipeSize : Channel::kLargestPiece);
  made.size = size;
  if (!call.is_alive()) return end(stream, transfer, -EFAULT);
  made.may_stop = launch_.files[stream].is_terminal && (ThreadState(call.thread()).unheeded() &
                                                        signal_bit(call.is_read() ? SIGTTIN : SIGTTOU)) == 0;
  queues_[stream].is_busy = true;
  const auto done = [=, this](const FileAnswer& got) {
    queues_[stream].is_busy = false;
    on_result(stream, transfer, size, got);
    advance(stream);
  };
  if (call.is_read()) return ask(transfer, made, done);
  copier_.fetch(call, transfer.done, size, [=, this](int64_t copied, std::string& bytes) mutable {
    made.bytes = std::move(bytes);
    copied > 0 ? ask(transfer, std::move(made), done) : done({.result = -EFAULT});
  });
}

// What a reader cannot take, as when it has died, is kept for the next.
void PipeCalls::ask(const Transfer& transfer, PipeCall made, const OriginCalls::Done& done) {
  const auto on_stored = [this, done, verb = made.verb, stream = made.stream](int64_t copied,
                                                                              const std::string& bytes) {
    if (verb == Verb::Read && copied < std::ssize(bytes)) {
      origin_.ask(
          0,
          PipeCall{
              .verb = Verb::PutBack, .stream = stream, .bytes = bytes.substr(std::max<int64_t>(copied, 0))},
          [](const FileAnswer&) {});
    }
    done({.result = copied});
  };
  origin_.ask(transfer.call.thread(), std::move(made), [=, this](const FileAnswer& got) {
    if (transfer.call.is_write() || got.result <= 0) return done(got);
    copier_.store(transfer.call, transfer.done, got.bytes, on_stored);
  });
}

void PipeCalls::on_result(uint32_t stream, Transfer transfer, int64_t asked, const FileAnswer& got) {
  const HeldCall& call = transfer.call;
  const int64_t result = got.result;
  if (result == -EPIPE && call.is_write()) {
    // The local pipe is broken by now, so a call that goes on to it gets the kernel's own signal.
    if (transfer.done != 0 && call.is_alive()) syscall(SYS_tkill, call.thread(), SIGPIPE);
    return end(stream, transfer, std::nullopt);
  }
  if (result <= 0 && result != -EAGAIN) return end(stream, transfer, result);
  transfer.done += std::clamp<int64_t>(result, 0, asked);
  transfer.waits = result < asked;
  const bool has_enough = (call.is_read() || call.number == SYS_vmsplice) && transfer.done != 0;
  if (transfer.done == call.size() ||
      (transfer.waits && (has_enough || !may_wait(call, launch_.files[stream], got))))
    return end(stream, transfer, -EAGAIN);
  queues_[stream].transfers.push_front(std::move(transfer));
}

// A thread that the filter holds sleeps lightly until something interrupts it, and deeply from then on. Only
// the thread itself clears that interruption. So the kernel is sure to turn this answer into a restart or
// EINTR, just as for a pipe of its own.
bool PipeCalls::end_if_interrupted(uint32_t stream, const Transfer& transfer) {
  if (!transfer.waits) return false;
  if (const ThreadState thread(transfer.call.thread()); transfer.call.is_alive()) {
    const shim::SignalSet due =
        thread.pending() & ~thread.unheeded() & (thread.handled() | ~kIgnoredByDefault);
    // A freeze interrupts too, but must not cut a write short.
    if (!thread.sleeps_deeply() || (transfer.done != 0 && due == 0)) return false;
  }
  end(stream, transfer, os::kRestartIfAsked);
  return true;
}

void PipeCalls::end(uint32_t stream, const Transfer& transfer, std::optional<long> otherwise) {
  transfer.call.answer(transfer.done != 0 ? transfer.done : otherwise);
  pipes_.end_call(stream);
}

}  // namespace keyspan::spread
