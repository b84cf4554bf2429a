#include "cli/spread/splices.h"

#include <sys/stat.h>

#include <csignal>

#include "cli/spread/file_calls.h"
#include "cli/spread/parts.h"
#include "cli/spread/room.h"
#include "cli/spread/thread_state.h"
#include "cli/spread/without_waiting.h"
#include "os/proc.h"
#include "os/ptrace.h"
#include "tracer/waits.h"

namespace keyspan::spread {
namespace {

using shim::raw;
using Clock = std::chrono::steady_clock;

// Nothing tells a filter's listener of a signal.
constexpr int kLookIntervalMs = 8;

// At a descriptor that another thread keeps changing.
constexpr int kMostLooks = 32;

constexpr int64_t kUsualPipeSize = 64 << 10;
constexpr uint32_t kSpliceFlags = SPLICE_F_MOVE | SPLICE_F_NONBLOCK | SPLICE_F_MORE | SPLICE_F_GIFT;

uint32_t flags_in(const HeldCall& call) {
  return call.number == SYS_sendfile ? 0 : call.arguments[call.number == SYS_tee ? 3 : 5];
}

// By way of a pipe, so that the kernel refuses the files that it would have refused the worker.
int64_t splice_out(int file, int64_t offset, std::string& bytes) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return -errno;
  const os::Fd out(ends[0]);
  const os::Fd into(ends[1]);
  if (std::ssize(bytes) > kUsualPipeSize) raw(SYS_fcntl, into.get(), F_SETPIPE_SZ, bytes.size());
  const long size = raw(SYS_splice, file, &offset, into.get(), nullptr, bytes.size(), 0);
  return size <= 0 ? size : raw(SYS_read, out.get(), bytes.data(), size);
}

}  // namespace

void Splices::serve(const HeldCall& call) {
  const auto splice = std::make_shared<Splice>(parse(call));
  const auto [source, sink] = std::tie(splice->source, splice->sink);
  examine(call.thread(), source);
  examine(call.thread(), sink);
  const auto suits_kernel = [](const End& end) { return !end.stream || is_opened_again(end); };
  const bool is_for_kernel = suits_kernel(source) && suits_kernel(sink);
  // The kernel keeps a pipe locked while it waits for RemoteFiles, so we must never touch that one.
  for (const End* end : {&source, &sink}) {
    if (end->is_pipe && is_kernels_.try_emplace(end->identity, is_for_kernel).first->second != is_for_kernel)
      return call.answer(-EINVAL);
  }
  if (is_for_kernel || (splice->size == 0 && call.number != SYS_copy_file_range)) return call.answer();
  if (const long error = check(*splice); error != 0 || splice->size == 0) return call.answer(error);
  for (const End* end : {&source, &sink}) {
    if (files_ && end->stream && end->is_regular) files_->keep_open(*end->stream, call);
  }
  splice->is_for_stand_in = call.number == SYS_splice && is_forwarded_pipe(source) &&
                            (is_forwarded_pipe(sink) || (sink.stream && sink.is_regular));
  if (source.is_sequential || source.offset) return advance(splice);
  seek(*splice, 0, SEEK_CUR, [=, this](int64_t offset) {
    splice->source.offset = offset;
    offset < 0 ? finish(splice, -EINVAL) : advance(splice);
  });
}

Splices::Splice Splices::parse(const HeldCall& call) {
  const auto& words = call.arguments;
  const auto [source, sink] = tracer::Guest::ends_of_splice(call);
  Splice splice{call, {POLLIN, source}, {POLLOUT, sink}};
  if (call.number == SYS_tee) {
    splice.size = words[2];
  } else if (call.number == SYS_sendfile) {
    std::tie(splice.source.offset_at, splice.size) = std::tie(words[2], words[3]);
  } else {
    std::tie(splice.source.offset_at, splice.sink.offset_at, splice.size) =
        std::tie(words[1], words[3], words[4]);
  }
  splice.size = std::min<uint64_t>(splice.size, HeldCall::kLargestTransfer);
  splice.may_wait = (flags_in(call) & SPLICE_F_NONBLOCK) == 0;
  return splice;
}

// False if another thread has changed the descriptor meanwhile. A copy that is kept is of the identified
// file.
bool Splices::identify(pid_t thread, End& end) const {
  end.stream.reset();
  end.copy = {};
  end.identity = tracer::identity_of(thread, end.descriptor);
  end.flags = os::flags_of(thread, end.descriptor);
  if (const auto found = guest_.streams.find(end.identity); found != guest_.streams.end())
    end.stream = found->second.first;
  end.is_regular = end.stream && launch_.files[*end.stream].is_regular();
  if (os::Fd copy = end.is_regular ? os::Fd() : tracer::copy_unchecked(thread, end.descriptor)) {
    if (tracer::identity_of(getpid(), copy.get()) != end.identity ||
        !tracer::is_copy_of(copy, thread, end.descriptor)) {
      discard(std::move(copy));
      return false;
    }
    end.copy = std::move(copy);
  }
  return tracer::identity_of(thread, end.descriptor) == end.identity;
}

void Splices::discard(os::Fd copy) const {
  if (guest_.streams.contains(tracer::identity_of(getpid(), copy.get()))) copier_.close(std::move(copy));
}

void Splices::examine(pid_t thread, End& end) const {
  for (int looks = 1; !identify(thread, end) && looks < kMostLooks; ++looks) continue;
  if (end.is_regular) return;
  struct statx status{};  // a user's FUSE mount tells root nothing, and counts as a regular file's
  statx(end.copy.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &status);
  end.is_regular = S_ISREG(status.stx_mode) || status.stx_mask == 0;
  end.is_pipe = S_ISFIFO(status.stx_mode);
  end.is_sequential =
      end.is_pipe || S_ISSOCK(status.stx_mode) || (!end.is_regular && isatty(end.copy.get()) != 0);
}

bool Splices::is_opened_again(const End& end) {
  return end.stream && end.is_regular && (end.flags & RemoteFiles::kInheritedMark) == 0;
}

// Reads the offsets too. Gives 0 or -errno.
long Splices::check(Splice& splice) const {
  const auto [call, source, sink] = std::tie(splice.call, splice.source, splice.sink);
  for (End* end : {&source, &sink}) {
    if (end->identity == tracer::Guest::File{} || (end->flags & O_PATH) != 0 ||
        (end->flags & O_ACCMODE) == (end == &sink ? O_RDONLY : O_WRONLY))
      return -EBADF;
    if (is_opened_again(*end)) return -EINVAL;  // only the worker can move its offset
    if (end->stream && !end->is_regular && launch_.files[*end->stream].is_input() == (end == &sink))
      return LocalPipes::error_for_other_end(launch_.files[*end->stream], end->flags);
    if (end->offset_at == 0) continue;
    if (end->is_pipe && call.number != SYS_copy_file_range) return -ESPIPE;
    if (!tracer::peek(call.thread(), end->offset_at, &end->offset.emplace(), call.size_of_offset()))
      return -EFAULT;
    if (end->offset < 0 || end->offset > INT64_MAX - splice.size || end->is_sequential) return -EINVAL;
  }
  const bool appends = !sink.is_pipe && (sink.flags & O_APPEND) != 0;
  if (call.number == SYS_copy_file_range) {
    const bool overlaps = source.identity == sink.identity &&
                          source.offset.has_value() == sink.offset.has_value() &&
                          std::abs(splice.position(source) - splice.position(sink)) < splice.size;
    if (flags_in(call) != 0 || !source.is_regular || !sink.is_regular || overlaps) return -EINVAL;
    return appends ? -EBADF : 0;
  }
  const bool has_right_ends = call.number == SYS_sendfile
                                  ? !source.is_pipe && (sink.is_pipe || !source.is_sequential)
                              : call.number == SYS_tee ? source.is_pipe && sink.is_pipe
                                                       : source.is_pipe || sink.is_pipe;
  return has_right_ends && !appends && (flags_in(call) & ~kSpliceFlags) == 0 ? 0 : -EINVAL;
}

// And no terminal or socket, on which a splice could wait.
bool Splices::is_forwarded_pipe(const End& end) const {
  return end.stream && launch_.files[*end.stream].path.starts_with("pipe:");
}

void Splices::advance(const Shared& splice) {
  const int64_t most = std::min(splice->size - splice->done, Channel::kLargestPiece);
  if (splice->is_for_stand_in) {
    measure(splice, splice->source, most, [=, this](int64_t) {
      if (splice->sink.is_regular) return ask_stand_in(splice);
      measure(splice, splice->sink, most, [=, this](int64_t) { ask_stand_in(splice); });
    });
  } else if (splice->source.is_sequential) {
    measure(splice, splice->source, most, [=, this](int64_t unread) {
      measure(splice, splice->sink, unread, std::bind_front(&Splices::read, this, splice));
    });
  } else if (splice->sink
                 .is_sequential) {  // a file fills whatever room there is, so nothing need be sure of it
    measure(splice, splice->sink, most,
            [=, this](int64_t room) { read(splice, std::min(most, std::max(room, kUsualPipeSize))); });
  } else {
    read(splice, most);
  }
}

// After EINVAL nothing has moved, and a read and a write may still do.
void Splices::ask_stand_in(const Shared& splice) {
  if (!splice->call.is_alive()) return;
  if (splice->sink.is_pipe) pipes_.pass_on(splice->sink.stream.value());
  origin_.ask(splice->call.thread(),
              {.verb = FileCall::Verb::Splice,
               .descriptor = launch_.files[splice->sink.stream.value()].descriptors.at(0),
               .offset = splice->position(splice->sink),
               .size = static_cast<uint64_t>(splice->size),
               .flags = static_cast<int32_t>(splice->source.stream.value())},
              [=, this](const FileAnswer& got) {
                splice->is_for_stand_in = got.result != -EINVAL;
                if (got.result == -EINVAL || got.result == -EAGAIN) return advance(splice);
                if (got.result <= 0) return on_failure(splice, splice->sink, got.result);
                splice->done = got.result;
                finish(splice, 0);
              });
}

// Calls `then` with what the end can give or take, unless that is nothing.
void Splices::measure(const Shared& splice, const End& end, int64_t most, const Then& then) {
  const auto hear = [=, this, &end](const FileAnswer& got) {
    if (end.is_sequential) {
      splice->may_wait &= end.stream ? LocalPipes::may_wait(launch_.files[*end.stream], end.flags, got)
                                     : (end.flags & O_NONBLOCK) == 0;
    }
    got.result > 0 ? then(std::min(got.result, most)) : on_failure(splice, end, got.result);
  };
  const pid_t thread = splice->call.thread();
  const int64_t offset = splice->position(end);
  if (!end.stream) {
    hear({.result = end.is_sequential ? ready_bytes(end.copy.get(), end.direction) : as_user(*splice, [&] {
            return reserve(end.copy.get(), offset, most);
          })});
  } else if (end.is_sequential) {
    origin_.ask(thread, PipeCall{.verb = PipeCall::Verb::CountReady, .stream = *end.stream}, hear);
  } else {
    origin_.ask(thread,
                {.verb = FileCall::Verb::Reserve,
                 .descriptor = launch_.files[*end.stream].descriptors.at(0),
                 .offset = offset,
                 .size = static_cast<uint64_t>(most)},
                hear);
  }
}

// Reads the source into the bytes, or writes them to the sink.
void Splices::move(const Shared& splice, const End& end, const Then& then) {
  std::string& bytes = splice->bytes;
  const int64_t offset = splice->position(end);
  const bool reads = end.direction == POLLIN;
  const bool peeks = reads && splice->call.number == SYS_tee;
  if (!splice->call.is_alive()) return;
  if (end.stream) {
    const programs::SystemCall step{reads ? SYS_preadv2 : SYS_pwritev2,
                                    {end.descriptor, reinterpret_cast<long>(bytes.data()), std::ssize(bytes),
                                     offset, 0, RWF_NOWAIT | (peeks ? HeldCall::kPeek : 0)}};
    return serve_(
        splice->call.step(step, [then](std::optional<long> result) { then(result.value_or(-EPIPE)); }),
        *end.stream);
  }
  then(as_user(*splice, [&, file = end.copy.get()]() -> int64_t {
    if (peeks) return peek_at_pipe(file, bytes);
    if (end.is_sequential) return move_without_waiting(file, end.direction, bytes, false);
    const iovec all{bytes.data(), bytes.size()};
    return reads ? splice_out(file, offset, bytes) : raw(SYS_pwritev2, file, &all, 1, offset, 0, 0);
  }));
}

void Splices::read(const Shared& splice, int64_t size) {
  splice->bytes.resize(size);
  move(splice, splice->source, [=, this](int64_t result) {
    splice->bytes.resize(std::clamp<int64_t>(result, 0, size));
    result > 0 ? write(splice) : on_failure(splice, splice->source, result);
  });
}

void Splices::write(const Shared& splice) {
  move(splice, splice->sink, [=, this](int64_t result) {
    // The sink had a reader when the source had these bytes. So the call came first, and they go unread.
    if (result == -EPIPE && splice->must_finish()) result = std::ssize(splice->bytes);
    if (result <= 0) return on_failure(splice, splice->sink, result);
    splice->done += result;
    splice->bytes.erase(0, result);
    if (splice->must_finish()) return write(splice);
    if (splice->source.is_sequential || splice->sink.is_pipe || splice->done >= splice->size)
      return finish(splice, 0);
    splice->bytes.empty() ? advance(splice) : write(splice);
  });
}

// The error is 0 at the source's end.
void Splices::on_failure(const Shared& splice, const End& end, long error) {
  const HeldCall& call = splice->call;
  if (!call.is_alive()) return;
  if (error == -EAGAIN && end.is_sequential && (splice->may_wait || splice->must_finish())) {
    splice->awaited = {end.copy.get(), end.direction};
    const auto timeout =
        tracer::timeout_of(getpid(), {end.direction == POLLIN ? SYS_read : SYS_write, {end.copy.get()}});
    splice->deadline.reset();
    if (timeout && !splice->must_finish()) splice->deadline = Clock::now() + timeout->length;
    return waiting_.push_back(splice);
  }
  if (error == -EPIPE) syscall(SYS_tkill, call.thread(), SIGPIPE);
  if (!end.stream || splice->bytes.empty()) signal_if_too_large(call.thread(), error);  // or FileCalls has
  if (const std::optional<uint32_t> stream = splice->source.stream; stream && splice->must_finish()) {
    origin_.ask(0, PipeCall{.verb = PipeCall::Verb::PutBack, .stream = *stream, .bytes = splice->bytes},
                [](const FileAnswer&) {});
  }
  finish(splice, error);
}

void Splices::watch(std::vector<pollfd>& watched) const {
  for (const Shared& splice : waiting_) watched.push_back(splice->awaited);
}

int Splices::look() {
  for (const Shared& splice : std::exchange(waiting_, {})) {
    if (!splice->call.is_alive()) continue;
    if (!splice->must_finish() && ThreadState(splice->call.thread()).sleeps_deeply()) {
      finish(splice, os::kRestartIfAsked);  // see PipeCalls::end_if_interrupted
    } else if (poll(&splice->awaited, 1, 0) <= 0) {
      splice->deadline&& Clock::now() >= splice -> deadline ? finish(splice, -EAGAIN)
                                                            : waiting_.push_back(splice);
    } else {
      splice->bytes.empty() ? advance(splice) : write(splice);
    }
  }
  return waiting_.empty() ? -1 : kLookIntervalMs;
}

void Splices::finish(const Shared& splice, long otherwise) {
  const HeldCall& call = splice->call;
  const auto answer = [=](int64_t) {
    for (End* end : {&splice->source, &splice->sink}) end->copy = {};
    splice->call.answer(splice->done != 0 ? splice->done : otherwise);
  };
  if (splice->done == 0) return answer(0);
  for (const End* end : {&splice->source, &splice->sink}) {
    const int64_t offset = splice->position(*end);
    if (end->offset_at != 0 && call.is_alive())
      tracer::poke(call.thread(), end->offset_at, &offset, call.size_of_offset());
  }
  if (!splice->source.offset || splice->source.offset_at != 0) return answer(0);
  seek(*splice, splice->position(splice->source), SEEK_SET, answer);
}

void Splices::seek(const Splice& splice, int64_t offset, int origin, const Then& then) {
  const End& source = splice.source;
  if (!source.stream)
    return then(as_user(splice, [&] { return raw(SYS_lseek, source.copy.get(), offset, origin); }));
  const int descriptor = launch_.files[*source.stream].descriptors.at(0);
  origin_.ask(splice.call.thread(),
              {.verb = FileCall::Verb::Seek, .descriptor = descriptor, .offset = offset, .flags = origin},
              [then](const FileAnswer& got) { then(got.result); });
}

// With the user's rights, and the caller's limit on file sizes.
int64_t Splices::as_user(const Splice& splice, const std::function<int64_t()>& work) const {
  rlimit own{};
  getrlimit(RLIMIT_FSIZE, &own);
  const rlimit users{std::min(size_limit_of(splice.call.thread()), own.rlim_max), own.rlim_max};
  if (setrlimit(RLIMIT_FSIZE, &users) != 0 || !act_as(launch_.rights.uid)) return -errno;
  const int64_t result = work();
  act_as(0);
  setrlimit(RLIMIT_FSIZE, &own);
  return result;
}

}  // namespace keyspan::spread
