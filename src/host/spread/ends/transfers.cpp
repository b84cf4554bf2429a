#include "spread/ends/transfers.h"

#include <sys/syscall.h>

#include <climits>
#include <csignal>

#include "os/ptrace.h"

namespace keyspan::spread {
namespace {

using Verb = FileCall::Verb;

// The kernel tells of only the first interruption of a request.
constexpr std::chrono::milliseconds kLookInterval{8};

constexpr Duration kLongestPin = 20ms;
constexpr int64_t kUsualPipeSize = 64 << 10;

// A freeze or a tracer interrupts a call too, but must not cut a write short.
bool must_leave_call(pid_t thread) {
  return ThreadState(thread).has_due_signal() || std::ranges::any_of(os::threads_of(thread), [](pid_t each) {
           return ThreadState(each).is_stopped();
         });
}

}  // namespace

void Transfers::serve(Piece piece) {
  if (const auto found = wholes_.find(piece.thread); found != wholes_.end()) {
    Whole& whole = found->second;
    if (piece.descriptor == whole.first.descriptor && piece.position == whole.first.position + whole.seen)
      return continue_whole(whole, std::move(piece));
    catches_.hear({tracer::Guest::Note::Kind::Gone, piece.thread});
  }
  const Caller caller(piece.thread);
  if (piece.writes ? !caller.may_write() : !caller.may_read()) {
    if (!caller.is_splice())  // whose caller knows to read instead
      say_("cannot use a forwarded file in io_submit, exec or a 32-bit call");
    return requests_.answer(piece.request, EINVAL);
  }
  if (!catches_.needs_review(piece.thread, caller)) return begin(std::move(piece), caller);
  catches_.review(piece.thread,
                  [=, this](bool is_caught) { is_caught ? answer(piece, -EINTR) : begin(piece, caller); });
}

void Transfers::begin(Piece piece, const Caller& caller) {
  Transfer transfer{std::move(piece)};
  transfer.flags |= caller.write_flags();
  transfer.is_splice = caller.is_splice();
  transfer.may_follow = restarted_.erase(transfer.thread) == 0 && transfer.is_splice;
  const bool has_position = (transfer.flags & O_APPEND) == 0 || !transfer.writes;
  transfer.follows =
      has_position ? transfer.position != 0 && caller.size() != 0 : caller.size() > transfer.size;
  if (const std::optional<int64_t> offset = caller.offset())
    transfer.offset = *offset + (has_position ? static_cast<int64_t>(transfer.position) : 0);
  const int64_t size = has_position && transfer.follows ? 0 : whole_size(transfer, caller);
  size > transfer.size ? begin_whole(transfer, size) : start(std::move(transfer));
}

// For a call's first piece. A pipe keeps only short writes whole, and a file only those reads that move its
// offset.
int64_t Transfers::whole_size(const Transfer& first, const Caller& caller) const {
  if (!first.writes && (!first.is_regular() || first.offset >= 0)) return 0;
  int64_t size = caller.size();
  if (size <= first.size) return 0;
  if (const rlim_t room = size_limit_of(first.thread) - first.position;
      first.writes && std::cmp_less(room, size)) {
    if (!first.is_regular()) say_("has a write to a forwarded pipe or terminal cut short by `ulimit -f`");
    size = static_cast<int64_t>(room);
  }
  return first.is_regular() || size <= PIPE_BUF ? std::min(size, caller.room(!first.writes)) : 0;
}

void Transfers::begin_whole(const Transfer& first, int64_t size) {
  const auto then = [=, this](bool is_caught) {
    if (!is_caught) return start(first);
    Whole& whole = wholes_[first.thread] = {first, size};
    whole.first.follows = false;
    continue_whole(whole, {first});
  };
  catches_.hold(first.thread, then, std::bind_front(&Transfers::end_whole, this, first.thread));
}

// A Whole lasts until its thread has left the call, and so until each of its requests has been answered.
void Transfers::continue_whole(Whole& whole, Piece piece) {
  Transfer next = whole.first;
  piece.flags = next.flags;
  static_cast<Piece&>(next) = std::move(piece);
  const int64_t earlier = std::exchange(whole.seen, whole.seen + next.size);
  whole.first.bytes.clear();
  if (whole.is_split) {
    if (next.offset >= 0) next.offset += earlier;
    next.follows = true;
    return start(std::move(next));
  }
  if (!next.writes) return read_whole(whole, next);
  if (whole.seen >= whole.size) {
    next.is_whole = true;
    next.bytes.insert(0, whole.collected);
    return start(std::move(next));
  }
  if (!next.is_regular()) {
    whole.collected += next.bytes;
    return answer(next, next.size);
  }
  origin_.ask(next.thread,
              {.verb = Verb::Collect, .size = static_cast<uint64_t>(whole.size), .bytes = next.bytes},
              [=, this](const FileAnswer& got) {
                if (got.result != -ENOMEM) return answer(next, got.result);
                wholes_[next.thread].is_split = true;
                start(next);
              });
}

void Transfers::read_whole(Whole& whole, const Transfer& piece) {
  if (!whole.result) {
    Transfer first = piece;
    first.is_whole = true;
    return start(std::move(first));
  }
  origin_.ask(piece.thread, {.verb = Verb::TakePiece, .size = static_cast<uint64_t>(piece.size)},
              [=, this](const FileAnswer& got) { answer(piece, got.result, got.bytes); });
}

// If a page has failed the kernel halfway, a write has not been made, and the rest of a read is left for the
// next. A killed caller's read stands, since the seek would go back over what others have read meanwhile.
void Transfers::end_whole(pid_t thread, std::optional<long> result) {
  const auto entry = wholes_.extract(thread);
  const Whole whole = entry ? entry.mapped() : Whole{.is_split = true};
  origin_.ask(0, {.verb = Verb::Forget, .flags = thread});
  if (!result) return;
  if (whole.is_split) return catches_.release(thread, *result);
  const int64_t made = whole.result.value_or(-EFAULT);
  if (whole.first.writes || made < 0) return catches_.release(thread, made);
  if (const int64_t untaken = made - std::max(*result, 0L); untaken > 0) {
    origin_.ask(0, {.verb = Verb::Control,
                    .descriptor = whole.first.descriptor,
                    .offset = -untaken,
                    .size = SEEK_CUR,
                    .flags = static_cast<int32_t>(Control::Seek)});
  }
  catches_.release(thread, *result);
}

void Transfers::start(Transfer transfer) {
  attempt(transfers_.insert(transfers_.end(), std::move(transfer)));
}

// A signal that has come must not be overtaken by input, and the kernel may have yet to tell of it.
void Transfers::attempt(Place transfer) {
  FileCall call{.descriptor = transfer->descriptor, .offset = transfer->offset};
  if (!transfer->is_regular() &&
      (!transfer->writes || transfer->has_waited || transfer->way == OpenFile::Way::Terminal)) {
    const ThreadState thread(transfer->thread);
    if (thread.has_due_signal() &&
        (transfer->has_waited || thread.is_killed() || catches_.can_hold(transfer->thread)))
      return end(transfer, kAskAgain);
    call.may_stop = transfer->way == OpenFile::Way::Terminal &&
                    (thread.unheeded() & shim::signal_bit(transfer->writes ? SIGTTOU : SIGTTIN)) == 0;
  }
  if (transfer->is_regular()) {
    call.verb = transfer->writes ? Verb::Write : transfer->is_whole ? Verb::ReadWhole : Verb::Read;
    call.size = transfer->is_whole ? wholes_[transfer->thread].size : transfer->writes ? 0 : transfer->size;
    call.flags = transfer->writes ? transfer->flags : 0;
    call.bytes = std::move(transfer->bytes);
  } else if (transfer->writes) {
    call.verb = Verb::Put;
    call.bytes =
        transfer->bytes.substr(transfer->done, transfer->has_waited ? kUsualPipeSize : std::string::npos);
  } else {
    call.verb = Verb::Take;
    call.size = transfer->size;
  }
  transfer->is_asked = true;
  // Only a pipe's call may end with EINTR, or short, if it cannot start again.
  const bool may_restart = !transfer->is_regular() || !transfer->follows;
  origin_.ask(transfer->thread, std::move(call), std::bind_front(&Transfers::on_result, this, transfer),
              may_restart);
}

void Transfers::on_result(Place transfer, const FileAnswer& got) {
  const pid_t thread = transfer->thread;
  if (got.result == -EPIPE && transfer->writes) syscall(SYS_tkill, thread, SIGPIPE);
  if (got.result == -EFBIG && size_limit_of(thread) != RLIM_INFINITY) syscall(SYS_tkill, thread, SIGXFSZ);
  if (transfer->is_regular() || (got.result != -EAGAIN && (!transfer->writes || got.result < 0)))
    return end(transfer, got.result, got.bytes);
  const int64_t left = std::ssize(transfer->bytes) - transfer->done;
  const int64_t asked = std::min(left, transfer->has_waited ? kUsualPipeSize : left);
  transfer->done += std::clamp<int64_t>(got.result, 0, asked);
  if (transfer->writes && got.result >= asked) return asked == left ? end(transfer, 0) : attempt(transfer);
  if (got.patience_ms == 0 || (transfer->flags & O_NONBLOCK) != 0 || (!transfer->writes && transfer->follows))
    return end(transfer, -EAGAIN);
  // A splice waits only until it has moved something. A restart shows whether it has.
  if (transfer->is_splice && (transfer->done != 0 || transfer->may_follow) &&
      catches_.can_hold(transfer->thread))
    return end(transfer, kAskAgain);
  transfer->is_asked = false;
  if (!std::exchange(transfer->has_waited, true)) {
    transfer->unpins = clock_.now() + kLongestPin;
    if (got.patience_ms > 0) transfer->times_out = clock_.now() + std::chrono::milliseconds(got.patience_ms);
  }
  end_if_interrupted(transfer);
}

void Transfers::interrupt(uint64_t request) {
  const auto transfer = std::ranges::find(transfers_, request, &Transfer::request);
  if (transfer == transfers_.end()) return;
  transfer->is_interrupted = true;
  if (!transfer->is_asked) end_if_interrupted(transfer);
}

// A Whole is always interrupted, by its catch.
bool Transfers::end_if_interrupted(Place transfer) {
  const bool needs_cause = transfer->done != 0 || transfer->follows || transfer->is_whole;
  if (!transfer->is_interrupted || (needs_cause && !must_leave_call(transfer->thread))) return false;
  end(transfer, kAskAgain);
  return true;
}

// A request keeps its buffer's pages from other nodes. The shim gives it a copy, but does not see a dynamic
// program's inline call. So such a call starts again now and then.
int Transfers::look() {
  const Time now = clock_.now();
  const auto is_due = [&](const Transfer& each) {
    return !each.is_asked && (each.is_interrupted || std::min(each.times_out, each.unpins) != kNever);
  };
  std::vector<uint64_t> due;
  for (const Transfer& each : transfers_) {
    if (now >= next_look_ && is_due(each)) due.push_back(each.request);
  }
  if (!due.empty()) next_look_ = now + kLookInterval;
  for (const uint64_t request : due) {
    const auto transfer = std::ranges::find(transfers_, request, &Transfer::request);
    if (transfer == transfers_.end() || transfer->is_asked || end_if_interrupted(transfer)) continue;
    if (now >= transfer->times_out) {
      end(transfer, 0);
    } else if (now >= transfer->unpins) {
      transfer->unpins = kNever;
      const pid_t thread = transfer->thread;
      if (transfer->done == 0 && !transfer->follows && Caller(thread).touches_segment() &&
          catches_.can_hold(thread))
        end(transfer, kAskAgain);
    }
  }
  return std::ranges::any_of(transfers_, is_due) ? static_cast<int>(kLookInterval.count()) : -1;
}

void Transfers::on_ready(int descriptor) {
  for (const bool writes : {false, true}) resume(descriptor, writes);
}

// The next follows when this one has ended. If it must wait again, another Ready will come.
void Transfers::resume(int descriptor, bool writes) {
  const auto first = std::ranges::find_if(transfers_, [&](const Transfer& each) {
    return each.descriptor == descriptor && each.writes == writes && !each.is_asked;
  });
  if (first != transfers_.end()) attempt(first);
}

// A pipe's bytes that are done take the place of `result`.
void Transfers::end(Place place, int64_t result, std::string_view bytes) {
  Transfer transfer = std::move(*place);
  transfers_.erase(place);
  if (transfer.done != 0) result = transfer.done;
  if (result == kAskAgain) result = transfer.has_waited ? os::kRestartIfAsked : os::kRestartAlways;
  if (transfer.is_whole) {
    Whole& whole = wholes_[transfer.thread];
    whole.is_split = result == -ENOMEM && !transfer.writes;
    transfer.is_whole = false;
    if (whole.is_split) return start(std::move(transfer));
    whole.result = result;
    !transfer.writes&& result >= 0 ? read_whole(whole, transfer) : answer(transfer, -EINTR);
  } else if (os::is_restart(result)) {
    restart(transfer.request, transfer.thread, result);
  } else {
    answer(transfer, result, bytes);
  }
  if (transfer.has_waited) resume(transfer.descriptor, transfer.writes);
}

// If earlier pieces have had effect, the kernel gives their count instead.
void Transfers::restart(uint64_t request, pid_t thread, int64_t how) {
  if (ThreadState(thread).is_killed()) return requests_.answer(request, EINTR);
  catches_.hold(
      thread, [=, this](bool) { requests_.answer(request, EINTR); },
      [=, this](std::optional<long> result) {
        if (result == -EINTR) restarted_.insert(thread);
        if (result) catches_.release(thread, result == -EINTR ? how : *result);
      });
}

void Transfers::answer(const Piece& piece, int64_t result, std::string_view bytes) const {
  if (result < 0) return requests_.answer(piece.request, -result);
  piece.writes ? requests_.give(piece.request, fuse_write_out{static_cast<uint32_t>(result)})
               : requests_.answer(piece.request, 0, std::as_bytes(std::span(bytes)));
}

}  // namespace keyspan::spread
