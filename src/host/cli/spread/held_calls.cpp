#include "cli/spread/held_calls.h"

#include <sys/ioctl.h>

#include "os/packet.h"
#include "os/proc.h"
#include "spread/plan.h"

namespace keyspan::spread {

using tracer::Guest;

HeldCalls::HeldCalls(const Launch& launch, Guest& guest, OriginCalls& origin, FileCalls& files,
                     PipeCalls& pipes, LocalPipes& local_pipes, Copier& copier,
                     std::optional<RemoteFiles>& remote_files,
                     std::function<void(const HeldCall&)> serve_process)
    : launch_(launch),
      guest_(guest),
      origin_(origin),
      files_(files),
      pipes_(pipes),
      remote_files_(remote_files),
      serve_process_(std::move(serve_process)),
      splices_(launch, guest, origin, local_pipes, copier, remote_files,
               std::bind_front(&HeldCalls::serve_step, this)),
      has_fast_pipes_(Plan::parse(launch.plan).value_or(Plan{}).fast_pipes) {}

void HeldCalls::add(uint32_t stream, Guest::File identity) const {
  const OpenFile& file = launch_.files[stream];
  const Guest::Kind kind = file.is_regular() ? Guest::kRegular
                           : file.is_input() ? Guest::kInput
                           : has_fast_pipes_ ? Guest::kFastOutput
                                             : Guest::kOutput;
  const bool is_terminal = file.is_terminal && kind != Guest::kFastOutput;
  const bool is_readable = file.is_regular() && (file.flags & O_ACCMODE) != O_WRONLY;
  guest_.add_stream(identity, stream,
                    kind | (is_terminal ? Guest::kTerminal : 0) | (is_readable ? Guest::kReadable : 0));
}

bool HeldCalls::serve(int tracer) {
  Guest::HeldCall held{};
  os::Fd listener;
  const long size = os::receive_packet(tracer, &held, sizeof held, {&listener, 1});
  if (size <= 0) return size == -EAGAIN;
  if (!listener_) listener_ = std::move(listener);
  const HeldCall call(listener_.get(), held.notice);
  const uint32_t stream = std::countr_zero(held.streams.to_ullong());
  if (remote_files_) remote_files_->catch_up();  // the call may announce a close
  if (Guest::is_about_process(call)) {
    serve_process_(call);
  } else if (call.number == SYS_io_submit) {
    serve_submission(call, held.streams);
  } else if (call.number == SYS_mmap && remote_files_) {
    remote_files_->serve_mapping(call, stream);
  } else if (Guest::is_poll(call)) {
    pipes_.serve_poll(call, held.streams);
  } else if (Guest::is_splice(call)) {
    splices_.serve(call);
  } else {
    serve_on(call, stream);
  }
  return true;
}

// The kernel brings the requests on regular files to RemoteFiles, and makes late output of writes to
// pipes. A read would get the mark, so the shim makes that; see shim/files/forwarded.h.
void HeldCalls::serve_submission(const HeldCall& call, Guest::Streams streams) {
  for (uint32_t stream = 0; stream < launch_.files.size(); ++stream) {
    if (!streams[stream]) continue;
    if (launch_.files[stream].is_input()) return call.answer(-EINVAL);
    if (!remote_files_ || !launch_.files[stream].is_regular()) continue;
    remote_files_->forget_size(stream);
    streams.reset(stream);
  }
  streams.any() ? pipes_.serve_poll(call, streams) : call.answer();
}

// False if the call is not about an open file's flags. A change is made to the real file's, and then to ours.
bool HeldCalls::serve_flags(const HeldCall& call, const OpenFile& file) {
  using enum FileCall::Verb;
  const auto command = static_cast<int>(call.arguments[1]);
  const bool is_ioctl = call.number == SYS_ioctl && command == FIONBIO;
  if (!is_ioctl && (call.number != SYS_fcntl || (command != F_GETFL && command != F_SETFL))) return false;
  const FileCall::Verb verb = is_ioctl ? SetNonblocking : command == F_GETFL ? GetFlags : SetFlags;
  auto wanted = static_cast<int32_t>(call.arguments[2]);
  const int own = os::flags_of(call.thread(), static_cast<int>(call.arguments[0])) & ~O_CLOEXEC;
  const bool is_shared =
      file.is_regular() ? (own & RemoteFiles::kInheritedMark) != 0 : LocalPipes::shares_flags(file, own);
  if (!is_shared || (is_ioctl && !tracer::peek(call.thread(), call.arguments[2], &wanted, sizeof wanted))) {
    call.answer();
    return true;
  }
  const int shared = file.is_regular() ? ~0 : O_NONBLOCK | O_APPEND;
  origin_.ask(call.thread(), {.verb = verb, .descriptor = file.descriptors.at(0), .flags = wanted},
              [=](const FileAnswer& got) {
                if (got.result < 0) return call.answer(got.result);
                verb == GetFlags ? call.answer((got.result & shared) | (own & ~shared)) : call.answer();
              });
  return true;
}

void HeldCalls::serve_on(const HeldCall& call, uint32_t stream) {
  const OpenFile& file = launch_.files.at(stream);
  const int flags = file.is_regular() ? os::flags_of(call.thread(), static_cast<int>(call.arguments[0])) : 0;
  // The descriptor may have come to mean another file since the tracer looked. The flags are this one's only
  // if it still means this one afterwards.
  if (file.is_regular() &&
      ((flags & RemoteFiles::kInheritedMark) == 0 || remote_files_.value().is_closed(stream))) {
    const Guest::Streams now = guest_.streams_in(call.thread(), call);
    if (!now[stream]) return now.none() ? call.answer() : serve_on(call, std::countr_zero(now.to_ullong()));
  }
  if (call.number == SYS_syncfs && remote_files_) return remote_files_->sync_all(call, stream);
  if (!serve_flags(call, file))
    file.is_regular() ? serve_regular(call, stream, flags) : pipes_.serve(call, stream);
}

// A splice keeps its files, whatever becomes of the worker's descriptors.
void HeldCalls::serve_step(const HeldCall& step, uint32_t stream) {
  const OpenFile& file = launch_.files.at(stream);
  if (!file.is_regular()) return pipes_.serve(step, stream);
  files_.serve({step, file.descriptors.at(0), step.offset()});
}

// The kernel refuses a negative count. It brings a short read to RemoteFiles in one request, and has the
// buffer's pages before it takes anything. But it looks the descriptor up again, and would read the mark of a
// forwarded pipe that another thread had put there.
bool HeldCalls::is_kernels_read(const HeldCall& call) const {
  if (call.number != SYS_read || call.arguments[2] > Channel::kLargestPiece) return false;
  return call.arguments[2] < 0 || (guest_.kinds & Guest::kInput) == 0 ||
         os::threads_of(call.thread()).size() == 1;
}

void HeldCalls::serve_regular(const HeldCall& call, uint32_t stream, int flags) {
  const int descriptor = launch_.files[stream].descriptors.at(0);
  RemoteFiles& remote = remote_files_.value();
  if ((flags & RemoteFiles::kInheritedMark) == 0 || remote.is_closed(stream))
    return remote.let_go(call, stream, flags);
  if (call.number == SYS_lseek) {
    return void(origin_.ask(call.thread(),
                            {.verb = FileCall::Verb::Seek,
                             .descriptor = descriptor,
                             .offset = call.arguments[1],
                             .flags = static_cast<int32_t>(call.arguments[2])},
                            [call](const FileAnswer& got) { call.answer_seek(got.result); }));
  }
  if (call.number == SYS_ioctl) {
    return void(
        origin_.ask(call.thread(), {.verb = FileCall::Verb::CountUnread, .descriptor = descriptor},
                    [call](const FileAnswer& got) { call.answer_at(call.arguments[2], got.result); }));
  }
  if (call.offset() ? call.offset() < 0 : is_kernels_read(call) || call.size() == 0) return call.answer();
  remote.keep_open(stream, call);
  files_.serve({call, descriptor, call.offset(), call.write_flags()});
}

}  // namespace keyspan::spread
