#include "cli/spread/splices.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <climits>
#include <csignal>

#include "cli/spread/file_calls.h"
#include "cli/spread/remote_files.h"
#include "cli/spread/thread_state.h"
#include "cli/spread/without_waiting.h"
#include "os/proc.h"
#include "os/ptrace.h"

namespace keyspan::spread {
namespace {

constexpr int kLookIntervalMs = 1;
constexpr int64_t kUsualPipeSize = 64 << 10;

// What a pipe, socket or terminal is sure to take now, or -EPIPE.
int64_t room_in(int sink, bool is_forwarded) {
  pollfd state{sink, POLLOUT};
  if (poll(&state, 1, 0) <= 0) return 0;
  if ((state.revents & POLLERR) != 0) return -EPIPE;
  if (is_forwarded) return kUsualPipeSize;  // the write waits for the rest
  int unread = 0;
  return ioctl(sink, FIONREAD, &unread) == 0 && unread == 0 ? std::max(fcntl(sink, F_GETPIPE_SZ), PIPE_BUF)
                                                            : PIPE_BUF;
}

}  // namespace

void Splices::serve(const HeldCall& call, uint32_t source) {
  const auto& words = call.arguments;
  const auto end_of = [](long descriptor, long offset_at = 0) {
    return End{.descriptor = static_cast<int>(descriptor), .offset_at = static_cast<uint64_t>(offset_at)};
  };
  const auto splice = std::make_shared<Splice>(
      call.number == SYS_sendfile ? Splice{call, end_of(words[1], words[2]), end_of(words[0]), words[3]}
      : call.number == SYS_tee
          ? Splice{call, end_of(words[0]), end_of(words[1]), words[2], (words[3] & SPLICE_F_NONBLOCK) == 0}
          : Splice{call, end_of(words[0], words[1]), end_of(words[2], words[3]), words[4],
                   (words[5] & SPLICE_F_NONBLOCK) == 0});
  splice->source.stream = source;
  splice->source.is_pipe = !launch_.files[source].is_regular();
  const int flags = os::flags_of(call.thread(), splice->source.descriptor);
  // The kernel serves a file that has been opened again, and takes nothing in a call that it refuses.
  if (splice->size == 0 || (flags & O_ACCMODE) == O_WRONLY ||
      (splice->source.is_pipe ? splice->source.offset_at != 0 : (flags & RemoteFiles::kInheritedMark) == 0))
    return call.answer();
  if (!examine(*splice)) return call.answer(-errno);
  if (splice->source.is_pipe || splice->source.offset) return read(splice);
  seek(*splice, 0, SEEK_CUR, [=, this](const FileAnswer& got) {
    splice->source.offset = got.result;
    got.result < 0 ? end(splice, got.result) : read(splice);
  });
}

// Sets errno if it gives false.
bool Splices::examine(Splice& splice) const {
  const auto fail = [](int error) { return (errno = error) == 0; };
  const HeldCall& call = splice.call;
  End& sink = splice.sink;
  const tracer::Guest::File file = tracer::identity_of(call.thread(), sink.descriptor);
  const int flags = os::flags_of(call.thread(), sink.descriptor);
  if (file == tracer::Guest::File{} || (flags & O_ACCMODE) == O_RDONLY) return fail(EBADF);
  if (const auto found = guest_.streams.find(file); found != guest_.streams.end())
    sink.stream = found->second.first;
  if (sink.stream && launch_.files[*sink.stream].is_regular()) {  // to close a copy would wait for ourselves
    if ((flags & RemoteFiles::kInheritedMark) == 0) return fail(EINVAL);
  } else {
    splice.copy = tracer::copy_descriptor(call.thread(), sink.descriptor);
    struct stat status{};
    if (fstat(splice.copy.get(), &status) != 0) return fail(EINVAL);
    sink.is_pipe = S_ISFIFO(status.st_mode);
    splice.sink_has_limit = sink.is_pipe || S_ISSOCK(status.st_mode) || isatty(splice.copy.get()) != 0;
  }
  if (sink.is_pipe && sink.offset_at != 0) return fail(ESPIPE);
  const bool has_right_ends = call.number == SYS_sendfile ? !splice.source.is_pipe
                              : call.number == SYS_tee    ? sink.is_pipe
                                                          : splice.source.is_pipe || sink.is_pipe;
  if (!has_right_ends || splice.size < 0 || call.is_32_bit() || (!sink.is_pipe && (flags & O_APPEND) != 0))
    return fail(EINVAL);
  for (End* end : {&splice.source, &sink}) {
    if (end->offset_at == 0) continue;
    if (!tracer::peek(call.thread(), end->offset_at, &end->offset.emplace(), sizeof(int64_t)))
      return fail(EFAULT);
    if (end->offset < 0) return fail(EINVAL);
  }
  splice.may_wait &= (flags & O_NONBLOCK) == 0 || !splice.sink_has_limit;
  return true;
}

void Splices::step(const Shared& splice, const End& end, long number, int flags, HeldCall::Done done) {
  HeldCall step = splice->call.step(
      {number,
       {end.descriptor, reinterpret_cast<long>(splice->bytes.data()), std::ssize(splice->bytes),
        end.offset ? *end.offset + splice->done : -1, 0, flags | (splice->may_wait ? 0 : RWF_NOWAIT)}},
      std::move(done));
  step.must_finish = step.is_write() && splice->must_finish();
  serve_(step, *end.stream);
}

void Splices::read(const Shared& splice) {
  const int64_t room = splice->sink_has_limit ? room_in(splice->copy.get(), splice->sink.stream.has_value())
                                              : Channel::kLargestPiece;
  if (room <= 0) return room == 0 ? wait_for_room(splice) : on_written(splice, room);
  // A regular file fills whatever room there is, so nothing need be sure of it.
  const int64_t most = splice->source.is_pipe || splice->sink.stream ? room : Channel::kLargestPiece;
  splice->bytes.resize(std::min({splice->size - splice->done, most, Channel::kLargestPiece}));
  step(splice, splice->source, SYS_preadv2, splice->call.number == SYS_tee ? HeldCall::kPeek : 0,
       [=, this](std::optional<long> result) {
         if (result.value_or(-EBADF) <= 0) return end(splice, result.value_or(-EBADF));
         splice->bytes.resize(*result);
         write(splice);
       });
}

void Splices::write(const Shared& splice) {
  if (splice->sink.stream) {
    return step(splice, splice->sink, SYS_pwritev2, 0,
                [=, this](std::optional<long> result) { on_written(splice, result.value_or(-EPIPE)); });
  }
  const long result = write_here(*splice);
  signal_if_too_large(splice->call.thread(), result);
  result == -EAGAIN ? wait_for_room(splice) : on_written(splice, result);
}

// With the user's rights and limit.
long Splices::write_here(Splice& splice) const {
  const Rights& rights = launch_.rights;
  rlimit own{};
  getrlimit(RLIMIT_FSIZE, &own);
  const rlimit users{std::min(size_limit_of(splice.call.thread()), own.rlim_max), own.rlim_max};
  if (setrlimit(RLIMIT_FSIZE, &users) != 0 || setresuid(rights.uid, rights.uid, 0) != 0) return -errno;
  const iovec all{splice.bytes.data(), splice.bytes.size()};
  const int64_t offset = splice.sink.offset ? *splice.sink.offset + splice.done : -1;
  const long result = splice.sink_has_limit
                          ? move_without_waiting(splice.copy.get(), POLLOUT, splice.bytes, false)
                          : shim::raw(SYS_pwritev2, splice.copy.get(), &all, 1, offset, 0, 0);
  std::ignore = setresuid(0, 0, 0);
  setrlimit(RLIMIT_FSIZE, &own);
  return result;
}

void Splices::on_written(const Shared& splice, long result) {
  if (!splice->call.is_alive()) return;
  if (result == -EPIPE) syscall(SYS_tkill, splice->call.thread(), SIGPIPE);
  if (result <= 0) return end(splice, result);
  splice->done += result;
  splice->bytes.erase(0, result);
  if (splice->must_finish()) return write(splice);
  if (splice->source.is_pipe || splice->sink.is_pipe || splice->done == splice->size) return end(splice, 0);
  splice->bytes.empty() ? read(splice) : write(splice);
}

void Splices::wait_for_room(const Shared& splice) {
  if (!splice->call.is_alive()) return;
  if (!splice->must_finish()) {
    if (!splice->may_wait) return end(splice, -EAGAIN);
    if (ThreadState(splice->call.thread()).sleeps_deeply()) return end(splice, os::kRestartIfAsked);
  }
  waiting_.push_back(splice);
}

int Splices::look() {
  for (const Shared& splice : std::exchange(waiting_, {}))
    splice->bytes.empty() ? read(splice) : write(splice);
  return waiting_.empty() ? -1 : kLookIntervalMs;
}

void Splices::end(const Shared& splice, long otherwise) {
  const HeldCall& call = splice->call;
  splice->copy = {};
  if (splice->done == 0) return call.answer(otherwise);
  for (const End* end : {&splice->source, &splice->sink}) {
    const int64_t offset = end->offset.value_or(0) + splice->done;
    if (end->offset_at != 0 && call.is_alive())
      tracer::poke(call.thread(), end->offset_at, &offset, sizeof offset);
  }
  if (!splice->source.offset || splice->source.offset_at != 0) return call.answer(splice->done);
  seek(*splice, *splice->source.offset + splice->done, SEEK_SET,
       [splice](const FileAnswer&) { splice->call.answer(splice->done); });
}

void Splices::seek(const Splice& splice, int64_t offset, int origin, OriginCalls::Done done) {
  const int descriptor = launch_.files.at(splice.source.stream.value_or(0)).descriptors.at(0);
  origin_.ask(splice.call.thread(),
              {.verb = FileCall::Verb::Seek, .descriptor = descriptor, .offset = offset, .flags = origin},
              std::move(done));
}

}  // namespace keyspan::spread
